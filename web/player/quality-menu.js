// Limits a browser peer's layers: by the user's choice, or else to those that are useful.

import { createElement, getElement, setHidden, setText } from "./dom.js";
import { formatRate } from "./format.js";
import { BACK_KEYS } from "./keyboard.js";
import { selectLayerCount } from "./layer-limit.js";
import { loadSetting, saveSetting } from "./site-storage.js";
import { getText } from "./texts.js";

/** The value is the chosen number of layers, or 0 for the automatic limit. */
const QUALITY_KEY = "tollbridge-quality";
const LAYER_COUNT = 5;

export class QualityMenu {
  /** @type {import("./session.js").Session | null} */
  #session = null;
  #appliedCount = Infinity;
  #peakHeight = 0;
  #isOpen = false;
  #root;
  #video;

  /** @param {ShadowRoot} root */
  constructor(root) {
    this.#root = root;
    this.#video = getElement(root, "video", HTMLVideoElement);
    const toggle = getElement(root, "quality-toggle", HTMLElement);
    const menu = getElement(root, "quality-menu", HTMLElement);
    root.addEventListener("click", (event) => {
      this.#setOpen(!this.#isOpen && event.composedPath().includes(toggle));
    });
    menu.addEventListener("keydown", ({ key }) => BACK_KEYS.includes(key) && this.#setOpen(false));
    for (let layerCount = 0; layerCount <= LAYER_COUNT; layerCount++) {
      const button = createElement("button", { id: `quality-${layerCount}` });
      button.addEventListener("click", () => {
        saveSetting(QUALITY_KEY, String(layerCount));
      });
      menu.append(button);
    }
  }

  /** @param {import("./session.js").Session | null} session */
  setSession(session) {
    [this.#session, this.#appliedCount, this.#peakHeight] = [session, Infinity, 0];
    this.applyLimit();
  }

  /** Call it after each status, which also follows the element's size. */
  applyLimit() {
    const session = this.#session;
    const layerKbps = session?.status.layer_kbps ?? [];
    this.#renderMenu(session?.source.setMaxLayerCount && layerKbps[0] > 0 ? layerKbps : null);
    if (!session?.source.setMaxLayerCount) return;
    const chosenCount = loadChosenCount() || this.#selectAutomaticCount(layerKbps);
    const layerCount = session.isMediaSuspended() ? 1 : chosenCount;
    if (layerCount === this.#appliedCount) return;
    this.#appliedCount = layerCount;
    session.source.setMaxLayerCount(layerCount < LAYER_COUNT ? layerCount : null);
  }

  /** @param {number[]} layerKbps */
  #selectAutomaticCount(layerKbps) {
    const video = this.#video;
    const { videoWidth, videoHeight, clientWidth, clientHeight } = video;
    this.#peakHeight = Math.max(this.#peakHeight, videoHeight);
    // In picture-in-picture and an iPhone's full screen, the picture is outside the element.
    const isDetached =
      this.#root.pictureInPictureElement || Reflect.get(video, "webkitDisplayingFullscreen");
    const aspectRatio = videoHeight ? videoWidth / videoHeight : 16 / 9;
    return selectLayerCount({
      layerKbps,
      displayHeight: isDetached ? 0 : Math.min(clientHeight, clientWidth / aspectRatio),
      pixelRatio: devicePixelRatio,
      peakHeight: this.#peakHeight,
      savesData: !!Reflect.get(navigator, "connection")?.saveData,
    });
  }

  /** @param {boolean} isOpen */
  #setOpen(isOpen) {
    this.#isOpen = isOpen;
    this.applyLimit();
    if (isOpen) this.#root.getElementById(`quality-${loadChosenCount()}`)?.focus();
  }

  /** @param {number[] | null} layerKbps `null` hides the menu and its button. */
  #renderMenu(layerKbps) {
    const root = this.#root;
    setHidden(root, "quality-toggle", !layerKbps);
    setHidden(root, "quality-menu", !layerKbps || !this.#isOpen);
    root.getElementById("quality-toggle")?.setAttribute("aria-expanded", String(this.#isOpen));
    const labels = [getText("quality_auto"), ...(layerKbps ?? []).map(formatRate)];
    for (const [layerCount, label] of labels.entries()) {
      const id = `quality-${layerCount}`;
      setText(root, id, label);
      root.getElementById(id)?.setAttribute("aria-pressed", `${layerCount === loadChosenCount()}`);
    }
  }
}

function loadChosenCount() {
  const layerCount = Number(loadSetting(QUALITY_KEY));
  return Number.isInteger(layerCount) && layerCount > 0 ? Math.min(layerCount, LAYER_COUNT) : 0;
}

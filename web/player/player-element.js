// The <tollbridge-player> element. docs/player.md describes its attributes and events.

import { Controls } from "./controls.js";
import { DetailsPanel } from "./details-panel.js";
import { getElement, setHidden, setText } from "./dom.js";
import { handleKey } from "./keyboard.js";
import { MediaFacade } from "./media-facade.js";
import { QualityMenu } from "./quality-menu.js";
import { QuotaNotice } from "./quota-notice.js";
import { Session } from "./session.js";
import { CONSENT_ATTRIBUTE, isValidSiteConsent } from "./sharing-choice.js";
import { SharingNotice } from "./sharing-notice.js";
import {
  createHlsSource,
  hasHlsPlayer,
  parseAttributes,
  selectSource,
} from "./source-selection.js";
import { getFailureState, getJoiningState } from "./state.js";
import { renderLabels } from "./template.js";
import { loadTexts } from "./texts.js";

/** @import { Source } from "./source.js" */

/** The player changes to HLS at the second decoder failure within this time. */
const DECODER_FAILURE_WINDOW_MS = 60_000;
/** An element that returns to a document within this time keeps its history and its position. */
const REMOVAL_TIMEOUT_MS = 10_000;

export class TollbridgePlayer extends MediaFacade {
  static observedAttributes = ["src", "token", "mode", "hls-library", "muted", CONSENT_ATTRIBUTE];

  #root = /** @type {ShadowRoot} */ (this.shadowRoot);
  #video = getElement(this.#root, "video", HTMLVideoElement);
  #controls = new Controls(this.#root, () => this.#session?.timeShift);
  #details = new DetailsPanel(this.#root);
  #quality = new QualityMenu(this.#root);
  #quota = new QuotaNotice(this.#root);
  #sharing = new SharingNotice(this.#root);
  #state = getJoiningState("");
  /** @type {Session | null} */
  #session = null;
  /** @type {Source | null} */
  #assignedSource = null;
  /** Aborts when the element is removed or its source is replaced. */
  #lifetime = new AbortController();
  /** @type {ReturnType<typeof parseAttributes> | null} What the running source was given. */
  #options = null;
  /** Counts the changes of the attributes, of which only the last applies. */
  #changeCount = 0;
  /** @type {{ mode?: string, timer: ReturnType<typeof setTimeout> } | null} */
  #removal = null;
  /** Whether the element has left its document in this task. */
  #isMoving = false;
  #decoderFailedAtMs = -Infinity;
  /** @type {object | null} The texts that the labels show. */
  #renderedTexts = null;

  constructor() {
    super(() => this.#session?.timeShift);
  }

  /** What the player tells the user. */
  get state() {
    return this.#state;
  }

  /** The source's last status. */
  get status() {
    return this.#session?.status ?? null;
  }

  /** The running source. An assigned source replaces the one that the attributes select. */
  get source() {
    return this.#session?.source ?? null;
  }

  set source(source) {
    this.#assignedSource = source;
    this.#restartPlayer();
  }

  connectedCallback() {
    // A fallback that has started while the modules loaded would play on, invisibly.
    for (const video of this.querySelectorAll("video")) {
      if (video.paused && !video.autoplay && video.readyState === video.HAVE_NOTHING) continue;
      // With a source, `load` would request it despite `preload="none"`.
      video.removeAttribute("src");
      for (const source of video.querySelectorAll("source")) source.remove();
      video.load();
    }
    if (this.#isMoving) return;
    const removal = this.#removal;
    clearTimeout(removal?.timer);
    this.#removal = null;
    this.#replaceSource();
    // The browser has paused the video element at its removal.
    if (removal?.mode === "live") this.#session?.timeShift.returnToLive();
    if (removal?.mode === "rewound") this.#session?.timeShift.setPaused(false);
  }

  /** A move to another parent removes and inserts the element in one task. */
  async disconnectedCallback() {
    if (this.#isMoving) return;
    const mode = this.#session?.timeShift.getMode();
    this.#isMoving = true;
    await Promise.resolve();
    this.#isMoving = false;
    if (this.isConnected) return;
    this.#removal = { mode, timer: setTimeout(() => this.#restartPlayer(), REMOVAL_TIMEOUT_MS) };
    this.#replaceSource();
  }

  /**
   * @param {string} name
   * @param {string | null} oldValue
   * @param {string | null} newValue
   */
  attributeChangedCallback(name, oldValue, newValue) {
    if (oldValue === newValue) return;
    const isConsent = name === CONSENT_ATTRIBUTE && [oldValue, newValue].every(isValidSiteConsent);
    if (isConsent) this.#sharing.applyChoices();
    else if (name === "muted") this.muted = newValue !== null;
    else if (!this.#assignedSource) this.#applyAttributes();
  }

  /** Passes the attributes to the running source, and replaces it only if it cannot take them. */
  async #applyAttributes() {
    const changeCount = ++this.#changeCount;
    // Several changes in one task apply together.
    await Promise.resolve();
    if (changeCount !== this.#changeCount) return;
    const [previous, source] = [this.#options, this.source];
    let options;
    try {
      options = parseAttributes(this);
    } catch {
      return this.#restartPlayer();
    }
    if (!previous || !source || options.mode !== previous.mode) return this.#restartPlayer();
    const isApplied = this.#session?.hasSource() && (await source.updateOptions?.(options));
    if (changeCount !== this.#changeCount) return;
    if (isApplied && source === this.source) this.#options = options;
    else if (`${options.originUrls}` === `${previous.originUrls}`) this.#replaceSource();
    else this.#restartPlayer();
  }

  /** Discards the history, and starts a new source. */
  #restartPlayer() {
    this.#session?.close();
    this.#session = this.#options = null;
    return this.#replaceSource();
  }

  /** Starts a new source, which continues the history if it can. */
  async #replaceSource() {
    this.#lifetime.abort();
    this.#session?.releaseSource();
    this.#sharing.setSource(null);
    this.#quality.setSession(null);
    const { signal } = (this.#lifetime = new AbortController());
    // Several changes in one task start one source.
    await Promise.resolve();
    if (signal.aborted || !this.isConnected) return;
    this.#addListeners(signal);
    this.#updateTexts();
    this.#showState(getJoiningState(""));
    const showFailure = (/** @type {Error} */ error) => {
      if (!signal.aborted) this.#showState(getFailureState(error));
    };
    try {
      const options = this.#assignedSource ? null : parseAttributes(this);
      const source = this.#assignedSource ?? (await selectSource(this, signal, showFailure));
      if (signal.aborted) return source.close();
      this.#options = options;
      this.#startSession(source);
    } catch (error) {
      showFailure(/** @type {Error} */ (error));
    }
  }

  /** @param {AbortSignal} signal */
  #addListeners(signal) {
    /** @type {GlobalEventHandlers} */
    const keyTarget = this.hasAttribute("autofocus") ? document : this;
    keyTarget.addEventListener("keydown", (event) => handleKey(event, this.#root, this.#controls), {
      signal,
    });
    this.#video.addEventListener("error", () => this.#handleDecoderFailure(), { signal });
    const reclaimButton = getElement(this.#root, "reclaim", HTMLElement);
    reclaimButton.addEventListener("click", () => this.#replaceSource(), { signal });
    this.#sharing.followChoices(signal);
  }

  /** @param {Source} source */
  #startSession(source) {
    this.#sharing.setSource(source);
    if (this.#session?.attachSource(source)) return this.#quality.setSession(this.#session);
    this.#session?.close();
    const session = new Session(this.#video, source);
    this.#session = session;
    this.#quality.setSession(session);
    session.addEventListener("change", () => {
      if (session.hasSource()) this.#showState(session.getState());
    });
    session.addEventListener("status", () => {
      const status = session.failure ? null : session.status;
      const isPlaying = ["live", "still", "paused", "rewound"].includes(this.#state.name);
      const playback = { height: this.#video.videoHeight, delaySeconds: session.getDelaySeconds() };
      this.#details.showStatus(status, isPlaying ? playback : null);
      this.#quality.applyLimit();
      this.#quota.showStatus(status);
      this.#sharing.showStatus(status);
    });
  }

  /** A browser can claim VP9 and still fail on layers, as some hardware decoders do. */
  async #handleDecoderFailure() {
    const session = this.#session;
    const isRepeated = performance.now() - this.#decoderFailedAtMs < DECODER_FAILURE_WINDOW_MS;
    this.#decoderFailedAtMs = performance.now();
    if (!isRepeated || this.#assignedSource || !session || !("openMedia" in session.source)) return;
    const fallback = createHlsSource(this);
    if (!hasHlsPlayer(fallback)) return;
    const { phase } = await fallback.fetchStatus();
    if (phase === "live" && session === this.#session) this.#startSession(fallback);
  }

  #updateTexts() {
    const texts = loadTexts();
    if (texts !== this.#renderedTexts) renderLabels(this.#root);
    this.#renderedTexts = texts;
  }

  /** @param {import("./state.js").PlayerState} state */
  #showState(state) {
    this.#updateTexts();
    const hasChanged =
      state.badge !== this.#state.badge || state.name !== this.getAttribute("state");
    this.#state = state;
    setText(this.#root, "badge", state.badge);
    setText(this.#root, "notice-title", state.title);
    setText(this.#root, "notice-detail", state.detail);
    // A browser peer shows its first picture before playback starts.
    const hasPreview =
      state.name === "joining" &&
      this.#video.readyState >= this.#video.HAVE_CURRENT_DATA &&
      this.#video.played.length === 0;
    getElement(this.#root, "notice", HTMLElement).classList.toggle(
      "empty",
      !state.title || hasPreview,
    );
    setHidden(this.#root, "reclaim", this.status?.phase !== "displaced" || !!this.#assignedSource);
    this.#controls.showPosition(this.status?.phase === "ended");
    if (!hasChanged) return;
    this.setAttribute("state", state.name);
    this.dispatchEvent(new Event("statechange"));
  }
}

if (!customElements.get("tollbridge-player")) {
  customElements.define("tollbridge-player", TollbridgePlayer);
}

// Tells the user of a browser peer what it shares, and remembers the switch that stops it.

import { getElement, setHidden, setText } from "./dom.js";
import { addChoiceListener, isSharingEnabled, loadChoice, saveChoice } from "./sharing-choice.js";

/** @satisfies {Record<string, [label: string, title: string, detail: string]>} */
// prettier-ignore
const TEXTS = {
  on: ["Sharing", "You are sharing this stream.", "Your device uploads it to other viewers, and they can see your IP address. Switch off to stop both and keep watching."],
  metered: ["Not uploading", "You are not uploading, because your connection is metered.", "Other viewers send you the stream and can see your IP address. Switch off to stop that and keep watching."],
  off: ["Not sharing", "You are not sharing this stream.", "It comes straight from the broadcaster, and other viewers are not given your IP address."],
  unavailable: ["Not sharing", "Your network does not allow sharing.", "Where it is possible, your device uploads the stream to other viewers, and they can see your IP address."],
};

export class SharingNotice {
  /** The position of the switch. */
  #isEnabled = isSharingEnabled();
  #isOpen = loadChoice() === null;
  #isAvailable = false;
  /** @type {keyof TEXTS | undefined} What the source has last reported. */
  #sourceState;
  #root;
  #applyChoice;

  /**
   * @param {ShadowRoot} root
   * @param {(isEnabled: boolean) => void} applyChoice
   */
  constructor(root, applyChoice) {
    this.#root = root;
    this.#applyChoice = applyChoice;
    getElement(root, "sharing-switch", HTMLElement).addEventListener("click", () => {
      saveChoice(!this.#isEnabled);
    });
    for (const id of ["sharing-toggle", "sharing-close"]) {
      getElement(root, id, HTMLElement).addEventListener("click", () => {
        this.#isOpen = !this.#isOpen;
        if (loadChoice() === null) saveChoice(true);
        this.#renderNotice();
      });
    }
  }

  /**
   * Applies the saved choice, now and whenever any player of the site changes it.
   * @param {AbortSignal} signal
   */
  followChoice(signal) {
    addChoiceListener(() => this.#setEnabled(isSharingEnabled()), signal);
    this.#setEnabled(isSharingEnabled());
  }

  /**
   * @param {import("./source.js").Status} status
   * @param {boolean} canShare Whether the source has a sharing switch.
   */
  showStatus({ phase, sharing }, canShare) {
    this.#isAvailable =
      canShare && !["ended", "displaced", "revoked", "unauthorized"].includes(phase);
    this.#sourceState = sharing;
    this.#renderNotice();
  }

  /** @param {boolean} isEnabled */
  #setEnabled(isEnabled) {
    if (isEnabled === this.#isEnabled) return;
    this.#isEnabled = isEnabled;
    this.#applyChoice(isEnabled);
    this.#renderNotice();
  }

  /** Returns "off" only once both the switch and the source are off. */
  #getState() {
    if (this.#sourceState && this.#sourceState !== "off") return this.#sourceState;
    return this.#isEnabled ? "on" : "off";
  }

  #renderNotice() {
    const root = this.#root;
    const [label, title, detail] = TEXTS[this.#getState()];
    setText(root, "sharing-label", label);
    setText(root, "sharing-title", title);
    setText(root, "sharing-detail", detail);
    setHidden(root, "sharing-toggle", !this.#isAvailable);
    setHidden(root, "sharing-notice", !this.#isAvailable || !this.#isOpen);
    root.getElementById("sharing-switch")?.setAttribute("aria-checked", String(this.#isEnabled));
    root.getElementById("sharing-toggle")?.setAttribute("aria-expanded", String(this.#isOpen));
  }
}

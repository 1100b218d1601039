// Tells the user of a browser peer what it shares, and remembers the switch that stops it.

import { getElement, setHidden, setText } from "./dom.js";

/** The value is "on" or "off", and absent until the user has answered the notice. */
const STORAGE_KEY = "tollbridge-sharing";

/** @satisfies {Record<string, [label: string, title: string, detail: string]>} */
// prettier-ignore
const TEXTS = {
  on: ["Sharing", "You are sharing this stream.", "Your device uploads it to other viewers, and they can see your IP address. Switch off to stop both and keep watching."],
  metered: ["Not uploading", "You are not uploading, because your connection is metered.", "Other viewers send you the stream and can see your IP address. Switch off to stop that and keep watching."],
  off: ["Not sharing", "You are not sharing this stream.", "It comes straight from the broadcaster, and other viewers are not given your IP address."],
  unavailable: ["Not sharing", "Your network does not allow sharing.", "Where it is possible, your device uploads the stream to other viewers, and they can see your IP address."],
};

export class SharingNotice {
  isEnabled = true;
  #isOpen = loadChoice() === null;
  #isAvailable = false;
  /** @type {keyof TEXTS} The source's state while the switch is on. */
  #enabledState = "on";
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
      this.#setEnabled(!this.isEnabled);
      saveChoice(this.isEnabled);
    });
    for (const id of ["sharing-toggle", "sharing-close"]) {
      getElement(root, id, HTMLElement).addEventListener("click", () => {
        this.#isOpen = !this.#isOpen;
        saveChoice(this.isEnabled);
        this.#renderNotice();
      });
    }
  }

  /**
   * Applies the saved choice, now and whenever another tab changes it.
   * @param {AbortSignal} signal
   */
  followOtherTabs(signal) {
    const applySavedChoice = () => this.#setEnabled(loadChoice() ?? this.isEnabled);
    window.addEventListener("storage", applySavedChoice, { signal });
    applySavedChoice();
  }

  /**
   * @param {import("./source.js").Status} status
   * @param {boolean} canShare Whether the source has a sharing switch.
   */
  showStatus({ phase, sharing = "on" }, canShare) {
    this.#isAvailable =
      canShare && !["ended", "displaced", "revoked", "unauthorized"].includes(phase);
    if (sharing !== "off") this.#enabledState = sharing;
    this.#renderNotice();
  }

  /** @param {boolean} isEnabled */
  #setEnabled(isEnabled) {
    if (isEnabled === this.isEnabled) return;
    this.isEnabled = isEnabled;
    this.#applyChoice(isEnabled);
    this.#renderNotice();
  }

  #renderNotice() {
    const root = this.#root;
    const [label, title, detail] = TEXTS[this.isEnabled ? this.#enabledState : "off"];
    setText(root, "sharing-label", label);
    setText(root, "sharing-title", title);
    setText(root, "sharing-detail", detail);
    setHidden(root, "sharing-toggle", !this.#isAvailable);
    setHidden(root, "sharing-notice", !this.#isAvailable || !this.#isOpen);
    root.getElementById("sharing-switch")?.setAttribute("aria-checked", String(this.isEnabled));
    root.getElementById("sharing-toggle")?.setAttribute("aria-expanded", String(this.#isOpen));
  }
}

/** Returns `null` without a saved choice, which includes a browser that blocks storage. */
function loadChoice() {
  try {
    const value = localStorage.getItem(STORAGE_KEY);
    return value === null ? null : value === "on";
  } catch {
    return null;
  }
}

/** @param {boolean} isEnabled */
function saveChoice(isEnabled) {
  try {
    localStorage.setItem(STORAGE_KEY, isEnabled ? "on" : "off");
  } catch (error) {
    console.warn("the sharing choice lasts only until the page closes:", error);
  }
}

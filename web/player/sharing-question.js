// Asks the user of a browser peer whether to share. Either answer also turns on blocked sound.

import { getElement, setHidden, setText } from "./dom.js";
import { saveAnswer } from "./sharing-choice.js";

/** @import { Topic } from "./sharing-choice.js" */
/** @import { Link } from "./source.js" */

// prettier-ignore
const TEXTS = {
  sharing: { title: "Share this stream with other viewers?", yes: "Share", no: "Don’t share" },
  "mobile-data": { title: "Upload this stream to other viewers?", yes: "Upload", no: "Don’t upload" },
};
// prettier-ignore
const DETAILS = {
  "mobile-data": "This browser does not tell whether you are on Wi-Fi, so uploading may use mobile data. You can watch either way.",
  unmetered: "Your device uploads video to them, and they can see your IP address. You can watch either way.",
  metered: "They can see your IP address, and your device uploads video to them, except on a metered connection. You can watch either way.",
  unknown: "Your device uploads video to them, even on mobile data, and they can see your IP address. You can watch either way.",
};

export class SharingQuestion {
  /** @type {Topic | null} */
  #topic = null;
  /** @type {Link} */
  #link = "unmetered";
  #root;
  #soundPrompt;

  /** @param {ShadowRoot} root */
  constructor(root) {
    this.#root = root;
    this.#soundPrompt = getElement(root, "sound-prompt", HTMLElement);
    for (const id of ["sharing-yes", "sharing-no"]) {
      getElement(root, id, HTMLElement).addEventListener("click", () => {
        this.#handleAnswer(id === "sharing-yes");
      });
    }
    const observer = new MutationObserver(() => this.showQuestion(this.#topic, this.#link));
    observer.observe(this.#soundPrompt, { attributeFilter: ["hidden"] });
  }

  /**
   * @param {Topic | null} topic `null` hides the question.
   * @param {Link} link
   */
  showQuestion(topic, link) {
    const root = this.#root;
    [this.#topic, this.#link] = [topic, link];
    setHidden(root, "sharing-question", !topic);
    const texts = topic && TEXTS[topic];
    // A screen reader announces the text when it changes.
    setText(root, "sharing-question-title", texts?.title ?? "");
    setText(
      root,
      "sharing-question-detail",
      topic ? DETAILS[topic === "sharing" ? link : topic] : "",
    );
    const suffix = this.#soundPrompt.hidden ? "" : ", sound on";
    setText(root, "sharing-yes", texts ? texts.yes + suffix : "");
    setText(root, "sharing-no", texts ? texts.no + suffix : "");
  }

  /** @param {boolean} isGranted */
  #handleAnswer(isGranted) {
    const topic = this.#topic;
    if (!topic) return;
    if (!this.#soundPrompt.hidden) getElement(this.#root, "video", HTMLVideoElement).muted = false;
    // This question has named mobile data.
    if (topic === "sharing" && isGranted && this.#link === "unknown")
      saveAnswer("mobile-data", true);
    saveAnswer(topic, isGranted);
  }
}

// Asks the user of a browser peer whether to share. Either answer also turns on blocked sound.

import { getElement, setHidden, setText } from "./dom.js";
import { saveAnswer } from "./sharing-choice.js";
import { getText } from "./texts.js";

/** @import { Topic } from "./sharing-choice.js" */
/** @import { Link } from "./source.js" */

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
    const prefix = topic === "sharing" ? "ask_sharing" : "ask_upload";
    const detail = getText(topic === "sharing" ? `ask_sharing_${link}` : "ask_upload_detail");
    // A screen reader announces the text when it changes.
    setText(root, "sharing-question-title", topic ? getText(`${prefix}_title`) : "");
    setText(root, "sharing-question-detail", topic ? detail : "");
    for (const name of /** @type {const} */ (["yes", "no"])) {
      const answer = getText(`${prefix}_${name}`);
      const label = this.#soundPrompt.hidden ? answer : getText("answer_with_sound", { answer });
      setText(root, `sharing-${name}`, label);
    }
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

// Passes the user's sharing choices to a browser peer, and shows what it shares.

import { getElement, setHidden, setText } from "./dom.js";
import { formatBytes } from "./format.js";
import { CONSENT_ATTRIBUTE, getSharingConsent, loadAnswer, saveAnswer } from "./sharing-choice.js";
import { SharingQuestion } from "./sharing-question.js";
import { addSettingListener } from "./site-storage.js";
import { getText } from "./texts.js";
import {
  countUploadedBytes,
  loadUploadLimit,
  saveUploadLimit,
  UploadMeter,
} from "./upload-meter.js";

/** @import { Source, Status } from "./source.js" */
/** @import { TextId } from "./texts.js" */

/** @satisfies {Record<string, [label: TextId, title: TextId, detail: TextId]>} */
const TEXTS = {
  on: ["sharing", "sharing_on_title", "sharing_on_detail"],
  metered: ["not_uploading", "sharing_metered_title", "receiving_detail"],
  mobile: ["not_uploading", "sharing_mobile_title", "receiving_detail"],
  limited: ["not_uploading", "sharing_limited_title", "receiving_detail"],
  off: ["not_sharing", "sharing_off_title", "sharing_off_detail"],
  unavailable: ["not_sharing", "sharing_unavailable_title", "sharing_unavailable_detail"],
};

export class SharingNotice {
  #isOpen = false;
  /** @type {Source | null} */
  #source = null;
  /** @type {Status | null} The source's last status, or `null` while it cannot share. */
  #status = null;
  /** The JSON of the arguments that the source has last been given. */
  #appliedJson = "";
  #meter = new UploadMeter();
  #question;
  #root;

  /** @param {ShadowRoot} root */
  constructor(root) {
    this.#root = root;
    this.#question = new SharingQuestion(root);
    const toggleNotice = () => {
      this.#isOpen = !this.#isOpen;
      this.#renderNotice();
      if (this.#isOpen) getElement(root, "sharing-close", HTMLElement).focus();
    };
    const clickHandlers = {
      "sharing-toggle": toggleNotice,
      "sharing-close": toggleNotice,
      "sharing-switch": () => saveAnswer("sharing", !getSharingConsent(root.host)),
      "mobile-data-switch": () => saveAnswer("mobile-data", !loadAnswer("mobile-data")),
    };
    for (const [id, handleClick] of Object.entries(clickHandlers)) {
      getElement(root, id, HTMLElement).addEventListener("click", handleClick);
    }
    const limit = getElement(root, "upload-limit", HTMLSelectElement);
    limit.addEventListener("change", () => saveUploadLimit(Number(limit.value)));
  }

  /**
   * Applies the choices whenever any player of the site changes them.
   * @param {AbortSignal} signal
   */
  followChoices(signal) {
    addSettingListener(() => this.applyChoices(), signal);
  }

  /** @param {Source | null} source It shares nothing before this call. */
  setSource(source) {
    [this.#source, this.#status, this.#appliedJson] = [source, null, ""];
    this.#meter = new UploadMeter();
    this.applyChoices();
  }

  /** @param {Status | null} status `null` while the source does not run. */
  showStatus(status) {
    if (!this.#source?.setSharing) return;
    if (status) this.#meter.recordStatus(status);
    const isFinal = ["ended", "displaced", "revoked", "unauthorized"].includes(status?.phase ?? "");
    this.#status = isFinal ? null : status;
    this.applyChoices();
  }

  applyChoices() {
    if (this.#source?.setSharing) {
      const isEnabled = getSharingConsent(this.#root.host) === true;
      const allowsMobileData = loadAnswer("mobile-data") === true;
      const limits = { allowsMobileData, quotaBytes: this.#meter.getQuotaBytes() };
      const json = JSON.stringify([isEnabled, limits]);
      if (json !== this.#appliedJson) this.#source.setSharing(isEnabled, limits);
      this.#appliedJson = json;
    }
    this.#renderNotice();
  }

  /**
   * Returns "off" only once both the switch and the source are off.
   * @param {Status} status
   * @param {boolean} isEnabled
   * @returns {keyof TEXTS}
   */
  #getState({ sharing = "off", link }, isEnabled) {
    if (sharing === "metered" && link === "unknown") return "mobile";
    if (sharing === "metered" || sharing === "unavailable") return sharing;
    if (sharing === "off" && !isEnabled) return "off";
    return this.#meter.getQuotaBytes() === 0 ? "limited" : "on";
  }

  #renderNotice() {
    const root = this.#root;
    const status = root.host.getAttribute(CONSENT_ATTRIBUTE) === "denied" ? null : this.#status;
    setHidden(root, "sharing-toggle", !status);
    setHidden(root, "sharing-notice", !status || !this.#isOpen);
    if (!status) return this.#question.showQuestion(null, "unmetered");

    const [consent, mobileAnswer] = [getSharingConsent(root.host), loadAnswer("mobile-data")];
    const mayUseMobileData = consent === true && status.link === "unknown";
    const mobileTopic = mayUseMobileData && mobileAnswer === null ? "mobile-data" : null;
    const topic = consent === null ? "sharing" : mobileTopic;
    this.#question.showQuestion(this.#isOpen ? null : topic, status.link ?? "unmetered");

    const [label, title, detail] = TEXTS[this.#getState(status, consent === true)];
    setText(root, "sharing-label", getText(label));
    setText(root, "sharing-title", getText(title));
    setText(root, "sharing-detail", getText(detail));
    setText(
      root,
      "uploaded",
      getText("uploaded_today", { amount: formatBytes(countUploadedBytes()) }),
    );
    setHidden(root, "mobile-data-switch", !mayUseMobileData);
    root.getElementById("sharing-switch")?.setAttribute("aria-checked", String(!!consent));
    root.getElementById("mobile-data-switch")?.setAttribute("aria-checked", String(!!mobileAnswer));
    root.getElementById("sharing-toggle")?.setAttribute("aria-expanded", String(this.#isOpen));
    const limit = getElement(root, "upload-limit", HTMLSelectElement);
    // An assignment would move the highlight of the open list.
    if (Number(limit.value) !== loadUploadLimit()) limit.value = String(loadUploadLimit());
  }
}

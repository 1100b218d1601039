// Tells the user that the upload quota has stopped relaying.

import { getElement, setHidden, setText } from "./dom.js";
import { formatBytes } from "./format.js";
import { getText } from "./texts.js";

export class QuotaNotice {
  #root;
  #isReached = false;

  /** @param {ShadowRoot} root */
  constructor(root) {
    this.#root = root;
    const closeButton = getElement(root, "quota-close", HTMLElement);
    closeButton.addEventListener("click", () => setHidden(root, "quota-notice", true));
  }

  /**
   * Opens the notice once each time that the quota is reached.
   * @param {import("./source.js").Status | null} status
   */
  showStatus(status) {
    if (!status) return;
    const quotaBytes = status.limits?.upload_quota_bytes ?? Infinity;
    const isReached = (status.quota_used_bytes ?? 0) >= quotaBytes;
    if (isReached !== this.#isReached) setHidden(this.#root, "quota-notice", !isReached);
    this.#isReached = isReached;
    if (!isReached) return;
    const detail = getText("quota_detail", { amount: formatBytes(quotaBytes) });
    setText(this.#root, "quota-detail", detail);
  }
}

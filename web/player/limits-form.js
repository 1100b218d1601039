// The form that changes the viewer's limits while it plays. The viewer parses the typed text.

import { patchLimits, RefusalError, resetQuotaCount } from "./viewer-api.js";
import { getElement, setText } from "./dom.js";
import { formatBytes } from "./format.js";

/** @typedef {import("./source.js").Limits} Limits */

/** One control, which follows the viewer's value except while it holds an edit. */
class LimitField {
  /** The text of the viewer's value. */
  #appliedText;

  /**
   * @param {keyof import("./viewer-api.js").LimitsPatch} key
   * @param {HTMLInputElement | HTMLSelectElement} control
   * @param {(limits: Limits) => string} formatValue
   * @param {(text: string) => unknown} encodeValue Returns the value of `key` in a patch.
   */
  constructor(key, control, formatValue, encodeValue) {
    this.key = key;
    this.control = control;
    this.formatValue = formatValue;
    this.encodeValue = encodeValue;
    this.#appliedText = this.getText();
  }

  getText() {
    const { control } = this;
    return isCheckbox(control) ? String(control.checked) : control.value;
  }

  isEdited() {
    return this.getText() !== this.#appliedText;
  }

  /**
   * @param {Limits} limits
   * @param {string} [submittedText] An edit that `limits` includes, and that may be overwritten.
   */
  showValue(limits, submittedText) {
    const isReplaceable = !this.isEdited() || this.getText() === submittedText;
    this.#appliedText = this.formatValue(limits);
    // An assignment resets the caret and an open menu, so an equal value is not assigned.
    if (!isReplaceable || !this.isEdited()) return;
    if (isCheckbox(this.control)) this.control.checked = this.#appliedText === "true";
    else this.control.value = this.#appliedText;
  }
}

export class LimitsForm {
  #fieldSet = getElement(document, "limit-fields", HTMLFieldSetElement);
  #result = getElement(document, "limits-result", HTMLOutputElement);
  #fields = [
    new LimitField(
      "relay",
      getElement(document, "relay", HTMLInputElement),
      (limits) => String(limits.relay),
      (text) => text === "true",
    ),
    new LimitField(
      "max_layer",
      getElement(document, "max-layer", HTMLSelectElement),
      (limits) => String(limits.max_layer),
      Number,
    ),
    new LimitField(
      "max_upload",
      getElement(document, "max-upload", HTMLInputElement),
      (limits) => formatQuantity(limits.max_upload_kbps, ["kbit/s", "Mbit/s"]),
      (text) => text.trim() || null,
    ),
    new LimitField(
      "upload_quota",
      getElement(document, "upload-quota", HTMLInputElement),
      (limits) => formatQuantity(limits.upload_quota_bytes, ["bytes", "kB", "MB", "GB"]),
      encodeQuota,
    ),
  ];
  /** When the last patch ended; infinite during one. A status requested earlier is out of date. */
  #patchedAtMs = 0;
  /** @type {Limits | null} The limits that the result "Applied" refers to, while it is shown. */
  #appliedLimits = null;

  constructor() {
    const form = getElement(document, "limits", HTMLFormElement);
    form.addEventListener("input", () => this.#showEditState());
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (this.#patchedAtMs !== Infinity) this.#submitEdits();
    });
    getElement(document, "quota-reset", HTMLElement).addEventListener("click", () =>
      this.#resetCount(),
    );
  }

  /**
   * Shows the limits in force, in the fields that hold no edit.
   * @param {import("./source.js").Status | null} status `null` while the viewer is unreachable.
   * @param {number} requestedAtMs When `status` was requested, by `performance.now()`.
   */
  showLimits(status, requestedAtMs) {
    if (requestedAtMs < this.#patchedAtMs) return;
    const limits = status?.limits;
    showQuota(limits?.upload_quota_bytes ?? null, status?.quota_used_bytes ?? 0);
    this.#fieldSet.disabled = !limits;
    const hadEdit = this.#hasEdit();
    if (limits) this.#fields.forEach((field) => field.showValue(limits));
    const applied = this.#appliedLimits;
    const isSuperseded =
      applied &&
      this.#fields.some(
        (field) => !limits || field.formatValue(limits) !== field.formatValue(applied),
      );
    if (isSuperseded || hadEdit !== this.#hasEdit()) this.#showEditState();
  }

  /** Sends only the edited fields, so that changes from another tab or program remain. */
  async #submitEdits() {
    const edited = this.#fields.filter((field) => field.isEdited());
    if (edited.length === 0) return this.#showResult("No field was edited");
    const texts = new Map(edited.map((field) => [field, field.getText()]));
    const patch = edited.map((field) => [field.key, field.encodeValue(field.getText())]);
    this.#patchedAtMs = Infinity;
    this.#showResult("Applying");
    try {
      const limits = await patchLimits(Object.fromEntries(patch));
      this.#fields.forEach((field) => field.showValue(limits, texts.get(field)));
      if (this.#hasEdit()) return this.#showEditState();
      this.#showSuccess("Applied", limits.save_error);
      this.#appliedLimits = limits;
    } catch (error) {
      this.#showFailure(error);
    } finally {
      this.#patchedAtMs = performance.now();
    }
  }

  async #resetCount() {
    try {
      this.#showSuccess("The count was reset", (await resetQuotaCount()).save_error);
    } catch (error) {
      this.#showFailure(error);
    }
  }

  #hasEdit() {
    return this.#fields.some((field) => field.isEdited());
  }

  #showEditState() {
    this.#showResult(this.#hasEdit() ? "Not applied yet" : "");
  }

  /**
   * @param {string} text
   * @param {string} [saveError]
   */
  #showSuccess(text, saveError) {
    this.#showResult(saveError ? `${text}, but not saved: ${saveError}` : text, !!saveError);
  }

  /** @param {unknown} error */
  #showFailure(error) {
    if (!(error instanceof RefusalError)) {
      return this.#showResult("Not confirmed: the viewer did not answer. Try again.", true);
    }
    // The reason has the form `KEY: text` if it concerns one field.
    const field = this.#fields.find(({ key }) => error.message.startsWith(`${key}:`));
    const label = field?.control.labels?.[0].textContent ?? "";
    this.#showResult(`Nothing changed. ${label}${error.message.slice(field?.key.length)}`, true);
    if (field) field.control.ariaInvalid = "true";
  }

  /** @param {string} text */
  #showResult(text, hasFailed = false) {
    this.#appliedLimits = null;
    this.#fields.forEach((field) => (field.control.ariaInvalid = null));
    this.#result.value = text;
    this.#result.classList.toggle("failed", hasFailed);
  }
}

/**
 * @param {number | null} quotaBytes
 * @param {number} usedBytes
 */
function showQuota(quotaBytes, usedBytes) {
  getElement(document, "quota", HTMLElement).hidden = quotaBytes === null;
  if (quotaBytes === null) return;
  const consequence = usedBytes >= quotaBytes ? " Relaying has stopped." : "";
  const amounts = `${formatBytes(usedBytes)} of ${formatBytes(quotaBytes)}`;
  setText(document, "quota-used", `${amounts} used, over all runs.${consequence}`);
}

/**
 * @param {HTMLInputElement | HTMLSelectElement} control
 * @returns {control is HTMLInputElement & { type: "checkbox" }}
 */
function isCheckbox(control) {
  return control.type === "checkbox";
}

/**
 * Returns `value` unrounded, in the largest of `units` that it reaches, or "" for no limit.
 * @param {number | null} value In the first unit.
 * @param {string[]} units Each is 1,000 times the previous one.
 */
function formatQuantity(value, units) {
  if (value === null) return "";
  const exponent = units.findLastIndex((_, index) => index === 0 || value >= 1000 ** index);
  return `${value / 1000 ** exponent} ${units[exponent]}`;
}

/**
 * The viewer reads a size without a unit as bytes, and the form's hint says MB.
 * @param {string} text
 */
function encodeQuota(text) {
  const quota = text.trim();
  if (quota === "") return null;
  return /\p{L}/u.test(quota) ? quota : `${quota} MB`;
}

// The form that changes the viewer's limits while it plays.

import { patchLimits } from "./api.js";
import { getElement } from "./dom.js";

/** @typedef {import("./api.js").Limits} Limits */

const BYTES_PER_MEGABYTE = 1e6;

export class LimitsForm {
  #fields = getElement("limit-fields", HTMLFieldSetElement);
  #relay = getElement("relay", HTMLInputElement);
  #maxLayer = getElement("max-layer", HTMLSelectElement);
  #maxUpload = getElement("max-upload", HTMLInputElement);
  #uploadQuota = getElement("upload-quota", HTMLInputElement);
  #result = getElement("limits-result", HTMLOutputElement);
  #hasUnsavedInput = false;

  constructor() {
    const form = getElement("limits", HTMLFormElement);
    form.addEventListener("input", () => {
      this.#hasUnsavedInput = true;
      this.#showResult("Not applied yet", false);
    });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submitLimits();
    });
  }

  /**
   * Shows the limits in force, unless that would overwrite the user's input.
   * @param {Limits | null} limits `null` while the viewer is unreachable.
   */
  showLimits(limits) {
    this.#fields.disabled = !limits;
    if (!limits || this.#hasUnsavedInput) return;
    const quota = limits.upload_quota_bytes;
    this.#relay.checked = limits.relay;
    setValue(this.#maxLayer, limits.max_layer);
    setValue(this.#maxUpload, limits.max_upload_kbps);
    setValue(this.#uploadQuota, quota === null ? null : quota / BYTES_PER_MEGABYTE);
  }

  async #submitLimits() {
    try {
      const limits = await patchLimits({
        relay: this.#relay.checked,
        max_layer: Number(this.#maxLayer.value),
        max_upload_kbps: readInteger(this.#maxUpload, 1),
        upload_quota_bytes: readInteger(this.#uploadQuota, BYTES_PER_MEGABYTE),
      });
      this.#hasUnsavedInput = false;
      this.showLimits(limits);
      this.#showResult("Applied", false);
    } catch (error) {
      this.#showResult(error instanceof Error ? error.message : String(error), true);
    }
  }

  /**
   * @param {string} text
   * @param {boolean} hasFailed
   */
  #showResult(text, hasFailed) {
    this.#result.value = text;
    this.#result.classList.toggle("failed", hasFailed);
  }
}

/**
 * Assigns only a changed value, because an assignment resets the caret and an open menu.
 * @param {HTMLInputElement | HTMLSelectElement} field
 * @param {number | null} value
 */
function setValue(field, value) {
  const text = String(value ?? "");
  if (field.value !== text) field.value = text;
}

/**
 * @param {HTMLInputElement} field
 * @param {number} scale
 * @returns {number | null} `null` for an empty field.
 */
function readInteger(field, scale) {
  return field.value === "" ? null : Math.round(field.valueAsNumber * scale);
}

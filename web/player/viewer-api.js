// The native viewer's local HTTP interface.

import { SourceError } from "./source.js";

/** @typedef {import("./source.js").Limits} Limits */

/**
 * An absent key keeps its limit, and `null` removes it.
 * @typedef {object} LimitsPatch
 * @property {boolean} [relay]
 * @property {number} [max_layer]
 * @property {string | null} [max_upload] A rate as the user typed it.
 * @property {string | null} [upload_quota] A size as the user typed it.
 */

const REQUEST_TIMEOUT_MS = 3000;
/** Each answers 415 for the codec of the other. */
const STREAM_NAMES = ["live.webm", "live.mp4"];

/** An unsuccessful response. The message is the viewer's reason. */
export class RefusalError extends Error {}

/** @type {import("./source.js").WebmSource} */
export const viewerSource = {
  fetchStatus: () =>
    fetchJson("./status", {}).catch(() => {
      const remedy = "Start “tollbridge view” again. This page reconnects.";
      throw new SourceError("The viewer is not running", remedy);
    }),
  async openMedia(signal) {
    // Chromium delivers no further byte of a response after it has frozen the tab.
    const request = new AbortController();
    signal.addEventListener("abort", () => request.abort(signal.reason));
    document.addEventListener("freeze", () => request.abort(), { signal });
    for (const name of STREAM_NAMES) {
      const response = await fetch(`./${name}`, { signal: request.signal });
      if (response.status === 415) continue;
      if (!response.ok) throw new RefusalError(`${name} has HTTP status ${response.status}`);
      return response.body;
    }
    return null;
  },
  close() {},
};

/**
 * @param {LimitsPatch} changes
 * @returns {Promise<Limits & { save_error?: string }>} All limits after the change.
 */
export function patchLimits(changes) {
  const headers = { "Content-Type": "application/json" };
  return fetchJson("./limits", { method: "PATCH", headers, body: JSON.stringify(changes) });
}

/** @returns {Promise<Limits & { save_error?: string }>} */
export function resetQuotaCount() {
  return fetchJson("./limits/count", { method: "DELETE" });
}

/**
 * Rejects with a {@link RefusalError} unless the response is successful.
 * @param {string} url
 * @param {RequestInit} options
 */
async function fetchJson(url, options) {
  const response = await fetch(url, {
    ...options,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new RefusalError((await response.text()).trim());
  return response.json();
}

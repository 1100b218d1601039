// The viewer's local HTTP interface.

/**
 * @typedef {object} Limits
 * @property {boolean} relay
 * @property {number} max_layer
 * @property {number | null} max_upload_kbps
 * @property {number | null} upload_quota_bytes
 */

/**
 * An absent key keeps its limit, and `null` removes it.
 * @typedef {object} LimitsPatch
 * @property {boolean} [relay]
 * @property {number} [max_layer]
 * @property {string | null} [max_upload] A rate as the user typed it.
 * @property {string | null} [upload_quota] A size as the user typed it.
 */

/** @typedef {{ layer: number, parent: string, depth: number, lag_ms: number }} Stripe */

/**
 * The fields of `/status` that the page reads.
 * @typedef {object} Status
 * @property {string} phase
 * @property {string | null} skip_reason
 * @property {number} playout_delay_ms
 * @property {number[]} layer_kbps
 * @property {number} played_layer_count
 * @property {number} target_layer_count
 * @property {number} uplink_estimate_kbps
 * @property {number} downlink_estimate_kbps
 * @property {number} child_count
 * @property {Stripe[]} stripes
 * @property {Limits} limits
 * @property {number} quota_used_bytes
 * @property {{ sent: Record<string, number>, received_bytes: number, played_chunk_count: number, skipped_chunk_count: number }} counters
 */

const REQUEST_TIMEOUT_MS = 3000;

/** An unsuccessful response. The message is the viewer's reason. */
export class RefusalError extends Error {}

/** @returns {Promise<Status>} */
export function fetchStatus() {
  return fetchJson("./status", {});
}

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

// The node's /overview and /history. docs/http-api.md describes the fields.

/**
 * @typedef {object} Incident
 * @property {"critical" | "warning"} severity
 * @property {string} kind
 * @property {string} message
 * @property {number} start_unix_ms
 * @property {number | null} end_unix_ms
 *
 * @typedef {Record<"viewer_count" | "no_picture_count" | "skip_ratio" | "origin_kbps"
 *   | "offload_ratio" | "spare_kbps", number>} Figures
 * @typedef {Record<"native" | "webrtc" | "unserved", number>} ViewerCounts
 *
 * @typedef {Record<"container" | "video" | "audio", string | null>
 *   & Record<"rate_kbps" | "lost_packet_count" | "video_error_count" | "audio_error_count"
 *     | "output_height" | "output_frame_rate" | "encoder_load" | "missing_picture_count"
 *     | "late_picture_count" | "rate_limited_picture_count", number>
 *   & {audio_level_dbfs: number | null, is_output_reduced: boolean}} Ingest
 *
 * @typedef {Record<"priority" | "budget_kbps" | "granted_kbps" | "hls_viewer_count" | "http_client_count", number>
 *   & {phase: string, health_error: string | null, viewer_counts: ViewerCounts,
 *     ingest: Ingest | null}} Report
 *
 * @typedef {object} Server
 * @property {string} name
 * @property {"up" | "down" | "unknown"} state
 * @property {boolean} is_this_node
 * @property {number | null} report_age_ms
 * @property {Report | null} report
 *
 * @typedef {Record<"recent_skip_count" | "viewer_budget_kbps" | "viewer_granted_kbps"
 *     | "origin_budget_kbps" | "origin_granted_kbps" | "viewer_media_kbps" | "origin_count"
 *     | "missing_origin_count" | "sampling_interval", number> & {layer_counts: number[]}} Audience
 *
 * @typedef {object} Relay
 * @property {string} address
 * @property {string} credential_id
 * @property {number} expiry_s
 * @property {boolean} is_unreachable
 * @property {Record<"layer_count" | "viewer_count" | "budget_kbps" | "granted_kbps", number>
 *   & {is_draining: boolean}} load
 *
 * @typedef {object} Overview
 * @property {number} unix_ms
 * @property {string} phase
 * @property {Incident[]} alarms
 * @property {Server[]} origins
 * @property {Server[]} publishers
 * @property {Relay[]} relays
 * @property {number} relay_count
 * @property {ViewerCounts & {http: number, hls: number}} viewers
 * @property {Figures | null} figures
 * @property {Audience} audience
 * @property {number[]} layer_kbps
 *
 * @typedef {Record<"start_unix_s" | "end_unix_s" | "step_s", number>
 *   & {points: (Figures & {unix_s: number})[], incidents: Incident[]}} History
 */

const REQUEST_TIMEOUT_MS = 3000;

/**
 * Returns the JSON at `path` from the node's root, or null if the node does not answer with it.
 * @template Body
 * @param {string} path
 * @returns {Promise<Body | null>}
 */
export async function fetchJson(path) {
  try {
    const response = await fetch(new URL(`../${path}`, import.meta.url), {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

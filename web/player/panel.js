// The figures in the details panel.

import { createElement, getElement, setText } from "./dom.js";

/** @typedef {import("./api.js").Status} Status */

const CHUNK_SECONDS = 0.2;
/** Transfer rates are averaged over this many status samples. */
const RATE_SAMPLE_COUNT = 8;
const NO_VALUE = "–";

export class DetailsPanel {
  /** @type {{ timeMs: number, sentBytes: number, receivedBytes: number }[]} */
  #samples = [];

  /**
   * @param {Status | null} status `null` while the viewer is unreachable.
   * @param {{ height: number, bufferSeconds: number } | null} playback `null` unless video plays.
   */
  showStatus(status, playback) {
    if (!status) return clearFigures();
    showQuality(status, playback);
    showParents(status.stripes);
    // Without traffic to measure, an estimate is only its initial value.
    const { media, probe } = status.counters.sent;
    const hasDownload = status.stripes.length > 0;
    setText("downlink", hasDownload ? formatEstimate(status.downlink_estimate_kbps) : NO_VALUE);
    setText("uplink", media + probe > 0 ? formatEstimate(status.uplink_estimate_kbps) : NO_VALUE);
    setText("child-count", String(status.child_count));
    this.#showTransfer(status);
    showQuota(status);
  }

  /** @param {Status} status */
  #showTransfer({ counters }) {
    const sentBytes = Object.values(counters.sent).reduce((sum, bytes) => sum + bytes, 0);
    const newest = { timeMs: performance.now(), sentBytes, receivedBytes: counters.received_bytes };
    // Higher totals belong to an earlier run of the viewer.
    const earlier = this.#samples.filter((sample) => sample.sentBytes <= sentBytes);
    this.#samples = [...earlier, newest].slice(-RATE_SAMPLE_COUNT);
    const [oldest] = this.#samples;
    const kbpsPerByte = 8 / Math.max(newest.timeMs - oldest.timeMs, 1);
    setText("upload-rate", formatRate((sentBytes - oldest.sentBytes) * kbpsPerByte));
    setText(
      "download-rate",
      formatRate((newest.receivedBytes - oldest.receivedBytes) * kbpsPerByte),
    );
    setText("upload-total", formatBytes(sentBytes));
  }
}

/** Removes the figures of a viewer that no longer answers. */
function clearFigures() {
  for (const figure of document.querySelectorAll("#panel dd")) figure.textContent = NO_VALUE;
  getElement("layers", HTMLElement).replaceChildren();
  setText("layer-label", "");
  getElement("quota", HTMLElement).hidden = true;
  showParents([]);
}

/**
 * @param {Status} status
 * @param {{ height: number, bufferSeconds: number } | null} playback
 */
function showQuality(status, playback) {
  const items = status.layer_kbps.map((kbps, layer) => {
    const item = createElement("li", String(layer));
    item.append(createElement("small", formatEstimate(kbps)));
    item.classList.toggle("played", layer < status.played_layer_count);
    item.classList.toggle("requested", layer < status.target_layer_count);
    return item;
  });
  getElement("layers", HTMLElement).replaceChildren(...items);

  const layer = status.played_layer_count - 1;
  const rate = formatRate(status.layer_kbps[layer] ?? 0);
  setText("played-layer", playback && layer >= 0 ? `Layer ${layer}, ${rate}` : NO_VALUE);
  setText("layer-label", playback && layer >= 0 ? `Layer ${layer} · ${playback.height}p` : "");
  const delaySeconds = playback && status.playout_delay_ms / 1000 + playback.bufferSeconds;
  setText("delay", delaySeconds ? `${delaySeconds.toFixed(1)} s` : NO_VALUE);
  setText("skipped", `${(status.counters.skipped_chunk_count * CHUNK_SECONDS).toFixed(1)} s`);
}

/** @param {Status} status */
function showQuota({ limits: { upload_quota_bytes: quotaBytes }, quota_used_bytes: usedBytes }) {
  getElement("quota", HTMLElement).hidden = quotaBytes === null;
  if (quotaBytes === null) return;
  const consequence = usedBytes >= quotaBytes ? " Relaying has stopped." : "";
  const amounts = `${formatBytes(usedBytes)} of ${formatBytes(quotaBytes)}`;
  setText("quota-used", `${amounts} used, over all runs.${consequence}`);
}

/** @param {import("./api.js").Stripe[]} stripes */
function showParents(stripes) {
  const rows = [...new Set(stripes.map((stripe) => stripe.parent))].map((parent) => {
    const served = stripes.filter((stripe) => stripe.parent === parent);
    const cells = [
      parent,
      [...new Set(served.map((stripe) => stripe.layer))].join(" "),
      String(Math.max(...served.map((stripe) => stripe.depth))),
      `${Math.max(...served.map((stripe) => stripe.lag_ms))} ms`,
    ];
    return createElement("tr", ...cells.map((text) => createElement("td", text)));
  });
  const emptyRow = createElement("tr", createElement("td", "None"));
  getElement("parents", HTMLElement).replaceChildren(...(rows.length > 0 ? rows : [emptyRow]));
}

/** @param {number} kbps */
function formatRate(kbps) {
  return kbps < 1000 ? `${Math.round(kbps)} kbit/s` : `${(kbps / 1000).toFixed(1)} Mbit/s`;
}

/** @param {number} kbps 0 if there is no value yet. */
function formatEstimate(kbps) {
  return kbps > 0 ? formatRate(kbps) : NO_VALUE;
}

/** @param {number} bytes */
function formatBytes(bytes) {
  if (bytes < 1e6) return `${Math.round(bytes / 1e3)} kB`;
  return bytes < 1e9 ? `${(bytes / 1e6).toFixed(1)} MB` : `${(bytes / 1e9).toFixed(2)} GB`;
}

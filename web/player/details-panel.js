// The figures in the details panel, and their summary in the control bar.

import { CHUNK_S } from "./delay-controller.js";
import { createElement, createRow, getElement, setHidden, setText } from "./dom.js";
import { formatBytes, formatRate } from "./format.js";
import { getText } from "./texts.js";

/** @import { Counters, Status, Stripe } from "./source.js" */
/** @typedef {{ height: number, delaySeconds: number | null }} PlaybackFigures */

/** Transfer rates are averaged over this many status samples. */
const RATE_SAMPLE_COUNT = 8;
const NO_VALUE = "–";
const TRANSPORT_NAMES = { udp: "UDP", webrtc: "WebRTC", http: "HTTP", hls: "HLS" };

export class DetailsPanel {
  /** @type {{ timeMs: number, sentBytes: number, receivedBytes: number }[]} */
  #samples = [];
  #root;

  /** @param {ShadowRoot} root */
  constructor(root) {
    this.#root = root;
  }

  /**
   * @param {Status | null} status `null` while the source does not run.
   * @param {PlaybackFigures | null} playback `null` unless video plays.
   */
  showStatus(status, playback) {
    const root = this.#root;
    /** @type {Record<string, string | false | undefined>} */
    const figures = {
      ...(status && playback && formatPlayback(status, playback)),
      ...(status?.counters && formatConnection(status, status.counters)),
      ...(status?.counters && this.#sampleTransfer(status.counters)),
      transport: !!status && TRANSPORT_NAMES[status.transport ?? "udp"],
    };
    for (const { id } of root.querySelectorAll("#panel dd"))
      setText(root, id, figures[id] || NO_VALUE);
    setText(root, "summary", figures.summary || "");
    setHidden(root, "connection", status?.transport === "hls");
    getElement(root, "layers", HTMLElement).replaceChildren(
      ...(status ? buildLayerItems(status) : []),
    );
    getElement(root, "parents", HTMLElement).replaceChildren(
      ...buildParentRows(status?.stripes ?? []),
    );
  }

  /** @param {Counters} counters */
  #sampleTransfer({ sent, received_bytes: receivedBytes }) {
    const sentBytes = Object.values(sent).reduce((sum, bytes) => sum + bytes, 0);
    const newest = { timeMs: performance.now(), sentBytes, receivedBytes };
    // Higher totals belong to an earlier run of the viewer.
    const earlier = this.#samples.filter((sample) => sample.sentBytes <= sentBytes);
    this.#samples = [...earlier, newest].slice(-RATE_SAMPLE_COUNT);
    const [oldest] = this.#samples;
    const kbpsPerByte = 8 / Math.max(newest.timeMs - oldest.timeMs, 1);
    return {
      "upload-rate": formatRate((sentBytes - oldest.sentBytes) * kbpsPerByte),
      "download-rate": formatRate((receivedBytes - oldest.receivedBytes) * kbpsPerByte),
      "upload-total": formatBytes(sentBytes),
    };
  }
}

/**
 * @param {Status} status
 * @param {PlaybackFigures} playback
 */
function formatPlayback({ played_layer_count: layerCount = 0 }, { height, delaySeconds }) {
  const delay = delaySeconds !== null && `${delaySeconds.toFixed(1)} s`;
  return {
    delay,
    summary: delay ? getText("summary", { height, delay }) : `${height}p`,
    "played-layer":
      layerCount > 0 ? getText("played_layer", { layer: layerCount - 1, height }) : `${height}p`,
  };
}

/**
 * Without traffic to measure, an estimate is only its initial value, and is not shown.
 * @param {Status} status
 * @param {Counters} counters
 */
function formatConnection(status, { sent, skipped_chunk_count: skippedCount }) {
  return {
    skipped: `${(skippedCount * CHUNK_S).toFixed(1)} s`,
    downlink: !!status.stripes?.length && formatEstimate(status.downlink_estimate_kbps),
    uplink: sent.media + sent.probe > 0 && formatEstimate(status.uplink_estimate_kbps),
    "child-count": String(status.child_count ?? 0),
  };
}

/** @param {Status} status */
function buildLayerItems({ layer_kbps = [], played_layer_count = 0, target_layer_count = 0 }) {
  return layer_kbps.map((kbps, layer) => {
    const item = createElement(
      "li",
      {},
      String(layer),
      createElement("small", {}, formatEstimate(kbps)),
    );
    item.classList.toggle("played", layer < played_layer_count);
    item.classList.toggle("requested", layer < target_layer_count);
    return item;
  });
}

/** @param {Stripe[]} stripes */
function buildParentRows(stripes) {
  if (stripes.length === 0) return [createRow("td", [getText("none")])];
  return [...new Set(stripes.map((stripe) => stripe.parent))].map((parent) => {
    const served = stripes.filter((stripe) => stripe.parent === parent);
    const cells = [
      parent,
      [...new Set(served.map((stripe) => stripe.layer))].join(" "),
      String(Math.max(...served.map((stripe) => stripe.depth))),
      `${Math.max(...served.map((stripe) => stripe.lag_ms))} ms`,
    ];
    return createRow("td", cells);
  });
}

/** @param {number} kbps 0 if there is no value yet. */
function formatEstimate(kbps = 0) {
  return kbps > 0 ? formatRate(kbps) : NO_VALUE;
}

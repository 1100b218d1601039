// The audience's figures: six tiles with charts, and the table of layers.

import { createElement, createRow, getElement, setText, updateChildren } from "../player/dom.js";
import { formatRate } from "../player/format.js";
import { renderChart } from "./chart.js";
import { formatCount, formatPercent } from "./format.js";

/**
 * @typedef {import("./api.js").Overview} Overview
 *
 * @typedef {object} Tile
 * @property {keyof import("./api.js").Figures} key
 * @property {string} title
 * @property {number} minStep The least distance between two ticks of the value axis.
 * @property {(value: number) => string} formatValue
 * @property {(overview: Overview) => string} formatDetail
 */

const COUNT = { formatValue: formatCount, minStep: 1 };
const RATE = { formatValue: formatRate, minStep: 100 };
const RATIO = { formatValue: formatPercent, minStep: 0.01 };

/** @type {Tile[]} */
const TILES = [
  {
    key: "viewer_count",
    title: "Audience",
    ...COUNT,
    formatDetail: ({ audience, viewers: { native, webrtc, http, hls } }) =>
      Object.entries({ native, WebRTC: webrtc, HTTP: http, HLS: hls })
        .map(([name, count]) => `${formatCount(count)}\u00a0${name}`)
        .join(", ") + formatSamplingError(native + webrtc, audience.sampling_interval),
  },
  {
    key: "no_picture_count",
    title: "Without a picture",
    ...COUNT,
    formatDetail: ({ viewers }) => `${formatCount(viewers.unserved)} without a supplier`,
  },
  {
    key: "skip_ratio",
    title: "Skipped chunks",
    ...RATIO,
    formatDetail: ({ audience }) => `${formatCount(audience.recent_skip_count)} in the last 10 s`,
  },
  {
    key: "origin_kbps",
    title: "Origin traffic",
    ...RATE,
    formatDetail: ({ audience }) =>
      `${formatRate(audience.origin_granted_kbps)} of ${formatRate(audience.origin_budget_kbps)} granted`,
  },
  {
    key: "offload_ratio",
    title: "Offload to viewers",
    ...RATIO,
    formatDetail: ({ audience }) => `viewers relay ${formatRate(audience.viewer_media_kbps)}`,
  },
  {
    key: "spare_kbps",
    title: "Spare uplink",
    ...RATE,
    formatDetail: ({ audience }) =>
      `${formatRate(Math.max(0, audience.viewer_budget_kbps - audience.viewer_granted_kbps))} of it at viewers`,
  },
];

/**
 * Returns twice the standard error of `peerCount`, if the origins count one peer in `interval`.
 * @param {number} peerCount
 * @param {number} interval
 */
function formatSamplingError(peerCount, interval) {
  const error = Math.round(2 * Math.sqrt(peerCount * (interval - 1)));
  return interval > 1 ? `; sampled, ±\u00a0${formatCount(error)}` : "";
}

export function createTiles() {
  const sections = TILES.map(({ key, title }) =>
    createElement(
      "section",
      {},
      createElement("h2", {}, title),
      createElement("p", { id: `${key}-value`, class: "value" }, "–"),
      createElement("p", { id: `${key}-detail`, class: "detail" }),
      createElement("svg", { id: `${key}-chart`, role: "img", "aria-label": `${title} over time` }),
    ),
  );
  getElement(document, "tiles", HTMLElement).append(...sections);
}

/** @param {import("./api.js").History} history */
export function renderCharts(history) {
  TILES.forEach((tile) =>
    renderChart(getElement(document, `${tile.key}-chart`, SVGElement), history, tile),
  );
}

/**
 * @param {Overview} overview
 * @param {boolean} isStale
 */
export function renderAudience(overview, isStale) {
  const { figures, audience } = overview;
  const isPartial = audience.missing_origin_count > 0;
  for (const { key, formatValue, formatDetail } of TILES) {
    const value = getElement(document, `${key}-value`, HTMLElement);
    updateChildren(value, [figures ? formatValue(figures[key]) : "–"]);
    updateChildren(
      getElement(document, `${key}-detail`, HTMLElement),
      figures ? [formatDetail(overview)] : [],
    );
    if (figures && (isStale || isPartial)) value.dataset.mark = isStale ? "stale" : "partial";
    else delete value.dataset.mark;
  }
  getElement(document, "coverage", HTMLElement).hidden = !isPartial;
  updateChildren(
    getElement(document, "coverage", HTMLElement),
    isPartial ? [describeCoverage(overview)] : [],
  );
  updateChildren(
    getElement(document, "layer-rows", HTMLElement),
    figures ? createLayerRows(overview) : [],
  );
  setText(document, "mean-rate", figures ? describeMeanRate(overview) : "");
}

/** @param {Overview} overview */
function describeMeanRate({ audience, layer_kbps }) {
  const counts = audience.layer_counts;
  const peerCount = counts.reduce((sum, count) => sum + count);
  const totalKbps = layer_kbps.reduce((sum, kbps, layer) => sum + kbps * counts[layer + 1], 0);
  return peerCount > 0 ? `, mean ${formatRate(totalKbps / peerCount)}` : "";
}

/** @param {Overview} overview */
function describeCoverage({ audience, publishers }) {
  const { origin_count: coveredCount, missing_origin_count: missingCount } = audience;
  if (coveredCount === 0) return "No origin reports, so the audience is unknown.";
  const origins = `${coveredCount} of ${coveredCount + missingCount} origins`;
  return publishers.some((publisher) => publisher.state === "up")
    ? `These figures cover only ${origins} and their viewers. The publisher gets no answer from the rest.`
    : `These figures are only this origin's own share (${origins}): no publisher reports the others.`;
}

/** @param {Overview} overview */
function createLayerRows({ audience, layer_kbps }) {
  const peerCount = audience.layer_counts.reduce((sum, count) => sum + count);
  const rows = audience.layer_counts.map((count, layerCount) => {
    const [kbps, share] = [layer_kbps[layerCount - 1], count / Math.max(peerCount, 1)];
    const bar = createElement("div", { class: "bar" });
    bar.style.width = `${100 * share}%`;
    const name = ["No picture", "0 (base)"][layerCount] ?? String(layerCount - 1);
    return createRow("td", [
      name,
      kbps ? formatRate(kbps) : "–",
      formatCount(count),
      formatPercent(share),
      bar,
    ]);
  });
  return [createRow("th", ["Layer", "Rate", "Peers", "Share", ""]), ...rows.reverse()];
}

// The origins, the relays and the publishers, with each publisher's ingest health.

import { createElement, createRow, getElement, updateChildren } from "../player/dom.js";
import { formatRate } from "../player/format.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";

/** @typedef {import("./api.js").Server} Server */

/** @type {Record<string, [label: string, severity: string]>} */
export const PHASES = {
  joining: ["Waiting for a feed", "neutral"],
  waiting: ["Waiting for a feed", "neutral"],
  unreachable: ["No origin answers", "critical"],
  standby: ["Standing by", "good"],
  live: ["Live", "good"],
  stalled: ["No feed", "critical"],
  draining: ["Draining", "neutral"],
  ended: ["Ended", "neutral"],
};

/** @param {import("./api.js").Overview} overview */
export function renderServers({ origins, publishers, relays, relay_count }) {
  const heading = createRow("th", ["Name", "State", "Viewers", "Uplink granted"]);
  updateChildren(getElement(document, "origins", HTMLElement), [
    heading,
    ...origins.map(createOriginRow),
  ]);
  getElement(document, "relay-section", HTMLElement).hidden = relay_count === 0;
  updateChildren(
    getElement(document, "relays", HTMLElement),
    relays.length > 0
      ? [
          createRow("th", ["Address", "State", "Viewers", "Uplink granted"]),
          ...relays.map(createRelayRow),
        ]
      : [
          createRow("td", [
            `${formatCount(relay_count)} running. An origin's dashboard lists them.`,
          ]),
        ],
  );
  const cards = publishers
    .toSorted((first, second) => first.name.localeCompare(second.name))
    .map(createPublisherCard);
  updateChildren(
    getElement(document, "publishers", HTMLElement),
    cards.length > 0 ? cards : ["None reports."],
  );
}

/**
 * @param {Server} server
 * @param {boolean} showsFault False for an origin, which only repeats its publisher's fault.
 */
function createStateLabel({ state, report, report_age_ms }, showsFault) {
  if (state !== "up" || !report) {
    const [label, severity] = state === "down" ? ["Down", "critical"] : ["Unknown", "warning"];
    const age = report_age_ms === null ? "never seen" : `seen ${formatDuration(report_age_ms)} ago`;
    return createElement("b", { "data-severity": severity }, `${label}, ${age}`);
  }
  const [label, severity] = PHASES[report.phase] ?? [report.phase, "critical"];
  return severity === "good" && showsFault && report.health_error
    ? createElement("b", { "data-severity": "critical" }, `${label}: ${report.health_error}`)
    : createElement("b", { "data-severity": severity }, label);
}

/** @param {Server} origin */
function createOriginRow(origin) {
  const { name, report, state } = origin;
  let texts = ["–", "–"];
  if (report && state === "up") {
    const { native, webrtc } = report.viewer_counts;
    texts = [
      formatCount(native + webrtc + report.http_client_count + report.hls_viewer_count),
      formatUplink(report),
    ];
  }
  return createRow("td", [name, createStateLabel(origin, false), ...texts]);
}

/** @param {import("./api.js").Relay} relay */
function createRelayRow({ address, credential_id, expiry_s, is_unreachable, load }) {
  const state = load.is_draining ? "draining" : load.budget_kbps > 0 ? "live" : "waiting";
  const [label, severity] = is_unreachable ? ["Unreachable", "warning"] : PHASES[state];
  const expiry = new Date(expiry_s * 1000).toLocaleString("sv").slice(0, 16);
  const credential = `Credential ${credential_id}, until ${expiry}`;
  return createRow("td", [
    createElement("span", {}, address, createElement("div", { class: "detail" }, credential)),
    createElement("b", { "data-severity": severity }, label),
    formatCount(load.viewer_count),
    formatUplink(load),
  ]);
}

/** @param {{granted_kbps: number, budget_kbps: number}} uplink */
function formatUplink({ granted_kbps, budget_kbps }) {
  const share = Math.round((100 * granted_kbps) / Math.max(budget_kbps, 1));
  return `${share} % of ${formatRate(budget_kbps)}`;
}

/** @param {Server} publisher */
function createPublisherCard(publisher) {
  const { name, report, state } = publisher;
  const fields = Object.entries({
    Priority: String(report?.priority),
    ...(report?.ingest && describeIngest(report.ingest)),
  }).flatMap(([term, text]) => [createElement("dt", {}, term), createElement("dd", {}, text)]);
  const list = createElement("dl", state === "up" ? {} : { class: "stale" }, ...fields);
  const heading = createElement("h3", {}, name);
  return createElement("article", {}, heading, createStateLabel(publisher, true), list);
}

/** @param {import("./api.js").Ingest} ingest */
function describeIngest(ingest) {
  const errorCount = formatCount(ingest.video_error_count + ingest.audio_error_count);
  const output = ingest.output_height ? `${ingest.output_height}p${ingest.output_frame_rate}` : "–";
  const level = ingest.audio_level_dbfs;
  return {
    Input: ingest.container ? `${ingest.container}, ${formatRate(ingest.rate_kbps)}` : "–",
    Video: ingest.video ?? "–",
    Audio: ingest.audio ?? "–",
    "Audio level": level === null ? "–" : `${level.toFixed(0)} dBFS`,
    "Input loss": `${formatCount(ingest.lost_packet_count)} packets, ${errorCount} decode errors`,
    Output: ingest.is_output_reduced ? `${output}, reduced` : output,
    "Encoder load": formatPercent(ingest.encoder_load),
    Repeats: Object.entries({
      missing: ingest.missing_picture_count,
      late: ingest.late_picture_count,
      "over the rate": ingest.rate_limited_picture_count,
    })
      .map(([cause, count]) => `${formatCount(count)}\u00a0${cause}`)
      .join(", "),
  };
}

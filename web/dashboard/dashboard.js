// Polls the node, and shows its alarms and incidents. The node decides what is an alarm.

import { createElement, createRow, getElement, updateChildren } from "../player/dom.js";
import { fetchJson } from "./api.js";
import { createTiles, renderAudience, renderCharts } from "./audience.js";
import { formatDuration, formatTime } from "./format.js";
import { refreshNodeStatus } from "./node-status.js";
import { PHASES, renderServers } from "./servers.js";

/**
 * @typedef {import("./api.js").Incident} Incident
 * @typedef {import("./api.js").Overview} Overview
 * @typedef {Pick<Incident, "severity" | "message">} Alarm
 */

const HISTORY_INTERVAL_MS = 2000;
/** @type {Alarm} */
const NO_ANSWER_ALARM = {
  severity: "critical",
  message: "This node does not answer. Open the dashboard of another origin or publisher.",
};

const range = getElement(document, "range", HTMLSelectElement);
/** @type {Overview | null} */
let lastOverview = null;
/** @type {import("./api.js").History | null} */
let lastHistory = null;

/** @param {Overview | null} overview Null if the node did not answer. */
function renderOverview(overview) {
  const state = overview ? PHASES[overview.phase] : ["Unknown", "critical"];
  renderAlarms(overview?.alarms ?? [NO_ANSWER_ALARM], state);
  lastOverview = overview ?? lastOverview;
  if (!lastOverview) return;
  document.querySelector("main")?.classList.toggle("stale", !overview);
  getElement(document, "stale-notice", HTMLElement).hidden = overview !== null;
  getElement(document, "stale-notice", HTMLElement).textContent =
    `Stale since ${formatTime(lastOverview.unix_ms)}`;
  const { origins, publishers } = lastOverview;
  const node = [...origins, ...publishers].find((server) => server.is_this_node);
  updateChildren(getElement(document, "node-name", HTMLElement), node ? [`at ${node.name}`] : []);
  renderAudience(lastOverview, !overview);
  renderServers(lastOverview);
}

/**
 * @param {Alarm[]} alarms The most important first.
 * @param {string[]} state The label and the severity of the broadcast's phase.
 */
function renderAlarms(alarms, [label, severity]) {
  updateChildren(getElement(document, "alarms", HTMLElement), alarms.map(createMessage));
  const first = alarms.at(0);
  const prefix = first?.severity === "critical" ? "ALARM" : "Warning";
  document.title = `${first ? `⚠ ${prefix}: ${first.message}` : label} – Tollbridge dashboard`;
  updateChildren(getElement(document, "state", HTMLElement), [
    first && severity === "good" ? `${label}, with faults` : label,
  ]);
  getElement(document, "state", HTMLElement).dataset.severity = first?.severity ?? severity;
}

/** @param {Alarm} alarm */
function createMessage({ severity, message }) {
  return createElement("p", { "data-severity": severity }, message);
}

/** @param {Incident} incident */
function createIncidentRow(incident) {
  const { start_unix_ms: startMs, end_unix_ms: endMs } = incident;
  const date = new Date(startMs).toDateString();
  const start = `${date === new Date().toDateString() ? "" : date.slice(4, 11)}${formatTime(startMs)}`;
  const duration = endMs === null ? "ongoing" : formatDuration(endMs - startMs);
  return createRow("td", [start, endMs === startMs ? "–" : duration, createMessage(incident)]);
}

async function refreshHistory() {
  const seconds = range.value;
  /** @type {typeof lastHistory} */
  const history = await fetchJson(seconds ? `history?seconds=${seconds}` : "history");
  if (!history || seconds !== range.value) return;
  lastHistory = history;
  renderCharts(history);
  const rows = history.incidents.map(createIncidentRow);
  const heading = createRow("th", rows.length > 0 ? ["Start", "Duration", "Incident"] : ["None."]);
  updateChildren(getElement(document, "incidents", HTMLElement), [heading, ...rows]);
}

createTiles();
new ResizeObserver(() => lastHistory && renderCharts(lastHistory)).observe(
  getElement(document, "tiles", HTMLElement),
);
range.addEventListener("change", refreshHistory);
new Worker(new URL("poller.js", import.meta.url), { type: "module" }).onmessage = ({ data }) =>
  renderOverview(data);
setInterval(refreshHistory, HISTORY_INTERVAL_MS);
setInterval(refreshNodeStatus, HISTORY_INTERVAL_MS);
await Promise.all([refreshHistory(), refreshNodeStatus()]);

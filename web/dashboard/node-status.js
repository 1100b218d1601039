// The footer's figures of the node that serves the page.

import { createElement, getElement, updateChildren } from "../player/dom.js";
import { fetchJson } from "./api.js";
import { formatCount } from "./format.js";

/**
 * @typedef {object} Status
 * @property {number | null} base_age_ms
 * @property {number} uplink_queue_ms
 * @property {number} neighbour_count
 * @property {number} child_count
 * @property {{epoch: number | null, takeover_count: number} | null} feed
 * @property {{dropped_datagram_count: number}} counters
 */

export async function refreshNodeStatus() {
  /** @type {Status | null} */
  const status = await fetchJson("status");
  getElement(document, "node-fields", HTMLElement).classList.toggle("stale", !status);
  if (!status) return;
  const fields = Object.entries({
    "Newest chunk":
      status.base_age_ms === null ? "none" : `${(status.base_age_ms / 1000).toFixed(1)} s ago`,
    Epoch: String(status.feed?.epoch ?? "none"),
    Takeovers: status.feed ? formatCount(status.feed.takeover_count) : "–",
    "Uplink queue": `${status.uplink_queue_ms} ms`,
    Sessions: formatCount(status.neighbour_count),
    "Stripes served": formatCount(status.child_count),
    "Dropped datagrams": formatCount(status.counters.dropped_datagram_count),
  }).map(([name, value]) => createElement("span", {}, `${name}: ${value}`));
  updateChildren(getElement(document, "node-fields", HTMLElement), ["This node", ...fields]);
}

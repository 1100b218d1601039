/** The viewers' links and their changes, drawn from the classes of a scenario file. */

import { readFileSync } from "node:fs";
import seedrandom from "seedrandom";
import { parse } from "smol-toml";

/**
 * @typedef {[number, number]} Range
 * @typedef {{name: string, share: number, uplink_kbps: Range, downlink_kbps: Range,
 *   delay_ms: Range, queue_ms: number, burst_bytes?: number, change_interval_s?: Range, change_factor?: Range}} LinkClass
 * @typedef {{layer_kbps: number[], class: LinkClass[]}} Scenario
 * @typedef {{timeS: number, kbps: number}} RateChange
 * @typedef {{queueBytes: number, burstBytes: number, changes: RateChange[]}} Direction
 *   The first change is at time 0.
 * @typedef {{className: string, delayMs: number, uplink: Direction, downlink: Direction}} Link
 */

/** @param {string} path */
export function readScenario(path) {
  return /** @type {Scenario} */ (/** @type {unknown} */ (parse(readFileSync(path, "utf8"))));
}

/**
 * Returns the viewers' links in order of joining. Each class gets its share of them, and the same
 * seed gives the same links and changes.
 *
 * @param {Scenario} scenario
 * @param {{viewerCount: number, durationS: number, seed: string}} options
 * @returns {Link[]}
 */
export function drawLinks(scenario, { viewerCount, durationS, seed }) {
  const random = seedrandom(seed);
  const drawUniform = (/** @type {Range} */ [min, max]) => min + (max - min) * random();

  /** @type {(linkClass: LinkClass, range: Range) => Direction} */
  function drawDirection(linkClass, [minKbps, maxKbps]) {
    const nominalKbps = minKbps * (maxKbps / minKbps) ** random();
    const changes = [];
    for (let timeS = 0; timeS < durationS;) {
      changes.push({ timeS, kbps: nominalKbps * drawUniform(linkClass.change_factor ?? [1, 1]) });
      timeS += drawUniform(linkClass.change_interval_s ?? [durationS, durationS]);
    }
    const queueBytes = (nominalKbps * linkClass.queue_ms) / 8;
    return { queueBytes, burstBytes: linkClass.burst_bytes ?? 0, changes };
  }

  const links = Array.from({ length: viewerCount }, (_, index) => {
    let quantile = (index + 0.5) / viewerCount;
    const linkClass =
      scenario.class.find(({ share }) => (quantile -= share) < 0) ?? scenario.class[0];
    const uplink = drawDirection(linkClass, linkClass.uplink_kbps);
    const downlink = drawDirection(linkClass, linkClass.downlink_kbps);
    const link = { className: linkClass.name, uplink, downlink };
    return { link, delayRange: linkClass.delay_ms, order: random() };
  });
  return links
    .sort((a, b) => a.order - b.order)
    .map(({ link, delayRange }) => ({ ...link, delayMs: drawUniform(delayRange) }));
}

// A line chart of one figure, with both axes and a band for each incident.

import { createElement } from "../player/dom.js";
import { formatTime } from "./format.js";

const TIME_STEPS_S = [5, 10, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14_400];
const MIN_DURATION_S = 30;

/**
 * @param {Element} svg
 * @param {import("./api.js").History} history
 * @param {import("./audience.js").Tile} tile
 */
export function renderChart(svg, history, { key, formatValue, minStep }) {
  const { width, height } = svg.getBoundingClientRect();
  const fontSize = parseFloat(getComputedStyle(svg).fontSize);
  const values = listValueTicks(Math.max(0, ...history.points.map((point) => point[key])), minStep);
  const labelLength = Math.max(...values.map((value) => formatValue(value).length));
  const [left, right] = [(0.6 * labelLength + 0.7) * fontSize, width - 2.3 * fontSize];
  const [top, bottom] = [0.7 * fontSize, height - 1.6 * fontSize];
  const startS = history.start_unix_s;
  const durationS = Math.max(history.end_unix_s - startS, MIN_DURATION_S);
  const getX = (/** @type {number} */ unixS) =>
    left + (right - left) * Math.min(Math.max((unixS - startS) / durationS, 0), 1);
  const getY = (/** @type {number} */ value) =>
    bottom - ((bottom - top) * value) / values[values.length - 1];

  const bands = history.incidents.flatMap(({ severity, start_unix_ms, end_unix_ms }) => {
    const endS = end_unix_ms === null ? history.end_unix_s : end_unix_ms / 1000;
    if (endS < startS || start_unix_ms / 1000 > history.end_unix_s) return [];
    const x = getX(start_unix_ms / 1000);
    // A warning may last a whole match, and would hide the critical incidents at full height.
    const bandHeight = severity === "critical" ? Math.max(bottom - top, 0) : fontSize / 2;
    const size = { width: Math.max(getX(endS) - x, 2), height: bandHeight };
    return createElement("rect", { x, y: top, ...size, "data-severity": severity });
  });
  const valueAxis = values.flatMap((value) => {
    const y = getY(value);
    const position = { x: left - fontSize / 2, y: y + fontSize / 3, "text-anchor": "end" };
    return [
      createElement("line", { x1: left, x2: right, y1: y, y2: y }),
      createElement("text", position, formatValue(value)),
    ];
  });
  const timeTicks = listTimeTicks(startS, durationS, (right - left) / fontSize);
  const timeAxis = timeTicks.flatMap(({ unixS, label }) => {
    const x = getX(unixS);
    return [
      createElement("line", { x1: x, x2: x, y1: top, y2: bottom + fontSize / 3 }),
      createElement("text", { x, y: height - fontSize / 4, "text-anchor": "middle" }, label),
    ];
  });
  // The line has a gap where the node has no samples.
  const commands = history.points.map((point, index, points) => {
    const isAdjacent = point.unix_s - points[index - 1]?.unix_s <= 2 * history.step_s;
    return `${isAdjacent ? "L" : "M"}${getX(point.unix_s)},${getY(point[key])}h0`;
  });
  const line = createElement("path", { d: commands.join("") });
  svg.replaceChildren(...valueAxis, ...timeAxis, ...bands, line);
}

/**
 * Returns two to four round values, from 0 to at least `peak`.
 * @param {number} peak
 * @param {number} minStep
 */
function listValueTicks(peak, minStep) {
  const leastStep = Math.max(peak / 3, minStep);
  const power = 10 ** Math.floor(Math.log10(leastStep));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= leastStep) ?? 10);
  const length = Math.max(Math.ceil(peak / step), 1) + 1;
  return Array.from({ length }, (_, index) => index * step);
}

/**
 * Returns the round times whose labels fit into `widthEm`.
 * @param {number} startS
 * @param {number} durationS
 * @param {number} widthEm
 */
function listTimeTicks(startS, durationS, widthEm) {
  const stepS =
    TIME_STEPS_S.find((step) => (widthEm * step) / durationS >= (step < 60 ? 5 : 3.5)) ?? 21_600;
  const ticks = [];
  for (let unixS = Math.ceil(startS / stepS) * stepS; unixS <= startS + durationS; unixS += stepS) {
    ticks.push({ unixS, label: formatTime(unixS * 1000).slice(0, stepS < 60 ? 8 : 5) });
  }
  return ticks;
}

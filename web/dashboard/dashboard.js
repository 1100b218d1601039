// Polls /status and /health, and shows the audience summary.

/**
 * @typedef {object} Audience
 * @property {number[]} layer_counts Viewers by the number of layers that they play.
 * @property {number} recent_skip_count
 * @property {number} viewer_budget_kbps
 * @property {number} viewer_granted_kbps
 * @property {number} origin_budget_kbps
 * @property {number} origin_granted_kbps
 * @property {number} viewer_media_kbps
 * @property {number} origin_media_kbps
 * @property {number} origin_sent_kbps
 * @property {number} origin_count Origins that the summary covers.
 * @property {number} missing_origin_count
 *
 * @typedef {object} Status
 * @property {string} role
 * @property {string} phase
 * @property {number | null} base_age_ms
 * @property {number[]} layer_kbps
 * @property {number} granted_kbps
 * @property {number} budget_kbps
 * @property {number} uplink_queue_ms
 * @property {number} neighbour_count
 * @property {number} child_count
 * @property {number} publisher_count At an origin, the publishers that report to it.
 * @property {{epoch: number | null, takeover_count: number} | null} feed
 * @property {Audience} audience
 * @property {{dropped_datagram_count: number}} counters
 */

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const UNHEALTHY_STATUS_CODE = 503;
const HISTORY_LENGTH = 600;
/** Chunks in the 10 s that `recent_skip_count` covers. */
const SKIP_WINDOW_CHUNK_COUNT = 50;
/** From this share of viewers without a picture, or of skipped chunks, "Live" gets a warning. */
const WARNING_RATIO = 0.01;

/** @type {Record<string, [label: string, severity: string]>} */
const PHASES = {
  joining: ["Waiting for the feed", "neutral"],
  waiting: ["The broadcast has not started yet", "neutral"],
  unreachable: ["No origin answers", "bad"],
  standby: ["Standing by: another publisher is live", "neutral"],
  live: ["Live", "good"],
  stalled: ["The feed has stalled", "bad"],
  draining: ["Draining", "neutral"],
  ended: ["The broadcast has ended", "neutral"],
};
/** The phases in which a failing health check is expected. */
const IDLE_PHASES = ["joining", "waiting", "draining"];

/** @type {Map<string, number[]>} */
const histories = new Map();

/** @param {string} id */
function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element #${id}`);
  return element;
}

/**
 * @param {string} tag
 * @param {...(string | Node)} children
 */
function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

/** @param {number} count */
function formatCount(count) {
  return count.toLocaleString("en");
}

/** @param {number} kbps */
function formatRate(kbps) {
  /** @type {[number, string]} */
  const [scale, prefix] = kbps >= 1e6 ? [1e6, "G"] : kbps >= 1e3 ? [1e3, "M"] : [1, "k"];
  return `${(kbps / scale).toLocaleString("en", { maximumSignificantDigits: 3 })} ${prefix}bit/s`;
}

/**
 * @param {number} ratio
 * @param {number} digitCount
 */
function formatPercent(ratio, digitCount = 1) {
  return `${(100 * ratio).toFixed(digitCount)} %`;
}

/**
 * Returns `part / total`, or 0 if `total` is 0.
 * @param {number} part
 * @param {number} total
 */
function computeRatio(part, total) {
  return total > 0 ? part / total : 0;
}

/** @param {Audience} audience */
function countViewers(audience) {
  return audience.layer_counts.reduce((sum, count) => sum + count, 0);
}

/** @param {Audience} audience */
function computeSkipRatio(audience) {
  return computeRatio(audience.recent_skip_count, countViewers(audience) * SKIP_WINDOW_CHUNK_COUNT);
}

/**
 * Shows `value` in the tile `name`, and appends it to the tile's chart.
 * @param {string} name
 * @param {number} value
 * @param {(value: number) => string} formatValue
 * @param {string} detail
 */
function renderTile(name, value, formatValue, detail) {
  getElement(`${name}-value`).textContent = formatValue(value);
  getElement(`${name}-detail`).textContent = detail;

  const history = [...(histories.get(name) ?? []), value].slice(-HISTORY_LENGTH);
  histories.set(name, history);
  const peak = Math.max(...history);
  const line = history
    .map(
      (sample, index) =>
        `${computeRatio(index, history.length - 1)},${1 - computeRatio(sample, peak)}`,
    )
    .join(" ");
  const shapes = Object.entries({ polygon: `0,1 ${line} 1,1`, polyline: line }).map(
    ([tag, points]) => {
      const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
      shape.setAttribute("points", points);
      return shape;
    },
  );
  const chart = getElement(`${name}-chart`);
  chart.setAttribute("viewBox", "0 0 1 1");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.replaceChildren(...shapes);
  getElement(`${name}-value`).parentElement?.setAttribute("title", `Peak: ${formatValue(peak)}`);
}

/** @param {Status} status */
function renderTiles({ audience, layer_kbps }) {
  const viewerCount = countViewers(audience);
  const playedKbps = layer_kbps.reduce(
    (sum, kbps, layer) => sum + kbps * (audience.layer_counts[layer + 1] ?? 0),
    0,
  );
  const meanRate = formatRate(computeRatio(playedKbps, viewerCount));
  renderTile("audience", viewerCount, formatCount, `playing ${meanRate} on average`);

  const [noPictureCount] = audience.layer_counts;
  const noPictureShare = formatPercent(computeRatio(noPictureCount, viewerCount));
  renderTile("no-picture", noPictureCount, formatCount, `${noPictureShare} of the viewers`);

  const skipDetail = `${formatCount(audience.recent_skip_count)} in the last 10 s`;
  renderTile("skips", computeSkipRatio(audience), (ratio) => formatPercent(ratio, 2), skipDetail);

  const { origin_budget_kbps: originBudget, origin_granted_kbps: originGranted } = audience;
  const grantDetail = `sent; ${formatRate(originGranted)} of ${formatRate(originBudget)} granted`;
  renderTile("traffic", audience.origin_sent_kbps, formatRate, grantDetail);

  const relayedKbps = audience.viewer_media_kbps;
  const offload = computeRatio(relayedKbps, relayedKbps + audience.origin_media_kbps);
  renderTile("offload", offload, formatPercent, `viewers relay ${formatRate(relayedKbps)}`);

  const viewerSpare = Math.max(0, audience.viewer_budget_kbps - audience.viewer_granted_kbps);
  const originSpare = Math.max(0, originBudget - originGranted);
  renderTile(
    "spare",
    viewerSpare + originSpare,
    formatRate,
    `${formatRate(viewerSpare)} of it at viewers`,
  );
}

/** @param {Status} status */
function renderLayers({ audience, layer_kbps }) {
  const viewerCount = countViewers(audience);
  const rows = audience.layer_counts.map((count, layerCount) => {
    const kbps = layer_kbps[layerCount - 1];
    const share = computeRatio(count, viewerCount);
    const bar = createElement("div");
    bar.className = "bar";
    bar.style.width = `${100 * share}%`;
    const name = ["No picture", "0 (base)"][layerCount] ?? String(layerCount - 1);
    const cells = [kbps ? formatRate(kbps) : "–", formatCount(count), formatPercent(share), bar];
    return createElement(
      "tr",
      createElement("th", name),
      ...cells.map((cell) => createElement("td", cell)),
    );
  });
  getElement("layer-rows").replaceChildren(...rows.reverse());
}

/** Removes the audience figures, because an unknown audience is not an empty one. */
function clearAudience() {
  document.querySelectorAll(".value").forEach((value) => (value.textContent = "–"));
  document.querySelectorAll(".detail, #layer-rows").forEach((part) => part.replaceChildren());
}

/** @param {Status} status */
function renderNode(status) {
  const fields = Object.entries({
    "Newest chunk":
      status.base_age_ms === null ? "none" : `${(status.base_age_ms / 1000).toFixed(1)} s ago`,
    Epoch: String(status.feed?.epoch ?? "none"),
    Takeovers: status.feed ? formatCount(status.feed.takeover_count) : "–",
    "Uplink granted": formatRate(status.granted_kbps),
    "Uplink budget": formatRate(status.budget_kbps),
    "Uplink queue": `${status.uplink_queue_ms} ms`,
    Sessions: formatCount(status.neighbour_count),
    "Stripes served": formatCount(status.child_count),
    "Dropped datagrams": formatCount(status.counters.dropped_datagram_count),
  }).flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]);
  getElement("node-fields").replaceChildren(...fields);
  getElement("role").textContent = status.role;
}

/**
 * Says which viewers the figures lack, if any.
 * @param {Status} status
 */
function renderCoverage({ role, audience, publisher_count }) {
  const { origin_count: coveredCount, missing_origin_count: missingCount } = audience;
  const origins = `${coveredCount} of ${coveredCount + missingCount} origins`;
  let text = `These figures cover only ${origins} and their viewers. The publisher gets no answer from the rest: each is down or cut off, or its name does not resolve.`;
  if (coveredCount === 0) {
    text = "No origin reports, so the audience is unknown.";
  } else if (role === "origin" && publisher_count === 0) {
    text = `These figures are only this origin's own share (${origins}): no publisher reports the others.`;
  }
  const coverage = getElement("coverage");
  coverage.hidden = missingCount === 0;
  if (coverage.textContent !== text) coverage.textContent = text;
}

/**
 * Returns the label and the severity of the header's state.
 * @param {Status} status
 * @param {string | null} healthError
 * @returns {[label: string, severity: string]}
 */
function describeState({ phase, audience }, healthError) {
  const state = PHASES[phase] ?? [phase, "bad"];
  if (healthError !== null) {
    const label = healthError.charAt(0).toUpperCase() + healthError.slice(1);
    return [label, IDLE_PHASES.includes(phase) ? "neutral" : "bad"];
  }
  if (phase !== "live") return state;
  const noPictureRatio = computeRatio(audience.layer_counts[0], countViewers(audience));
  if (noPictureRatio >= WARNING_RATIO) {
    return [`Live, but ${formatPercent(noPictureRatio, 0)} of viewers have no picture`, "bad"];
  }
  if (computeSkipRatio(audience) >= WARNING_RATIO) return ["Live, but viewers skip chunks", "bad"];
  if (audience.missing_origin_count > 0) return ["Live, but not every origin reports", "bad"];
  return state;
}

/**
 * @param {string} label
 * @param {string} severity
 */
function renderState(label, severity) {
  const state = getElement("state");
  if (state.textContent !== label) state.textContent = label;
  state.dataset.severity = severity;
}

/**
 * Returns the status, and the reason for which `/health` fails, or null if the node does not answer.
 * @returns {Promise<{ status: Status, healthError: string | null } | null>}
 */
async function fetchSnapshot() {
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const [status, health] = await Promise.all([
      fetch("./status", { signal }),
      fetch("./health", { signal }),
    ]);
    if (!status.ok || !(health.ok || health.status === UNHEALTHY_STATUS_CODE)) return null;
    const healthText = (await health.text()).trim();
    return { status: await status.json(), healthError: health.ok ? null : healthText };
  } catch {
    return null;
  }
}

async function refreshPage() {
  const snapshot = await fetchSnapshot();
  setTimeout(refreshPage, POLL_INTERVAL_MS);
  document.querySelector("main")?.classList.toggle("stale", !snapshot);
  if (!snapshot) {
    renderState("The node does not answer", "bad");
    return;
  }
  const { status, healthError } = snapshot;
  renderState(...describeState(status, healthError));
  renderCoverage(status);
  if (status.audience.origin_count > 0) {
    renderTiles(status);
    renderLayers(status);
  } else {
    clearAudience();
  }
  renderNode(status);
}

await refreshPage();

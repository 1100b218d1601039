// Checks the dashboard's text in Chromium, on fixed responses of a node behind a path prefix.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { openBrowserPage } from "../../player/test/browser.js";

/** @typedef {import("../api.js").Overview} Overview */

const PAGE_URL = "http://localhost/origin-0/";
const VIEWER_COUNTS = { native: 9000, webrtc: 30_000, unserved: 150 };
const STATUS = {
  base_age_ms: 120,
  uplink_queue_ms: 3,
  neighbour_count: 4100,
  child_count: 1500,
  feed: { epoch: 71, takeover_count: 2 },
  counters: { dropped_datagram_count: 7 },
};

/**
 * @param {string} name
 * @param {Partial<import("../api.js").Report>} report
 * @returns {import("../api.js").Server}
 */
function createServer(name, report = {}) {
  const rates = { budget_kbps: 950_000, granted_kbps: 400_000 };
  const counts = { viewer_counts: VIEWER_COUNTS, http_client_count: 1000, hls_viewer_count: 500 };
  const health = { phase: "live", health_error: null, ingest: null };
  return {
    name,
    state: "up",
    is_this_node: false,
    report_age_ms: 0,
    report: { priority: 100, ...rates, ...counts, ...health, ...report },
  };
}

/** @type {Overview} */
const OVERVIEW = {
  unix_ms: 0,
  phase: "live",
  alarms: [],
  origins: [createServer("a.example:7400")],
  publishers: [createServer("main")],
  viewers: { ...VIEWER_COUNTS, http: 1000, hls: 500 },
  relays: [],
  relay_count: 0,
  layer_kbps: [300, 700, 1400, 2600, 4500],
  figures: {
    viewer_count: 40_500,
    no_picture_count: 200,
    skip_ratio: 0.005,
    origin_kbps: 3_200_000,
    offload_ratio: 0.975,
    spare_kbps: 69_500_000,
  },
  audience: {
    layer_counts: [200, 1800, 0, 8000, 10_000, 20_000],
    recent_skip_count: 10_000,
    viewer_budget_kbps: 200_000_000,
    viewer_granted_kbps: 136_000_000,
    origin_budget_kbps: 9_500_000,
    origin_granted_kbps: 4_000_000,
    viewer_media_kbps: 117_000_000,
    origin_count: 10,
    missing_origin_count: 0,
    sampling_interval: 5,
  },
};

test("the dashboard formats its figures, and shows each state of the node", async (context) => {
  const { page, errors } = await openBrowserPage(context);
  /** @type {Overview | null} */
  let overview = OVERVIEW;
  await page.context().route(`${PAGE_URL}**`, (route) => {
    const name = route.request().url().slice(PAGE_URL.length) || "dashboard/index.html";
    if (name === "status") return route.fulfill({ json: STATUS });
    if (name === "overview" && overview) return route.fulfill({ json: overview });
    if (!name.includes("/")) return route.abort();
    return route.fulfill({ path: fileURLToPath(new URL(`../../${name}`, import.meta.url)) });
  });
  /** @param {string} selector */
  const listTexts = async (selector) =>
    (await page.locator(selector).allTextContents()).map((text) => text.replaceAll("\u00a0", " "));
  /** @type {(selector: string, severity: string, text: string) => Promise<void>} */
  const waitForLabel = (selector, severity, text) =>
    page.locator(`${selector}[data-severity="${severity}"]:text-is("${text}")`).waitFor();
  await page.goto(PAGE_URL);

  await waitForLabel("#state", "good", "Live");
  const values = ["40,500", "200", "0.5 %", "3.2 Gbit/s", "97.5 %", "69.5 Gbit/s"];
  assert.deepEqual(await listTexts(".value"), values);
  assert.deepEqual(await listTexts("#tiles .detail"), [
    "9,000 native, 30,000 WebRTC, 1,000 HTTP, 500 HLS; sampled, ± 790",
    "150 without a supplier",
    "10,000 in the last 10 s",
    "4 Gbit/s of 9.5 Gbit/s granted",
    "viewers relay 117 Gbit/s",
    "64 Gbit/s of it at viewers",
  ]);
  assert.deepEqual(await page.locator("#layer-rows tr").allInnerTexts(), [
    "Layer\tRate\tPeers\tShare\t",
    "4\t4.5 Mbit/s\t20,000\t50 %\t",
    "3\t2.6 Mbit/s\t10,000\t25 %\t",
    "2\t1.4 Mbit/s\t8,000\t20 %\t",
    "1\t700 kbit/s\t0\t0 %\t",
    "0 (base)\t300 kbit/s\t1,800\t4.5 %\t",
    "No picture\t–\t200\t0.5 %\t",
  ]);
  assert.equal(await page.textContent("#layers h2"), "Peers by highest layer, mean 3.19 Mbit/s");
  const originCells = ["a.example:7400", "Live", "40,500", "42 % of 950 Mbit/s"];
  assert.deepEqual(await listTexts("#origins td"), originCells);
  await page.locator("#node-fields", { hasText: "Epoch: 71Takeovers: 2" }).waitFor();
  assert.ok(await page.isHidden("#coverage"));

  const message = "Viewers skip 1.0 % of the chunks";
  const incident = { kind: "skips", message, start_unix_ms: 0, end_unix_ms: null };
  overview = { ...OVERVIEW, alarms: [{ severity: "warning", ...incident }] };
  await waitForLabel("#alarms p", "warning", message);
  await waitForLabel("#state", "warning", "Live, with faults");
  assert.equal(await page.title(), `⚠ Warning: ${message} – Tollbridge dashboard`);

  const audience = { ...OVERVIEW.audience, origin_count: 9, missing_origin_count: 1 };
  overview = { ...OVERVIEW, audience };
  await page.getByText("These figures cover only 9 of 10 origins").waitFor();
  overview = { ...OVERVIEW, phase: "stalled" };
  await waitForLabel("#state", "critical", "No feed");
  for (const [phase, severity, text] of [
    ["live", "critical", "Live: any reason"],
    ["waiting", "neutral", "Waiting for a feed"],
    ["standby", "critical", "Standing by: any reason"],
  ]) {
    const publishers = [createServer("main", { phase, health_error: "any reason" })];
    overview = { ...OVERVIEW, publishers };
    await waitForLabel("article b", severity, text);
  }
  overview = null;
  await page.getByText("This node does not answer").waitFor();
  assert.deepEqual(errors, []);
});

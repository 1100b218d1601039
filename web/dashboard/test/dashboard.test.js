// Shows a fixed audience summary in Chromium, and checks the figures derived from it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { launchBrowser, openPage } from "../../player/test/browser.js";

const STATUS = {
  role: "origin",
  phase: "live",
  base_age_ms: 120,
  layer_kbps: [300, 700, 1400, 2600, 4500],
  granted_kbps: 400_000,
  budget_kbps: 950_000,
  uplink_queue_ms: 3,
  neighbour_count: 4100,
  child_count: 1500,
  counters: { dropped_datagram_count: 7 },
  audience: {
    layer_counts: [400, 1600, 0, 8000, 10_000, 20_000],
    recent_skip_count: 20_000,
    viewer_budget_kbps: 200_000_000,
    viewer_granted_kbps: 136_000_000,
    origin_budget_kbps: 9_500_000,
    origin_granted_kbps: 4_000_000,
  },
};

test("the dashboard derives its figures, and reports a stall and a lost node", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const { page, errors } = await openPage(browser);
  /** @type {object | null} */
  let status = STATUS;
  await page.route("**", (route) => {
    const name = new URL(route.request().url()).pathname.slice(1) || "index.html";
    if (name === "status") return status ? route.fulfill({ json: status }) : route.abort();
    return route.fulfill({ path: fileURLToPath(new URL(`../${name}`, import.meta.url)) });
  });
  await page.goto("http://localhost/");

  await page.getByText("Live", { exact: true }).waitFor();
  assert.deepEqual(await page.locator(".value").allTextContents(), [
    "40,000",
    "1.00 %",
    "4 Gbit/s",
    "97.1 %",
    "69.5 Gbit/s",
  ]);
  assert.equal(await page.textContent("#audience-detail"), "playing 3.19 Mbit/s on average");
  const topRow = await page.locator("#layer-rows tr:first-child > *").allTextContents();
  assert.deepEqual(topRow, ["4", "4.5 Mbit/s", "20,000", "50.0 %", ""]);

  status = { ...STATUS, phase: "stalled" };
  await page.getByText("The feed has stalled").waitFor();
  status = null;
  await page.getByText("The node does not answer").waitFor();
  assert.deepEqual(errors, []);
});

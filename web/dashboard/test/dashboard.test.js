// Checks the dashboard in Chromium, on fixed audience summaries and on real processes.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { openBrowserPage } from "../../player/test/browser.js";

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
  publisher_count: 1,
  feed: { epoch: 71, takeover_count: 2 },
  counters: { dropped_datagram_count: 7 },
  audience: {
    layer_counts: [200, 1800, 0, 8000, 10_000, 20_000],
    recent_skip_count: 10_000,
    viewer_budget_kbps: 200_000_000,
    viewer_granted_kbps: 136_000_000,
    origin_budget_kbps: 9_500_000,
    origin_granted_kbps: 4_000_000,
    viewer_media_kbps: 117_000_000,
    origin_media_kbps: 3_000_000,
    origin_sent_kbps: 3_200_000,
    origin_count: 10,
    missing_origin_count: 0,
  },
};

test("the dashboard derives its figures, and reports a stall and a lost node", async (context) => {
  const { page, errors } = await openBrowserPage(context);
  /** @type {object | null} */
  let status = STATUS;
  let health = { status: 200, body: "ok\n" };
  await page.route("**", (route) => {
    const name = new URL(route.request().url()).pathname.slice(1) || "index.html";
    if (name === "status") return status ? route.fulfill({ json: status }) : route.abort();
    if (name === "health") return route.fulfill(health);
    return route.fulfill({ path: fileURLToPath(new URL(`../${name}`, import.meta.url)) });
  });
  await page.goto("http://localhost/");

  await page.getByText("Live", { exact: true }).waitFor();
  assert.deepEqual(await page.locator(".value").allTextContents(), [
    "40,000",
    "200",
    "0.50 %",
    "3.2 Gbit/s",
    "97.5 %",
    "69.5 Gbit/s",
  ]);
  assert.equal(await page.textContent("#audience-detail"), "playing 3.19 Mbit/s on average");
  const topRow = await page.locator("#layer-rows tr:first-child > *").allTextContents();
  assert.deepEqual(topRow, ["4", "4.5 Mbit/s", "20,000", "50.0 %", ""]);

  assert.match((await page.textContent("#node-fields")) ?? "", /Epoch71Takeovers2/);
  assert.ok(await page.isHidden("#coverage"));

  status = { ...STATUS, audience: { ...STATUS.audience, recent_skip_count: 20_000 } };
  await page.getByText("Live, but viewers skip chunks").waitFor();
  status = {
    ...STATUS,
    audience: { ...STATUS.audience, origin_count: 9, missing_origin_count: 1 },
  };
  await page.getByText("Live, but not every origin reports").waitFor();
  await page.getByText("These figures cover only 9 of 10 origins").waitFor();
  status = { ...STATUS, phase: "stalled" };
  await page.getByText("The feed has stalled").waitFor();
  health = { status: 503, body: "any reason\n" };
  for (const [phase, severity] of [
    ["live", "bad"],
    ["waiting", "neutral"],
    ["standby", "bad"],
  ]) {
    status = { ...STATUS, phase };
    await page
      .locator(`#state[data-severity="${severity}"]`, { hasText: /^Any reason$/ })
      .waitFor();
  }
  status = null;
  await page.getByText("The node does not answer").waitFor();
  assert.deepEqual(errors, []);
});

test("the dashboard shows viewers without a picture, and what its figures lack", async (context) => {
  const broadcast = await Broadcast.create(context, 2);
  const { page, errors } = await openBrowserPage(context);
  const publisher = await broadcast.startPublisher("synthetic");
  await page.goto(publisher.url);
  await page.getByText("No origin answers").waitFor();
  await page.getByText("No origin reports, so the audience is unknown").waitFor();
  assert.equal(await page.textContent("#audience-value"), "–");

  const origin = await broadcast.startOrigin(0, ["--max-upload", "1Mbit"]);
  const otherOrigin = await broadcast.startOrigin(1, ["--max-upload", "1Mbit"]);
  for (let index = 0; index < 15; index++) await broadcast.startViewer(["--no-relay"]);
  await page.goto(origin.url);
  await page.locator("#audience-value", { hasText: /^15$/ }).waitFor();
  await page.locator("#no-picture-value", { hasText: /^(9|1[0-3])$/ }).waitFor();
  await page.getByText(/^Live, but \d+ % of viewers have no picture$/).waitFor();
  await page.locator("#coverage").waitFor({ state: "hidden" });

  await killNode(otherOrigin);
  await page.getByText(/cover only 1 of 2 origins.*gets no answer from the rest/).waitFor();
  await killNode(publisher);
  await page.getByText("only this origin's own share (1 of 2 origins)").waitFor();
  await page.locator("#traffic-value", { hasText: /^\d\d?(\.\d+)? kbit/ }).waitFor();
  assert.deepEqual(errors, []);
});

test("neither dashboard is live while the feed has sound and no new picture", async (context) => {
  const broadcast = await Broadcast.create(context);
  const path = join(broadcast.directory, "frozen.mkv");
  const filters = ["testsrc2=s=320x180:d=6", "sine=d=120"];
  const inputs = filters.flatMap((filter) => ["-f", "lavfi", "-i", filter]);
  execFileSync("ffmpeg", ["-v", "error", ...inputs, "-preset", "ultrafast", path]);
  const { page, errors } = await openBrowserPage(context);
  const origin = await broadcast.startOrigin();
  const publisher = await broadcast.startPublisher(path);
  for (const node of [publisher, origin]) {
    await page.goto(node.url);
    await page.locator('#state[data-severity="bad"]', { hasText: /picture is frozen/ }).waitFor();
    assert.equal((await fetch(`${node.url}health`)).status, 503);
  }
  assert.deepEqual(errors, []);
});

// Checks the dashboard in Chromium against real processes. Alarm delays are printed, not asserted.
// With TOLLBRIDGE_SCREENSHOTS set to a directory, it saves a screenshot of each layout there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { openBrowserPage } from "../../player/test/browser.js";

/** @typedef {import("playwright-core").Page} Page */

const MARKUP_NAME = "<img src=x>standby";

/**
 * Causes a fault, and waits until a full-width alarm and the title show `pattern`.
 * @param {import("node:test").TestContext} context
 * @param {Page} page
 * @param {RegExp} pattern
 * @param {() => unknown} causeFault
 */
async function expectAlarm(context, page, pattern, causeFault) {
  const startMs = performance.now();
  await causeFault();
  await page.waitForFunction((source) => RegExp(source).test(document.title), pattern.source);
  context.diagnostic(`${pattern} after ${Math.round(performance.now() - startMs)} ms`);
  assert.match(await page.locator("#alarms").innerText(), pattern);
  assert.equal((await page.locator("#alarms").boundingBox())?.width, page.viewportSize()?.width);
}

/** @param {Page} page */
function waitUntilHealthy(page) {
  return page.waitForFunction(() => document.title === "Live – Tollbridge dashboard");
}

/**
 * Asserts that no screen scrolls sideways, and that the page fills a wide one exactly.
 * @param {Page} page
 * @param {string} name
 */
async function assertLayouts(page, name) {
  for (const [width, height] of [
    [360, 740],
    [3840, 2160],
    [1920, 1080],
  ]) {
    await page.setViewportSize({ width, height });
    const size = await page
      .locator("html")
      .evaluate((root) => [root.scrollWidth, root.scrollHeight]);
    assert.equal(size[0], width);
    const box = await page.locator("main").boundingBox();
    assert.equal(box?.width, width);
    if (width > height) assert.ok(size[1] === height && box.y + box.height > 0.9 * height);
    const directory = process.env.TOLLBRIDGE_SCREENSHOTS;
    if (directory)
      await page.screenshot({ path: join(directory, `${name}-${width}.png`), fullPage: true });
  }
}

test(
  "the dashboard raises each fault of a match, and keeps it across a reload",
  { timeout: 300_000 },
  async (context) => {
    const broadcast = await Broadcast.create(context, 3);
    const { page, errors } = await openBrowserPage(context);
    const startOrigin = (/** @type {number} */ index) =>
      broadcast.startOrigin(index, ["--max-upload", "1Mbit"]);
    const startPublisher = (/** @type {string} */ name) =>
      broadcast.startPublisher("synthetic", undefined, ["--name", name]);
    const origins = await Promise.all([0, 1, 2].map(startOrigin));
    const main = await startPublisher("main");
    await page.goto(origins[0].url);
    await waitUntilHealthy(page);
    const standby = await startPublisher(MARKUP_NAME);
    await page.locator("article", { hasText: `${MARKUP_NAME}Standing by` }).waitFor();

    // An origin has room for two children and a viewer for one, so the trees are chains.
    const options = ["--max-layer", "0", "--max-upload", "650kbit"];
    const viewers = await Promise.all(
      Array.from({ length: 20 }, () => broadcast.startViewer(options)),
    );
    const fetchDepth = async (/** @type {{url: string}} */ { url }) =>
      (await (await fetch(`${url}status`)).json()).stripes[0]?.depth ?? 0;
    while (Math.max(...(await Promise.all(viewers.map(fetchDepth)))) < 4) await sleep(500);
    await page.getByText("20 native, 0 WebRTC, 0 HTTP, 0 HLS").waitFor();
    await page.locator("#viewer_count-value", { hasText: /^20$/ }).waitFor();
    await page.locator("#no_picture_count-value", { hasText: /^0$/ }).waitFor();
    await page.locator("#offload_ratio-value", { hasText: /^[5-9]\d/ }).waitFor();
    await waitUntilHealthy(page);

    await expectAlarm(context, page, /Publisher main is down/, () => killNode(main));
    await page.locator("article", { hasText: `${MARKUP_NAME}Live` }).waitFor();
    const request = {
      method: "PATCH",
      headers: { "Content-Type": "application/json" },
      body: '{"relay": false}',
    };
    await expectAlarm(context, page, /No capacity for \d+ of \d+ viewers/, () =>
      Promise.all(viewers.map(({ url }) => fetch(`${url}limits`, request))),
    );
    await page.locator("#no_picture_count-value", { hasText: /^1[4-7]$/ }).waitFor();

    const originName = await page.locator("#origins tr:last-child td:first-child").innerText();
    await expectAlarm(context, page, RegExp(`Origin ${originName} is down`), () =>
      killNode(origins[2]),
    );
    await page.getByText(/cover only 2 of 3 origins.*gets no answer from the rest/).waitFor();
    assert.equal(await page.locator('.value[data-mark="partial"]').count(), 6);
    await assertLayouts(page, "faults");
    await startOrigin(2);
    await page.locator("#alarms p", { hasText: "Origin" }).first().waitFor({ state: "detached" });
    await page.locator("#coverage").waitFor({ state: "hidden" });

    await expectAlarm(context, page, /No feed/, () => killNode(standby));
    await page.getByText("only this origin's own share (1 of 3 origins)").waitFor();
    await page.locator("#origins tr:last-child", { hasText: "No feed" }).waitFor();
    await page.locator("#origin_kbps-value", { hasText: /^\d\d?(\.\d+)? kbit/ }).waitFor();

    await page.reload();
    for (const hasText of [
      /ongoingNo feed/,
      /\d sOrigin .* is down/,
      /\d sNo capacity/,
      /took over from main/,
    ]) {
      await page.locator("#incidents tr", { hasText }).first().waitFor();
    }
    const chart = page.locator("#viewer_count-chart");
    assert.match((await chart.locator("text").allTextContents()).join(), /^0,10,20,.*\d\d:\d\d/);
    assert.match((await chart.locator("path").getAttribute("d")) ?? "", /(L[^L]+){10}/);

    await expectAlarm(context, page, /This node does not answer/, () =>
      origins[0].child.kill("SIGSTOP"),
    );
    assert.equal(await page.locator('.value[data-mark="stale"]').count(), 6);
    origins[0].child.kill("SIGCONT");
    await page.locator("#stale-notice").waitFor({ state: "hidden" });
    assert.deepEqual(errors, []);
  },
);

test("a publisher lists an origin that never started, and shows no audience", async (context) => {
  const broadcast = await Broadcast.create(context);
  const { page, errors } = await openBrowserPage(context);
  await page.goto((await broadcast.startPublisher("synthetic")).url);
  await page.locator("#alarms", { hasText: "No feed: no origin answers" }).waitFor();
  await page.locator("#origins", { hasText: "Down, never seen" }).waitFor();
  await page.getByText("No origin reports, so the audience is unknown").waitFor();
  assert.equal(await page.textContent("#viewer_count-value"), "–");
  assert.deepEqual(errors, []);
});

test("neither dashboard is live while the feed has sound and no new picture", async (context) => {
  const broadcast = await Broadcast.create(context);
  const path = join(broadcast.directory, "frozen.mkv");
  // The picture resumes at the end, because a file is not frozen after its last picture.
  const filters = ["testsrc2=s=320x180:d=120,select='lt(t,6)+gt(t,119)'", "sine=d=120"];
  const inputs = filters.flatMap((filter) => ["-f", "lavfi", "-i", filter]);
  execFileSync("ffmpeg", ["-v", "error", ...inputs, "-vsync", "vfr", "-preset", "ultrafast", path]);
  const { page, errors } = await openBrowserPage(context);
  const origin = await broadcast.startOrigin();
  const publisher = await broadcast.startPublisher(path);
  for (const node of [publisher, origin]) {
    await page.goto(node.url);
    await page
      .locator('#alarms [data-severity="critical"]', { hasText: /^Publisher .*picture is frozen/ })
      .waitFor();
    const ingest = /320.180.*-\d+ dBFS.*0 packets.*Output\d+p\d+.*Encoder load.*[1-9]\d*\smissing/;
    await page.locator("article", { hasText: ingest }).waitFor();
    assert.equal((await fetch(`${node.url}health`)).status, 503);
  }
  await assertLayouts(page, "ingest");
  assert.deepEqual(errors, []);
});

// Runs `tollbridge demo`, and watches it as a user would.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { PROGRAM } from "./broadcast.js";
import { assertMovingPictures, openBrowserPage } from "./browser.js";

const CUT_SCENARIO_PATH = fileURLToPath(new URL("downlink-cut.toml", import.meta.url));
const TEST_OPTIONS = { timeout: 240_000 };

/**
 * Starts the demo for the length of a test, and returns the address printed after each label.
 * @param {import("node:test").TestContext} context
 * @param {string[]} flags
 * @param {string[]} labels
 */
async function startDemo(context, flags, labels) {
  const demo = spawn(PROGRAM, ["demo", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(demo, "exit");
  context.after(async () => {
    demo.kill("SIGINT");
    assert.deepEqual(await exit, [0, null]);
  });
  /** @type {Map<string, string>} */
  const urls = new Map();
  for await (const line of createInterface({ input: demo.stdout })) {
    const [, label, url] = /^ +(.+?) +(http:\S+)/.exec(line) ?? [];
    if (label && url) urls.set(label, url);
    if (labels.every((label) => urls.has(label)))
      return labels.map((label) => `${urls.get(label)}`);
  }
  throw new Error(`the demo ended before it printed all of ${labels}`);
}

/**
 * Waits until the viewer behind `page` plays a number of layers that satisfies `predicate`.
 * @param {import("playwright-core").Page} page
 * @param {(layerCount: number) => boolean} predicate
 */
async function waitForLayerCount(page, predicate) {
  const fetchStatus = async () => (await page.request.get(`${page.url()}status`)).json();
  while (!predicate((await fetchStatus()).played_layer_count)) await page.waitForTimeout(200);
}

test("the demo plays in Chromium and decodes in ffmpeg", TEST_OPTIONS, async (context) => {
  const labels = ["dashboard", "fiber viewer", "dsl viewer", "4g viewer", "browser peer"];
  const [dashboardUrl, ...playerUrls] = await startDemo(context, [], labels);
  const { page, errors } = await openBrowserPage(context);
  assert.ok((await page.goto(`${dashboardUrl}`))?.ok());
  for (const url of playerUrls) {
    await page.goto(url);
    await assertMovingPictures(page);
  }
  const status = await page
    .locator("tollbridge-player")
    .evaluate((own) => Reflect.get(own, "status"));
  assert.equal(status.transport, "webrtc");
  assert.deepEqual(errors, []);
  await page.close();

  const input = ["-v", "error", "-xerror", "-t", "4", "-i", `${playerUrls[0]}live.webm`];
  const output = ["-map", "0:v", "-fps_mode", "passthrough", "-f", "framemd5", "-"];
  const { stdout, stderr } = await promisify(execFile)("ffmpeg", [...input, ...output]);
  assert.equal(stderr, "");
  assert.ok(new Set(stdout.match(/[0-9a-f]{32}$/gm)).size >= 10, "ffmpeg saw no motion");
});

test("a viewer steps down at a cut downlink, and up again", TEST_OPTIONS, async (context) => {
  const [url] = await startDemo(context, ["--scenario", CUT_SCENARIO_PATH], ["fiber viewer"]);
  const { page, errors } = await openBrowserPage(context);
  await page.goto(`${url}`);
  await waitForLayerCount(page, (count) => count >= 4);
  await waitForLayerCount(page, (count) => count === 1);
  await assertMovingPictures(page);
  await waitForLayerCount(page, (count) => count >= 4);
  await assertMovingPictures(page);
  assert.deepEqual(errors, []);
});

// Drives the player page in the Chromium that is on PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";

import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const START_TIMEOUT_MS = 60_000;

/** @param {string[]} args Further command-line switches. */
export function launchBrowser(args = []) {
  const executablePath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args });
}

/**
 * Opens a page, and collects its uncaught exceptions, playback failures and CSP violations.
 * @param {import("playwright-core").Browser} browser
 * @param {import("playwright-core").BrowserContextOptions} options
 */
export async function openPage(browser, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ...options });
  page.setDefaultTimeout(START_TIMEOUT_MS);
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => {
    if (/Content Security Policy|playback failed/.test(message.text())) errors.push(message.text());
  });
  return { page, errors };
}

/**
 * Launches a browser for the length of a test, and opens a page in it.
 * @param {import("node:test").TestContext} context
 */
export async function openBrowserPage(context) {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  return { browser, ...(await openPage(browser)) };
}

/**
 * @param {Page} page
 * @param {import("../state.js").PlayerState["name"]} name
 */
export function waitForState(page, name) {
  return page.waitForSelector(`tollbridge-player[state="${name}"]`);
}

/**
 * Moves the mouse over the player, which reveals its controls, and clicks one of them.
 * @param {Page} page
 * @param {string} name
 */
export async function clickButton(page, name) {
  const button = page.getByRole("button", { name, exact: true });
  await button.waitFor();
  await button.hover({ force: true });
  await button.click();
}

/**
 * Waits until the page is live, and asserts that it decodes sound and shows changing pictures.
 * @param {Page} page
 */
export async function assertMovingPictures(page) {
  await waitForState(page, "live");
  const result = await page.locator("#video").evaluate(samplePictures, START_TIMEOUT_MS / 2);
  assert.equal(result.error, undefined, "the video element reports an error");
  assert.ok(result.hasMoved, "the picture did not change often enough");
  assert.ok(result.audioByteCount > 0, "no sound was decoded");
  return result;
}

/**
 * Runs in the page: samples the picture five times a second until ten distinct ones were seen.
 * @param {HTMLVideoElement} video
 * @param {number} timeoutMs
 */
async function samplePictures(video, timeoutMs) {
  const context = new OffscreenCanvas(64, 36).getContext("2d", { willReadFrequently: true });
  const pictures = new Set();
  const deadline = performance.now() + timeoutMs;
  while (context && pictures.size < 10 && performance.now() < deadline) {
    context.drawImage(video, 0, 0, 64, 36);
    pictures.add(context.getImageData(0, 0, 64, 36).data.join());
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
  return {
    error: video.error?.message,
    hasMoved: pictures.size >= 10,
    height: video.videoHeight,
    audioByteCount: Number(Reflect.get(video, "webkitAudioDecodedByteCount")),
  };
}

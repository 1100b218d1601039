#!/usr/bin/env node
// Exits with 0 if the player at URL shows moving pictures with sound, and saves a screenshot.

import assert from "node:assert/strict";

import { assertMovingPictures, launchBrowser, openPage } from "./browser.js";

const [url, screenshotPath] = process.argv.slice(2);
if (!url || !screenshotPath) {
  console.error("usage: check-player.js URL SCREENSHOT.png");
  process.exit(2);
}

const browser = await launchBrowser();
const { page, errors } = await openPage(browser);
try {
  await page.goto(url);
  const { height } = await assertMovingPictures(page);
  assert.deepEqual(errors, []);
  console.log(`${url} plays at ${height}p`);
} finally {
  await page.screenshot({ path: screenshotPath }).finally(() => browser.close());
}

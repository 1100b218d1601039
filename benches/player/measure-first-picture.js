#!/usr/bin/env node
// Measures the time from the start of a navigation to /watch until its first picture, with an empty
// cache. Usage: measure-first-picture.js URL COUNT.

import { setTimeout as sleep } from "node:timers/promises";

import { launchBrowser, openPage } from "../../web/player/test/browser.js";

const [URL, COUNT] = process.argv.slice(2);
/** A random pause up to this long decouples the joins from the keyframes. */
const MAX_PAUSE_MS = 2000;

/** Runs in the page: stores the times of the steps up to the second picture. */
async function recordTimes() {
  /** @type {Record<string, number>} */
  const times = {};
  await customElements.whenDefined("tollbridge-player");
  times.player = performance.now();
  const video = document.querySelector("tollbridge-player")?.shadowRoot?.querySelector("video");
  video?.requestVideoFrameCallback((picture) => {
    const entries = performance.getEntriesByType("resource");
    const download = Math.max(...entries.map((entry) => entry.startTime + entry.duration));
    video.requestVideoFrameCallback((motion) =>
      Reflect.set(window, "times", { ...times, download, picture, motion }),
    );
  });
}

const browser = await launchBrowser();
/** @type {Record<string, number>[]} */
const runs = [];
while (runs.length < Number(COUNT)) {
  const { page } = await openPage(browser);
  await page.addInitScript(recordTimes);
  await sleep(Math.random() * MAX_PAUSE_MS);
  await page.goto(URL);
  runs.push(await (await page.waitForFunction(() => Reflect.get(window, "times"))).jsonValue());
  await page.close();
}
await browser.close();
for (const name of ["player", "download", "picture", "motion"]) {
  const times = runs.map((run) => Math.round(run[name])).sort((a, b) => a - b);
  console.log(`${name.padEnd(8)} median ${times[times.length >> 1]} ms of ${times.join(" ")}`);
}

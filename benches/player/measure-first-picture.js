#!/usr/bin/env node
// Measures the time from the start of a navigation to /watch until its first picture, with an empty
// cache. Usage: measure-first-picture.js URL COUNT.

import { setTimeout as sleep } from "node:timers/promises";

import { launchBrowser, openPage } from "../../web/player/test/browser.js";

const [URL, COUNT] = process.argv.slice(2);
/** A random pause up to this long decouples the joins from the keyframes. */
const MAX_PAUSE_MS = 2000;

/** Runs in the page: stores the times of the steps up to a moving picture. */
async function recordTimes() {
  /** @type {Record<string, number>} */
  const times = {};
  await customElements.whenDefined("tollbridge-player");
  times.player = performance.now();
  const video = document.querySelector("tollbridge-player")?.shadowRoot?.querySelector("video");
  /** @returns {Promise<[number, number]>} The next frame's time on the page and in the media. */
  const waitForFrame = () =>
    new Promise((resolve) =>
      video?.requestVideoFrameCallback((time, { mediaTime }) => resolve([time, mediaTime])),
    );
  let [motion, mediaTime] = await waitForFrame();
  times.picture = motion;
  const entries = performance.getEntriesByType("resource");
  times.download = Math.max(...entries.map((entry) => entry.startTime + entry.duration));
  // A seek is no motion, and neither is a step after which the picture stops for 0.5 s.
  for (let [stepCount, previous] = [0, motion]; stepCount < 10;) {
    const [time, nextMediaTime] = await waitForFrame();
    const isStep = nextMediaTime - mediaTime < 0.2 && (stepCount === 0 || time - previous < 500);
    stepCount = isStep ? stepCount + 1 : 0;
    if (stepCount === 1) motion = time;
    [previous, mediaTime] = [time, nextMediaTime];
  }
  Reflect.set(window, "times", { ...times, motion });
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

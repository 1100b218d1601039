#!/usr/bin/env node
// Changes a viewer between mono and stereo layers, and measures steps in Chromium's audio output.
// The feed is one sine with different amplitudes and phases on the left and right.

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast } from "../../web/player/test/broadcast.js";
import { launchBrowser, openPage, waitForState } from "../../web/player/test/browser.js";

const CHANGE_COUNT = 10;
const INTERVAL_MS = 8000;
const AUDIO_FILTER = "aevalsrc=0.5*sin(2*PI*437*t)|0.2*cos(2*PI*437*t):s=48000";
/** A sine's next sample follows from its last two, so the residual is the size of a step. */
const WORKLET = `registerProcessor("meter", class extends AudioWorkletProcessor {
  peaks = { level: 0, side: 0, step: 0 };
  history = [[0, 0], [0, 0]];
  constructor() {
    super();
    this.port.onmessage = () => {
      this.port.postMessage(this.peaks);
      this.peaks = { level: 0, side: 0, step: 0 };
    };
  }
  process([channels]) {
    const factor = 2 * Math.cos(2 * Math.PI * 437 / sampleRate);
    this.peaks.side = 0;
    channels.forEach((samples, channel) => samples.forEach((sample, index) => {
      const { peaks } = this, history = this.history[channel];
      peaks.step = Math.max(peaks.step, Math.abs(sample - factor * history[0] + history[1]));
      peaks.level = Math.max(peaks.level, sample);
      peaks.side = Math.max(peaks.side, sample - channels[0][index]);
      history[1] = history[0];
      history[0] = sample;
    }));
    return true;
  }
});`;

/**
 * Runs in the page: routes the sound through the meter, and returns the meter's port.
 * @param {HTMLVideoElement} video
 * @param {string} code The worklet.
 */
async function connectMeter(video, code) {
  const audio = new AudioContext({ sampleRate: 48_000, latencyHint: "playback" });
  await audio.audioWorklet.addModule(
    URL.createObjectURL(new Blob([code], { type: "text/javascript" })),
  );
  const meter = new AudioWorkletNode(audio, "meter");
  audio.createMediaElementSource(video).connect(meter).connect(audio.destination);
  return meter.port;
}

test("steps in the sound at layer changes", async (context) => {
  const broadcast = await Broadcast.create(context);
  const path = join(broadcast.directory, "sine.mkv");
  const inputs = ["testsrc2=s=640x360:r=50", AUDIO_FILTER].flatMap((filter) => [
    "-f",
    "lavfi",
    "-i",
    filter,
  ]);
  execFileSync("ffmpeg", [
    ...inputs,
    ..."-v error -t 120 -preset ultrafast -c:a flac".split(" "),
    path,
  ]);
  await broadcast.startOrigin();
  await broadcast.startPublisher(path);
  const { url } = await broadcast.startViewer();
  const browser = await launchBrowser(["--autoplay-policy=no-user-gesture-required"]);
  context.after(() => browser.close());
  // The page's content security policy admits no script of the benchmark.
  const { page, errors } = await openPage(browser, { bypassCSP: true });
  await page.goto(url);
  await waitForState(page, "live");
  const port = await page.locator("video").evaluateHandle(connectMeter, WORKLET);
  const events = await page.locator("video").evaluateHandle((video) => {
    /** @type {string[]} */
    const eventTypes = [];
    for (const type of ["waiting", "seeking", "ratechange"]) {
      video.addEventListener(type, () => eventTypes.push(type));
    }
    return eventTypes;
  });
  // The first interval includes the meter's start, and the second has no change.
  for (let index = -1; index <= CHANGE_COUNT; index++) {
    const maxLayer = index > 0 && index % 2 === 1 ? 0 : 4;
    await page.request.patch(`${url}limits`, { data: { max_layer: maxLayer } });
    await page.waitForTimeout(INTERVAL_MS);
    const { level, side, step } = await port.evaluate((port) => {
      port.postMessage(null);
      return new Promise((resolve) => (port.onmessage = ({ data }) => resolve(data)));
    });
    const figures = `level ${level.toFixed(2)}, final right minus left ${side.toFixed(2)}, largest step ${step.toFixed(4)}`;
    const shown = await page.locator("#played-layer, #delay").allTextContents();
    shown.push(...(await events.evaluate((eventTypes) => eventTypes.splice(0))));
    if (index >= 0) context.diagnostic(`${shown.join(", ")}: ${figures}`);
  }
  context.diagnostic(`errors: ${JSON.stringify(errors)}`);
});

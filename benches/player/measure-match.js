#!/usr/bin/env node
// Runs the rehearsal of docs/operating.md: a 1080p50 stereo feed over SRT, three origins and three
// browser viewers. It adds a standby, and after a steady period kills the encoder, the live
// publisher and an origin in turn. It prints one line for each phase.
// Usage: measure-match.js CLIP [SECONDS [MAX_HEIGHT]]. CLIP has 10 s at 50 frames/s.
// TOLLBRIDGE_EXECUTABLE names the executable. MAIN_CORES and STANDBY_CORES, such as 0-7, pin the
// publishers, which plan for 8 cores each.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { recordChunks, startPublicOrigin } from "../../web/peer/test/pages.js";
import { Broadcast, killNode } from "../../web/player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage, openPage } from "../../web/player/test/browser.js";
import { reservePort } from "../../web/player/test/ports.js";

const [CLIP, SECONDS = "180", MAX_HEIGHT = "1080"] = process.argv.slice(2);
const FRAME_COUNT = 500;
const FAULT_SECONDS = 20;
/** Draws each picture's index as 16 bars along the top edge, over two different tones. */
const FEED_GRAPH = `color=s=16x2:r=50,format=gray,geq='255*mod(floor(N/pow(2,X)),2)',
  scale=1920:40:flags=neighbor[bars];[0:v][bars]overlay=shortest=1,setsar=1;
  aevalsrc='0.2*sin(880*PI*t)|0.2*sin(1320*PI*t)':s=48000`;
const FEED_OPTIONS = `-t 10 -c:v libx264 -preset veryfast -bf 0 -g 50 -b:v 12M -c:a aac`.split(" ");

/**
 * Loops `path` to `url`. `sendTimesMs` has the last time at which each picture was sent.
 * @param {import("node:test").TestContext} context
 * @param {string} path
 * @param {string} url
 */
function startEncoder(context, path, url) {
  const child = spawn("ffmpeg", [
    ...["-v", "error", "-re", "-stream_loop", "-1", "-i", path],
    ...["-c", "copy", "-pes_payload_size", "0", "-f", "mpegts", url],
    ..."-an -c copy -flush_packets 1 -f framecrc -".split(" "),
  ]);
  context.after(() => killNode({ child }));
  /** @type {number[]} */
  const sendTimesMs = [];
  let sentCount = 0;
  createInterface({ input: child.stdout }).on("line", (line) => {
    if (!line.startsWith("#")) sendTimesMs[sentCount++ % FRAME_COUNT] = Date.now();
  });
  return { child, sendTimesMs };
}

/**
 * Runs in the page: returns the index and the display time of the next picture, or null after 1 s.
 * @param {HTMLVideoElement} video
 * @returns {Promise<{ index: number, displayedAtMs: number } | null>}
 */
function samplePicture(video) {
  return new Promise((resolve) => {
    setTimeout(resolve, 1000, null);
    video.requestVideoFrameCallback((_, { expectedDisplayTime, width }) => {
      const context = new OffscreenCanvas(16, 1).getContext("2d");
      context?.drawImage(video, 0, 0, width, 4, 0, 0, 16, 1);
      const bars = context?.getImageData(0, 0, 16, 1).data.filter((_, offset) => offset % 4 === 0);
      const index = bars?.reduce((sum, value, bit) => sum + (Number(value > 128) << bit), 0) ?? 0;
      resolve({ index, displayedAtMs: performance.timeOrigin + expectedDisplayTime });
    });
  });
}

/**
 * Returns the sum of a field of `ps` over a publisher and its ingest process.
 * @param {import("../../web/player/test/broadcast.js").Node} publisher
 * @param {"cputimes" | "rss"} field
 */
function sumProcessField({ child }, field) {
  const options = ["-o", `${field}=`, "-p", `${child.pid}`, "--ppid", `${child.pid}`];
  const lines = execFileSync("ps", options, { encoding: "utf8" }).split("\n");
  return lines.reduce((sum, line) => sum + Number(line), 0);
}

/** @param {number[]} values */
function computeMedian(values) {
  return values.toSorted((a, b) => a - b)[Math.floor(values.length / 2)];
}

test("a match with faults", async (context) => {
  const broadcast = await Broadcast.create(context, 3);
  const path = join(broadcast.directory, "feed.mkv");
  const inputOptions = ["-v", "error", "-i", CLIP, "-filter_complex", FEED_GRAPH];
  execFileSync("ffmpeg", [...inputOptions, ...FEED_OPTIONS, path]);
  const origins = await Promise.all([0, 1, 2].map((index) => startPublicOrigin(broadcast, index)));
  /** @param {string} name */
  const startPublisher = async (name) => {
    const source = `srt://127.0.0.1:${await reservePort()}`;
    const options = ["--name", name, "--max-height", MAX_HEIGHT, "--max-cores", "8"];
    const node = await broadcast.startPublisher(source, undefined, options);
    const cores = process.env[`${name.toUpperCase()}_CORES`];
    if (cores) execFileSync("taskset", ["-apc", cores, `${node.child.pid}`]);
    return { ...node, source, encoder: startEncoder(context, path, source) };
  };
  const main = await startPublisher("main");
  const { browser, page: dashboard } = await openBrowserPage(context);
  await dashboard.goto(origins[0].url);
  const viewers = await Promise.all(
    origins.map(async ({ publicUrl }) => {
      const viewer = await openPage(browser);
      const lines = await recordChunks(viewer.page);
      await viewer.page.goto(`${publicUrl}watch?chunks`);
      await assertMovingPictures(viewer.page);
      return { ...viewer, lines };
    }),
  );

  /**
   * Samples once a second, and prints the figures of the phase.
   * @param {string} phase
   * @param {number} seconds
   * @param {typeof main} publisher The one that is live at the end.
   */
  async function measurePhase(phase, seconds, publisher) {
    const fetchIngest = async () => (await (await fetch(`${publisher.url}status`)).json()).ingest;
    const [startMs, startCpuSeconds] = [Date.now(), sumProcessField(publisher, "cputimes")];
    const lineCounts = viewers.map(({ lines }) => lines.length);
    const first = await fetchIngest();
    /** @type {number[][]} */
    const [delaysMs, loads] = [[], []];
    /** @type {Record<string, number>[]} */
    const [formatCounts, alarmTimesMs] = [{}, {}];
    let ingest = first;
    while (Date.now() < startMs + 1000 * seconds) {
      await sleep(1000 - ((Date.now() - startMs) % 1000));
      ingest = await fetchIngest();
      const format = `${ingest.output_height}p${ingest.output_frame_rate}`;
      formatCounts[format] = (formatCounts[format] ?? 0) + 1;
      loads.push(ingest.encoder_load);
      for (const text of await dashboard.locator("#alarms p").allTextContents()) {
        alarmTimesMs[text.replace(/[\d.]+ %/, "N %")] ??= Date.now() - startMs;
      }
      const picture = await viewers[0].page.locator("#video").evaluate(samplePicture);
      const sentMs = picture && publisher.encoder.sendTimesMs[picture.index];
      if (sentMs) delaysMs.push(Math.round(picture.displayedAtMs - sentMs));
    }
    const lines = viewers.map((viewer, index) => viewer.lines.slice(lineCounts[index]));
    const figures = {
      formatCounts,
      coreCount: ((sumProcessField(publisher, "cputimes") - startCpuSeconds) / seconds).toFixed(1),
      memoryMib: Math.round(sumProcessField(publisher, "rss") / 1024),
      medianLoad: computeMedian(loads).toFixed(2),
      repeatCounts: ["missing", "late", "rate_limited"].map(
        (cause) => ingest[`${cause}_picture_count`] - first[`${cause}_picture_count`],
      ),
      delaysMs: [Math.min(...delaysMs), computeMedian(delaysMs), Math.max(...delaysMs)],
      ingestDelayMs: ingest.delay_ms,
      shownDelay: await viewers[0].page.textContent("#delay"),
      skipCounts: lines.map((own) => own.filter((line) => line.skip).length),
      meanLayerCounts: lines.map((own) =>
        (own.flatMap((line) => line.layers ?? []).length / own.length).toFixed(2),
      ),
      alarmTimesMs,
    };
    console.log(phase, JSON.stringify(figures));
    await Promise.all(viewers.map(({ page }) => assertMovingPictures(page)));
  }

  await measurePhase("one publisher", FAULT_SECONDS, main);
  const standby = await startPublisher("standby");
  await measurePhase("with a standby", Number(SECONDS), main);
  await killNode(main.encoder);
  await measurePhase("encoder killed", FAULT_SECONDS, standby);
  main.encoder = startEncoder(context, path, main.source);
  await measurePhase("encoder restarted", FAULT_SECONDS, standby);
  await killNode(standby);
  await measurePhase("publisher killed", FAULT_SECONDS, main);
  await killNode(origins[1]);
  await measurePhase("origin killed", FAULT_SECONDS, main);
  viewers.forEach(({ errors }) => assert.deepEqual(errors, []));
});

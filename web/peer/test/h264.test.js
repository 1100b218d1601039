// H.264 layers in Chromium and Firefox, through drops, climbs, a skip and a takeover.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, launchBrowser, openBrowserPage } from "../../player/test/browser.js";
import { installManagedMediaSource } from "../../player/test/managed-media-source.js";
import { startPublicOrigin, TEST_OPTIONS, waitForStatus, waitUntil } from "./pages.js";
import { launchUndrivenBrowser, startReportingSite } from "./reporting-site.js";

const OPTIONS = ["--codec", "h264", "--max-height", "360", "--max-cores", "2"];
/** The sound's path through Web Audio, and the polling of both signals, are less exact than this. */
const MAX_SYNC_OFFSET_MS = 150;

/**
 * Runs in the page: records when the test picture flashes and beeps, and every problem. It
 * also lowers the layer limit at changing phases of the keyframe interval.
 */
function observePlayer() {
  /** @type {{ flashes: number[], beeps: number[], problems: string[], stalls: number[] }} */
  const report = { flashes: [], beeps: [], problems: [], stalls: [] };
  Object.assign(window, { extraReport: report });
  const warn = console.warn;
  console.warn = (...values) => (report.problems.push(values.join(" ")), warn(...values));
  addEventListener("load", async () => {
    await customElements.whenDefined("tollbridge-player");
    const player = /** @type {any} */ (document.querySelector("tollbridge-player"));
    const video = /** @type {HTMLVideoElement} */ (player.shadowRoot.querySelector("video"));
    video.addEventListener("error", () => report.problems.push(`${video.error?.message}`));
    video.addEventListener("waiting", () => report.stalls.push(video.currentTime));
    video.addEventListener(
      "loadstart",
      () => report.flashes.length && report.problems.push("reload"),
    );
    const sound = new AudioContext();
    const [analyser, samples] = [new AnalyserNode(sound, { fftSize: 256 }), new Float32Array(256)];
    sound.createMediaElementSource(video).connect(analyser).connect(sound.destination);
    const pixel = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
    /** @type {(times: number[], isOn: boolean) => unknown} */
    const recordOnset = (times, isOn) =>
      isOn && performance.now() - (times.at(-1) ?? 0) > 300 && times.push(performance.now());
    setInterval(() => {
      analyser.getFloatTimeDomainData(samples);
      recordOnset(report.beeps, Math.max(...samples) > 0.05);
    }, 10);
    video.requestVideoFrameCallback(function sampleFrame() {
      pixel?.drawImage(video, 0.94 * video.videoWidth, 0.1 * video.videoHeight, 4, 4, 0, 0, 1, 1);
      recordOnset(report.flashes, Math.min(...(pixel?.getImageData(0, 0, 1, 1).data ?? [])) > 220);
      video.requestVideoFrameCallback(sampleFrame);
    });
    const limits = [null, null, 3, 1, null, null, 2];
    setInterval(
      () => player.source?.setMaxLayerCount(limits[limits.push(limits.shift() ?? null) - 1]),
      1300,
    );
  });
}

for (const name of /** @type {const} */ (["chromium", "firefox"])) {
  test(`H.264 plays in ${name}`, TEST_OPTIONS, async (context) => {
    const broadcast = await Broadcast.create(context);
    const standbyDirectory = join(broadcast.directory, "standby");
    for (const file of ["stream.toml", "signing.key", "feed.key", "publisher.state"]) {
      cpSync(join(broadcast.directory, file), join(standbyDirectory, file));
    }
    const { publicUrl } = await startPublicOrigin(broadcast);
    const publisher = await broadcast.startPublisher("test", broadcast.directory, OPTIONS);
    const site = await startReportingSite(context, publicUrl);
    site.script = `(${observePlayer})()`;
    if (name === "firefox") {
      launchUndrivenBrowser(context, name, site.url, { "media.autoplay.default": 0 });
    } else {
      const browser = await launchBrowser(["--autoplay-policy=no-user-gesture-required"]);
      context.after(() => browser.close());
      await (await browser.newPage()).goto(site.url);
    }

    /** @param {string} phase */
    const assertLipSync = async (phase) => {
      const firstIndex = site.report.flashes?.length ?? 0;
      const { flashes, beeps, problems, stalls } = await waitUntil(
        () => site.report,
        (report) => report.flashes?.length > firstIndex + 5,
      );
      assert.deepEqual(problems, []);
      // Without an audio device, Firefox does not start Web Audio.
      if (name === "firefox" && beeps.length === 0) return;
      /** @type {number[]} */
      const offsetsMs = flashes.slice(firstIndex, -1).map((/** @type {number} */ flashMs) => {
        const offsets = beeps.map((/** @type {number} */ beepMs) => Math.round(beepMs - flashMs));
        return offsets.find((/** @type {number} */ offset) => offset > -500) ?? Infinity;
      });
      context.diagnostic(`${phase}: sound after picture by ${offsetsMs} ms, stalls at ${stalls}`);
      const medianMs = offsetsMs.sort((a, b) => a - b)[offsetsMs.length >> 1];
      assert.ok(Math.abs(medianMs) < MAX_SYNC_OFFSET_MS, `${phase}: offsets of ${offsetsMs} ms`);
    };
    const countChanges = (/** @type {number} */ sign) =>
      site.lines.filter(({ layers }, index) => {
        const previous = site.lines[index - 1]?.layers;
        return layers && previous && Math.sign(layers.length - previous.length) === sign;
      }).length;
    await waitUntil(
      () => Math.min(countChanges(1), countChanges(-1)),
      (count) => count >= 2,
    );
    await assertLipSync("drops and climbs");

    publisher.child.kill("SIGSTOP");
    await sleep(1500);
    publisher.child.kill("SIGCONT");
    await waitUntil(
      () => site.lines.slice(-25),
      (lines) => lines.some((line) => line.skip),
    );
    // Its pictures have another size, and its audio frames another phase.
    await broadcast.startPublisher("test", standbyDirectory, OPTIONS.with(3, "540"));
    await assertLipSync("after a skip");

    await killNode(publisher);
    await waitUntil(
      () => site.lines.slice(-5),
      (lines) => lines.some((line) => line.skip),
    );
    await assertLipSync("after a takeover");
  });
}

test("a browser without VP9 is a peer on ManagedMediaSource", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast);
  await broadcast.startPublisher("test", broadcast.directory, OPTIONS);
  const viewer = await broadcast.startViewer();
  const { page, errors } = await openBrowserPage(context);
  await page.addInitScript(`(${installManagedMediaSource})();
    ManagedMediaSource.isTypeSupported = (type) => type.startsWith("video/mp4");`);
  await page.goto(viewer.url);
  await assertMovingPictures(page);
  const response = await fetch(`${viewer.url}live.webm`);
  assert.equal(response.status, 415);
  assert.equal(await response.text(), "the stream has H.264 video; read /live.mp4\n");

  // A new connection continues the same buffer.
  const getBuffer = () =>
    page.$eval("video", ({ src, buffered }) => ({ src, rangeCount: buffered.length }));
  const { src } = await getBuffer();
  await Promise.all([page.waitForRequest("**/live.mp4"), page.dispatchEvent("body", "freeze")]);
  await page.dispatchEvent("body", "resume");
  await assertMovingPictures(page);
  assert.deepEqual(await getBuffer(), { src, rangeCount: 1 });
  assert.match(errors.shift() ?? "", /^playback failed: AbortError/);

  await waitUntil(async () => (await fetch(`${publicUrl}hls/live.m3u8`)).ok, Boolean);
  await page.goto(`${publicUrl}watch`);
  await assertMovingPictures(page);
  await waitForStatus(page, (status) => status.transport === "webrtc");
  assert.deepEqual(errors, []);
});

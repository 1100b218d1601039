// Stops the picture in several ways. The page must stop saying "Live", and resume by itself.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast, killNode } from "./broadcast.js";
import { assertMovingPictures, openBrowserPage, waitForState } from "./browser.js";

const TEST_OPTIONS = { timeout: 300_000 };
/** The freeze timeout of the page, and a margin for its timers. */
const MAX_FALSE_LIVE_MS = 2000;

/**
 * Runs in the page: records the longest time for which the badge said "Live" without a new frame.
 * @param {HTMLVideoElement} video
 */
function recordFalseLiveTime(video) {
  let validAtMs = performance.now();
  const recordFrame = () => {
    validAtMs = performance.now();
    video.requestVideoFrameCallback(recordFrame);
  };
  recordFrame();
  setInterval(() => {
    if (video.parentElement?.querySelector("#badge")?.textContent !== "Live") return;
    const longestMs = Math.max(
      Number(video.dataset.falseLiveMs ?? 0),
      performance.now() - validAtMs,
    );
    video.dataset.falseLiveMs = String(longestMs);
  }, 50);
}

/** Runs in the page: makes the current media source discard its input without an error. */
function discardAppendedMedia() {
  const { appendBuffer } = SourceBuffer.prototype;
  /** @type {SourceBuffer | undefined} */
  let stuckBuffer;
  /** @param {BufferSource} data */
  SourceBuffer.prototype.appendBuffer = function (data) {
    stuckBuffer ??= this;
    appendBuffer.call(this, this === stuckBuffer ? new Uint8Array() : data);
  };
}

test("the player is not live over a frozen picture", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  await broadcast.startOrigin();
  const publisher = await broadcast.startPublisher();
  const viewer = await broadcast.startViewer();
  const { page } = await openBrowserPage(context);
  await page.goto(viewer.url);
  await assertMovingPictures(page);
  const video = page.locator("video");
  await video.evaluate(recordFalseLiveTime);

  await context.test("the browser stops decoding while the viewer plays", async () => {
    await page.evaluate(discardAppendedMedia);
    await waitForState(page, "frozen");
    await assertMovingPictures(page);
  });

  await context.test("the viewer is suspended", async () => {
    viewer.child.kill("SIGSTOP");
    await page.getByText("The viewer is not running").waitFor();
    assert.equal(await page.textContent("#played-layer"), "–");
    viewer.child.kill("SIGCONT");
    await assertMovingPictures(page);
  });

  await context.test("the viewer restarts without a feed", async () => {
    await Promise.all([publisher, viewer].map(killNode));
    await page.getByText("The viewer is not running").waitFor();
    await broadcast.startViewer([], viewer.url);
    await page.getByText("The viewer is not running").waitFor({ state: "hidden" });
    await page.waitForTimeout(2 * MAX_FALSE_LIVE_MS);
    await broadcast.startPublisher();
    await assertMovingPictures(page);
  });

  const falseLiveMs = Number(await video.getAttribute("data-false-live-ms"));
  assert.ok(falseLiveMs > 0 && falseLiveMs < MAX_FALSE_LIVE_MS, `"Live" for ${falseLiveMs} ms`);
});

test("a feed that repeats one picture is not live", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const path = join(broadcast.directory, "freeze.mkv");
  const video = "testsrc2=s=640x360:r=30:d=15,tpad=stop_mode=clone:stop_duration=60";
  const inputs = [video, "sine=d=75"].flatMap((filter) => ["-f", "lavfi", "-i", filter]);
  execFileSync("ffmpeg", ["-v", "error", ...inputs, "-preset", "ultrafast", path]);
  await broadcast.startOrigin();
  const viewer = await broadcast.startViewer();
  const { page, errors } = await openBrowserPage(context);
  await page.goto(viewer.url);
  await broadcast.startPublisher(path);
  await waitForState(page, "live");
  await waitForState(page, "still");
  for (let second = 0; second < 5; second++) {
    await page.waitForTimeout(1000);
    assert.notEqual(await page.textContent("#badge"), "Live");
  }
  assert.deepEqual(errors, []);
});

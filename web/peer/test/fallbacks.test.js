// The fallbacks that /watch picks by itself, in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage, waitForState } from "../../player/test/browser.js";
import {
  assertPlaying,
  recordChunks,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitForTransport,
  waitUntil,
} from "./pages.js";

test(
  "without UDP, a page uses WebSockets, changes origins, and returns to WebRTC",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context, 2);
    const second = await startPublicOrigin(broadcast, 1);
    const first = await startPublicOrigin(broadcast, 0, ["--public-url", second.publicUrl]);
    await broadcast.startPublisher("synthetic");
    const { page } = await openBrowserPage(context);
    // Without a TURN server, the policy "relay" sends no UDP.
    await page.addInitScript(`
    window.iceTransportPolicy = "relay";
    window.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(options) { super({ ...options, iceTransportPolicy }); }
    };`);
    const lines = await recordChunks(page);
    await page.goto(`${first.publicUrl}watch?chunks`);
    assert.equal((await waitForTransport(page, "websocket")).sharing, "unavailable");
    const fetchMetrics = async (/** @type {{ url: string }} */ { url }) =>
      await (await fetch(`${url}metrics`)).text();
    await waitUntil(
      () => fetchMetrics(first),
      (text) => /^tollbridge_audience_clients\{.*"websocket"\} 1$/m.test(text),
    );
    await killNode(first);
    await waitForStatus(page, (status) => status.connections.open === 1);
    await waitForTransport(page, "websocket");
    await page.evaluate(`window.iceTransportPolicy = "all"`);
    await waitForTransport(page, "webrtc");
    await assertPlaying(lines);
  },
);

test("without a VP9 decoder, /watch plays HLS", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const origin = await startPublicOrigin(broadcast);
  await broadcast.startPublisher();
  const { page, errors } = await openBrowserPage(context);
  await page.addInitScript(`MediaSource.isTypeSupported = (type) => !type.includes("vp9")`);
  await page.goto(`${origin.publicUrl}watch`);
  await waitForStatus(page, (status) => status.transport === "hls");
  await assertMovingPictures(page);
  assert.deepEqual(errors, []);

  const options = { todo: "known issue: Chromium resumes a live playlist at its end" };
  await context.test("it resumes where it paused", options, async () => {
    const getPosition = () => page.$eval("video", (video) => video.currentTime);
    await page.keyboard.press("k");
    await waitForState(page, "paused");
    const pausedPosition = await getPosition();
    await page.waitForTimeout(25_000);
    await page.keyboard.press("k");
    const resumedAtMs = performance.now();
    const position = await waitUntil(getPosition, (own) => own > pausedPosition + 12);
    const omittedSeconds = position - pausedPosition - (performance.now() - resumedAtMs) / 1000;
    await waitForState(page, "live");
    assert.ok(omittedSeconds < 3, `${omittedSeconds} s are omitted`);
  });
});

test("a page plays on after its origin has restarted slowly", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const origin = await startPublicOrigin(broadcast);
  await broadcast.startPublisher("synthetic");
  const { page } = await openBrowserPage(context);
  const lines = await recordChunks(page);
  await page.goto(`${origin.publicUrl}watch?chunks`);
  await waitForTransport(page, "webrtc");
  await assertPlaying(lines);
  const startIndex = lines.length;
  await killNode(origin);
  const { child } = await broadcast.startOrigin();
  child.kill("SIGSTOP");
  await page.waitForTimeout(1500);
  child.kill("SIGCONT");
  await page.waitForTimeout(3000);
  await assertPlaying(lines);
  const options = { todo: "known issue: DTLS takes 1 to 3 s after a late first answer" };
  await context.test("it skips no chunk", options, () => {
    assert.equal(lines.slice(startIndex).filter((line) => line.skip).length, 0);
  });
});

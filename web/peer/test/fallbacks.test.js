// The fallbacks that /watch picks by itself, in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage } from "../../player/test/browser.js";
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
});

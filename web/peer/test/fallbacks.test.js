// The fallbacks that /watch picks by itself, in Chromium.

import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage, waitForState } from "../../player/test/browser.js";
import {
  assertPlaying,
  blockUdp,
  recordChunks,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitForTransport,
  waitUntil,
} from "./pages.js";

const STUN_HEADER_BYTES = 20;
/** The types of two STUN attributes (RFC 8489 and RFC 8445). */
const [USERNAME, USE_CANDIDATE] = [0x06, 0x25];

test(
  "without UDP, a page uses HTTP, changes origins, and returns to WebRTC",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context, 2);
    const second = await startPublicOrigin(broadcast, 1);
    const first = await startPublicOrigin(broadcast, 0, ["--public-url", second.publicUrl]);
    await broadcast.startPublisher("synthetic");
    const { page } = await openBrowserPage(context);
    await blockUdp(page);
    const lines = await recordChunks(page);
    await page.goto(`${first.publicUrl}watch?chunks`);
    await waitForTransport(page, "http");
    await waitForStatus(page, (status) => status.sharing === "unavailable");
    const fetchMetrics = async (/** @type {{ url: string }} */ { url }) =>
      await (await fetch(`${url}metrics`)).text();
    await waitUntil(
      () => fetchMetrics(first),
      (text) => /^tollbridge_audience_clients\{.*"http"\} 1$/m.test(text),
    );
    await killNode(first);
    await waitForTransport(page, "http");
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
    // The page's other video element is the fallback for old browsers.
    const getPosition = () =>
      page.$eval("video#video", (video) => Reflect.get(video, "currentTime"));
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

test("a page skips no chunk when its origin restarts slowly", TEST_OPTIONS, async (context) => {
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
  const skips = lines.slice(startIndex).filter((line) => line.skip);
  assert.deepEqual(skips, []);
});

// An origin sends no DTLS before the nomination, and a later check can follow only after 0.9 s.
test("the first connectivity check to an origin nominates", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast);
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  context.after(() => socket.close());
  await once(socket, "listening");
  /** @type {number[][]} */
  const requests = [];
  socket.on("message", (packet) => requests.push(listStunAttributes(packet)));
  const json = await (await fetch(`${publicUrl}stream.json`)).json();
  json.origins[0].address = `127.0.0.1:${socket.address().port}`;
  const { page } = await openBrowserPage(context);
  await page.context().route("**/stream.json", (route) => route.fulfill({ json }));
  await page.goto(`${publicUrl}watch`);
  const check = await waitUntil(() => requests.find((types) => types.includes(USERNAME)), Boolean);
  assert.ok(check?.includes(USE_CANDIDATE), `the check has the attributes ${check}`);
});

/** @param {Buffer} packet */
function listStunAttributes(packet) {
  const types = [];
  for (let offset = STUN_HEADER_BYTES; offset < packet.length;) {
    types.push(packet.readUInt16BE(offset));
    offset += 4 + 4 * Math.ceil(packet.readUInt16BE(offset + 2) / 4);
  }
  return types;
}

// The element on `ManagedMediaSource`, which a mock provides in Chromium.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { clickButton, launchBrowser, openPage, waitForState } from "./browser.js";
import { installManagedMediaSource } from "./managed-media-source.js";
import { assertPeer, assertPlayback, waitForPeer, waitForTimes } from "./mock-page.js";
import { MockSite } from "./mock-site.js";

const site = await MockSite.create({ after }, 150);
const browser = await launchBrowser();
after(() => browser.close());

/**
 * Opens the player, and returns once it plays with `historySeconds` behind it.
 * @param {import("node:test").TestContext} context
 */
async function openPlayer(context, historySeconds = 0, initScript = "") {
  const { page, errors } = await openPage(browser);
  context.after(() => page.close());
  await page.addInitScript(`(${installManagedMediaSource})(); ${initScript}`);
  await page.goto(site.getPageUrl('sharing-consent="granted"'));
  const peer = await waitForPeer(page);
  await peer.evaluate((peer, seconds) => peer.advanceStream(seconds), historySeconds);
  await waitForTimes(page, ({ position }) => position > historySeconds);
  /** @type {(start: number, end: number) => Promise<unknown>} */
  const evictRange = (start, end) =>
    page.evaluate(`managedSource.sourceBuffers[0].evictRange(${start}, ${end})`);
  return { page, errors, peer, evictRange };
}

describe("with only ManagedMediaSource", { timeout: 180_000, concurrency: 4 }, () => {
  test("the peer plays without readable frames, and HLS gets AirPlay back", async (context) => {
    const initScript = `CanvasRenderingContext2D.prototype.drawImage = () => {};
      HTMLVideoElement.prototype.getVideoPlaybackQuality = () => ({ totalVideoFrames: 0, droppedVideoFrames: 0 })`;
    const { page, errors } = await openPlayer(context, 0, initScript);
    await assertPeer(page, "peer.status.transport", "webrtc");
    await waitForTimes(page, ({ position }) => position > 4);
    await assertPlayback(page, "live");
    await page.$eval("tollbridge-player", (player) => player.setAttribute("mode", "hls"));
    assert.equal(await page.$eval("video", (video) => video.disableRemotePlayback), false);
    assert.deepEqual(errors, []);
  });

  for (const [name, getRange] of /** @type {[string, (position: number) => number[]][]} */ ([
    ["the history", (position) => [0, position - 3]],
    ["the newest media", (position) => [position - 2, Infinity]],
    ["all media", () => [0, Infinity]],
  ])) {
    test(`live playback outlasts the eviction of ${name}`, async (context) => {
      const { page, errors, evictRange } = await openPlayer(context, 20);
      const { position } = await waitForTimes(page);
      const [start, end] = getRange(position);
      await evictRange(start, end);
      await waitForTimes(page, (times) => times.position > position + 2);
      await assertPlayback(page, "live");
      assert.deepEqual(errors, []);
    });
  }

  test("rewound playback leaves evicted media although no chunk arrives", async (context) => {
    const { page, peer, evictRange } = await openPlayer(context, 40);
    await peer.evaluate((peer) => peer.advanceStream(-100));
    await page.locator('#position[min^="-4"], #position[min^="-39"]').fill("-35");
    await assertPlayback(page, "rewound");
    await evictRange(0, 30);
    const { position } = await waitForTimes(page);
    assert.ok(position >= 30, `the position is ${position}`);
    await assertPlayback(page, "rewound");
  });

  test("a long pause stops the appends and the upper layers, and keeps its position", async (context) => {
    const { page, errors, peer } = await openPlayer(context);
    await clickButton(page, "Pause");
    await waitForState(page, "paused");
    await peer.evaluate((peer) => peer.advanceStream(120));
    await assertPeer(page, "peer.maxLayerCount", 1);
    await page.waitForTimeout(1500);
    const { start, end, position } = await waitForTimes(page);
    assert.ok(start <= position && end > 85 && end < 95, `${position} in ${start} to ${end}`);
    assert.equal(await page.evaluate("managedSource.streaming"), false);
    await clickButton(page, "Play");
    assert.ok((await assertPlayback(page, "rewound")).position < position + 10);
    await clickButton(page, "Back to live");
    await assertPeer(page, "peer.maxLayerCount", null);
    await waitForTimes(page, (times) => times.position > end + 1);
    await assertPlayback(page, "live");
    assert.deepEqual(errors, []);
  });
});

// Embeds the element in a page of another origin, and uses it in Chromium on mock sources.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import {
  assertMovingPictures,
  clickButton,
  launchBrowser,
  openPage,
  waitForState,
} from "./browser.js";
import {
  assertPlayback,
  pressKeys,
  setStatus,
  waitForPeer,
  waitForRewindWindow,
  waitForTimes,
} from "./mock-page.js";
import { MockSite } from "./mock-site.js";

const TEST_OPTIONS = { timeout: 180_000 };
const site = await MockSite.create({ after });
const LIBRARY_ATTRIBUTES = `mode="hls" hls-library="${site.originUrl}hls.js?library"`;
const CONSENT_ATTRIBUTE = 'sharing-consent="granted"';
const browser = await launchBrowser();
after(() => browser.close());

/**
 * Opens the embedding page for the length of a test.
 * @param {import("node:test").TestContext} context
 */
async function openPlayer(context, attributes = "", pageBrowser = browser) {
  const { page, errors } = await openPage(pageBrowser);
  context.after(() => page.close());
  await page.goto(site.getPageUrl(attributes));
  return { page, errors };
}

describe("the element on a peer", { ...TEST_OPTIONS, concurrency: 4 }, () => {
  test("it rewinds a minute, across a reconnection, and returns to live", async (context) => {
    const { page, errors } = await openPlayer(context);
    const peer = await waitForPeer(page);
    await peer.evaluate((peer) => peer.advanceStream(70));
    await waitForTimes(page, ({ position }) => position > 69);
    await peer.evaluate((peer) => peer.closeStream("live"));
    const { end: boundary } = await waitForTimes(page);
    await waitForTimes(page, ({ position }) => position > boundary + 2);
    await page.getByLabel("Position").fill("-3");
    await waitForTimes(page, ({ position }) => position > boundary + 1);
    const { position: livePosition } = await waitForTimes(page);
    await page.getByLabel("Position").fill("-68");
    assert.ok((await assertPlayback(page, "rewound")).position < livePosition - 60);
    await clickButton(page, "Back to live");
    assert.ok((await assertPlayback(page, "live")).position > livePosition);
    assert.deepEqual(errors, []);
  });

  for (const [limitMb, minHistory, maxHistory] of [
    [150, 89, 100],
    [1, 8, 60],
  ]) {
    test(`a long pause keeps a bounded history in a buffer of ${limitMb} MB`, async (context) => {
      const limitedBrowser = await launchBrowser([`--mse-video-buffer-size-limit-mb=${limitMb}`]);
      const { page, errors } = await openPlayer(context, "", limitedBrowser);
      context.after(() => limitedBrowser.close());
      const peer = await waitForPeer(page);
      await clickButton(page, "Pause");
      await waitForState(page, "paused");
      await peer.evaluate((peer) => peer.advanceStream(200));
      const { start, end, position } = await waitForTimes(page, ({ end }) => end > 200);
      assert.ok(end - start > minHistory && end - start < maxHistory, `${start} to ${end}`);
      assert.ok(position < start, `the paused position moved to ${position}`);
      await clickButton(page, "Play");
      const resumed = await waitForTimes(page, ({ position }) => position >= start);
      assert.ok(resumed.position < start + 15, `it resumed at ${resumed.position}, not ${start}`);
      await waitForTimes(page, ({ position }) => position > resumed.position + 5);
      await waitForState(page, "rewound");
      // The media that it plays is removed.
      await peer.evaluate((peer) => peer.advanceStream(100));
      await waitForTimes(page, ({ start, end, position }) => end > 300 && position >= start);
      await assertPlayback(page, "rewound");
      assert.deepEqual(errors, []);
    });
  }

  test("arrow keys, Enter and Escape reach the controls, as on a remote", async (context) => {
    const { page } = await openPlayer(context, "autofocus");
    await (await waitForPeer(page)).evaluate((peer) => peer.advanceStream(30));
    await waitForTimes(page, ({ position }) => position > 29);
    await pressKeys(page, "ArrowLeft", "ArrowLeft");
    await page.locator("#shift-label", { hasText: /−0:2\d/ }).waitFor();
    await pressKeys(page, "ArrowDown", "Enter");
    await waitForState(page, "paused");
    await pressKeys(page, "ArrowUp", "ArrowUp", "ArrowRight", "Enter");
    await page.locator("#sharing-question").waitFor({ state: "hidden" });
    await pressKeys(page, "ArrowDown", ...Array(5).fill("ArrowRight"), "Enter");
    await pressKeys(page, "ArrowLeft", "ArrowDown", "ArrowLeft", "Enter");
    await page.getByRole("switch", { checked: true }).waitFor();
    assert.equal(await page.getByLabel("Daily limit").inputValue(), "100000000");
    await pressKeys(page, "ArrowRight", "ArrowRight", "Enter");
    await page.getByRole("switch").waitFor({ state: "hidden" });
    await pressKeys(page, "ArrowDown", ...Array(6).fill("ArrowRight"), "Enter");
    await page.getByText("Delay, encoder to screen").waitFor();
    await pressKeys(page, "Escape", "ArrowLeft", "ArrowLeft", "Enter");
    await waitForState(page, "live");
    assert.ok(await page.locator("#panel").isHidden());
    await page.dispatchEvent("body", "keydown", { key: "MediaPlayPause" });
    await waitForState(page, "paused");
  });

  test("every control fits a phone, and text grows for a TV", async (context) => {
    const { page } = await openPlayer(context);
    await waitForPeer(page);
    await setStatus(page, { layer_kbps: [300, 700, 1400, 2600, 4500] });
    await page.locator("#quality-toggle").waitFor();
    await clickButton(page, "Pause");
    await page.getByText("Back to live").waitFor();
    for (const [width, height, minFontPx] of [
      [336, 640, 14],
      [667, 375, 14],
      [1920, 1080, 24],
    ]) {
      await page.setViewportSize({ width, height });
      const { overflowPx, fontPx } = await page.$eval("#buttons", (row) => ({
        overflowPx: row.scrollWidth - row.clientWidth,
        fontPx: parseFloat(getComputedStyle(row).fontSize),
      }));
      assert.equal(overflowPx, 0, `at a width of ${width}`);
      assert.ok(fontPx >= minFontPx, `${fontPx} px at a width of ${width}`);
    }
  });

  test("the sharing switch applies at once, and before the next peer starts", async (context) => {
    const { page } = await openPlayer(context, `token="tbt1_a" ${CONSENT_ATTRIBUTE}`);
    let peer = await waitForPeer(page);
    const expectedOptions = { originUrls: [site.originUrl], token: "tbt1_a" };
    assert.deepEqual(await peer.evaluate((peer) => peer.options), expectedOptions);
    await clickButton(page, "Sharing");
    await page.getByText(/uploads it to other viewers, and they can see your IP address/).waitFor();
    await peer.evaluate((peer) => (peer.status.sharing = "metered"));
    await page.getByText(/connection is metered.*can see your IP address/).waitFor();
    await page.getByRole("switch", { checked: true }).click();
    await peer.evaluate((peer) => (peer.status.sharing = "off"));
    await page.getByText("You are not sharing this stream.").waitFor();
    assert.deepEqual(await peer.evaluate((peer) => peer.sharingHistory), [true, false]);
    await page.reload();
    peer = await waitForPeer(page);
    assert.ok(await page.locator("#sharing-notice").isHidden());
    await clickButton(page, "Not sharing");
    await page.getByRole("switch", { checked: false }).click();
    assert.deepEqual(await peer.evaluate((peer) => peer.sharingHistory), [false, true]);
    await page.$eval("tollbridge-player", (player) => player.remove());
    assert.ok(await peer.evaluate((peer) => peer.isClosed), "a removed player keeps its peer");
  });

  for (const storage of ["available", "full"]) {
    test(`two players of a page share one choice if storage is ${storage}`, async (context) => {
      const { page } = await openPlayer(context, CONSENT_ATTRIBUTE);
      await waitForPeer(page);
      if (storage === "full") await page.evaluate("Storage.prototype.setItem = undefined");
      await page.$eval("tollbridge-player", (player) => player.after(player.cloneNode()));
      const [first, second] = await page.locator("tollbridge-player").all();
      for (const player of [first, second]) await player.locator("#sharing-toggle").press("Enter");
      await first.getByRole("switch").click();
      await second.locator("#sharing-close").click();
      const histories = await page.$$eval("tollbridge-player", (players) =>
        players.map((player) => Reflect.get(player, "source").sharingHistory.join()),
      );
      assert.deepEqual(histories, ["true,false", "true,false"]);
      assert.notEqual(await page.evaluate(`localStorage["tollbridge-sharing"]`), "granted");
    });
  }

  test("the notice says that sharing is off only once the peer reports it", async (context) => {
    const { page } = await openPlayer(context, CONSENT_ATTRIBUTE);
    const peer = await waitForPeer(page);
    await clickButton(page, "Sharing");
    await peer.evaluate((peer) => (peer.status.sharing = "metered"));
    await page.getByText("connection is metered").waitFor();
    await page.getByRole("switch").click();
    assert.equal(await page.locator("#sharing-label").textContent(), "Not uploading");
    await peer.evaluate((peer) => (peer.status.sharing = "off"));
    await page.getByText("You are not sharing this stream.").waitFor();
  });

  test("Space pauses after a click on the sharing switch", async (context) => {
    const { page } = await openPlayer(context, CONSENT_ATTRIBUTE);
    const peer = await waitForPeer(page);
    await clickButton(page, "Sharing");
    await page.getByRole("switch").click();
    await pressKeys(page, "Space");
    assert.deepEqual(await peer.evaluate((peer) => peer.sharingHistory), [true, false]);
    await waitForState(page, "paused");
  });

  test("a live tab plays again after the browser has frozen it", async (context) => {
    const { page } = await openPlayer(context);
    await waitForPeer(page);
    await page.dispatchEvent("body", "freeze");
    await page.$eval("video", (video) => video.pause());
    await waitForState(page, "paused");
    await page.dispatchEvent("body", "resume");
    assert.equal(await page.$eval("video", (video) => video.paused), false);
    await assertPlayback(page, "live");
  });

  test("hls.js keeps a pause and its position through a reconnection", async (context) => {
    const { page } = await openPlayer(context, LIBRARY_ATTRIBUTES);
    await waitForState(page, "live");
    await page.getByLabel("Position").fill("-20");
    await assertPlayback(page, "rewound");
    await clickButton(page, "Pause");
    await page.route("**/media.m3u8*", (route) => route.fulfill({ status: 404 }));
    await page.waitForSelector("video:not([src])", { state: "attached" });
    await page.unroute("**/media.m3u8*");
    await page.waitForSelector("video[src]", { state: "attached" });
    await waitForTimes(page);
    assert.ok(await page.$eval("video", (video) => video.paused));
    await page.locator("#shift-label", { hasText: /−(0:[2-5]|1:)/ }).waitFor();
    await clickButton(page, "Play");
    await assertPlayback(page, "rewound");
  });

  test("a rewound tab plays on after the browser has frozen it", async (context) => {
    const { page } = await openPlayer(context);
    await (await waitForPeer(page)).evaluate((peer) => peer.advanceStream(30));
    await waitForTimes(page, ({ position }) => position > 29);
    await waitForRewindWindow(page, 20);
    await page.getByLabel("Position").fill("-20");
    await assertPlayback(page, "rewound");
    await page.dispatchEvent("body", "freeze");
    await page.$eval("video", (video) => video.pause());
    await waitForState(page, "paused");
    await page.dispatchEvent("body", "resume");
    assert.equal(await page.$eval("video", (video) => video.paused), false);
    await assertPlayback(page, "rewound");
  });

  for (const [name, attributes] of [
    ["hls.js", LIBRARY_ATTRIBUTES],
    ["the browser's HLS player", 'mode="hls"'],
  ]) {
    test(`${name} reports a still picture`, async (context) => {
      const { page } = await openPlayer(context, attributes);
      await assertMovingPictures(page);
      await page.evaluate("CanvasRenderingContext2D.prototype.drawImage = () => {}; 0");
      await waitForState(page, "still");
    });
  }

  test("HLS is live on a platform that does not expose its frames", async (context) => {
    const { page } = await openPlayer(context, LIBRARY_ATTRIBUTES);
    await page.addInitScript("CanvasRenderingContext2D.prototype.drawImage = () => {}");
    await page.reload();
    await waitForState(page, "live");
    const { position } = await assertPlayback(page, "live");
    await waitForTimes(page, (times) => times.position > position + 5);
    assert.notEqual(await page.getAttribute("tollbridge-player", "state"), "still");
  });

  test("the delay includes an outage during a pause", async (context) => {
    const { page } = await openPlayer(context);
    const peer = await waitForPeer(page);
    await clickButton(page, "Pause");
    await peer.evaluate((peer) => peer.advanceStream(-5));
    await page.waitForTimeout(6000);
    const text = (await page.locator("#delay").textContent()) ?? "";
    assert.ok(parseFloat(text) > 3.4 + 5, `the delay is ${text} after a pause of 6 s`);
  });

  test("on HLS, the notice names the cause of a 503", async (context) => {
    const { page } = await openPlayer(context, 'mode="hls"');
    for (const [body, expected] of [
      ["the origin has no uplink to spare for HLS", "no capacity left"],
      ["the origin is collecting its first segments", "Waiting for the first picture"],
      ["this origin has no feed", "The broadcast is interrupted"],
      ["the broadcast has not started yet", "has not started yet"],
    ]) {
      await page.route("**/live.m3u8", (route) => route.fulfill({ status: 503, body }));
      await page.reload();
      await page.locator("#notice", { hasText: expected }).waitFor();
    }
  });

  test("the end waits for a paused user, covers the picture and offers a replay", async (context) => {
    const { page, errors } = await openPlayer(context);
    const peer = await waitForPeer(page);
    await waitForTimes(page, ({ position }) => position > 3);
    await clickButton(page, "Pause");
    await peer.evaluate((peer) => peer.closeStream("ended"));
    await page.getByText("The broadcast has ended").waitFor();
    await clickButton(page, "Play");
    const player = await waitForState(page, "ended");
    assert.deepEqual(await page.locator("#notice").boundingBox(), await player.boundingBox());
    await clickButton(page, "Watch the end again");
    await waitForState(page, "rewound");
    await waitForState(page, "ended");
    assert.deepEqual(errors, []);
  });

  test("a tap reveals the controls, and does not pause", async (context) => {
    const { page } = await openPage(browser, {
      viewport: { width: 844, height: 480 },
      hasTouch: true,
    });
    context.after(() => page.close());
    await page.goto(site.getPageUrl());
    await page.waitForSelector("#stage.idle");
    await page.touchscreen.tap(700, 50);
    await page.waitForSelector("#stage:not(.idle)");
    await assertPlayback(page, "live");
  });

  test("a displaced ticket is taken back only on request", async (context) => {
    const { page } = await openPlayer(context);
    const peer = await waitForPeer(page);
    await peer.evaluate((peer) => peer.closeStream("displaced"));
    await page.getByText("Your ticket is in use on another device").waitFor();
    assert.ok(await peer.evaluate((peer) => !peer.isClosed));
    await clickButton(page, "Watch here");
    await waitForState(page, "live");
    assert.ok(await peer.evaluate((peer) => peer.isClosed));
  });

  test("a bad attribute is named, as text", async (context) => {
    const { page } = await openPlayer(context, 'src="tollbridge://<b>x</b>"');
    await page.getByText("src has “tollbridge://<b>x</b>”, which is not an HTTP").waitFor();
    await page.$eval(
      "tollbridge-player",
      (player, url) => player.setAttribute("src", url),
      site.originUrl,
    );
    await waitForState(page, "live");
  });

  test("repeated decoder failures keep the peer in a browser that cannot play HLS", async (context) => {
    const { page } = await openPlayer(context);
    const peer = await waitForPeer(page);
    await page.evaluate(() => Reflect.set(HTMLMediaElement.prototype, "canPlayType", () => ""));
    const video = await page.locator("#video").elementHandle();
    await video?.evaluate((own) => {
      own.addEventListener("error", () =>
        Reflect.set(own, "errorCount", (Reflect.get(own, "errorCount") ?? 0) + 1),
      );
    });
    await peer.evaluate((peer) => (peer.isCorrupt = true));
    while (
      await peer.evaluate(
        (peer, own) => !peer.isClosed && !(Reflect.get(own ?? {}, "errorCount") >= 3),
        video,
      )
    ) {
      await page.waitForTimeout(100);
    }
    assert.equal(await peer.evaluate((peer) => peer.isClosed), false);
  });

  test("repeated decoder failures change to HLS", async (context) => {
    const { page } = await openPlayer(context);
    const peer = await waitForPeer(page);
    await peer.evaluate((peer) => (peer.isCorrupt = true));
    await page.locator("#transport", { hasText: "HLS" }).waitFor({ state: "attached" });
    await waitForState(page, "live");
    assert.ok(await peer.evaluate((peer) => peer.isClosed));
    assert.ok(await page.locator("#sharing-toggle").isHidden());
  });
});

test(
  "without VP9, hls.js plays from the second origin to the end",
  TEST_OPTIONS,
  async (context) => {
    const attributes = `src="${site.originUrl}absent ${site.originUrl}" token="a&b" hls-library="${site.originUrl}hls.js"`;
    const { page, errors } = await openPlayer(context, attributes);
    await waitForPeer(page);
    assert.ok(!site.requestedPaths.includes("/hls.js"), "the peer's page loaded hls.js");
    await page.addInitScript(() => {
      const { isTypeSupported } = MediaSource;
      MediaSource.isTypeSupported = (type) => !type.includes("vp9") && isTypeSupported(type);
    });
    site.playlistStatus = 401;
    await page.reload();
    await page.getByText("Access was refused").waitFor();
    site.playlistStatus = 200;
    await assertMovingPictures(page);
    assert.ok(site.requestedPaths.includes("/hls/live.m3u8?token=a%26b"));
    const { position: livePosition } = await waitForTimes(page);
    site.requestedPaths = [];
    await page.getByLabel("Position").fill("-68");
    assert.ok((await assertPlayback(page, "rewound")).position < livePosition - 60);
    await clickButton(page, "Back to live");
    assert.ok((await assertPlayback(page, "live")).position > livePosition - 2);
    site.endPlaylist();
    await page.getByText("Watch the end again").waitFor();
    const reloads = site.requestedPaths.filter((path) => path.startsWith("/hls/live"));
    assert.deepEqual([...new Set(reloads)], ["/hls/live.m3u8?token=a%26b&claim=1"]);
    assert.deepEqual(errors, []);
  },
);

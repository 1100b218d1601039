// How hls.js pages on a mock origin continue after an end or a failed request.

import assert from "node:assert/strict";
import { after, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../../peer/test/pages.js";
import { launchUndrivenBrowser } from "../../peer/test/reporting-site.js";
import { clickButton, openBrowserPage, waitForState } from "./browser.js";
import { MockSite } from "./mock-site.js";

const TEST_OPTIONS = { timeout: 180_000 };
const site = await MockSite.create({ after });
const pageUrl = site.getPageUrl(`mode="hls" hls-library="${site.originUrl}hls.js"`);
beforeEach(() => site.startPlaylist());

test(
  "a page that has played to the end plays the next broadcast",
  TEST_OPTIONS,
  async (context) => {
    const { page } = await openBrowserPage(context);
    await page.goto(pageUrl);
    await waitForState(page, "live");
    site.endPlaylist();
    await page.getByText("Watch the end again").waitFor();
    site.startPlaylist();
    await page.$eval(
      "video",
      (video) =>
        new Promise((resolve) => video.addEventListener("loadeddata", () => resolve(null))),
    );
    assert.equal(await page.$eval("video", (video) => video.paused), false);
    await waitForState(page, "live");
  },
);

test(
  "a paused page keeps its media through an outage at the end",
  TEST_OPTIONS,
  async (context) => {
    const { page } = await openBrowserPage(context);
    await page.goto(pageUrl);
    await waitForState(page, "live");
    await clickButton(page, "Pause");
    await page.route("**/*.m3u8*", (route) => route.fulfill({ status: 404 }));
    await page.waitForSelector("video:not([src])", { state: "attached" });
    await sleep(4000);
    site.endPlaylist();
    await page.unroute("**/*.m3u8*");
    await page.getByText("The broadcast has ended").waitFor();
    await waitForState(page, "paused");
    assert.ok(await page.$eval("video", (video) => video.buffered.length), "the page has no media");
    await clickButton(page, "Play");
    await waitForState(page, "rewound");
    await page.getByText("Watch the end again").waitFor();
  },
);

test("Firefox repeats a failed module request", TEST_OPTIONS, async (context) => {
  site.requestedPaths = [];
  site.failingPaths.add("/hls.js");
  launchUndrivenBrowser(context, "firefox", pageUrl);
  await waitUntil(
    () => site.requestedPaths.filter((path) => path === "/hls.js" || path.endsWith(".m4s")),
    (paths) => paths.length > 2,
  );
});

test("a muted page that is paused while hidden returns to live", TEST_OPTIONS, async (context) => {
  const { page } = await openBrowserPage(context);
  await page.goto(pageUrl);
  /** @param {boolean} isHidden */
  const setHidden = (isHidden) =>
    page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, isHidden);
  // With sound, the pause is the user's, as from a headset.
  for (const isMuted of [true, false]) {
    await waitForState(page, "live");
    await setHidden(true);
    await page.$eval("video", (video, muted) => Object.assign(video, { muted }).pause(), isMuted);
    await waitForState(page, "paused");
    await sleep(3000);
    await setHidden(false);
    assert.equal(await page.$eval("video", (video) => video.paused), !isMuted);
  }
});

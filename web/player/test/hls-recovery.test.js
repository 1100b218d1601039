// How hls.js pages on a mock origin continue after an end or a failed request.

import assert from "node:assert/strict";
import { after, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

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

const remainderOptions = { ...TEST_OPTIONS, todo: "known issue: no connection follows the end" };
test(
  "a paused page keeps its media through an outage at the end",
  remainderOptions,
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
    await sleep(4000);
    assert.ok(await page.$eval("video", (video) => video.buffered.length), "the page has no media");
  },
);

const importOptions = { ...TEST_OPTIONS, todo: "known issue: Firefox caches a failed import" };
test("Firefox repeats a failed module request", importOptions, async (context) => {
  site.requestedPaths = [];
  site.failingPaths.add("/hls.js");
  launchUndrivenBrowser(context, "firefox", pageUrl);
  while (site.failingPaths.size > 0) await sleep(100, null, { signal: context.signal });
  await sleep(6000);
  const requests = site.requestedPaths.filter((path) => path.startsWith("/hls.js"));
  assert.ok(requests.length > 1, "the module was requested only once");
});

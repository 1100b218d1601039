// Follows one broadcast in Chromium from before its start to its end. The steps run in order.

import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast, killNode } from "./broadcast.js";
import {
  assertMovingPictures,
  clickButton,
  openBrowserPage,
  openPage,
  waitForState,
} from "./browser.js";

const PLAYOUT_DELAY_MS = 3000;

test("the player follows a broadcast", { timeout: 300_000 }, async (context) => {
  const broadcast = await Broadcast.create(context);
  const viewer = await broadcast.startViewer();
  const { browser, page, errors } = await openBrowserPage(context);
  /** @type {Set<string>} */
  const origins = new Set();
  page.on("request", (request) => origins.add(new URL(request.url()).origin));

  await page.goto(viewer.url);
  await page.getByText("No origin answers").waitFor();
  assert.deepEqual(await page.locator("#downlink, #uplink").allTextContents(), ["–", "–"]);
  await broadcast.startOrigin();
  await page.getByText("The broadcast has not started yet").waitFor();
  let publisher = await broadcast.startPublisher();

  await context.test("it plays, and shows the layer and the parent", async () => {
    await assertMovingPictures(page);
    assert.ok(await page.locator("#panel").isHidden(), "the details are open by default");
    await clickButton(page, "Details");
    await page.locator("#played-layer", { hasText: /^Layer [1-4] · \d+p$/ }).waitFor();
    const status = await (await fetch(`${viewer.url}status`)).json();
    assert.equal(typeof status.ingest_delay_ms, "number");
    await page.locator("#downlink", { hasText: "bit/s" }).waitFor();
    await page.locator("#parents td", { hasText: /^127\.0\.0\.1:\d+$/ }).waitFor();
  });

  await context.test("a lower layer limit takes effect while it plays", async () => {
    await page.getByLabel("Highest layer").selectOption("0");
    await page.getByRole("button", { name: "Apply" }).click();
    await page.locator("#played-layer", { hasText: "Layer 0" }).waitFor();
  });

  await context.test("full screen and mute work", async () => {
    await clickButton(page, "Full screen");
    await page.waitForSelector("tollbridge-player:fullscreen");
    await page.keyboard.press("f");
    await page.waitForSelector("tollbridge-player:not(:fullscreen)");
    await page.getByLabel("Volume").fill("0.5");
    await page.keyboard.press("m");
    await page.getByRole("button", { name: "Mute", pressed: true }).waitFor();
  });

  await context.test("it explains a skip, and resumes after the publisher restarts", async () => {
    await killNode(publisher);
    await waitForState(page, "skipping");
    await page.getByText("The feed is interrupted").waitFor();
    const lateViewer = await broadcast.startViewer();
    const { page: latePage } = await openPage(browser);
    await latePage.goto(lateViewer.url);
    await latePage.getByText("The broadcast is interrupted").waitFor();
    publisher = await broadcast.startPublisher();
    await assertMovingPictures(page);
    await waitForState(latePage, "live");
    await Promise.all([latePage.close(), killNode(lateViewer)]);
  });

  await context.test("it plays on when a standby publisher takes over", async () => {
    const directory = join(broadcast.directory, "standby");
    mkdirSync(directory);
    for (const name of readdirSync(broadcast.directory).filter((name) => name.includes("."))) {
      copyFileSync(join(broadcast.directory, name), join(directory, name));
    }
    const standby = await broadcast.startPublisher("test", directory);
    const { page: dashboard } = await openPage(browser);
    await dashboard.goto(standby.url);
    await dashboard.getByText("Standing by").waitFor();
    await killNode(publisher);
    publisher = standby;
    await dashboard.locator("article", { hasText: `:${new URL(standby.url).port}Live` }).waitFor();
    await dashboard.close();
    // The viewer still holds a playout delay of the first publisher's chunks.
    await page.waitForTimeout(PLAYOUT_DELAY_MS + 1000);
    await assertMovingPictures(page);
  });

  await context.test("it rewinds and returns to live", async () => {
    await page.getByRole("button", { name: "Back 10 seconds" }).click({ clickCount: 2 });
    await waitForState(page, "rewound");
    await page.getByRole("button", { name: "Back to live" }).click();
    await waitForState(page, "live");
  });

  const { page: frozenPage } = await openPage(browser);
  await frozenPage.goto(viewer.url);
  await waitForState(frozenPage, "live");

  await context.test("a page that was frozen reconnects, and keeps its history", async () => {
    const getSourceUrl = () => frozenPage.$eval("video", (video) => video.src);
    const sourceUrl = await getSourceUrl();
    await Promise.all([
      frozenPage.waitForRequest("**/live.webm"),
      frozenPage.dispatchEvent("body", "freeze"),
    ]);
    await frozenPage.dispatchEvent("body", "resume");
    await assertMovingPictures(frozenPage);
    assert.equal(await getSourceUrl(), sourceUrl);
  });

  // A frozen page requests no status.
  await frozenPage.route("**/status", (route) => route.abort());
  await frozenPage.getByText("The viewer is not running").waitFor();
  await frozenPage.dispatchEvent("body", "freeze");
  // The freeze outlasts the viewer's timeout for other requests.
  await frozenPage.waitForTimeout(5000);

  await context.test("it shows the end", async () => {
    await broadcast.requestEnd(publisher);
    await waitForState(page, "ended");
    await page.waitForFunction((video) => video?.ended, await page.$("video"));
  });

  await context.test("a page that was frozen at the end shows it", async () => {
    await waitForState(frozenPage, "ended");
  });

  assert.deepEqual(errors, []);
  assert.deepEqual([...origins], [new URL(viewer.url).origin]);
});

// Follows one broadcast in Chromium from before its start to its end. The steps run in order.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast } from "./broadcast.js";
import { assertMovingPictures, launchBrowser, openPage, waitForState } from "./browser.js";

const MAX_HEIGHT = 360;

test("the player follows a broadcast", { timeout: 300_000 }, async (context) => {
  const broadcast = new Broadcast();
  context.after(() => broadcast.stopProcesses());
  await broadcast.startOverlay();
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const { page, errors } = await openPage(browser);
  /** @type {Set<string>} */
  const origins = new Set();
  page.on("request", (request) => origins.add(new URL(request.url()).origin));

  await page.goto(broadcast.playerUrl);
  await page.getByText("Joining the broadcast").waitFor();
  const publisher = await broadcast.startPublisher(MAX_HEIGHT);

  await context.test("it plays, and shows the layer and the parent", async () => {
    await assertMovingPictures(page);
    await page.locator("#layer-label", { hasText: /^Layer [1-4] · \d+p$/ }).waitFor();
    await page.locator("#parents td", { hasText: /^127\.0\.0\.1:\d+$/ }).waitFor();
  });

  await context.test("the form changes the viewer's limits", async () => {
    await page.getByLabel("Relay to other viewers").uncheck();
    await page.getByLabel("Highest layer").selectOption("0");
    await page.getByLabel("Upload rate").fill("800");
    await page.getByLabel("Upload quota").fill("1.5");
    await page.getByRole("button", { name: "Apply" }).click();
    await page.locator("#layer-label", { hasText: "Layer 0" }).waitFor();
    const limits = await (await fetch(`${broadcast.playerUrl}limits`)).json();
    const expected = { relay: false, max_layer: 0, max_upload_kbps: 800, upload_quota_bytes: 15e5 };
    assert.deepEqual(limits, expected);
  });

  await context.test("full screen and mute work", async () => {
    await page.getByRole("button", { name: "Full screen" }).click();
    await page.waitForSelector("#stage:fullscreen");
    await page.keyboard.press("f");
    await page.waitForSelector("#stage:not(:fullscreen)");
    await page.getByLabel("Volume").fill("0.5");
    await page.keyboard.press("m");
    await page.getByRole("button", { name: "Mute", pressed: true }).waitFor();
  });

  await context.test("it explains a skip, and resumes after the publisher restarts", async () => {
    publisher.kill("SIGKILL");
    await waitForState(page, "skipping");
    await page.getByText("The broadcaster is not sending").waitFor();
    await broadcast.startPublisher(MAX_HEIGHT);
    await assertMovingPictures(page);
  });

  await context.test("it shows the end", async () => {
    await fetch(`${broadcast.publisherUrl}end`, { method: "POST" });
    await waitForState(page, "ended");
    await page.waitForFunction(() => document.querySelector("video")?.ended);
  });

  assert.deepEqual(errors, []);
  assert.deepEqual([...origins], [new URL(broadcast.playerUrl).origin]);
});

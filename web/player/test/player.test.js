// Follows one broadcast in Chromium from before its start to its end. The steps run in order.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast, killNode } from "./broadcast.js";
import { assertMovingPictures, openBrowserPage, waitForState } from "./browser.js";

test("the player follows a broadcast", { timeout: 300_000 }, async (context) => {
  const broadcast = await Broadcast.create(context);
  const viewer = await broadcast.startViewer();
  const { page, errors } = await openBrowserPage(context);
  /** @type {Set<string>} */
  const origins = new Set();
  page.on("request", (request) => origins.add(new URL(request.url()).origin));

  await page.goto(viewer.url);
  await broadcast.startOrigin();
  let publisher = await broadcast.startPublisher();

  await context.test("it plays, and shows the layer and the parent", async () => {
    await assertMovingPictures(page);
    await page.locator("#layer-label", { hasText: /^Layer [1-4] · \d+p$/ }).waitFor();
    await page.locator("#parents td", { hasText: /^127\.0\.0\.1:\d+$/ }).waitFor();
  });

  await context.test("a lower layer limit takes effect while it plays", async () => {
    await page.getByLabel("Highest layer").selectOption("0");
    await page.getByRole("button", { name: "Apply" }).click();
    await page.locator("#layer-label", { hasText: "Layer 0" }).waitFor();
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
    await killNode(publisher);
    await waitForState(page, "skipping");
    await page.getByText("The broadcaster is not sending").waitFor();
    publisher = await broadcast.startPublisher();
    await assertMovingPictures(page);
  });

  await context.test("it shows the end", async () => {
    await fetch(`${publisher.url}end`, { method: "POST" });
    await waitForState(page, "ended");
    await page.waitForFunction(() => document.querySelector("video")?.ended);
  });

  assert.deepEqual(errors, []);
  assert.deepEqual([...origins], [new URL(viewer.url).origin]);
});

// A real peer on a mock of a phone, in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast } from "../../player/test/broadcast.js";
import { assertMovingPictures, clickButton, openBrowserPage } from "../../player/test/browser.js";
import { installManagedMediaSource } from "../../player/test/managed-media-source.js";
import { startPublicOrigin, TEST_OPTIONS, waitForStatus } from "./pages.js";

test(
  "a peer on ManagedMediaSource follows a data saver and the menu",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context);
    const { publicUrl } = await startPublicOrigin(broadcast);
    await broadcast.startPublisher();
    const { page, errors } = await openBrowserPage(context);
    await page.addInitScript(installManagedMediaSource);
    await page.addInitScript(
      `Object.defineProperty(navigator.connection, "saveData", { value: true })`,
    );
    await page.goto(`${publicUrl}watch`);
    await waitForStatus(page, (status) => status.played_layer_count === 2);
    await assertMovingPictures(page);
    const status = await waitForStatus(page, Boolean);
    assert.deepEqual([status.transport, status.target_layer_count], ["webrtc", 2]);
    await clickButton(page, "Quality");
    await page.locator("#quality-3").click();
    await waitForStatus(page, (status) => status.played_layer_count === 3);
    assert.deepEqual(errors, []);
  },
);

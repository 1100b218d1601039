// The operator's page /device-test, in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast } from "../../player/test/broadcast.js";
import { openBrowserPage, openPage } from "../../player/test/browser.js";
import { startPublicOrigin, TEST_OPTIONS, waitUntil } from "./pages.js";

const ANDROID = "Mozilla/5.0 (Linux; Android 10; K) Chrome/140.0.0.0 Mobile Safari/537.36";

test("/device-test reports which paths work on a phone", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast);
  await broadcast.startPublisher();
  const { browser } = await openBrowserPage(context);
  const { page, errors } = await openPage(browser, { userAgent: ANDROID });
  /** @param {string} name */
  const runTests = async (name) => {
    const button = page.getByRole("button", { name });
    await button.click();
    await waitUntil(() => button.isEnabled(), Boolean);
    return page.locator("td[id], #advice").allTextContents();
  };
  await page.goto(`${publicUrl}device-test`);
  const results = await runTests("Test all paths");
  assert.deepEqual(results.slice(0, 4), ["Works", "Works in both directions", "Works", "Works"]);
  assert.match(results[4], /start the origins with --rtp-platforms android/);

  await page.evaluate("delete window.RTCRtpScriptTransform");
  const [, result, , , advice] = await runTests("Test WebRTC with RTP");
  assert.equal(result, "Fails: The browser has no RTCRtpScriptTransform.");
  assert.equal(advice, "Leave android out of --rtp-platforms.");
  assert.deepEqual(errors, []);
});

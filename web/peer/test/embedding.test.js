// Firefox and Chromium on the broadcaster's own site.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage } from "../../player/test/browser.js";
import { assertPlaying, startPublicOrigin, TEST_OPTIONS, waitUntil } from "./pages.js";
import { launchUndrivenBrowser, startReportingSite } from "./reporting-site.js";

for (const name of /** @type {const} */ (["firefox", "chromium"])) {
  test(
    `on another site, ${name} plays, and relays from a hidden tab`,
    TEST_OPTIONS,
    async (context) => {
      const broadcast = await Broadcast.create(context);
      const { publicUrl } = await startPublicOrigin(broadcast, 0, ["--max-upload", "2Mbit"]);
      await broadcast.startPublisher();
      const site = await startReportingSite(context, publicUrl);
      const getReport = () => site.report;
      launchUndrivenBrowser(context, name, site.url);
      await waitUntil(
        getReport,
        ({ status, frameCount }) => status?.transport === "webrtc" && frameCount > 30,
      );
      const { parent: originAddress } = site.report.status.stripes[0];
      site.hidePage();
      await waitUntil(getReport, ({ isHidden }) => isHidden);

      const { page, errors } = await openBrowserPage(context);
      await page.goto(`${publicUrl}watch`);
      await assertMovingPictures(page);
      await waitUntil(getReport, ({ status }) => status.counters.sent.media > 50_000);
      await page.close();
      const native = await broadcast.startViewer(["--no-relay"]);
      await waitUntil(
        async () => (await fetch(`${native.url}status`)).json(),
        ({ stripes }) => stripes.some((/** @type {any} */ own) => own.parent !== originAddress),
      );
      await assertPlaying(site.lines);
      assert.deepEqual(errors, []);
    },
  );
}

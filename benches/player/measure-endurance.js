#!/usr/bin/env node
// Runs Chromium and Firefox as relays in hidden tabs, while native viewers join and are killed, and
// prints their connections and memory every minute.
// Usage: measure-endurance.js MINUTES. TOLLBRIDGE_EXECUTABLE names the executable.

import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { startPublicOrigin } from "../../web/peer/test/pages.js";
import {
  launchUndrivenBrowser,
  readMemoryMib,
  startReportingSite,
} from "../../web/peer/test/reporting-site.js";
import { Broadcast, killNode } from "../../web/player/test/broadcast.js";

const [MINUTES] = process.argv.slice(2);
const JOIN_INTERVAL_MS = 1500;
const VIEWER_COUNT = 3;

test("hidden relays under churn", async (context) => {
  const broadcast = await Broadcast.create(context);
  const origin = await startPublicOrigin(broadcast, 0, ["--max-upload", "4Mbit"]);
  await broadcast.startPublisher();
  const relays = [];
  for (const name of /** @type {const} */ (["chromium", "firefox"])) {
    const site = await startReportingSite(context, origin.publicUrl);
    relays.push({ name, site, child: launchUndrivenBrowser(context, name, site.url) });
  }
  await sleep(20_000);
  for (const { site } of relays) site.hidePage();
  const viewers = [];
  for (let minute = 1; minute <= Number(MINUTES); minute++) {
    for (const endMs = performance.now() + 60_000; performance.now() < endMs;) {
      viewers.push(await broadcast.startViewer(["--no-relay", "--max-layer", "0"]));
      await Promise.all(viewers.splice(0, viewers.length - VIEWER_COUNT).map(killNode));
      await sleep(JOIN_INTERVAL_MS);
    }
    for (const { name, site, child } of relays) {
      const { status, isHidden } = site.report;
      const { connections, counters, transport } = status;
      const [relayedMb, memoryMib] = [counters.sent.media / 1e6, readMemoryMib(child.pid)].map(
        Math.round,
      );
      const skipCount = counters.skipped_chunk_count;
      console.log(
        JSON.stringify({
          minute,
          name,
          isHidden,
          transport,
          ...connections,
          skipCount,
          relayedMb,
          memoryMib,
        }),
      );
    }
    console.log(
      JSON.stringify({
        minute,
        name: "origin",
        memoryMib: Math.round(readMemoryMib(origin.child.pid)),
      }),
    );
  }
});

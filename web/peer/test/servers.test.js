// Servers that are added and removed while real browsers play.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { openBrowserPage } from "../../player/test/browser.js";
import {
  assertPlaying,
  recordChunks,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitUntil,
} from "./pages.js";

const LAYER_OPTIONS = ["--layer-kbps", "200,400,600,800,1000"];

/** @param {string} url */
async function fetchJson(url) {
  return (await fetch(url)).json();
}

test("a relay supplies a page that does not share", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  // The origin carries all layers once, and not twice.
  const origin = await startPublicOrigin(broadcast, 0, ["--max-upload", "2Mbit"], false);
  await broadcast.startPublisher("synthetic", broadcast.directory, LAYER_OPTIONS);
  const { page, errors } = await openBrowserPage(context);
  const lines = await recordChunks(page);
  await page.goto(`${origin.publicUrl}watch?chunks`);
  await assertPlaying(lines);
  const viewer = await broadcast.startViewer(["--no-relay"]);

  const relay = await broadcast.startRelay();
  const { relays } = await waitUntil(
    () => fetchJson(`${origin.url}overview`),
    (overview) => overview.relays.length === 1,
  );
  const isFromRelay = (/** @type {any} */ stripe) => stripe.parent === relays[0].address;
  const status = await waitForStatus(
    page,
    (own) => own.played_layer_count === 5 && own.stripes.some(isFromRelay),
  );
  assert.deepEqual([status.sharing, status.neighbour_count], ["off", 2]);
  await waitForStatus(page, (own) => own.connections.receiving_rtp === 2);
  // The origin and the relay are all that the native viewer has met.
  assert.ok((await fetchJson(`${viewer.url}status`)).neighbour_count <= 2);

  const { page: dashboard } = await openBrowserPage(context);
  await dashboard.goto(origin.url);
  await dashboard.locator("#relays").getByText(relays[0].credential_id).waitFor();
  await killNode(relay);
  await dashboard.locator("#incidents").getByText(relays[0].address).waitFor();
  await assertPlaying(lines);
  assert.deepEqual(errors, []);
});

test("a page follows the replacement of its only origin", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const first = await startPublicOrigin(broadcast);
  await broadcast.startPublisher("synthetic", broadcast.directory, LAYER_OPTIONS);
  const { page } = await openBrowserPage(context);
  const lines = await recordChunks(page);
  await page.goto(`${first.publicUrl}watch?chunks`);
  await assertPlaying(lines);

  // Without a listener at the added origin, only the signed update can tell the page of it.
  const added = await broadcast.startOrigin(await broadcast.addOrigin());
  await waitUntil(
    () => fetchJson(`${added.url}status`),
    (status) => status.phase === "live",
  );
  assert.equal((await fetchJson(`${first.publicUrl}stream.json`)).origins.length, 2);
  broadcast.removeOrigin(0);
  await waitUntil(
    () => first.child.exitCode,
    (code) => code === 0,
  );
  await waitUntil(
    () => fetchJson(`${added.url}status`),
    (status) => status.child_count > 0,
  );
  const start = lines.length;
  await waitUntil(
    () => lines.slice(start).filter((line) => line.layers).length,
    (playedCount) => playedCount > 30,
  );
  await assertPlaying(lines);
});

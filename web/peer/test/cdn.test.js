// Pages and native viewers behind the manual's nginx configuration.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage } from "../../player/test/browser.js";
import { startCachedOrigins } from "./nginx.js";
import {
  assertPlaying,
  blockUdp,
  recordChunks,
  recordDigests,
  TEST_OPTIONS,
  waitForStatus,
  waitForTransport,
  waitUntil,
} from "./pages.js";
import { launchUndrivenBrowser, startReportingSite } from "./reporting-site.js";

/** @import { Line } from "./pages.js" */

/** Promise 3 allows 3 s of skips. */
const MAX_SKIP_COUNT = 15;
const LOW_RATES = ["--layer-kbps", "100,200,300,400,500"];

/**
 * Starts a native viewer whose UDP reaches no origin.
 * @param {Broadcast} broadcast
 * @param {string[]} options
 * @param {Record<string, string>} [environment]
 */
function startIsolatedViewer(broadcast, options, environment) {
  const descriptor = readFileSync(join(broadcast.directory, "stream.toml"), "utf8");
  const path = join(broadcast.directory, "isolated.toml");
  writeFileSync(path, descriptor.replaceAll("127.0.0.1:", "127.0.0.2:"));
  return broadcast.startViewer(options, undefined, { descriptorPath: path, environment });
}

/**
 * @param {{ url: string }} node
 * @param {(status: any) => unknown} predicate
 */
function waitForNode({ url }, predicate) {
  return waitUntil(async () => (await fetch(`${url}status`)).json(), predicate);
}

/**
 * Asserts that ten chunks of `lines` have the layers of `digests`, and that none has others.
 * @param {Line[]} lines
 * @param {Map<number, string[]>} digests
 */
function assertDigests(lines, digests) {
  const pairs = lines.map((line) => [line.layers ?? [], digests.get(line.chunk) ?? []]);
  const comparable = pairs.filter(([actual, expected]) => actual.length && expected.length);
  assert.ok(comparable.length >= 10, `only ${comparable.length} chunks are comparable`);
  for (const [actual, expected] of comparable) {
    assert.deepEqual(actual.slice(0, expected.length), expected.slice(0, actual.length));
  }
}

test("without UDP, viewers play through one cache", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context, 3);
  const cdn = await startCachedOrigins(context, broadcast, ["--cdn-layers", "3"]);
  const publisher = await broadcast.startPublisher();
  const digests = await recordDigests((await broadcast.startViewer()).url);
  const { page, errors } = await openBrowserPage(context);
  await blockUdp(page);
  const lines = await recordChunks(page);
  await page.goto(`${cdn.url}watch?chunks`);
  await assertMovingPictures(page);
  const site = await startReportingSite(context, cdn.url);
  launchUndrivenBrowser(context, "firefox", site.url, { "media.peerconnection.enabled": false });
  const environment = { SSL_CERT_FILE: cdn.certificatePath };
  const native = await startIsolatedViewer(broadcast, ["--cdn-url", cdn.secureUrl], environment);

  await context.test("each gets the paid quality, verified", async () => {
    const hasPaidQuality = (/** @type {any} */ status) => status?.played_layer_count === 3;
    const statuses = [
      await waitForStatus(page, hasPaidQuality),
      await waitUntil(() => site.report.frameCount > 30 && site.report.status, hasPaidQuality),
      await waitForNode(native, hasPaidQuality),
    ];
    for (const { counters } of statuses) {
      assert.ok(counters.http.cdn_bytes > 0 && counters.received_bytes === 0);
    }
    for (const own of [lines, site.lines]) {
      await assertPlaying(own);
      assertDigests(own, digests);
      assert.equal(Math.max(...own.map((line) => line.layers?.length ?? 0)), 3);
    }
  });

  await context.test("the cache shares the bodies, and serves HLS", async () => {
    const entries = cdn.readLog().filter(({ path }) => path.startsWith("/media/segments/"));
    assert.ok(entries.some((entry) => entry.cache === "HIT"));
    await waitUntil(
      () => fetch(`${cdn.url}hls/live.m3u8`),
      (response) => response.ok,
    );
  });

  await context.test("one origin of three suffices", async () => {
    const startIndex = lines.length;
    await killNode(cdn.origins[0]);
    cdn.origins[1].child.kill("SIGSTOP");
    await waitUntil(
      () => lines.length,
      (count) => count > startIndex + 40,
    );
    await assertPlaying(lines);
    const skips = lines.slice(startIndex).filter((line) => line.skip);
    assert.ok(skips.length <= MAX_SKIP_COUNT, JSON.stringify(skips));
    for (const { counters } of [
      await waitForStatus(page, Boolean),
      await waitForNode(native, Boolean),
    ]) {
      assert.equal(counters.http.origin_bytes, 0, "the cache's bytes have evaded its terms");
    }
    await killNode(cdn.origins[1]);
    const visitor = await page.context().browser()?.newPage();
    assert.ok(visitor);
    await visitor.goto(`${cdn.url}watch`);
    await assertMovingPictures(visitor);
    await visitor.close();
  });

  await context.test("all learn the end", async () => {
    await broadcast.requestEnd(publisher);
    await waitForStatus(page, (status) => status.phase === "ended");
    await waitUntil(
      () => native.child.exitCode,
      (code) => code === 0,
    );
  });
  assert.deepEqual(errors, []);
});

test("a page follows a takeover, and outlasts its cache", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context, 3);
  const cdn = await startCachedOrigins(context, broadcast);
  const publisher = await broadcast.startPublisher("synthetic", undefined, LOW_RATES);
  await waitForNode(publisher, (status) => status.phase === "live");
  await broadcast.startPublisher("synthetic", undefined, LOW_RATES);
  const { page } = await openBrowserPage(context);
  await blockUdp(page);
  const lines = await recordChunks(page);
  await page.goto(`${cdn.origins[0].publicUrl}watch?chunks`);
  await assertPlaying(lines);
  for (const injectFault of [() => killNode(publisher), cdn.stopCache]) {
    const startIndex = lines.length;
    await injectFault();
    await waitUntil(
      () => lines.length,
      (count) => count > startIndex + 25,
    );
    await assertPlaying(lines);
    const skips = lines.slice(startIndex).filter((line) => line.skip);
    assert.ok(skips.length <= MAX_SKIP_COUNT, JSON.stringify(skips));
  }
  assert.ok((await waitForStatus(page, Boolean)).counters.http.origin_bytes > 0);
  await page.evaluate(`window.iceTransportPolicy = "all"`);
  await waitForTransport(page, "webrtc");
  await assertPlaying(lines);
});

test("full origins leave no viewer without a picture", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context, 3);
  await startCachedOrigins(context, broadcast, ["--max-upload", "1Mbit", "--cdn-layers", "1"]);
  await broadcast.startPublisher("synthetic");
  /** @type {{ url: string }[]} */
  const viewers = [];
  for (let index = 0; index < 10; index++)
    viewers.push(await broadcast.startViewer(["--no-relay"]));
  // The origins have uplink for six base layers at most, so the others come from the cache.
  const waitForAll = (/** @type {(counters: any, index: number) => unknown} */ predicate) =>
    Promise.all(
      viewers.map(async (viewer, index) => {
        return (await waitForNode(viewer, (own) => predicate(own.counters, index))).counters;
      }),
    );
  const first = await waitForAll((own) => own.played_chunk_count > 0);
  const last = await waitForAll(
    (own, i) => own.played_chunk_count >= first[i].played_chunk_count + 50,
  );
  const skipCounts = last.map((own, i) => own.skipped_chunk_count - first[i].skipped_chunk_count);
  assert.ok(Math.max(...skipCounts) <= MAX_SKIP_COUNT, `${skipCounts}`);
  assert.ok(last.filter((own) => own.http.cdn_bytes > 100_000).length >= 4);
});

test(
  "a cache shares a restricted stream only with ticket holders",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context, 3, ["--require-token"]);
    const cdn = await startCachedOrigins(context, broadcast);
    await broadcast.startPublisher("synthetic", undefined, LOW_RATES);
    const [firstToken, secondToken, nativeToken] = [0, 1, 2].map(() => broadcast.issueToken());
    const startViewer = () =>
      startIsolatedViewer(broadcast, ["--cdn-url", cdn.url, "--token", nativeToken]);
    const native = await startViewer();
    const { page } = await openBrowserPage(context);
    await blockUdp(page);
    const lines = await recordChunks(page);
    // The page's origin differs from the CDN's, so the request for keys needs CORS.
    await page.goto(`${cdn.origins[0].publicUrl}watch?chunks`);
    await waitForStatus(page, (status) => status.phase === "unauthorized");
    await page.evaluate(`location.hash = "token=${firstToken}"`);
    await assertPlaying(lines);
    const listSegments = () => cdn.readLog().filter(({ path }) => path.includes("/segments/"));
    const hit = await waitUntil(
      () => listSegments().findLast(({ cache }) => cache === "HIT"),
      Boolean,
    );

    const [, key, epoch, chunk] = /keys\/(.+)\/segments\/(.+)\/(\d+)-/.exec(hit?.path ?? "") ?? [];
    const fetchStatus = async (/** @type {string} */ path) => (await fetch(cdn.url + path)).status;
    const laterName = `segments/${epoch}/${Number(chunk) + 20}-1/l0-0`;
    assert.equal(await fetchStatus(`media/keys/${key}/${laterName}`), 403);
    for (const path of [laterName, "start", "access/0"]) {
      assert.equal(await fetchStatus(`media/${path}`), 401, path);
    }
    assert.ok(cdn.readLog().every(({ path }) => !path.includes(firstToken)));

    await startViewer();
    await page.evaluate(`location.hash = "token=${secondToken}"`);
    await broadcast.revokeToken(cdn.origins[0], firstToken);
    const startIndex = lines.length;
    await waitForNode(native, (status) => status.phase === "displaced");
    await sleep(12_000);
    await assertPlaying(lines);
    assert.deepEqual(
      lines.slice(startIndex).filter((line) => line.skip),
      [],
    );
    await broadcast.revokeToken(cdn.origins[0], secondToken);
    await waitForStatus(page, (status) => status.phase === "revoked");
  },
);

test("the cache uses an origin as soon as all have restarted", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context, 3);
  const { origins, url } = await startCachedOrigins(context, broadcast);
  await Promise.all(origins.map(killNode));
  assert.equal((await fetch(`${url}health`)).status, 502);
  await broadcast.startOrigin(2, ["--public", new URL(origins[2].publicUrl).host]);
  await waitUntil(() => fetch(`${origins[2].publicUrl}health`).catch(() => null), Boolean);
  assert.equal((await fetch(`${url}health`)).status, 200);
});

test(
  "an origin that is cut off from the feed withholds its state",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context, 3);
    const { origins } = await startCachedOrigins(context, broadcast);
    const publisher = await broadcast.startPublisher("synthetic", undefined, LOW_RATES);
    await Promise.all(
      origins.map((origin) => waitForNode(origin, ({ phase }) => phase === "live")),
    );
    const fetchStatuses = () =>
      Promise.all(
        ["health", "media/state/0"].map(
          async (path) => (await fetch(origins[0].publicUrl + path)).status,
        ),
      );
    const waitForStatuses = (/** @type {string} */ expected) =>
      waitUntil(fetchStatuses, (statuses) => statuses.join() === expected);
    await waitForStatuses("200,200");
    // Origins ping each other at the latest during a stall.
    publisher.child.kill("SIGSTOP");
    await sleep(3_000);
    assert.deepEqual(await fetchStatuses(), [200, 200]);
    const others = origins.slice(1);
    for (const { child } of others) child.kill("SIGSTOP");
    await waitForStatuses("503,404").finally(() => {
      for (const { child } of [publisher, ...others]) child.kill("SIGCONT");
    });
    await waitForStatuses("200,200");
  },
);

// Browser peers in Chromium, with real origins and native viewers.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast, PROGRAM } from "../../player/test/broadcast.js";
import {
  assertMovingPictures,
  openBrowserPage,
  openPage,
  waitForState,
} from "../../player/test/browser.js";
import {
  assertPlaying,
  recordChunks,
  recordDigests,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitForTransport,
  waitUntil,
} from "./pages.js";

const MAX_DOWNLOAD_BYTES = 500_000;
/** Bounds the known issue that the download exceeds that limit with gzip. */
const MAX_GZIP_BYTES = 600_000;

test(
  "/watch plays over WebRTC, follows the sharing switch, and ends",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context);
    const { publicUrl } = await startPublicOrigin(broadcast);
    const publisher = await broadcast.startPublisher();
    const { page, errors } = await openBrowserPage(context);
    /** @type {string[]} */
    const responseUrls = [];
    page.on("response", (response) => responseUrls.push(response.url()));
    const lines = await recordChunks(page);
    await page.goto(`${publicUrl}watch?chunks`);
    await waitForTransport(page, "webrtc");
    await assertMovingPictures(page);
    const unlisted = await page.evaluate(() => {
      const tags = [...document.querySelectorAll("link, script")];
      const listed = tags.map((tag) => Reflect.get(tag, "href") ?? Reflect.get(tag, "src"));
      const urls = performance.getEntriesByType("resource").map(({ name }) => name);
      return urls.filter((url) => /player\/.*\.js$/.test(url) && !listed.includes(url));
    });
    assert.deepEqual(unlisted, [], "watch.html does not preload these modules");
    const bodies = ["br", "gzip", "identity"].map(async (encoding) => {
      const headers = { "accept-encoding": encoding };
      const response = await fetch(`${publicUrl}player/texts.js`, { headers });
      assert.equal(response.headers.get("content-encoding") ?? "identity", encoding);
      return response.text();
    });
    assert.equal(new Set(await Promise.all(bodies)).size, 1);
    // A browser accepts Brotli only over HTTPS and from loopback.
    for (const encoding of ["br", "gzip"]) {
      let downloadBytes = 0;
      for (const url of responseUrls.filter((own) => /^http(?!.*\/media\/)/.test(own))) {
        const response = await fetch(url, { headers: { "accept-encoding": encoding } });
        await response.arrayBuffer();
        downloadBytes += Number(response.headers.get("content-length"));
      }
      context.diagnostic(`the download has ${downloadBytes} bytes with ${encoding}`);
      const message = `${downloadBytes} bytes with ${encoding}`;
      assert.ok(downloadBytes > 100_000 && downloadBytes < MAX_GZIP_BYTES, message);
      const todo = encoding === "gzip" && "known issue: the module has outgrown the limit";
      await context.test(`the download with ${encoding} is below 500 kB`, { todo }, () =>
        assert.ok(downloadBytes < MAX_DOWNLOAD_BYTES, message),
      );
    }

    await page.locator("#sharing-switch").dispatchEvent("click");
    await waitForStatus(page, (status) => status.sharing === "off");
    const status = await waitForTransport(page, "webrtc");
    assert.deepEqual([status.sharing, status.connections.open], ["off", 1]);
    await page.locator("#sharing-switch").dispatchEvent("click");
    await waitForStatus(page, (status) => status.sharing === "on");
    await assertPlaying(lines);
    assert.deepEqual(errors, []);

    await broadcast.requestEnd(publisher);
    await waitForState(page, "ended");
    await waitForStatus(page, (status) => status.connections.open === 0);
  },
);

test("a browser relays to a metered browser and a native viewer", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast, 0, ["--max-upload", "2Mbit"]);
  await broadcast.startPublisher("synthetic");
  const { browser, page: relay } = await openBrowserPage(context);
  await relay.goto(`${publicUrl}watch`);
  const { stripes } = await waitForStatus(relay, (status) => status.stripes?.length);
  const hasViewerParent = (/** @type {any} */ status) =>
    status.stripes?.some((/** @type {any} */ own) => own.parent !== stripes[0].parent);

  const { page: metered } = await openPage(browser);
  await metered.addInitScript(
    `Object.defineProperty(navigator.connection, "type", { value: "cellular" })`,
  );
  const lines = await recordChunks(metered);
  await metered.goto(`${publicUrl}watch?chunks`);
  const native = await broadcast.startViewer(["--no-relay"]);
  const digests = await recordDigests(native.url);
  await waitUntil(async () => (await fetch(`${native.url}status`)).json(), hasViewerParent);
  const status = await waitForStatus(metered, hasViewerParent);
  const { media, repair } = status.counters.sent;
  assert.deepEqual([status.sharing, media, repair], ["metered", 0, 0]);

  await relay.close();
  await waitForStatus(metered, (status) => status.stripes.length && !hasViewerParent(status));
  await assertPlaying(lines);
  const listPairs = () =>
    lines
      .flatMap(({ chunk, layers = [] }) =>
        layers.map((digest, layer) => [digest, digests.get(chunk)?.[layer]]),
      )
      .filter(([, expected]) => expected);
  for (const [digest, expected] of await waitUntil(listPairs, (pairs) => pairs.length >= 10)) {
    assert.equal(digest, expected);
  }
});

test("over HTTPS, a stream with tokens plays only with one", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context, 1, ["--require-token"]);
  const [certificate, key] = ["tls.crt", "tls.key"].map((name) => join(broadcast.directory, name));
  const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test";
  execFileSync("openssl", [...request.split(" "), "-out", certificate, "-keyout", key], {
    stdio: "ignore",
  });
  const origin = await startPublicOrigin(broadcast, 0, [
    "--tls-certificate",
    certificate,
    "--tls-key",
    key,
  ]);
  await broadcast.startPublisher("synthetic");
  const { browser } = await openBrowserPage(context);
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const url = `${origin.publicUrl.replace("http:", "https:")}watch`;
  await page.goto(url);
  await waitForStatus(page, (status) => status.phase === "unauthorized");
  await page.goto(`${url}?token=mistyped`);
  await page.getByText(/tbt1_/).waitFor();

  const token = execFileSync(PROGRAM, ["token", join(broadcast.directory, "stream.toml")], {
    encoding: "utf8",
  });
  const lines = await recordChunks(page);
  await page.goto(`${url}?chunks#token=${token.trim()}`);
  await assertPlaying(lines);
});

test("a page outlasts Chromium's limit of 500 connections", TEST_OPTIONS, async (context) => {
  const { publicUrl } = await startPublicOrigin(await Broadcast.create(context));
  const { page } = await openBrowserPage(context);
  await page.goto(`${publicUrl}watch`);
  const counts = await page.evaluate(async (moduleUrl) => {
    const { PeerConnections } = await import(moduleUrl);
    /** @type {Record<string, number>} */
    const counts = {};
    const connections = new PeerConnections(
      (/** @type {{ type: string }} */ { type }) => (counts[type] = (counts[type] ?? 0) + 1),
    );
    for (let id = 0; id < 1_100; id++) {
      await connections.handleMessage({ type: "create-connection", id, stunUrls: [] });
      await connections.handleMessage({ type: "close-connection", id });
    }
    return counts;
  }, `${publicUrl}peer/peer-connections.js`);
  assert.deepEqual([counts.channel, counts["connection-failed"]], [1_100, undefined]);
});

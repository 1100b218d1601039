// Opens /watch in real browsers, and reads each page's status and chunk events.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";

import { reservePort } from "../../player/test/ports.js";

/** @import { Page } from "playwright-core" */
/** @typedef {{ chunk: number, layers?: string[], skip?: string }} Line */

export const TEST_OPTIONS = { timeout: 240_000 };
const WAIT_TIMEOUT_MS = 90_000;

/**
 * Starts an origin with a public listener, whose base URL is `publicUrl`.
 * @param {import("../../player/test/broadcast.js").Broadcast} broadcast
 * @param {string[]} options
 */
export async function startPublicOrigin(broadcast, index = 0, options = [], hasConsent = true) {
  const address = `127.0.0.1:${await reservePort()}`;
  const consent = hasConsent ? ["--sharing-consent"] : [];
  const origin = await broadcast.startOrigin(index, ["--public", address, ...consent, ...options]);
  return { ...origin, publicUrl: `http://${address}/` };
}

/**
 * Polls `getValue` until its result satisfies `predicate`, and returns that result.
 * @template T
 * @param {() => T | Promise<T>} getValue
 * @param {(value: T) => unknown} predicate
 */
export async function waitUntil(getValue, predicate) {
  const deadlineMs = performance.now() + WAIT_TIMEOUT_MS;
  for (;;) {
    const value = await getValue();
    if (predicate(value)) return value;
    assert.ok(performance.now() < deadlineMs, `not ${predicate}: ${JSON.stringify(value)}`);
    await sleep(100);
  }
}

/**
 * @param {Page} page
 * @param {(status: any) => unknown} predicate
 */
export function waitForStatus(page, predicate) {
  const player = page.locator("tollbridge-player");
  return waitUntil(() => player.evaluate((own) => Reflect.get(own, "status") ?? {}), predicate);
}

/**
 * Returns an array that receives the details of the `tollbridge-chunk` events of later documents.
 * @param {Page} page
 */
export async function recordChunks(page) {
  /** @type {Line[]} */
  const lines = [];
  await page.exposeFunction("recordChunk", (/** @type {Line} */ line) => lines.push(line));
  await page.addInitScript(`addEventListener("tollbridge-chunk", (e) => recordChunk(e.detail))`);
  return lines;
}

/**
 * Returns a map that receives the digests of each chunk of the native viewer at `url`.
 * @param {string} url
 */
export async function recordDigests(url) {
  /** @type {Map<number, string[]>} */
  const digests = new Map();
  const { body } = await fetch(`${url}chunks?payload=sha256`);
  createInterface({ input: Readable.from(body ?? []) })
    .on("line", (text) => {
      const { chunk, layers = [] } = JSON.parse(text);
      digests.set(chunk, layers);
    })
    // The test's end kills the viewer.
    .on("error", () => {});
  return digests;
}

/**
 * Waits for ten further played chunks, and asserts that no chunk is omitted or repeated.
 * @param {Line[]} lines
 */
export async function assertPlaying(lines) {
  const start = lines.length;
  const countPlayed = () => lines.slice(start).filter((line) => line.layers).length;
  await waitUntil(countPlayed, (playedCount) => playedCount >= 10);
  for (const [index, line] of lines.entries()) {
    assert.equal(line.chunk, lines[0].chunk + index);
    assert.notEqual(!line.layers, !line.skip, JSON.stringify(line));
  }
}

/**
 * Waits until media has arrived over `transport`.
 * @param {Page} page
 * @param {string} transport
 */
export async function waitForTransport(page, transport) {
  /** @param {any} status */
  const countBytes = ({ counters }) =>
    transport === "http"
      ? counters.http.origin_bytes + counters.http.cdn_bytes
      : counters.received_bytes;
  const minBytes =
    countBytes(await waitForStatus(page, (status) => status.transport === transport)) + 100_000;
  return waitForStatus(
    page,
    (status) => status.transport === transport && countBytes(status) > minBytes,
  );
}

/**
 * Stops the UDP of later documents, until they set `window.iceTransportPolicy` to "all".
 * @param {Page} page
 */
export function blockUdp(page) {
  // Without a TURN server, the policy "relay" sends no UDP.
  return page.addInitScript(`
    window.iceTransportPolicy = "relay";
    window.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(options) { super({ ...options, iceTransportPolicy }); }
    };`);
}

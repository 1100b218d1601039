// Observes and operates a page of the mock site.

import assert from "node:assert/strict";

import { waitForState } from "./browser.js";

/** @import { JSHandle, Page } from "playwright-core" */

const WAIT_TIMEOUT_MS = 60_000;

/**
 * Waits until the mock peer plays, and returns it.
 * @param {Page} page
 * @returns {Promise<JSHandle<import("./mock-peer.js").MockPeer>>}
 */
export async function waitForPeer(page) {
  const player = await waitForState(page, "live");
  return /** @type {Promise<JSHandle>} */ (player.getProperty("source"));
}

/**
 * Waits until the video element's times satisfy `predicate`, and returns them.
 * @param {Page} page
 * @param {(times: { position: number, start: number, end: number }) => boolean} predicate
 */
export async function waitForTimes(page, predicate = () => true) {
  const deadlineMs = performance.now() + WAIT_TIMEOUT_MS;
  for (;;) {
    const times = await page.$eval("video", ({ currentTime, buffered, seeking }) =>
      buffered.length > 0 && !seeking
        ? {
            position: currentTime,
            start: buffered.start(0),
            end: buffered.end(buffered.length - 1),
          }
        : null,
    );
    if (times && predicate(times)) return times;
    assert.ok(performance.now() < deadlineMs, `not ${predicate}: ${JSON.stringify(times)}`);
    await page.waitForTimeout(50);
  }
}

/**
 * Waits until the slider, which is rendered later than the media is buffered, spans `seconds`.
 * @param {Page} page
 * @param {number} seconds
 */
export async function waitForRewindWindow(page, seconds) {
  const deadlineMs = performance.now() + WAIT_TIMEOUT_MS;
  while (Number(await page.getByLabel("Position").getAttribute("min")) > -seconds) {
    assert.ok(performance.now() < deadlineMs, `the slider spans less than ${seconds} s`);
    await page.waitForTimeout(50);
  }
}

/**
 * Waits until the player has played a further second, and asserts its state.
 * @param {Page} page
 * @param {"live" | "rewound"} expectedState
 */
export async function assertPlayback(page, expectedState) {
  const first = await waitForTimes(page);
  await waitForTimes(page, ({ position }) => position > first.position + 1);
  await waitForState(page, expectedState);
  return first;
}

/**
 * @param {Page} page
 * @param {string[]} keys
 */
export async function pressKeys(page, ...keys) {
  for (const key of keys) await page.keyboard.press(key);
}

/**
 * Waits until `expression`, in which `peer` is the player's source, equals `expected`.
 * @param {Page} page
 * @param {string} expression
 * @param {unknown} expected
 */
export async function assertPeer(page, expression, expected) {
  const script = `(({ source: peer }) => ${expression})(document.querySelector("tollbridge-player"))`;
  const deadlineMs = performance.now() + 10_000;
  const isExpected = async () => String(await page.evaluate(script)) === String(expected);
  while (!(await isExpected()) && performance.now() < deadlineMs) await page.waitForTimeout(50);
  assert.deepEqual(await page.evaluate(script), expected);
}

/**
 * @param {Page} page
 * @param {Partial<import("../source.js").Status> | Record<string, unknown>} fields
 */
export function setStatus(page, fields) {
  return page.$eval(
    "tollbridge-player",
    (player, fields) => void Object.assign(Reflect.get(player, "source").status, fields),
    fields,
  );
}

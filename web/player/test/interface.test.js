// What a site and a user can set on the element: media members, texts and the quality.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { clickButton, launchBrowser, openPage, waitForState } from "./browser.js";
import { assertPeer, assertPlayback, pressKeys, setStatus } from "./mock-page.js";
import { MockSite } from "./mock-site.js";

const PLAYER = 'document.querySelector("tollbridge-player")';
const LAYER_KBPS = [50, 700, 1400, 2600, 4500];
const site = await MockSite.create({ after }, 60);
const browser = await launchBrowser();
after(() => browser.close());

/**
 * @param {import("node:test").TestContext} context
 * @param {string} script Runs once the element exists, and before it is defined.
 */
async function openPlayer(context, attributes = "", script = "") {
  const { page } = await openPage(browser);
  context.after(() => page.close());
  await page.addInitScript(`document.addEventListener("readystatechange", () => {
    const player = ${PLAYER};
    ${script}
  }, { once: true })`);
  await page.goto(site.getPageUrl(attributes));
  return page;
}

describe("the element's interface", { timeout: 180_000, concurrency: 4 }, () => {
  test("play, pause, muted and volume behave as on a media element", async (context) => {
    const page = await openPlayer(context, "muted", "player.volume = 0.5");
    await waitForState(page, "live");
    const getSound = () => page.$eval("video", ({ muted, volume }) => [muted, volume]);
    assert.deepEqual(await getSound(), [true, 0.5]);
    await page.evaluate(`window.events = [];
      for (const type of ["play", "pause", "volumechange"]) ${PLAYER}.addEventListener(type, () => events.push(type));
      ${PLAYER}.pause()`);
    assert.equal(await page.evaluate(`${PLAYER}.paused`), true);
    await waitForState(page, "paused");
    await page.evaluate(`${PLAYER}.play()`);
    await page.evaluate(`${PLAYER}.play()`);
    assert.equal(await page.evaluate(`${PLAYER}.paused`), false);
    await clickButton(page, "Mute");
    assert.equal(await page.evaluate(`${PLAYER}.muted`), false);
    await assertPeer(page, "events", ["pause", "play", "volumechange"]);
    await assert.rejects(page.evaluate(`${PLAYER}.volume = 2`), /IndexSizeError/);
  });

  test("a pause before the first picture holds, and rejects play", async (context) => {
    const script = `customElements.whenDefined("tollbridge-player").then(() => {
      player.play().catch((error) => (window.errorName = error.name));
      player.pause();
    })`;
    const page = await openPlayer(context, "", script);
    await waitForState(page, "paused");
    assert.equal(await page.evaluate("errorName"), "AbortError");
    await page.evaluate(`${PLAYER}.play()`);
    await clickButton(page, "Pause");
  });

  test("play rejects where the browser blocks even muted playback", async (context) => {
    const script = `window.originalPlay = HTMLMediaElement.prototype.play;
      HTMLMediaElement.prototype.play = () => Promise.reject(new DOMException("", "NotAllowedError"));
      window.errorNames = [];
      window.requestPlay = () => void player.play().catch(({ name }) => errorNames.push(name));
      customElements.whenDefined("tollbridge-player").then(requestPlay)`;
    const page = await openPlayer(context, "", script);
    await waitForState(page, "paused");
    await page.evaluate("requestPlay()");
    await assertPeer(page, "errorNames", ["NotAllowedError", "NotAllowedError"]);
    await page.evaluate(`HTMLMediaElement.prototype.play = originalPlay; ${PLAYER}.play()`);
    assert.equal(await page.evaluate(`${PLAYER}.paused`), false);
  });

  test("a site replaces texts, which stay text", async (context) => {
    const texts = {
      badge_live: "<b>Direct</b>",
      mute: "Muet",
      summary: "{delay} $& {x}",
      typo: "",
    };
    const script = `const textContent = ${JSON.stringify(JSON.stringify(texts))};
      const properties = { id: "tollbridge-texts", type: "application/json", textContent };
      document.head.append(Object.assign(document.createElement("script"), properties));
      window.errors = [];
      console.error = (message) => errors.push(message);`;
    const page = await openPlayer(context, "", script);
    await page.locator("#badge", { hasText: "<b>Direct</b>" }).waitFor();
    await page.getByTitle("Muet (M)").waitFor();
    await page.getByText(/^\d\.\d s \$& {x}$/).waitFor();
    await page.$eval("#tollbridge-texts", (own) => (own.textContent = "{"));
    await page.getByRole("button", { name: "Mute" }).waitFor();
    await assertPlayback(page, "live");
    assert.match(await page.evaluate("errors.join()"), /“typo” is not a key.*not a JSON object/);
  });

  test("the layers follow the element's size, unless the user has chosen", async (context) => {
    const page = await openPlayer(context, 'sharing-consent="granted"');
    await waitForState(page, "live");
    await setStatus(page, { layer_kbps: LAYER_KBPS });
    await page.setViewportSize({ width: 170, height: 400 });
    await assertPeer(page, "peer.maxLayerCount", 2);
    await page.setViewportSize({ width: 800, height: 600 });
    await assertPeer(page, "peer.maxLayerCount", null);
    await page.getByRole("button", { name: "Quality" }).press("Enter");
    await pressKeys(page, "ArrowRight", "ArrowRight", "ArrowRight", "Enter");
    await assertPeer(page, "peer.maxLayerCount", 3);
    await page.reload();
    await waitForState(page, "live");
    await assertPeer(page, "peer.maxLayerCount", 3);
    await setStatus(page, { layer_kbps: LAYER_KBPS });
    await clickButton(page, "Quality");
    await page.getByRole("button", { name: "1.4 Mbit/s", pressed: true }).waitFor();
    await pressKeys(page, "Escape");
    assert.ok(await page.locator("#quality-menu").isHidden());
    await clickButton(page, "Quality");
    await clickButton(page, "Automatic");
    await assertPeer(page, "peer.maxLayerCount", null);
  });
});

// The consent to share, in Chromium on a mock peer.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { clickButton, launchBrowser, waitForState } from "./browser.js";
import { assertPeer, setStatus } from "./mock-page.js";
import { MockSite } from "./mock-site.js";

/** @import { Page } from "playwright-core" */

const GRANTED = 'sharing-consent="granted"';
const BLOCKED_SOUND_SCRIPT = `{
  const { play } = HTMLMediaElement.prototype;
  HTMLMediaElement.prototype.play = function () {
    return this.muted ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
  };
}`;
const STORAGE_SCRIPTS = {
  available: "",
  blocked: `Object.defineProperty(window, "localStorage", { get() { throw new Error("blocked"); } })`,
  full: `Storage.prototype.setItem = () => { throw new Error("full"); }`,
};
const site = await MockSite.create({ after }, 60);
const browser = await launchBrowser();
after(() => browser.close());

/**
 * Creates a browser profile, and returns a function that opens the site in a further tab of it.
 * @param {import("node:test").TestContext} context
 */
async function createProfile(context, initScript = "") {
  const profile = await browser.newContext();
  context.after(() => profile.close());
  profile.setDefaultTimeout(60_000);
  if (initScript) await profile.addInitScript(initScript);
  return async (attributes = "") => {
    const page = await profile.newPage();
    await page.goto(site.getPageUrl(attributes));
    await waitForState(page, "live");
    return page;
  };
}

/** @param {Page} page */
async function reloadPage(page) {
  await page.reload();
  await waitForState(page, "live");
}

describe("the consent to share", { timeout: 180_000, concurrency: 4 }, () => {
  for (const [name, isGranted] of /** @type {const} */ ([
    ["Share", true],
    ["Don’t share", false],
  ])) {
    test(`"${name}" also starts the sound, and applies to every tab and visit`, async (context) => {
      const openTab = await createProfile(context, BLOCKED_SOUND_SCRIPT);
      const [otherPage, page] = [await openTab(), await openTab()];
      await assertPeer(page, "peer.sharingHistory", [false]);
      assert.ok(await page.locator("#sound-prompt").isHidden());
      await clickButton(page, `${name}, sound on`);
      assert.equal(await page.$eval("video", (video) => video.muted), false);
      await otherPage.locator("#sharing-question").waitFor({ state: "hidden" });
      await assertPeer(otherPage, "peer.sharingHistory.at(-1)", isGranted);
      const laterPage = await openTab(GRANTED);
      await assertPeer(laterPage, "peer.sharingHistory", [isGranted]);
      assert.ok(await laterPage.locator("#sharing-question").isHidden());
    });
  }

  test("the two answers look the same, and fit a phone", async (context) => {
    const page = await (await createProfile(context, BLOCKED_SOUND_SCRIPT))();
    await setStatus(page, { link: "unknown" });
    const question = page.getByRole("group", { name: "Share this stream with other viewers?" });
    await question.getByRole("alert").getByText("even on mobile data").waitFor();
    for (const width of [1440, 667, 376]) {
      await page.setViewportSize({ width, height: 900 });
      const [yes, no] = await question.getByRole("button").evaluateAll((buttons) =>
        buttons.map((button) => {
          const { color, backgroundColor, font } = getComputedStyle(button);
          return [button.clientWidth, button.clientHeight, color, backgroundColor, font];
        }),
      );
      assert.deepEqual(yes, no);
      const overflowPx = await page.$eval("#cards", (own) => own.scrollHeight - own.clientHeight);
      assert.equal(overflowPx, 0, `at a width of ${width}`);
    }
  });

  /** @type {[attributes: string, cardId: string, playerWidth: number][]} */
  const narrowCases = [
    ["", "sharing-question", 288],
    [GRANTED, "sharing-question", 288],
    [GRANTED, "quality-menu", 288],
    [GRANTED, "sharing-notice", 328],
  ];
  for (const [attributes, cardId, playerWidth] of narrowCases) {
    const name = `a player of ${playerWidth} pixels shows all of #${cardId} ${attributes}`;
    test(name.trim(), async (context) => {
      const page = await (await createProfile(context, BLOCKED_SOUND_SCRIPT))(attributes);
      await setStatus(page, { link: "unknown", layer_kbps: [300, 700, 1400, 2600, 4500] });
      await page.locator("#sharing-question").getByText("mobile data").waitFor();
      if (cardId !== "sharing-question") {
        await page.locator("#sharing-yes").click();
        await page.locator(`[aria-controls="${cardId}"]`).dispatchEvent("click");
      }
      for (const id of [cardId, "timeline"]) await page.locator(`#${id}`).waitFor();
      await page.$eval(
        "tollbridge-player",
        (player, width) => void (player.style.width = `${width}px`),
        playerWidth,
      );
      const overflowPx = await page.$eval("#cards", (own) => own.scrollHeight - own.clientHeight);
      assert.equal(overflowPx, 0);
      const [card, player] = await Promise.all(
        [`#${cardId}`, "tollbridge-player"].map((selector) => page.locator(selector).boundingBox()),
      );
      assert.ok(card && player && card.y >= player.y);
      assert.ok(card.y + card.height <= player.y + player.height);
    });
  }

  test("no key and no other control answers by itself", async (context) => {
    const page = await (await createProfile(context, BLOCKED_SOUND_SCRIPT))("autofocus");
    await page.getByText("Share, sound on", { exact: true }).waitFor();
    for (const key of ["Enter", "Enter", "Space"]) await page.keyboard.press(key);
    assert.equal(await page.$eval("video", (video) => video.muted), false);
    await clickButton(page, "Not sharing");
    await clickButton(page, "OK");
    await assertPeer(page, "peer.sharingHistory", [false]);
    assert.deepEqual(await page.evaluate("Object.keys(localStorage)"), []);
    await page.locator("#sharing-question").focus();
    for (const key of ["ArrowLeft", "Enter"]) await page.keyboard.press(key);
    await assertPeer(page, "peer.sharingHistory", [false, true]);
  });

  test("the site grants and withdraws its consent without a restart", async (context) => {
    const page = await (await createProfile(context))(GRANTED);
    assert.ok(await page.locator("#sharing-question").isHidden());
    const setConsent = (/** @type {string} */ value) =>
      page.$eval("tollbridge-player", (own, v) => own.setAttribute("sharing-consent", v), value);
    await setConsent("");
    await clickButton(page, "Share");
    await setConsent("denied");
    await assertPeer(page, "peer.sharingHistory", [true, false, true, false]);
    assert.ok(await page.locator("#sharing-toggle").isHidden());
    await setConsent("false");
    await page.getByText("sharing-consent is “false”, and must be").waitFor();
    await setConsent("granted");
    await waitForState(page, "live");
  });

  for (const [storage, script] of Object.entries(STORAGE_SCRIPTS)) {
    test(`a refusal outlasts a reload and the site's consent if storage is ${storage}`, async (context) => {
      const openTab = await createProfile(context, script);
      const [otherPage, page] = [await openTab(GRANTED), await openTab()];
      await clickButton(page, "Share");
      await assertPeer(otherPage, "peer.sharingHistory.at(-1)", true);
      await clickButton(page, "Sharing");
      await page.getByRole("switch", { checked: true }).click();
      await assertPeer(otherPage, "peer.sharingHistory.at(-1)", false);
      await reloadPage(otherPage);
      await assertPeer(otherPage, "peer.sharingHistory", [false]);
    });
  }

  for (const [savedValue, script, isAsked] of /** @type {const} */ ([
    ["off", "", false],
    ["on", "", true],
    ["granted", STORAGE_SCRIPTS.full, true],
  ])) {
    test(`a saved "${savedValue}" is no consent${script && " if storage is full"}`, async (context) => {
      const initScript = `localStorage["tollbridge-sharing"] = "${savedValue}"; ${script}`;
      const page = await (await createProfile(context, initScript))();
      await assertPeer(page, "peer.sharingHistory", [false]);
      assert.equal(await page.locator("#sharing-question").isVisible(), isAsked);
    });
  }

  test("only an answer that names mobile data allows it", async (context) => {
    const page = await (await createProfile(context))();
    await clickButton(page, "Share");
    await setStatus(page, { link: "unknown", sharing: "metered" });
    await clickButton(page, "Don’t upload");
    await assertPeer(page, "[peer.sharingHistory.at(-1), peer.uploadLimits.allowsMobileData]", [
      true,
      false,
    ]);
    await clickButton(page, "Not uploading");
    await page.getByRole("switch", { name: "Upload on mobile data", checked: false }).click();
    await assertPeer(page, "peer.uploadLimits.allowsMobileData", true);
  });

  test("the daily limit counts every tab and reload, until midnight", async (context) => {
    const openTab = await createProfile(context);
    const [otherPage, page] = [await openTab(GRANTED), await openTab(GRANTED)];
    await clickButton(page, "Sharing");
    await page.getByLabel("Daily limit").selectOption("100 MB");
    await setStatus(page, { sharing: "on", counters: { sent: { media: 25e6, control: 5e6 } } });
    await setStatus(otherPage, { sharing: "on", counters: { sent: { media: 50e6 } } });
    await page.getByText("Uploaded today: 80.0 MB").waitFor();
    await assertPeer(page, "peer.uploadLimits.quotaBytes", 50e6);
    await reloadPage(otherPage);
    await assertPeer(otherPage, "peer.uploadLimits.quotaBytes", 20e6);
    await setStatus(otherPage, { sharing: "on", counters: { sent: { media: 20e6 } } });
    await page.getByText("You have reached today’s upload limit.").waitFor();
    await assertPeer(page, "peer.uploadLimits.quotaBytes", 0);
    await otherPage.close();
    await page.evaluate(`Date.prototype.toDateString = () => "the next day"; 0`);
    await assertPeer(page, "peer.uploadLimits.quotaBytes", 130e6);
    assert.deepEqual(await page.evaluate("Object.keys(localStorage)"), ["tollbridge-upload-limit"]);
  });
});

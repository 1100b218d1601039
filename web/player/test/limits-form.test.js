// Types limits into the player's form in Chromium, and compares them with those of a real viewer.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast, killNode } from "./broadcast.js";
import { clickButton, openBrowserPage, openPage } from "./browser.js";

/** @typedef {import("./browser.js").Page} Page */

/**
 * Presses Apply, and returns the form's result.
 * @param {Page} page
 */
async function applyForm(page) {
  await page.getByRole("button", { name: "Apply" }).click();
  const hasNotText = /^(Applying|Not applied yet|)$/;
  return (await page.locator("#limits-result", { hasNotText }).textContent()) ?? "";
}

/**
 * @param {Page} page
 * @param {string} id
 * @param {string} expected
 */
function waitForValue(page, id, expected) {
  return page.waitForFunction(
    ([id, expected]) => Reflect.get(document.getElementById(id) ?? {}, "value") === expected,
    [id, expected],
  );
}

test("the form sets exactly the limits that were typed", { timeout: 120_000 }, async (context) => {
  const broadcast = await Broadcast.create(context);
  const viewer = await broadcast.startViewer();
  const fetchLimits = async () => (await fetch(`${viewer.url}limits`)).json();
  const { browser, page, errors } = await openBrowserPage(context);
  await page.goto(viewer.url);
  await clickButton(page, "Details");
  const [rate, quota] = [page.getByLabel("Upload rate"), page.getByLabel("Upload quota")];

  await context.test("units and decimal commas are read, and the result is shown", async () => {
    for (const [field, key, text, expected, expectedText] of /** @type {const} */ ([
      [rate, "max_upload_kbps", "800", 800, "800 kbit/s"],
      [rate, "max_upload_kbps", "1,5 Mb/s", 1500, "1.5 Mbit/s"],
      [rate, "max_upload_kbps", " ", null, ""],
      [rate, "max_upload_kbps", "2 Mbit", 2000, "2 Mbit/s"],
      [quota, "upload_quota_bytes", "1,5", 15e5, "1.5 MB"],
      [quota, "upload_quota_bytes", "0", 0, "0 bytes"],
      [quota, "upload_quota_bytes", "5 GB", 5e9, "5 GB"],
    ])) {
      await field.fill(text);
      assert.equal(await applyForm(page), "Applied", text);
      assert.equal((await fetchLimits())[key], expected, text);
      assert.equal(await field.inputValue(), expectedText);
    }
  });

  await context.test("bad text changes nothing, stays in its field and is named", async () => {
    const expected = await fetchLimits();
    await page.getByLabel("Relay to other viewers").uncheck();
    for (const [label, texts] of Object.entries({
      "Upload rate": ["abc", "1,5", "2 MB", "-1", "0", "<b>2</b>"],
      "Upload quota": ["abc", "1,500", "5 GB/s", "-"],
    })) {
      const field = page.getByLabel(label);
      const appliedText = await field.inputValue();
      for (const text of texts) {
        await field.fill(text);
        const result = await applyForm(page);
        assert.ok(result.startsWith(`Nothing changed. ${label}: "${text}`), result);
        assert.equal(await field.inputValue(), text);
        assert.equal(await field.getAttribute("aria-invalid"), "true");
        assert.deepEqual(await fetchLimits(), expected);
      }
      await field.fill(appliedText);
    }
    await page.getByLabel("Relay to other viewers").check();
    assert.equal(await applyForm(page), "No field was edited");
  });

  await context.test("a rate too low to watch with is refused, with the remedy", async () => {
    await rate.fill("2");
    const expected = /^Nothing changed. Upload rate: 2 kbit\/s is too low to watch with.*Mbit\/s/;
    assert.match(await applyForm(page), expected);
    assert.equal(await rate.getAttribute("aria-invalid"), "true");
    assert.equal((await fetchLimits()).max_upload_kbps, 2000);
    await rate.fill("2 Mbit/s");
  });

  await context.test("one tab keeps and shows the changes of another", async () => {
    const { page: otherPage } = await openPage(browser);
    await otherPage.goto(viewer.url);
    await clickButton(otherPage, "Details");
    await rate.fill("3 Mbit");
    await otherPage.getByLabel("Relay to other viewers").uncheck();
    await otherPage.getByLabel("Upload quota").fill("7 GB");
    assert.equal(await applyForm(otherPage), "Applied");
    assert.equal(await applyForm(page), "Applied");
    const expected = { relay: false, max_layer: 4, max_upload_kbps: 3000, upload_quota_bytes: 7e9 };
    assert.deepEqual(await fetchLimits(), expected);
    assert.equal(await quota.inputValue(), "7 GB");
    await waitForValue(otherPage, "max-upload", "3 Mbit/s");
    await waitForValue(otherPage, "limits-result", "");
  });

  await context.test("a patch without an answer is not applied", async () => {
    await page.route("**/limits", (route) => route.abort(), { times: 1 });
    await rate.fill("4 Mbit");
    assert.match(await applyForm(page), /^Not confirmed/);
    assert.equal((await fetchLimits()).max_upload_kbps, 3000);
  });

  assert.deepEqual(errors, []);

  await context.test("an edit outlasts a restart of the viewer", async () => {
    await killNode(viewer);
    await page.waitForSelector("#limit-fields:disabled");
    await broadcast.startViewer([], viewer.url);
    assert.equal(await applyForm(page), "Applied");
    const expected = { relay: false, max_layer: 4, max_upload_kbps: 4000, upload_quota_bytes: 7e9 };
    assert.deepEqual(await fetchLimits(), expected);
  });
});

test("the page shows a used-up quota of an earlier run, and resets its count", async (context) => {
  const broadcast = await Broadcast.create(context);
  const path = join(broadcast.directory, "limits.toml");
  writeFileSync(`${path}.count`, "used_bytes = 5_200_000_000");
  const viewer = await broadcast.startViewer(["--limits-file", path, "--upload-quota", "5GB"]);
  const { page, errors } = await openBrowserPage(context);
  await page.goto(viewer.url);
  const notice = page.getByRole("alert").getByText(/^Upload quota reached.*5.00 GB/);
  await notice.waitFor();
  await clickButton(page, "Details");
  await page.getByText("5.20 GB of 5.00 GB used, over all runs. Relaying has stopped.").waitFor();
  await page.getByRole("button", { name: "Reset count" }).click();
  await page.getByText(/^[1-4]?\d kB of 5.00 GB used, over all runs.$/).waitFor();
  await notice.waitFor({ state: "hidden" });
  await page.getByText("The count was reset", { exact: true }).waitFor();
  assert.deepEqual(errors, []);
});

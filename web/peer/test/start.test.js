// What happens to a page while its peer loads, in Chromium.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { Broadcast } from "../../player/test/broadcast.js";
import { openBrowserPage, waitForState } from "../../player/test/browser.js";
import { reservePort } from "../../player/test/ports.js";
import { startPublicOrigin, TEST_OPTIONS, waitForStatus, waitUntil } from "./pages.js";
import { launchUndrivenBrowser, startReportingSite } from "./reporting-site.js";

/** @import { Page, Route } from "playwright-core" */

/** @param {Page} page */
function waitForLiveStatus(page) {
  return waitForStatus(page, (status) => status.phase === "live" || status.transport === "hls");
}

test("the start of a peer", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast);
  const rates = ["--layer-kbps", "100,200,300,400,500"];
  const publisher = await broadcast.startPublisher("synthetic", broadcast.directory, rates);
  const { browser } = await openBrowserPage(context);
  const url = `${publicUrl}watch`;
  /** @type {(name: string, run: (page: Page) => Promise<void>) => Promise<void>} */
  const runPageTest = (name, run) =>
    context.test(name, async () => {
      const profile = await browser.newContext();
      await run(await profile.newPage()).finally(() => profile.close());
    });

  await runPageTest("a tab that is loading follows the sharing switch", async (page) => {
    await page.goto(url);
    const loadingPage = await page.context().newPage();
    /** @type {Route[]} */
    const heldRoutes = [];
    await loadingPage.route("**/stream.json", (route) => heldRoutes.push(route), { times: 1 });
    await loadingPage.addInitScript(`window.Worker = class extends Worker {
      postMessage(message, transfer) {
        window.hasShared ||= message.preferences?.isSharingEnabled;
        super.postMessage(message, transfer);
      }
    };`);
    await loadingPage.goto(url);
    await waitUntil(() => heldRoutes.length, Boolean);
    await page.locator("#sharing-toggle").press("Enter");
    await page.getByRole("switch").click();
    await waitUntil(() => loadingPage.evaluate(`localStorage["tollbridge-sharing"]`), Boolean);
    await heldRoutes[0].continue();
    assert.equal((await waitForLiveStatus(loadingPage)).sharing, "off");
    assert.equal(await loadingPage.evaluate("!!window.hasShared"), false);
  });

  for (const path of [
    "stream.json",
    "player/dom.js",
    "peer/source.js",
    "peer/listener.js",
    "peer/worker.js",
  ]) {
    await runPageTest(`a failed request for ${path} is repeated`, async (page) => {
      let failureCount = 0;
      await page.context().route(publicUrl + path, (route) => {
        return failureCount++ === 0 ? route.fulfill({ status: 502 }) : route.continue();
      });
      // Unlike /watch, this page preloads no script, so the player makes the first request.
      await page.goto((await startReportingSite(context, publicUrl)).url);
      assert.notEqual((await waitForLiveStatus(page)).transport, "hls");
      assert.ok(failureCount > 0);
    });
  }

  for (const [path, fault] of [
    ["player/dom.js", "failed"],
    ["peer/listener.js", "failed"],
    ["player/dom.js", "truncated"],
    ["player/player-element.js", "truncated"],
    ["peer/source.js", "truncated"],
    ["peer/worker.js", "truncated"],
  ]) {
    await context.test(`Firefox repeats a ${fault} request for ${path}`, async (context) => {
      let failureCount = 0;
      const proxy = createServer(async ({ url = "" }, response) => {
        // The browser must not need the failed URL again.
        if (url === `/${path}` && fault === "failed") {
          return void response.writeHead(502).end(String(++failureCount));
        }
        const answer = await fetch(new URL(url, publicUrl));
        const type = answer.headers.get("content-type") ?? "";
        const headers = { "content-type": type, "access-control-allow-origin": "*" };
        // Firefox takes a response that ends after its head for an empty one.
        if (url === `/${path}` && failureCount++ === 0)
          return void response.writeHead(200, headers).end();
        response.writeHead(answer.status, headers).end(Buffer.from(await answer.arrayBuffer()));
      }).listen(await reservePort(), "127.0.0.1");
      context.after(() => proxy.close().closeAllConnections());
      await once(proxy, "listening");
      const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
      const site = await startReportingSite(context, `http://127.0.0.1:${port}/`);
      launchUndrivenBrowser(context, "firefox", site.url);
      await waitUntil(() => site.lines.length, Boolean);
      assert.ok(failureCount > 0);
    });
  }

  await runPageTest("the token of the URL needs no script but the player's", async (page) => {
    await page.route("**/peer/*.js", (route) => route.fulfill({ status: 502 }));
    await page.goto(`${url}#token=first`);
    await page.waitForSelector('tollbridge-player[token="first"]');
  });

  await runPageTest("the fallback video stops when the element is defined", async (page) => {
    /** @type {Route[]} */
    const heldRoutes = [];
    await page.route("**/player/dom.js", (route) => heldRoutes.push(route), { times: 1 });
    // The request stays pending, so the video does not stop for an error.
    await page.route("**/live.m3u8", () => {});
    await page.goto(url, { waitUntil: "commit" });
    const fallback = page.locator("video[controls]");
    const isPaused = () => fallback.evaluate((video) => Reflect.get(video, "paused"));
    await fallback.evaluate((/** @type {HTMLVideoElement} */ video) => {
      video.muted = true;
      video.play().catch(() => {});
    });
    assert.equal(await isPaused(), false);
    await waitUntil(() => heldRoutes.length, Boolean);
    await heldRoutes[0].continue();
    await page.waitForSelector("tollbridge-player[state]");
    assert.equal(await isPaused(), true);
    assert.equal(await fallback.getAttribute("src"), null);
  });

  await runPageTest("a fallback video that waits to autoplay is unloaded", async (page) => {
    /** @type {Route[]} */
    const heldRoutes = [];
    await page.route("**/player/dom.js", (route) => heldRoutes.push(route), { times: 1 });
    await page.route("**/live.m3u8", () => {});
    await page.goto(url, { waitUntil: "commit" });
    const fallback = page.locator("video[controls]");
    await fallback.evaluate((video) => Object.assign(video, { muted: true, autoplay: true }).id);
    await waitUntil(() => heldRoutes.length, Boolean);
    await heldRoutes[0].continue();
    await page.waitForSelector("tollbridge-player[state]");
    assert.equal(await fallback.getAttribute("src"), null);
  });

  await runPageTest("a peer's page does not load the fallback video", async (page) => {
    /** @type {string[]} */
    const hlsUrls = [];
    page.on("request", (request) => request.url().includes("/hls/") && hlsUrls.push(request.url()));
    await page.goto(url);
    await waitForLiveStatus(page);
    assert.deepEqual(hlsUrls, []);
  });

  const options = { todo: "known issue: a new Worker requests its scripts again" };
  await context.test(
    "a peer restarts without the origin of its scripts",
    options,
    async (context) => {
      const page = await browser.newPage();
      context.after(() => page.close());
      await page.goto(url);
      assert.notEqual((await waitForLiveStatus(page)).transport, "hls");
      await page.context().route("**/peer/**", (route) => route.abort());
      await page.$eval("tollbridge-player", (player) => Reflect.set(player, "source", null));
      const getResult = () =>
        page.$eval("tollbridge-player", (player) =>
          player.getAttribute("state") === "error" && !Reflect.get(player, "source")
            ? "error"
            : Reflect.get(player, "status")?.transport,
        );
      assert.match(
        `${await waitUntil(getResult, Boolean)}`,
        /^(webrtc|http)$/,
        "the new source is no peer",
      );
    },
  );

  await runPageTest("a link with another token in its fragment applies", async (page) => {
    await page.goto(`${url}#token=first`);
    await page.goto(`${url}#token=second`);
    await page.waitForSelector('tollbridge-player[token="second"]');
  });

  await runPageTest("the documented content security policy allows the peer", async (page) => {
    const manual = readFileSync(new URL("../../../docs/player.md", import.meta.url), "utf8");
    const [policy] = /default-src[^`]+/.exec(manual) ?? assert.fail("the manual has no policy");
    const header = policy.replaceAll("s://origin.example", `://${new URL(url).host}`);
    const site = await startReportingSite(context, publicUrl, header.replaceAll("\n", " "));
    await page.addInitScript("delete window.RTCPeerConnection");
    await page.goto(site.url);
    assert.equal((await waitForLiveStatus(page)).transport, "http");
  });

  await runPageTest("the end tells how to watch the next broadcast", async (page) => {
    await page.goto(url);
    await waitForLiveStatus(page);
    await broadcast.requestEnd(publisher);
    await waitForState(page, "ended");
    assert.match(await page.locator("#notice-detail").innerText(), /Reload this page/);
  });
});

// Firefox on the broadcaster's own site. The page posts its state, so the test needs no driver.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage } from "../../player/test/browser.js";
import { reservePort } from "../../player/test/ports.js";
import { assertPlaying, startPublicOrigin, TEST_OPTIONS, waitUntil } from "./pages.js";

/** Firefox uses only the default route's interface, unless the page may use a microphone. */
const PREFERENCES = {
  "media.peerconnection.ice.loopback": true,
  "media.peerconnection.ice.force_interface": "lo",
  "permissions.default.microphone": 1,
};
const REPORT_SCRIPT = `addEventListener("tollbridge-chunk", ({ detail }) => {
  const { status, shadowRoot } = document.querySelector("tollbridge-player");
  const frameCount = shadowRoot.querySelector("video").getVideoPlaybackQuality().totalVideoFrames;
  const body = JSON.stringify({ line: detail, status, frameCount });
  window.pending = Promise.resolve(window.pending).then(() => fetch("/", { method: "POST", body }));
});`;

/**
 * @param {import("node:test").TestContext} context
 * @param {string} url
 */
function launchFirefox(context, url) {
  const profile = mkdtempSync(join(tmpdir(), "tollbridge-firefox-"));
  const lines = Object.entries(PREFERENCES).map(
    ([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});\n`,
  );
  writeFileSync(join(profile, "user.js"), lines.join(""));
  const child = spawn("firefox-esr", ["--headless", "--no-remote", "--profile", profile, url], {
    stdio: "ignore",
    env: { ...process.env, HOME: profile },
  });
  context.after(async () => {
    await killNode({ child });
    rmSync(profile, { recursive: true, maxRetries: 5 });
  });
}

test("on another site, Firefox plays and relays to Chromium", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast, 0, ["--max-upload", "2Mbit"]);
  await broadcast.startPublisher();
  /** @type {import("./pages.js").Line[]} */
  const lines = [];
  /** @type {any} */
  let report = {};
  const port = await reservePort();
  const site = createServer(async (request, response) => {
    if (request.method === "POST") {
      report = await json(request).catch(() => report);
      lines.push(report.line);
      return response.end();
    }
    response.setHeader("content-type", "text/html").end(`<!doctype html>
      <script type="module" src="${publicUrl}player/tollbridge-player.js"></script>
      <tollbridge-player src="${publicUrl}"></tollbridge-player>
      <script>${REPORT_SCRIPT}</script>`);
  }).listen(port, "127.0.0.1");
  context.after(() => site.close().closeAllConnections());
  await once(site, "listening");

  launchFirefox(context, `http://127.0.0.1:${port}/?chunks`);
  await waitUntil(
    () => report,
    ({ status, frameCount }) => status?.transport === "webrtc" && frameCount > 30,
  );
  const { page, errors } = await openBrowserPage(context);
  await page.goto(`http://127.0.0.1:${port}/`);
  await assertMovingPictures(page);
  await waitUntil(
    () => report,
    ({ status }) => status.counters.sent.media > 50_000,
  );
  await assertPlaying(lines);
  assert.deepEqual(errors, []);
});

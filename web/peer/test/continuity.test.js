// A page plays on while its token, its origins or its parent element change, in Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { basename, extname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { assertMovingPictures, openBrowserPage } from "../../player/test/browser.js";
import { waitForTimes } from "../../player/test/mock-page.js";
import { reservePort } from "../../player/test/ports.js";
import {
  assertPlaying,
  recordChunks,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitForTransport,
} from "./pages.js";

/** @type {Record<string, string>} */
const CONTENT_TYPES = { ".js": "text/javascript", ".css": "text/css", ".wasm": "application/wasm" };
const PACKAGE_SCRIPT = fileURLToPath(new URL("../../../scripts/package-player", import.meta.url));

/**
 * Serves the player's package and a page that embeds it, and returns the page's URL.
 * @param {import("node:test").TestContext} context
 * @param {string} directory
 * @param {string} attributes
 */
async function startSite(context, directory, attributes) {
  const archive = execFileSync(PACKAGE_SCRIPT, [directory]).toString().trim();
  execFileSync("tar", ["--extract", "--file", archive, "--directory", directory]);
  const html = `<!doctype html>
    <script type="module" src="/${basename(archive, ".tar.gz")}/player/tollbridge-player.js"></script>
    <main><tollbridge-player ${attributes}></tollbridge-player></main><aside></aside>`;
  const port = await reservePort();
  const server = createServer(async ({ url = "" }, response) => {
    const type = CONTENT_TYPES[extname(url)];
    const body = type ? await readFile(join(directory, url)).catch(() => null) : html;
    response.writeHead(body ? 200 : 404, { "content-type": type ?? "text/html" }).end(body);
  }).listen(port, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${port}/?chunks`;
}

test("a self-hosted player", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context, 3, ["--require-token"]);
  const [first, second] = [
    await startPublicOrigin(broadcast, 0),
    await startPublicOrigin(broadcast, 1),
  ];
  const absentUrl = `http://127.0.0.1:${await reservePort()}/`;
  await broadcast.startPublisher();
  const firstToken = broadcast.issueToken();
  const attributes = `src="${absentUrl} ${first.publicUrl}" token="${firstToken}"`;
  const siteUrl = await startSite(context, broadcast.directory, attributes);
  const { page, errors } = await openBrowserPage(context);
  const lines = await recordChunks(page);
  const player = page.locator("tollbridge-player");
  /** @type {(name: string, value: string) => Promise<void>} */
  const setAttribute = (name, value) =>
    player.evaluate((own, [name, value]) => own.setAttribute(name, value), [name, value]);
  const assertHistory = async () => {
    const { end } = await waitForTimes(page);
    assert.ok((await waitForTimes(page, ({ position }) => position > end + 2)).start < 0.5);
    assert.equal(await page.evaluate("window.emptiedCount"), 0, "the history was discarded");
    assert.deepEqual(errors, []);
  };

  await context.test("names a version that differs from the origins'", async () => {
    const json = await (await fetch(`${first.publicUrl}stream.json`)).json();
    const { verifying_key: key } = json;
    await page.route("**/stream.json", (route) =>
      route.fulfill({ json: { protocol_version: 99, verifying_key: key } }),
    );
    await page.goto(siteUrl);
    await page.getByText(/the origin has protocol version 99/).waitFor();
    await page.unrouteAll();
  });

  await context.test("starts although its first origin and one request fail", async () => {
    await page.route("**/player/dom.js", (route) => route.abort(), { times: 1 });
    await page.goto(siteUrl);
    await assertMovingPictures(page);
    await waitForTransport(page, "webrtc");
    await page.$eval("video", (video) => {
      let emptiedCount = 0;
      Object.assign(window, { emptiedCount });
      video.onemptied = () => Object.assign(window, { emptiedCount: ++emptiedCount });
    });
  });

  const secondToken = broadcast.issueToken();
  await context.test("keeps its peer at a new token, parent and origin", async () => {
    await setAttribute("token", secondToken);
    await page.evaluate(`document.querySelector("aside").append(document.querySelector("main"))`);
    await setAttribute("src", second.publicUrl);
    await assertHistory();
    await broadcast.revokeToken(first, firstToken);
    await assertHistory();
    await assertPlaying(lines);
  });

  await context.test("keeps its history when a revoked token is replaced", async () => {
    await broadcast.revokeToken(first, secondToken);
    await waitForStatus(page, (status) => status.phase === "revoked");
    await killNode(first);
    await setAttribute("token", broadcast.issueToken());
    await assertHistory();
  });

  await context.test("keeps its history when it returns to the document later", async () => {
    await player.evaluate(async (own) => {
      own.remove();
      await new Promise((resolve) => setTimeout(resolve, 300));
      document.body.append(own);
    });
    await assertHistory();
    await assertMovingPictures(page);
  });
});

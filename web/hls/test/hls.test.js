// Plays real origins' HLS in hls.js, through a proxy that fails over as a CDN does.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { Broadcast, killNode } from "../../player/test/broadcast.js";
import { openBrowserPage } from "../../player/test/browser.js";
import { reservePort } from "../../player/test/ports.js";

const PAGE = `<!doctype html><video muted autoplay></video><script type="module">
  import Hls from "/hls.js";
  while (!(await fetch("/hls/live.m3u8")).ok) await new Promise((done) => setTimeout(done, 200));
  const player = new Hls();
  player.on(Hls.Events.ERROR, (_, { fatal, error }) => fatal && reportError(error));
  player.loadSource("/hls/live.m3u8");
  player.attachMedia(document.querySelector("video"));
</script>`;

test(
  "hls.js plays through the loss of the publisher and of an origin, and ends",
  { timeout: 240_000 },
  async (context) => {
    const broadcast = await Broadcast.create(context, 2);
    const addresses = [`127.0.0.1:${await reservePort()}`, `127.0.0.1:${await reservePort()}`];
    const origins = await Promise.all(
      addresses.map((address, index) => broadcast.startOrigin(index, ["--public", address])),
    );
    const publisher = await broadcast.startPublisher();
    const [{ page, errors }, url] = [
      await openBrowserPage(context),
      await startProxy(context, addresses),
    ];
    context.after(() => assert.deepEqual(errors, []));
    /** @param {number} count */
    const waitForPictures = (count) =>
      page.waitForFunction(
        `document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames > ${count}`,
      );
    const fetchPlaylist = async () => (await fetch(`${url}hls/360p/index.m3u8`)).text();
    await page.goto(url);
    await waitForPictures(25);

    await killNode(publisher);
    await killNode(origins[0]);
    let playlist;
    while (!(playlist = await fetchPlaylist()).includes("#EXT-X-GAP"))
      await page.waitForTimeout(200);
    const successor = await broadcast.startPublisher();
    await waitForPictures(50 * playlist.split("#EXTINF").length);
    assert.match(await fetchPlaylist(), /gap\.ts\n#EXT-X-DISCONTINUITY\n/);

    assert.equal((await broadcast.requestEnd(successor)).status, 202);
    await page.waitForFunction('document.querySelector("video").ended');
    assert.ok(await page.evaluate('document.querySelector("video").webkitAudioDecodedByteCount'));
  },
);

/**
 * Serves the page, and forwards other requests to the first of `addresses` that accepts them.
 * @param {import("node:test").TestContext} context
 * @param {string[]} addresses
 */
async function startProxy(context, addresses) {
  const server = createServer(async ({ url }, response) => {
    if (url === "/") return response.setHeader("content-type", "text/html").end(PAGE);
    if (url === "/hls.js") {
      const library = readFileSync(new URL(import.meta.resolve("hls.js")));
      return response.setHeader("content-type", "text/javascript").end(library);
    }
    for (const address of addresses) {
      const answer = await fetch(`http://${address}${url}`).catch(() => null);
      const body = await answer?.arrayBuffer().catch(() => null);
      if (answer && body) return response.writeHead(answer.status).end(Buffer.from(body));
    }
    return response.writeHead(502).end();
  });
  const port = await reservePort();
  await once(server.listen(port, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${port}/`;
}

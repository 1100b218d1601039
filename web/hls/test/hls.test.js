// Plays real origins' HLS in hls.js, through a proxy that fails over as a CDN does.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";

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

test(
  "H.264 layers play in hls.js, Chromium and ffmpeg through a gap, a new size and the end",
  { timeout: 240_000 },
  async (context) => {
    const broadcast = await Broadcast.create(context, 2);
    const addresses = [`127.0.0.1:${await reservePort()}`, `127.0.0.1:${await reservePort()}`];
    const origins = await Promise.all(
      addresses.map((address, index) => broadcast.startOrigin(index, ["--public", address])),
    );
    const startPublisher = (/** @type {string} */ height) =>
      broadcast.startPublisher("test", undefined, ["--codec", "h264", "--max-height", height]);
    const publisher = await startPublisher("360");
    const { browser, page, errors } = await openBrowserPage(context);
    const url = await startProxy(context, addresses);
    const partRequest = page.waitForRequest(/\/part\d+-\w+\.m4s$/);
    await page.goto(url);
    /** @type {(own: import("playwright-core").Page, condition: string) => Promise<unknown>} */
    const waitForVideo = (own, condition) =>
      own.waitForFunction(`((video) => ${condition})(document.querySelector("video"))`);
    await waitForVideo(page, "video.getVideoPlaybackQuality().totalVideoFrames > 50");
    await partRequest;
    const nativePage = await browser.newPage();
    await nativePage.setContent(`<video muted autoplay src="${url}hls/live.m3u8"></video>`);
    await waitForVideo(nativePage, "video.getVideoPlaybackQuality().totalVideoFrames > 50");
    await nativePage.close();

    await killNode(publisher);
    await killNode(origins[0]);
    const playlistUrl = `${url}hls/layer4/index.m3u8`;
    while (!(await (await fetch(playlistUrl)).text()).includes("#EXT-X-GAP")) {
      await page.waitForTimeout(200);
    }
    const successor = await startPublisher("540");
    await waitForVideo(page, "video.videoHeight === 540");
    assert.equal((await broadcast.requestEnd(successor)).status, 202);
    await waitForVideo(page, "video.ended && video.webkitAudioDecodedByteCount > 0");
    assert.deepEqual(errors, []);

    // ffmpeg ignores `EXT-X-GAP`, and so plays the blank segments too.
    const playlist = await (await fetch(playlistUrl)).text();
    const seconds = [...playlist.matchAll(/#EXTINF:([\d.]+)/g)].map(([, text]) => Number(text));
    const output = "-map 0:v -noautoscale -fps_mode passthrough -f framemd5 - -map 0:a -f null -";
    const flags = ["-v", "error", "-xerror", "-i", playlistUrl, ...output.split(" ")];
    const { stdout, stderr } = await promisify(execFile)("ffmpeg", flags);
    assert.equal(stderr, "");
    const expectedCount = Math.round(25 * seconds.reduce((sum, own) => sum + own));
    assert.equal(stdout.match(/[0-9a-f]{32}$/gm)?.length, expectedCount);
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

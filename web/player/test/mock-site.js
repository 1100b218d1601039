// A broadcaster's page that embeds the player from another origin, which has a mock peer and HLS.

import { execFile } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { basename, extname, join } from "node:path";
import { promisify } from "node:util";

const CLUSTER_ID = Buffer.from("1f43b675", "hex");
const [SEGMENT_S, WINDOW_SEGMENT_COUNT] = [2, 40];
/** @type {Record<string, string>} */
const CONTENT_TYPES = {
  "": "text/html",
  ".css": "text/css",
  ".js": "text/javascript",
  ".m3u8": "application/vnd.apple.mpegurl",
};

export class MockSite {
  originUrl = "";
  /** The HTTP status of every playlist. */
  playlistStatus = 200;
  /** @type {string[]} */
  requestedPaths = [];
  /** @type {Set<string>} The next request for each of these paths gets 502. */
  failingPaths = new Set();
  #directory = mkdtempSync(join(tmpdir(), "tollbridge-site-"));
  #pageUrl = "";
  #durationSeconds = 0;
  #startMs = 0;
  #endMs = Infinity;

  /**
   * @param {{ after: (cleanUp: () => void) => void }} context
   * @param {number} durationSeconds The length of the media.
   */
  static async create(context, durationSeconds = 400) {
    const site = new MockSite();
    site.#durationSeconds = durationSeconds;
    context.after(() => rmSync(site.#directory, { recursive: true }));
    await Promise.all([
      site.#encodeMedia(
        "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -b:v 200k -minrate 200k -c:a libopus -compression_level 0 -live 1 -cluster_time_limit 190 live.webm",
      ),
      site.#encodeMedia(
        "-c:v libx264 -preset ultrafast -c:a aac -aac_coder fast -hls_time 2 -hls_segment_type fmp4 media.m3u8",
      ),
    ]);
    site.originUrl = await site.#startServer(context);
    site.#pageUrl = await site.#startServer(context);
    site.startPlaylist();
    return site;
  }

  /** @param {string} attributes The HTML of the element's attributes. */
  getPageUrl(attributes = "") {
    return `${this.#pageUrl}?${new URLSearchParams({ attributes })}`;
  }

  startPlaylist() {
    [this.#startMs, this.#endMs] = [Date.now(), Infinity];
  }

  endPlaylist() {
    this.#endMs = Date.now();
  }

  /** @param {string} outputOptions */
  #encodeMedia(outputOptions) {
    const inputs = "-v error -f lavfi -i testsrc2=s=160x90:r=10 -f lavfi -i sine=r=16000";
    const options = `${inputs} -t ${this.#durationSeconds} -g 10 ${outputOptions}`.split(" ");
    return promisify(execFile)("ffmpeg", options, { cwd: this.#directory });
  }

  /** @param {{ after: (cleanUp: () => void) => void }} context */
  async #startServer(context) {
    const server = createServer((request, response) => {
      const url = new URL(request.url ?? "", this.originUrl);
      this.requestedPaths.push(url.pathname + url.search);
      if (this.failingPaths.delete(url.pathname)) return void response.writeHead(502).end();
      url.pathname = url.pathname.replace(/retry-\d+\//, "");
      const body = this.#getBody(url);
      const status = url.pathname.endsWith(".m3u8") ? this.playlistStatus : 200;
      response.writeHead(body ? status : 404, {
        "content-type": CONTENT_TYPES[extname(url.pathname)] ?? "video/mp4",
        "content-security-policy": `default-src ${this.originUrl}; media-src ${this.originUrl} blob:`,
        "access-control-allow-origin": "*",
      });
      response.end(body);
    }).listen(0, "127.0.0.1");
    context.after(() => server.close().closeAllConnections());
    await once(server, "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    return `http://127.0.0.1:${port}/`;
  }

  /** @param {URL} url */
  #getBody({ pathname, searchParams }) {
    switch (pathname) {
      case "/":
        return `<!doctype html><meta charset="utf-8"><meta name="viewport" content="width=device-width">
          <script type="module" src="${this.originUrl}player/tollbridge-player.js"></script>
          <tollbridge-player ${searchParams.get("attributes")} src="${this.originUrl}"></tollbridge-player>`;
      case "/peer/source.js":
        return readFileSync(new URL("mock-peer.js", import.meta.url));
      case "/hls.js":
        return readFileSync(new URL(import.meta.resolve("hls.js")));
      case "/clusters":
        return JSON.stringify(splitClusters(readFileSync(join(this.#directory, "live.webm"))));
      case "/hls/live.m3u8":
        return '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=300000,CODECS="avc1.42c00b,mp4a.40.2"\nmedia.m3u8?claim=1\n';
      case "/hls/media.m3u8":
        return this.#formatMediaPlaylist();
    }
    const path = pathname.startsWith("/player/")
      ? new URL(`../${basename(pathname)}`, import.meta.url)
      : join(this.#directory, basename(pathname));
    return existsSync(path) ? readFileSync(path) : null;
  }

  #formatMediaPlaylist() {
    const elapsedMs = Math.min(Date.now(), this.#endMs) - this.#startMs;
    const firstIndex = Math.floor(elapsedMs / 1000 / SEGMENT_S);
    const firstSegmentMs = this.#startMs + 1000 * SEGMENT_S * (firstIndex - WINDOW_SEGMENT_COUNT);
    return [
      `#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:${SEGMENT_S}`,
      `#EXT-X-MEDIA-SEQUENCE:${firstIndex}\n#EXT-X-MAP:URI="init.mp4"`,
      `#EXT-X-PROGRAM-DATE-TIME:${new Date(firstSegmentMs).toISOString()}`,
      ...Array.from(
        { length: WINDOW_SEGMENT_COUNT },
        (_, index) => `#EXTINF:${SEGMENT_S},\nmedia${firstIndex + index}.m4s`,
      ),
      this.#endMs === Infinity ? "" : "#EXT-X-ENDLIST\n",
    ].join("\n");
  }
}

/**
 * Returns the header and each cluster of `webm`, with the timestamp that is a cluster's first child.
 * @param {Buffer} webm
 */
function splitClusters(webm) {
  const parts = [];
  for (let start = 0, end; (end = webm.indexOf(CLUSTER_ID, start + 1)) > 0; start = end) {
    const sizeLength = Math.clz32(webm[start + 4]) - 23;
    const timestamp = webm.subarray(start + 4 + sizeLength);
    const timeMs = start === 0 ? 0 : timestamp.readUIntBE(2, timestamp[1] & 0x7f);
    parts.push({ timeMs, base64: webm.toString("base64", start, end) });
  }
  return parts;
}

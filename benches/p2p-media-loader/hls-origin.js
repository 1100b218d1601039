/** A live HLS origin whose renditions have exactly the given rates. Its argument is JSON. */

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";

/** @type {{directory: string, layerKbps: number[], segmentS: number, playlistS: number, port: number}} */
const { directory, layerKbps, segmentS, playlistS, port } = JSON.parse(process.argv[2]);
/** The capture time of the first picture. The playlist is full from the start. */
const streamStartMs = Date.now() - playlistS * 1000;

function formatMasterPlaylist() {
  const variants = layerKbps.map(
    (kbps) =>
      `#EXT-X-STREAM-INF:BANDWIDTH=${kbps * 1000},CODECS="avc1.42c00a,mp4a.40.2"\n${kbps}/live.m3u8`,
  );
  return ["#EXTM3U", "#EXT-X-INDEPENDENT-SEGMENTS", ...variants, ""].join("\n");
}

/** A segment is listed as soon as its last picture has been captured. */
function formatMediaPlaylist() {
  const endIndex = Math.floor((Date.now() - streamStartMs) / 1000 / segmentS);
  const length = Math.floor(playlistS / segmentS);
  const firstIndex = endIndex - length;
  const firstDate = new Date(streamStartMs + firstIndex * segmentS * 1000);
  return [
    ...["#EXTM3U", "#EXT-X-VERSION:7", `#EXT-X-TARGETDURATION:${Math.ceil(segmentS)}`],
    ...[`#EXT-X-MEDIA-SEQUENCE:${firstIndex}`, '#EXT-X-MAP:URI="/init.mp4"'],
    `#EXT-X-PROGRAM-DATE-TIME:${firstDate.toISOString()}`,
    ...Array.from({ length }, (_, index) => `#EXTINF:${segmentS},\n${firstIndex + index}.m4s`),
    "",
  ].join("\n");
}

/**
 * Returns a segment, padded with an ISO BMFF `free` box to `kbps`.
 *
 * @param {number} kbps
 * @param {number} index
 */
async function readSegment(kbps, index) {
  const media = await readFile(join(directory, `${index}.m4s`));
  const segment = Buffer.concat([media], kbps * 125 * segmentS);
  segment.writeUInt32BE(segment.length - media.length, media.length);
  segment.write("free", media.length + 4);
  return segment;
}

/** @param {string} path */
async function readResource(path) {
  const [, kbps, index] = /^\/(\d+)\/(\d+)\.m4s$/.exec(path) ?? [];
  if (layerKbps.includes(Number(kbps))) return readSegment(Number(kbps), Number(index));
  if (path === "/master.m3u8") return Buffer.from(formatMasterPlaylist());
  if (path.endsWith("/live.m3u8")) return Buffer.from(formatMediaPlaylist());
  if (path === "/init.mp4") return readFile(join(directory, "init.mp4"));
  return undefined;
}

// The loader resumes an interrupted peer download with a range request.
createServer({ keepAliveTimeout: 60_000 }, async (request, response) => {
  const body = await readResource(request.url ?? "");
  const [, rangeStart] = /^bytes=(\d+)-/.exec(request.headers.range ?? "") ?? [];
  response.setHeader("Access-Control-Allow-Origin", "*");
  response.setHeader("Access-Control-Expose-Headers", "*");
  response.setHeader("Cache-Control", "no-store");
  if (body && rangeStart) {
    response.setHeader("Content-Range", `bytes ${rangeStart}-${body.length - 1}/${body.length}`);
  }
  response.statusCode = !body ? 404 : rangeStart ? 206 : 200;
  response.end(body?.subarray(Number(rangeStart ?? 0)));
}).listen(port);

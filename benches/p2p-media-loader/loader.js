/** p2p-media-loader: a tracker and STUN in the core, one HTTP origin, and one Chromium per viewer. */

import { execFileSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { fileURLToPath } from "node:url";
// @ts-expect-error: the package has no type declarations.
import Tracker from "bittorrent-tracker/server";

import { CORE_ADDRESS } from "./network.js";

/**
 * @typedef {{segmentS: number, playlistS: number, hls: object, core: object}} LoaderProfile
 *   `hls` configures hls.js, and `core` configures p2p-media-loader.
 */

const [HTTP_PORT, TRACKER_PORT, STUN_PORT] = [8080, 8000, 3478];
/** The tracker asks WebSocket clients to announce five times per interval, so every 20 s. */
const TRACKER_INTERVAL_MS = 100_000;
/** Multicast DNS does not cross routers, so host candidates must be addresses. */
const CHROMIUM_FLAG = "--disable-features=WebRtcHideLocalIpsWithMdns";

/**
 * @param {import("./main.js").Setup} setup
 * @param {LoaderProfile} profile
 * @returns {Promise<import("./main.js").System>}
 */
export async function startLoader({ origin, directory, layerKbps, durationS, log }, profile) {
  const { segmentS, playlistS } = profile;
  encodeSegments(directory, segmentS, playlistS + durationS + 60);
  const originOptions = { directory, layerKbps, segmentS, playlistS, port: HTTP_PORT };
  const script = fileURLToPath(new URL("hls-origin.js", import.meta.url));
  origin.startProcess([process.execPath, script, JSON.stringify(originOptions)], log);
  new Tracker({ udp: false, http: false, stats: false, interval: TRACKER_INTERVAL_MS })
    .on("warning", (/** @type {Error} */ error) => log(`tracker: ${error.message}`))
    .listen(TRACKER_PORT, CORE_ADDRESS);
  serveStun();

  const core = {
    ...profile.core,
    announceTrackers: [`ws://${CORE_ADDRESS}:${TRACKER_PORT}`],
    rtcConfig: { iceServers: [{ urls: `stun:${CORE_ADDRESS}:${STUN_PORT}` }] },
  };
  // The page and the libraries load from disk, so they take nothing from the capped links.
  const page = new URL("page.html", import.meta.url);
  const source = `http://${origin.address}:${HTTP_PORT}/master.m3u8`;
  page.searchParams.set("options", JSON.stringify({ source, hls: profile.hls, core }));
  return {
    startViewer(host, recordPlayback) {
      host.startChromium([page.href, CHROMIUM_FLAG], (line) => {
        const [, sample] = /"playback (\{.*\})", source:/.exec(line) ?? [];
        if (sample) recordPlayback(JSON.parse(sample));
        else log(`${host.address}: ${line}`);
      });
    },
  };
}

/**
 * Encodes a picture so small that decoding it costs nothing. The origin pads it to each rate.
 * The audio track is required: without one, Chromium's clock runs on through an empty buffer.
 *
 * @param {string} directory
 * @param {number} segmentS
 * @param {number} durationS
 */
function encodeSegments(directory, segmentS, durationS) {
  const command = `-v error -f lavfi -i testsrc2=size=64x36:rate=10:duration=${durationS}
    -f lavfi -i anullsrc=r=48000:cl=mono -shortest -c:a aac -b:a 8k
    -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 5 -f hls -hls_time ${segmentS}
    -hls_list_size 0 -hls_segment_type fmp4 -hls_segment_filename %d.m4s unused.m3u8`;
  execFileSync("ffmpeg", command.split(/\s+/), { cwd: directory });
}

/** Answers each STUN Binding request with the sender's XOR-MAPPED-ADDRESS (RFC 8489). */
function serveStun() {
  const socket = createSocket("udp4", (request, { address, port }) => {
    if (request.length < 20 || request.readUInt16BE(0) !== 0x0001) return;
    const cookieAndId = request.subarray(4, 20);
    const maskedPort = [port >> 8, port & 0xff].map((byte, index) => byte ^ cookieAndId[index]);
    const maskedIp = address.split(".").map((byte, index) => Number(byte) ^ cookieAndId[index]);
    const attribute = [0x00, 0x20, 0, 8, 0, 1, ...maskedPort, ...maskedIp];
    const header = [0x01, 0x01, 0, attribute.length, ...cookieAndId];
    socket.send(Buffer.from([...header, ...attribute]), port, address);
  });
  socket.bind(STUN_PORT, CORE_ADDRESS);
}

#!/usr/bin/env node
// Measures the delay from a zero-latency RTMP encoder to the player's screen, and the stalls.
// Usage: measure-delay.js [SECONDS [PLAYOUT_DELAY_MS [native|browser|hls|hls.js [ROWS FRAME_RATE]]]].
// TOLLBRIDGE_EXECUTABLE names the executable, and TOLLBRIDGE_CODEC the codec.

import { spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { startPublicOrigin } from "../../web/peer/test/pages.js";
import { Broadcast } from "../../web/player/test/broadcast.js";
import { openBrowserPage } from "../../web/player/test/browser.js";
import { reservePort } from "../../web/player/test/ports.js";

const [
  SECONDS = "60",
  PLAYOUT_DELAY_MS = "3000",
  CLIENT = "native",
  ROWS = "360",
  FRAME_RATE = "25",
] = process.argv.slice(2);
const FRAME_MS = 1000 / Number(FRAME_RATE);
const WARM_UP_MS = 20_000;
/** A picture that stays on screen for longer than this is a stall. */
const STALL_MS = 150;
const ENCODER_OPTIONS =
  `-v error -probesize 32 -f rawvideo -pix_fmt gray -s 16x1 -r ${FRAME_RATE} -i -
  -f lavfi -i sine=r=48000 -vf scale=${(Number(ROWS) * 16) / 9}:${ROWS}:flags=neighbor,setsar=1 -c:v libx264 -preset ultrafast
  -tune zerolatency -pix_fmt yuv420p -g 25 -c:a aac -f flv`.split(/\s+/);

/**
 * Runs in the page: records when each picture is displayed, and the index that its 16 bars encode.
 * @param {HTMLVideoElement} video
 */
function recordFrames(video) {
  /** @type {{ index: number, displayedAtMs: number }[]} */
  const frames = [];
  const context = new OffscreenCanvas(16, 1).getContext("2d");
  video.requestVideoFrameCallback(function recordFrame(_, { expectedDisplayTime }) {
    context?.drawImage(video, 0, 0, 16, 1);
    const bars = context?.getImageData(0, 0, 16, 1).data.filter((_, offset) => offset % 4 === 0);
    const index = bars?.reduce((sum, value, bit) => sum + (Number(value > 128) << bit), 0) ?? 0;
    frames.push({ index, displayedAtMs: performance.timeOrigin + expectedDisplayTime });
    video.requestVideoFrameCallback(recordFrame);
  });
  return frames;
}

/**
 * Embeds the player with `mode="hls"`, on hls.js or on Chromium's own HLS player.
 * @param {import("playwright-core").Page} page
 * @param {string} publicUrl
 */
async function openHlsPage(page, publicUrl) {
  const library = CLIENT === "hls.js" ? 'hls-library="/hls.js"' : "";
  const body = `<script type="module" src="/player/tollbridge-player.js"></script>
    <tollbridge-player src="${publicUrl}" mode="hls" ${library}></tollbridge-player>`;
  const path = fileURLToPath(import.meta.resolve("hls.js"));
  await page.route("**/hls.js", (route) => route.fulfill({ path, contentType: "text/javascript" }));
  await page.route("**/site", (route) => route.fulfill({ body, contentType: "text/html" }));
  await page.goto(`${publicUrl}site`);
}

test("delay from the encoder to the screen", async (context) => {
  const broadcast = await Broadcast.create(context, 1, ["--playout-delay-ms", PLAYOUT_DELAY_MS]);
  const source = `rtmp://127.0.0.1:${await reservePort()}`;
  const { publicUrl } = await startPublicOrigin(broadcast);
  await broadcast.startPublisher(source, undefined, ["--max-height", ROWS]);
  const { page } = await openBrowserPage(context);
  if (CLIENT.startsWith("hls")) await openHlsPage(page, publicUrl);
  else
    await page.goto(
      CLIENT === "browser" ? `${publicUrl}watch` : (await broadcast.startViewer()).url,
    );
  const recording = await page.locator("#video").evaluateHandle(recordFrames);
  const encoder = spawn("ffmpeg", [...ENCODER_OPTIONS, `${source}/live/key`]);
  context.after(() => encoder.kill("SIGKILL"));
  const startMs = Date.now() + 1000;
  for (let index = 0; index * FRAME_MS < WARM_UP_MS + 1000 * Number(SECONDS); index++) {
    await sleep(Math.max(0, startMs + index * FRAME_MS - Date.now()));
    encoder.stdin.write(Uint8Array.from({ length: 16 }, (_, bit) => 255 * ((index >> bit) & 1)));
  }

  const frames = (await recording.jsonValue()).filter(
    (frame) => frame.displayedAtMs > startMs + WARM_UP_MS,
  );
  const delaysMs = frames
    .map((frame) => frame.displayedAtMs - startMs - frame.index * FRAME_MS)
    .sort((a, b) => a - b);
  const stallsMs = frames
    .slice(1)
    .map((frame, index) => Math.round(frame.displayedAtMs - frames[index].displayedAtMs))
    .filter((ms) => ms > STALL_MS);
  const [medianMs, p99Ms] = [0.5, 0.99].map((share) =>
    Math.round(delaysMs[Math.floor(share * frames.length)]),
  );
  const backwardCount = frames.filter(
    (frame, index) => frame.index < frames[index - 1]?.index,
  ).length;
  const shownDelay = await page.textContent("#delay");
  context.diagnostic(
    JSON.stringify({
      medianMs,
      p99Ms,
      shownDelay,
      frameCount: frames.length,
      stallsMs,
      backwardCount,
    }),
  );
});

/** Plays the stream with hls.js and p2p-media-loader, and logs each interval of playback. */

import Hls from "hls.js";
import { HlsJsP2PEngine } from "p2p-media-loader-hlsjs";

const SAMPLE_INTERVAL_MS = 500;
const STATISTICS_INTERVAL_MS = 10_000;

const options = JSON.parse(new URLSearchParams(location.search).get("options") ?? "");
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const HlsWithP2P = HlsJsP2PEngine.injectMixin(Hls);
const hls = new HlsWithP2P({ ...options.hls, p2p: { core: options.core } });

const statistics = { httpBytes: 0, p2pBytes: 0, playingS: 0, unbufferedS: 0 };
let [startS, isPlaying, level] = [Date.now() / 1000, false, 0];

function isBuffered() {
  const { buffered, currentTime } = video;
  return buffered.length > 0 && currentTime <= buffered.end(buffered.length - 1) + 0.1;
}

/** Logs the interval since the previous call. */
function logPlayback() {
  const nowS = Date.now() / 1000;
  if (isPlaying && hls.playingDate) {
    const delayS = nowS - hls.playingDate.getTime() / 1000;
    const sample = { startS, durationS: nowS - startS, layerCount: level + 1, delayS };
    statistics.unbufferedS += isBuffered() ? 0 : sample.durationS;
    statistics.playingS += sample.durationS;
    console.log(`playback ${JSON.stringify(sample)}`);
  }
  startS = nowS;
}

for (const type of ["playing", "waiting", "pause", "emptied"]) {
  video.addEventListener(type, () => {
    logPlayback();
    isPlaying = type === "playing";
  });
}
hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
  logPlayback();
  level = frag.level;
});
hls.on(Hls.Events.ERROR, (_, { fatal, type, details }) => {
  console.log(`${fatal ? "fatal " : ""}error ${details}`);
  if (fatal && type === Hls.ErrorTypes.MEDIA_ERROR) hls.recoverMediaError();
  else if (fatal) hls.startLoad();
});

hls.p2pEngine.addEventListener("onChunkDownloaded", (byteCount, source) => {
  statistics[`${source}Bytes`] += byteCount;
});

setInterval(logPlayback, SAMPLE_INTERVAL_MS);
setInterval(() => {
  // The browser's own account of the media that it played confirms `playingS`.
  const ranges = Array.from({ length: video.played.length }, (_, index) => index);
  const mediaS = ranges.map((index) => video.played.end(index) - video.played.start(index));
  console.log(JSON.stringify({ ...statistics, level, mediaS }));
}, STATISTICS_INTERVAL_MS);
hls.attachMedia(video);
hls.loadSource(options.source);

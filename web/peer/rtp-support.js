// Decides whether this browser's connections have an audio section, whose RTP can carry datagrams.

import { isMobileDevice } from "./device.js";

/** Firefox runs its audio pipeline for each section, which takes 0.4 % of a core even when idle. */
const MAX_FIREFOX_CONNECTION_COUNT = 12;
/** Chromium keeps the last 10,000 RTP packets of each connection, up to 17 MiB, in its event log. */
const MAX_CHROMIUM_CONNECTION_COUNT = 48;
/** These logs take at most a tenth of the memory that the browser reports. */
const CONNECTION_COUNT_PER_GIB = 6;

const canGenerateAudio = () => "MediaStreamTrackGenerator" in self;
const isFirefox = () => navigator.userAgent.includes("Firefox/");

/**
 * Returns the value of `--rtp-platforms` that this browser needs, or null if it uses RTP by default.
 * Nobody has tested what an audio section does to the audio session of these platforms.
 */
export function getOptionalPlatform() {
  const isWebKit = !isFirefox() && !navigator.userAgent.includes("Chrome/");
  if (isMobileDevice()) return isWebKit ? "ios" : "android";
  return isWebKit ? "safari" : null;
}

/**
 * @param {string[]} enabledPlatforms The origin's `--rtp-platforms`.
 * @param {import("./source.js").ForcedPath} [forcedPath]
 * @returns {import("./messages.js").RtpSupport}
 */
export function getRtpSupport(enabledPlatforms = [], forcedPath) {
  const platform = getOptionalPlatform();
  const isEnabled = forcedPath
    ? forcedPath === "rtp"
    : !platform || enabledPlatforms.includes(platform);
  if (!isEnabled || !("RTCRtpScriptTransform" in self)) {
    return { maxConnectionCount: 0, canSend: false };
  }
  const memoryGib = Reflect.get(navigator, "deviceMemory") ?? Infinity;
  const maxConnectionCount = isFirefox()
    ? MAX_FIREFOX_CONNECTION_COUNT
    : Math.min(MAX_CHROMIUM_CONNECTION_COUNT, Math.ceil(CONNECTION_COUNT_PER_GIB * memoryGib));
  return { maxConnectionCount, canSend: canGenerateAudio() };
}

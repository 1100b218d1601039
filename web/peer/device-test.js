// The operator's page `/device-test`, which plays the broadcast over each path in turn.

import { createElement, getElement, setText } from "../player/dom.js";
import { isMp4Supported, isWebmSupported } from "../player/media-buffer.js";
import { TollbridgePlayer } from "../player/player-element.js";
import { getOptionalPlatform, getRtpSupport } from "./rtp-support.js";
import { createPeerSource } from "./source.js";

/** @typedef {keyof typeof PATH_NAMES} Path */

const PATH_NAMES = {
  channel: "WebRTC data channel",
  rtp: "WebRTC with RTP",
  http: "HTTP",
  hls: "HLS",
};
/** An origin starts its HLS encoders at the first request. */
const TIMEOUT_MS = 40_000;
const POLL_INTERVAL_MS = 250;
/** A path works once it has played for this long. */
const MIN_PLAYED_SECONDS = 3;

const paths = /** @type {Path[]} */ (Object.keys(PATH_NAMES));
const originUrl = new URL("./", location.href);
const token = [location.hash, location.search]
  .map((part) => new URLSearchParams(part.slice(1)).get("token"))
  .find(Boolean);

/**
 * Replaces the player with one that uses only `path`.
 * @param {Path} path
 */
async function startPlayer(path) {
  const screen = getElement(document, "screen", HTMLElement);
  screen.replaceChildren();
  const player = new TollbridgePlayer();
  player.setAttribute("src", originUrl.href);
  player.setAttribute("sharing-consent", "denied");
  if (token) player.setAttribute("token", token);
  if (path === "hls") player.setAttribute("mode", "hls");
  else if (!isWebmSupported() && !isMp4Supported()) {
    throw new Error("The browser can play neither VP9 in WebM nor H.264 in MP4.");
  } else if (path === "rtp" && !getRtpSupport([], path).maxConnectionCount) {
    throw new Error("The browser has no RTCRtpScriptTransform.");
  } else {
    const options = { originUrls: [originUrl], token: token ?? null, forcedPath: path };
    player.source = await createPeerSource(options);
  }
  screen.append(player);
  return player;
}

/**
 * Returns why `player` does not play over `path` yet, or null if it does.
 * @param {TollbridgePlayer} player
 * @param {Path} path
 */
function findProblem(player, path) {
  const { status, state } = player;
  if (state.name !== "live") return `${state.title || state.badge}. ${state.detail}`;
  if (status?.transport === "http" && path !== "http") return "The page plays only over HTTP.";
  if (path === "rtp" && !status?.connections?.receiving_rtp) return "No RTP arrives.";
  return getPlayedSeconds(player) < MIN_PLAYED_SECONDS ? "The picture does not move." : null;
}

/** @param {TollbridgePlayer} player */
function getPlayedSeconds(player) {
  const root = /** @type {ShadowRoot} */ (player.shadowRoot);
  const { played } = getElement(root, "video", HTMLVideoElement);
  return played.length && played.end(played.length - 1) - played.start(0);
}

/**
 * Plays `path` until it works, and returns the result's text. Rejects with the cause if it fails.
 * @param {Path} path
 */
async function measurePath(path) {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  const player = await startPlayer(path);
  for (let problem; (problem = findProblem(player, path));) {
    const hasPlayedOtherPath = getPlayedSeconds(player) > 2 * MIN_PLAYED_SECONDS;
    if (hasPlayedOtherPath || performance.now() > deadlineMs) throw new Error(problem);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
  if (path !== "rtp") return "Works";
  return player.status?.connections?.sending_rtp
    ? "Works in both directions"
    : "Works for receiving";
}

/** @param {Path[]} selectedPaths The last one keeps playing. */
async function testPaths(selectedPaths) {
  const buttons = document.querySelectorAll("button");
  for (const button of buttons) button.disabled = true;
  for (const path of selectedPaths) {
    setText(document, path, "Testing…");
    const result = await measurePath(path).catch((error) => {
      const cause = error instanceof AggregateError ? error.errors[0] : error;
      return `Fails: ${cause.message}`;
    });
    setText(document, path, result);
    if (path === "rtp") setText(document, "advice", getAdvice(result.startsWith("Works")));
  }
  for (const button of buttons) button.disabled = false;
}

/** @param {boolean} hasRtpWorked */
function getAdvice(hasRtpWorked) {
  const platform = getOptionalPlatform();
  if (!platform) return "This browser uses RTP by default, wherever it arrives.";
  if (!hasRtpWorked) return `Leave ${platform} out of --rtp-platforms.`;
  return `If the checks below pass too, you can start the origins with --rtp-platforms ${platform}.`;
}

for (const path of paths) {
  const label = `Test ${PATH_NAMES[path]}`;
  const button = createElement("button", { type: "button", "aria-label": label }, "Test");
  button.addEventListener("click", () => testPaths([path]));
  const cells = [
    createElement("th", { scope: "row" }, PATH_NAMES[path]),
    createElement("td", { id: path }, "Not tested"),
    createElement("td", {}, button),
  ];
  getElement(document, "paths", HTMLElement).append(createElement("tr", {}, ...cells));
}
getElement(document, "test-all", HTMLElement).addEventListener("click", () => testPaths(paths));
setText(document, "browser", navigator.userAgent);

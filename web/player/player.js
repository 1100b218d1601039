// The player page: starts playback, and renders the picture's state and the viewer's status.

import { fetchStatus } from "./api.js";
import { bindControls } from "./controls.js";
import { getElement, setText } from "./dom.js";
import { LimitsForm } from "./limits-form.js";
import { LiveStream } from "./live-stream.js";
import { DetailsPanel } from "./panel.js";
import { PictureMonitor } from "./picture-monitor.js";
import { getPlayerState } from "./state.js";

const STATUS_INTERVAL_MS = 500;
const PICTURE_INTERVAL_MS = 250;

const video = getElement("video", HTMLVideoElement);
const stream = new LiveStream(video);
const pictureMonitor = new PictureMonitor(video);
const panel = new DetailsPanel();
const limitsForm = new LimitsForm();
/** @type {import("./api.js").Status | null} */
let status = null;
let isReachable = true;
/** @type {import("./picture-monitor.js").PictureState} */
let picture = "none";

/** Renders the badge and the notice, and returns their state. */
function renderState() {
  const state = getPlayerState({ status, isReachable, problem: stream.problem, picture });
  document.body.dataset.state = state.name;
  document.title = `${state.badge} · Tollbridge`;
  setText("badge", state.badge);
  setText("notice-title", state.title);
  setText("notice-detail", state.detail);
  return state;
}

/** It has its own timer, because a status request to a suspended viewer takes seconds to fail. */
function checkPicture() {
  picture = pictureMonitor.samplePicture();
  const isViewerPlaying = isReachable && (status?.played_layer_count ?? 0) > 0;
  stream.reconnectIfStuck(isViewerPlaying ? pictureMonitor.advancedAtMs : performance.now());
  if (status) renderState();
}

async function pollStatus() {
  const requestedAtMs = performance.now();
  const newStatus = await fetchStatus().catch(() => null);
  // The viewer exits after the broadcast, so its last status is kept.
  status = newStatus ?? status;
  isReachable = newStatus !== null;
  setTimeout(pollStatus, STATUS_INTERVAL_MS);
  const isPlaying = ["live", "still"].includes(renderState().name);
  const playback = { height: video.videoHeight, bufferSeconds: stream.bufferSeconds };
  panel.showStatus(newStatus, isPlaying ? playback : null);
  limitsForm.showLimits(newStatus?.limits ?? null, requestedAtMs);
}

bindControls(video);
pollStatus();
setInterval(checkPicture, PICTURE_INTERVAL_MS);
stream.playStream(() => isReachable && status?.phase !== "ended");

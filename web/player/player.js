// The player page: starts playback, and renders the viewer's status twice a second.

import { fetchStatus } from "./api.js";
import { bindControls } from "./controls.js";
import { getElement, setText } from "./dom.js";
import { LimitsForm } from "./limits-form.js";
import { LiveStream } from "./live-stream.js";
import { DetailsPanel } from "./panel.js";
import { getPlayerState } from "./state.js";

const STATUS_INTERVAL_MS = 500;

const video = getElement("video", HTMLVideoElement);
const stream = new LiveStream(video);
const panel = new DetailsPanel();
const limitsForm = new LimitsForm();
/** @type {import("./api.js").Status | null} */
let status = null;
let isReachable = true;

function renderPage() {
  const hasPicture = video.played.length > 0;
  const state = getPlayerState({ status, isReachable, problem: stream.problem, hasPicture });
  document.body.dataset.state = state.name;
  document.title = `${state.badge} · Tollbridge`;
  setText("badge", state.badge);
  setText("notice-title", state.title);
  setText("notice-detail", state.detail);
  if (!status) return;
  const playback = { height: video.videoHeight, bufferSeconds: stream.bufferSeconds };
  panel.showStatus(status, state.name === "live" ? playback : null);
  limitsForm.showLimits(isReachable ? status.limits : null);
}

async function pollStatus() {
  const newStatus = await fetchStatus().catch(() => null);
  // The viewer exits after the broadcast, so its last status is kept.
  status = newStatus ?? status;
  isReachable = newStatus !== null;
  setTimeout(pollStatus, STATUS_INTERVAL_MS);
  renderPage();
}

bindControls(video);
pollStatus();
stream.playStream(() => isReachable && status?.phase !== "ended");

// Decides what the player tells the user.

import { SourceError } from "./source.js";

/**
 * @typedef {object} PlayerState
 * @property {"waiting" | "joining" | "live" | "still" | "paused" | "rewound" | "skipping" | "frozen" | "ended" | "error"} name
 * @property {string} badge
 * @property {string} title
 * @property {string} detail
 */

/** @type {Record<string, string>} */
const SKIP_DETAILS = {
  late: "The video did not arrive in time. The feed or your connection was interrupted.",
  disconnected: "No origin or other viewer answers. Check your network connection.",
  no_capacity: "The network has no capacity left for another viewer. The viewer keeps trying.",
  mtu_too_small: "Your network drops large packets. Turn off any VPN, or use another network.",
  no_feed: "The feed is interrupted. Playback resumes when it returns.",
  suspended: "This computer was paused or overloaded. The viewer is catching up.",
  epoch_change: "The broadcast has moved to another publisher. Playback resumes in a moment.",
};

/**
 * The states with a fixed text, by the viewer's phase or another cause.
 * @satisfies {Record<string, [PlayerState["name"], badge: string, title: string, detail: string]>}
 */
// prettier-ignore
const STATES = {
  live: ["live", "Live", "", ""],
  still: ["still", "Still picture", "", ""],
  paused: ["paused", "Paused", "", ""],
  rewound: ["rewound", "Replay", "", ""],
  frozen: ["frozen", "Frozen", "The picture has stopped", "Playback resumes by itself."],
  waiting: ["waiting", "Not started", "The broadcast has not started yet", "Keep this page open. Playback starts by itself."],
  interrupted: ["waiting", "Interrupted", "The broadcast is interrupted", "Keep this page open. Playback starts when the feed returns."],
  ended: ["ended", "Ended", "The broadcast has ended", "Thank you for watching."],
  ended_at_peer: ["ended", "Ended", "The broadcast has ended", "Thank you for watching. Reload this page to watch the next broadcast."],
  draining: ["error", "Not playing", "The viewer is stopping", "Start “tollbridge view” again. This page reconnects."],
  unreachable: ["error", "Not playing", "No origin answers", "Check your network connection, and that your firewall allows outgoing UDP. The viewer keeps trying."],
  unreachable_from_browser: ["error", "Not playing", "The broadcast cannot be reached", "Check your network connection. The player keeps trying."],
  unauthorized: ["error", "Not playing", "Access was refused", "This broadcast needs a valid, unexpired viewer token."],
  displaced: ["error", "Not playing", "Your ticket is in use on another device", "A ticket plays in one place at a time."],
  revoked: ["error", "Not playing", "Your ticket is no longer valid", "The broadcaster has revoked it."],
  unsupported: ["error", "Not playing", "This browser cannot play the stream", "Open it in a current version of Chrome, Edge or Firefox."],
  no_video: ["error", "Not playing", "This stream has no video", "It carries synthetic data for tests."],
};

/**
 * @typedef {object} Observation
 * @property {import("./source.js").Status} status The last status received.
 * @property {Error | null} failure Why the last status request failed.
 * @property {import("./source.js").PlaybackProblem} problem
 * @property {import("./picture-monitor.js").PictureState} picture
 * @property {ReturnType<import("./time-shift.js").TimeShift["getMode"]>} mode
 */

/**
 * @param {Observation} observation
 * @returns {PlayerState}
 */
export function getPlayerState(observation) {
  const { status, picture, mode } = observation;
  const isAdvancing = mode !== "finished" && (picture === "moving" || picture === "still");
  const hasEnded = status.phase === "ended";
  const endedCause = status.sharing ? "ended_at_peer" : "ended";
  const state = hasEnded ? buildState(endedCause) : getLiveState(observation);
  if (mode === "paused" || (mode === "rewound" && isAdvancing)) {
    // The history plays whatever has become of the broadcast, which a banner then states.
    const hasBanner = hasEnded || state.name === "error";
    return { ...buildState(mode), title: hasBanner ? state.title : "" };
  }
  // The end is known a buffer ahead of the last picture.
  return hasEnded && isAdvancing ? buildState(picture === "still" ? "still" : "live") : state;
}

/**
 * @param {Error} failure
 * @returns {PlayerState}
 */
export function getFailureState(failure) {
  const title = failure instanceof SourceError ? failure.title : "Playback has stopped";
  return { name: "error", badge: "Not playing", title, detail: failure.message };
}

/**
 * @param {string} detail
 * @returns {PlayerState}
 */
export function getJoiningState(detail) {
  return { name: "joining", badge: "Joining", title: "Joining the broadcast", detail };
}

/**
 * @param {Observation} observation
 * @returns {PlayerState}
 */
function getLiveState({ status, failure, problem, picture }) {
  if (failure) return getFailureState(failure);
  const { phase } = status;
  if (phase === "displaced" && !status.transport) {
    return { ...buildState(phase), detail: "Start “tollbridge view” again to watch here." };
  }
  if (
    phase === "unauthorized" ||
    phase === "displaced" ||
    phase === "revoked" ||
    phase === "no_video"
  ) {
    return buildState(phase);
  }
  if (problem) return buildState(problem);

  // The phase describes the chunks that arrive, which is a playout delay ahead of the picture.
  if (picture === "moving" && !status.skip_reason) return buildState("live");
  if (picture === "still" && !status.skip_reason) return buildState("still");
  if (phase === "unreachable" && status.transport) return buildState("unreachable_from_browser");
  if (phase === "waiting" || phase === "unreachable" || phase === "draining") {
    return buildState(phase);
  }

  // A viewer that starts in an outage skips no chunks, so only its phase shows that outage.
  const hasPlayed = (status.counters?.played_chunk_count ?? 0) > 0;
  const isOutage = hasPlayed ? status.skip_reason === "no_feed" : phase === "stalled";
  if (isOutage && (!hasPlayed || picture === "none")) return buildState("interrupted");

  const reason = phase === "no_capacity" || phase === "mtu_too_small" ? phase : status.skip_reason;
  const detail = reason && (SKIP_DETAILS[reason] ?? reason);
  if (picture === "none" || (phase === "joining" && !detail)) {
    const isSearching = status.stripes?.length === 0;
    return getJoiningState(
      detail || (isSearching ? "Finding peers." : "Waiting for the first picture."),
    );
  }
  if (detail) return { name: "skipping", badge: "Skipping", title: "Skipping video", detail };
  return buildState("frozen");
}

/**
 * @param {keyof STATES} cause
 * @returns {PlayerState}
 */
function buildState(cause) {
  const [name, badge, title, detail] = STATES[cause];
  return { name, badge, title, detail };
}

// Decides what the page tells the user.

/**
 * @typedef {object} PlayerState
 * @property {"waiting" | "joining" | "live" | "still" | "skipping" | "frozen" | "ended" | "error"} name
 * @property {string} badge
 * @property {string} title
 * @property {string} detail
 */

/** @type {Record<string, string>} */
const SKIP_DETAILS = {
  late: "The video did not arrive in time. The feed or your connection was interrupted.",
  disconnected: "No origin or other viewer answers. Check your network connection.",
  no_capacity: "The network has no capacity left for another viewer. The viewer keeps trying.",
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
  frozen: ["frozen", "Frozen", "The picture has stopped", "Playback resumes by itself."],
  waiting: ["waiting", "Not started", "The broadcast has not started yet", "Keep this page open. Playback starts by itself."],
  interrupted: ["waiting", "Interrupted", "The broadcast is interrupted", "Keep this page open. Playback starts when the feed returns."],
  ended: ["ended", "Ended", "The broadcast has ended", "You can close this page."],
  offline: ["error", "Not playing", "The viewer is not running", "Start “tollbridge view” again. This page reconnects."],
  draining: ["error", "Not playing", "The viewer is stopping", "Start “tollbridge view” again. This page reconnects."],
  unreachable: ["error", "Not playing", "No origin answers", "Check your network connection, and that your firewall allows outgoing UDP. The viewer keeps trying."],
  unauthorized: ["error", "Not playing", "Access was refused", "This broadcast needs a valid, unexpired viewer token."],
  unsupported: ["error", "Not playing", "This browser cannot play the stream", "Open live.webm in mpv or ffplay instead."],
  no_video: ["error", "Not playing", "This stream has no video", "It carries synthetic data for tests."],
};

/**
 * @param {object} observation
 * @param {import("./api.js").Status | null} observation.status The last status received.
 * @param {boolean} observation.isReachable Whether the last status request succeeded.
 * @param {import("./live-stream.js").StreamProblem} observation.problem
 * @param {import("./picture-monitor.js").PictureState} observation.picture
 * @returns {PlayerState}
 */
export function getPlayerState({ status, isReachable, problem, picture }) {
  if (status?.phase === "ended") return buildState("ended");
  if (!status || !isReachable) return buildState("offline");
  const { phase } = status;
  if (phase === "unauthorized") return buildState(phase);
  if (problem) return buildState(problem);

  // The phase describes the chunks that arrive, which is a playout delay ahead of the picture.
  if (picture === "moving" && !status.skip_reason) return buildState("live");
  if (picture === "still" && !status.skip_reason) return buildState("still");
  if (phase === "waiting" || phase === "unreachable" || phase === "draining") {
    return buildState(phase);
  }

  // A viewer skips no chunks before it has played one, so then only its phase shows an outage.
  const hasPlayed = status.counters.played_chunk_count > 0;
  const isOutage = hasPlayed ? status.skip_reason === "no_feed" : phase === "stalled";
  if (isOutage && (!hasPlayed || picture === "none")) return buildState("interrupted");

  const reason = phase === "no_capacity" ? phase : status.skip_reason;
  const detail = reason && (SKIP_DETAILS[reason] ?? reason);
  if (picture === "none" || (phase === "joining" && !detail)) {
    const progress =
      status.stripes.length > 0 ? "Waiting for the first picture." : "Finding peers.";
    const title = "Joining the broadcast";
    return { name: "joining", badge: "Joining", title, detail: detail ?? progress };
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

// Decides what the page tells the user.

/**
 * @typedef {object} PlayerState
 * @property {"joining" | "live" | "skipping" | "ended" | "error"} name
 * @property {string} badge
 * @property {string} title
 * @property {string} detail
 */

/** @type {Record<string, string>} */
const SKIP_DETAILS = {
  late: "The video did not arrive in time. The feed or your connection was interrupted.",
  disconnected: "No origin or other viewer answers. Check your network connection.",
  no_capacity: "The network has no capacity left for another viewer. The viewer keeps trying.",
  no_feed: "The broadcaster is not sending. Playback resumes when the feed returns.",
  suspended: "This computer was paused or overloaded. The viewer is catching up.",
};

const ERRORS = {
  offline: ["The viewer is not running", "Start “tollbridge view” again. This page reconnects."],
  unauthorized: ["Access was refused", "This broadcast needs a valid, unexpired viewer token."],
  unsupported: ["This browser cannot play the stream", "Open live.webm in mpv or ffplay instead."],
  no_video: ["This stream has no video", "It carries synthetic data for tests."],
};

/**
 * @param {object} observation
 * @param {import("./api.js").Status | null} observation.status The last status received.
 * @param {boolean} observation.isReachable Whether the last status request succeeded.
 * @param {import("./live-stream.js").StreamProblem} observation.problem
 * @param {boolean} observation.hasPicture
 * @returns {PlayerState}
 */
export function getPlayerState({ status, isReachable, problem, hasPicture }) {
  if (status?.phase === "ended") {
    const title = "The broadcast has ended";
    return { name: "ended", badge: "Ended", title, detail: "You can close this page." };
  }
  if (!status || !isReachable) return buildErrorState("offline");
  if (status.phase === "unauthorized") return buildErrorState("unauthorized");
  if (problem) return buildErrorState(problem);

  const reason = status.phase === "no_capacity" ? "no_capacity" : status.skip_reason;
  const detail = reason && (SKIP_DETAILS[reason] ?? reason);
  if (!hasPicture) {
    const progress =
      status.stripes.length > 0 ? "Waiting for the first picture." : "Finding peers.";
    const title = "Joining the broadcast";
    return { name: "joining", badge: "Joining", title, detail: detail ?? progress };
  }
  if (detail) return { name: "skipping", badge: "Skipping", title: "Skipping video", detail };
  return { name: "live", badge: "Live", title: "", detail: "" };
}

/**
 * @param {keyof ERRORS} cause
 * @returns {PlayerState}
 */
function buildErrorState(cause) {
  const [title, detail] = ERRORS[cause];
  return { name: "error", badge: "Not playing", title, detail };
}

// Decides what the player tells the user.

import { SourceError } from "./source.js";
import { getText, isTextId } from "./texts.js";

/** @import { TextId } from "./texts.js" */

/**
 * @typedef {object} PlayerState
 * @property {"waiting" | "joining" | "live" | "still" | "paused" | "rewound" | "skipping" | "frozen" | "ended" | "error"} name
 * @property {string} badge
 * @property {string} title
 * @property {string} detail
 */

/**
 * The states with a fixed text, by the viewer's phase or another cause.
 * @satisfies {Record<string, [PlayerState["name"], badge: TextId, title?: TextId, detail?: TextId]>}
 */
// prettier-ignore
const STATES = {
  live: ["live", "badge_live"],
  still: ["still", "badge_still_picture"],
  paused: ["paused", "badge_paused"],
  rewound: ["rewound", "badge_replay"],
  frozen: ["frozen", "badge_frozen", "frozen_title", "frozen_detail"],
  waiting: ["waiting", "badge_not_started", "waiting_title", "waiting_detail"],
  interrupted: ["waiting", "badge_interrupted", "interrupted_title", "interrupted_detail"],
  ended: ["ended", "badge_ended", "ended_title", "ended_detail"],
  ended_at_peer: ["ended", "badge_ended", "ended_title", "ended_at_peer_detail"],
  draining: ["error", "badge_not_playing", "draining_title", "draining_detail"],
  unreachable: ["error", "badge_not_playing", "unreachable_title", "unreachable_detail"],
  unreachable_from_browser: ["error", "badge_not_playing", "unreachable_from_browser_title", "unreachable_from_browser_detail"],
  unauthorized: ["error", "badge_not_playing", "unauthorized_title", "unauthorized_detail"],
  displaced: ["error", "badge_not_playing", "displaced_title", "displaced_detail"],
  revoked: ["error", "badge_not_playing", "revoked_title", "revoked_detail"],
  unsupported: ["error", "badge_not_playing", "unsupported_title", "unsupported_detail"],
  no_video: ["error", "badge_not_playing", "no_video_title", "no_video_detail"],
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
  const title = failure instanceof SourceError ? failure.title : getText("failure_title");
  return { name: "error", badge: getText("badge_not_playing"), title, detail: failure.message };
}

/**
 * @param {string} detail
 * @returns {PlayerState}
 */
export function getJoiningState(detail) {
  return {
    name: "joining",
    badge: getText("badge_joining"),
    title: getText("joining_title"),
    detail,
  };
}

/**
 * @param {Observation} observation
 * @returns {PlayerState}
 */
function getLiveState({ status, failure, problem, picture }) {
  if (failure) return getFailureState(failure);
  const { phase } = status;
  if (phase === "displaced" && !status.transport) {
    return { ...buildState(phase), detail: getText("displaced_viewer_detail") };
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
  const reasonId = `skip_${reason}`;
  const detail = isTextId(reasonId) ? getText(reasonId) : reason;
  if (picture === "none" || (phase === "joining" && !detail)) {
    const isSearching = status.stripes?.length === 0;
    return getJoiningState(
      detail || getText(isSearching ? "joining_search_detail" : "joining_picture_detail"),
    );
  }
  if (!detail) return buildState("frozen");
  return {
    name: "skipping",
    badge: getText("badge_skipping"),
    title: getText("skipping_title"),
    detail,
  };
}

/**
 * @param {keyof STATES} cause
 * @returns {PlayerState}
 */
function buildState(cause) {
  const [name, ...ids] = STATES[cause];
  const [badge, title = "", detail = ""] = ids.map((id) => getText(id));
  return { name, badge, title, detail };
}

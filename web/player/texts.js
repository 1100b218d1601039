// The player's texts, which a site can replace. docs/player.md describes how.

/** The JSON object in the element with this ID replaces texts for all players of the page. */
const REPLACEMENTS_ID = "tollbridge-texts";

/** A name in braces is replaced by a value. */
// prettier-ignore
const TEXTS = {
  badge_live: "Live",
  badge_still_picture: "Still picture",
  badge_paused: "Paused",
  badge_replay: "Replay",
  badge_frozen: "Frozen",
  badge_not_started: "Not started",
  badge_interrupted: "Interrupted",
  badge_ended: "Ended",
  badge_not_playing: "Not playing",
  badge_joining: "Joining",
  badge_skipping: "Skipping",
  frozen_title: "The picture has stopped",
  frozen_detail: "Playback resumes by itself.",
  waiting_title: "The broadcast has not started yet",
  waiting_detail: "Keep this page open. Playback starts by itself.",
  interrupted_title: "The broadcast is interrupted",
  interrupted_detail: "Keep this page open. Playback starts when the feed returns.",
  ended_title: "The broadcast has ended",
  ended_detail: "Thank you for watching.",
  ended_at_peer_detail: "Thank you for watching. Reload this page to watch the next broadcast.",
  draining_title: "The viewer is stopping",
  draining_detail: "Start “tollbridge view” again. This page reconnects.",
  unreachable_title: "No origin answers",
  unreachable_detail: "Check your network connection, and that your firewall allows outgoing UDP. The viewer keeps trying.",
  unreachable_from_browser_title: "The broadcast cannot be reached",
  unreachable_from_browser_detail: "Check your network connection. The player keeps trying.",
  unauthorized_title: "Access was refused",
  unauthorized_detail: "This broadcast needs a valid, unexpired viewer token.",
  displaced_title: "Your ticket is in use on another device",
  displaced_detail: "A ticket plays in one place at a time.",
  revoked_title: "Your ticket is no longer valid",
  revoked_detail: "The broadcaster has revoked it.",
  unsupported_title: "This browser cannot play the stream",
  unsupported_detail: "Open it in a current version of Chrome, Edge or Firefox.",
  no_video_title: "This stream has no video",
  no_video_detail: "It carries synthetic data for tests.",
  displaced_viewer_detail: "Start “tollbridge view” again to watch here.",
  failure_title: "Playback has stopped",
  start_failure_title: "The player cannot start",
  start_failure_detail: "It keeps trying. {cause}",
  joining_title: "Joining the broadcast",
  joining_search_detail: "Finding peers.",
  joining_picture_detail: "Waiting for the first picture.",
  skipping_title: "Skipping video",
  skip_late: "The video did not arrive in time. The feed or your connection was interrupted.",
  skip_disconnected: "No origin or other viewer answers. Check your network connection.",
  skip_no_capacity: "The network has no capacity left for another viewer. The viewer keeps trying.",
  skip_mtu_too_small: "Your network drops large packets. Turn off any VPN, or use another network.",
  skip_no_feed: "The feed is interrupted. Playback resumes when it returns.",
  skip_suspended: "This computer was paused or overloaded. The viewer is catching up.",
  skip_epoch_change: "The broadcast has moved to another publisher. Playback resumes in a moment.",
  ask_sharing_title: "Share this stream with other viewers?",
  ask_sharing_unmetered: "Your device uploads video to them, and they can see your IP address. You can watch either way.",
  ask_sharing_metered: "They can see your IP address, and your device uploads video to them, except on a metered connection. You can watch either way.",
  ask_sharing_unknown: "Your device uploads video to them, even on mobile data, and they can see your IP address. You can watch either way.",
  ask_sharing_yes: "Share",
  ask_sharing_no: "Don’t share",
  ask_upload_title: "Upload this stream to other viewers?",
  ask_upload_detail: "This browser does not tell whether you are on Wi-Fi, so uploading may use mobile data. You can watch either way.",
  ask_upload_yes: "Upload",
  ask_upload_no: "Don’t upload",
  answer_with_sound: "{answer}, sound on",
  sharing: "Sharing",
  not_sharing: "Not sharing",
  not_uploading: "Not uploading",
  receiving_detail: "Other viewers send you the stream and can see your IP address.",
  sharing_on_title: "You are sharing this stream.",
  sharing_on_detail: "Your device uploads it to other viewers, and they can see your IP address.",
  sharing_metered_title: "You are not uploading, because your connection is metered.",
  sharing_mobile_title: "You are not uploading, because that may use mobile data.",
  sharing_limited_title: "You have reached today’s upload limit.",
  sharing_off_title: "You are not sharing this stream.",
  sharing_off_detail: "It comes straight from the broadcaster, and other viewers are not given your IP address.",
  sharing_unavailable_title: "Your network does not allow sharing.",
  sharing_unavailable_detail: "Where it is possible, your device uploads the stream to other viewers, and they can see your IP address.",
  uploaded_today: "Uploaded today: {amount}",
  quota_detail: "You have sent your {amount}, so you no longer pass the stream on. You can keep watching.",
  play: "Play",
  pause: "Pause",
  pause_or_play: "Pause or play (Space)",
  position_live: "Live",
  position_behind: "{seconds} seconds behind live",
  quality_auto: "Automatic",
  rewind: "Back 10 seconds",
  forward: "Forward 10 seconds",
  mute: "Mute",
  back_to_live: "Back to live",
  quality: "Quality",
  details: "Details",
  full_screen: "Full screen",
  video_player: "Video player",
  live_broadcast: "Live broadcast",
  highest_quality: "Highest quality",
  position: "Position",
  volume: "Volume",
  layer_rates: "Layers and their total rates",
  none: "None",
  replay: "Watch the end again",
  watch_here: "Watch here",
  quota_title: "Upload quota reached.",
  ok: "OK",
  turn_sound_on: "Turn sound on",
  sharing_switch: "Share with other viewers",
  mobile_data_switch: "Upload on mobile data",
  daily_limit: "Daily limit",
  close: "Close",
  playing: "Playing",
  delay: "Delay, encoder to screen",
  skipped: "Skipped",
  received_over: "Received over",
  your_connection: "Your connection",
  downlink: "Downlink, estimated",
  uplink: "Uplink, estimated",
  downloading: "Downloading",
  uploading: "Uploading",
  uploaded_total: "Uploaded in this run",
  relayed_stripes: "Stripes relayed to others",
  parent: "Parent",
  layers: "Layers",
  hops: "Hops",
  lag: "Lag",
  summary: "{height}p · {delay} delay",
  played_layer: "Layer {layer} · {height}p",
};

/** @typedef {keyof TEXTS} TextId */

/** @type {{ json: string, texts: Record<TextId, string> }} */
let current = { json: "", texts: TEXTS };

/**
 * @param {string | undefined} id
 * @returns {id is TextId}
 */
export function isTextId(id = "") {
  return Object.hasOwn(TEXTS, id);
}

/**
 * @param {TextId} id
 * @param {Record<string, unknown>} values
 */
export function getText(id, values = {}) {
  return current.texts[id].replace(/{(\w+)}/g, (placeholder, name) =>
    Object.hasOwn(values, name) ? String(values[name]) : placeholder,
  );
}

/** Reads the page's replacements. It returns the same object for as long as they are unchanged. */
export function loadTexts() {
  const json = document.getElementById(REPLACEMENTS_ID)?.textContent ?? "";
  if (json !== current.json) current = { json, texts: { ...TEXTS, ...parseReplacements(json) } };
  return current.texts;
}

/**
 * Omits what is invalid, and logs the cause.
 * @param {string} json
 */
function parseReplacements(json) {
  try {
    const entries = Object.entries(JSON.parse(json.trim() || "{}")).filter(([id, text]) => {
      if (isTextId(id) && typeof text === "string") return true;
      const cause = isTextId(id) ? "must be a string" : "is not a key of player/texts.js";
      console.error(`#${REPLACEMENTS_ID}: “${id}” ${cause}`);
      return false;
    });
    return Object.fromEntries(entries);
  } catch (error) {
    console.error(`#${REPLACEMENTS_ID} is not a JSON object: ${error}`);
    return {};
  }
}

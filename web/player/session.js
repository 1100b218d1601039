// Runs a source: polls its status, and keeps its media playing. The media outlasts a peer.

import { HlsPlayback } from "./hls-playback.js";
import { isBufferManaged } from "./media-buffer.js";
import { PictureMonitor } from "./picture-monitor.js";
import { getPlayerState } from "./state.js";
import { TimeShift } from "./time-shift.js";
import { WebmPlayback } from "./webm-playback.js";

/** @import { Playback, PlaybackProblem, Source, Status, WebmSource } from "./source.js" */

const STATUS_INTERVAL_MS = 500;
const PICTURE_INTERVAL_MS = 250;
/** The minimum time between the starts of two media connections. */
const RECONNECT_INTERVAL_MS = 1000;

/** Dispatches `change` after each observation, and `status` after each status request. */
export class Session extends EventTarget {
  /** @type {Status} The last status received, which outlasts a viewer that exits at the end. */
  status = { phase: "joining" };
  /** @type {Error | null} Why the last status request failed. */
  failure = null;
  /** @type {PlaybackProblem} */
  #problem = null;
  /** @type {import("./picture-monitor.js").PictureState} */
  #picture = "none";
  /** @type {Playback} */
  #playback;
  #pictureMonitor;
  #video;
  #lifetime = new AbortController();
  /** @type {AbortController | null} */
  #connection = null;
  #connectedAtMs = -Infinity;
  /** When the connection opened, played, or had nothing to play. */
  #progressAtMs = 0;
  /** Aborts when the source is released. */
  #sourceLifetime = new AbortController();

  /**
   * @param {HTMLVideoElement} video
   * @param {Source} source
   */
  constructor(video, source) {
    super();
    const { signal } = this.#lifetime;
    const isWebm = "openMedia" in source;
    this.source = source;
    this.timeShift = new TimeShift(video, () => this.#playback.getSeekWindow(), signal);
    this.#video = video;
    this.#playback = isWebm
      ? new WebmPlayback(video, this.#createMediaProxy(), this.timeShift)
      : new HlsPlayback(video, source, this.timeShift);
    this.#pictureMonitor = new PictureMonitor(video, isWebm && !isBufferManaged());
    // It has its own timer, because a status request to a suspended viewer takes seconds to fail.
    const timer = setInterval(() => this.#checkPicture(), PICTURE_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    for (const eventType of ["play", "seeking"]) {
      video.addEventListener(eventType, () => this.#handleUserAction(eventType), { signal });
    }
    video.addEventListener("loadeddata", () => this.#checkPicture(), { signal });
    // The time in which the tab was frozen is no evidence of a stuck decoder.
    document.addEventListener("resume", () => (this.#progressAtMs = performance.now()), { signal });
    this.#pollStatus();
  }

  getState() {
    const { status, failure } = this;
    const mode = this.timeShift.getMode();
    return getPlayerState({
      status,
      failure,
      mode,
      problem: this.#problem,
      picture: this.#picture,
    });
  }

  /** Returns the time from the encoder to the screen in seconds, or `null` if it is unknown. */
  getDelaySeconds() {
    return this.#playback.getDelaySeconds(this.status);
  }

  isMediaSuspended() {
    return this.#playback.isSuspended();
  }

  hasSource() {
    return !this.#sourceLifetime.signal.aborted;
  }

  /** Closes the source, and keeps the media for another. */
  releaseSource() {
    if (!this.hasSource()) return;
    this.#sourceLifetime.abort();
    this.source.close();
    [this.status, this.failure, this.#problem] = [{ phase: "joining" }, null, null];
  }

  /**
   * Appends the media of `source` to the history, and returns whether that is possible.
   * @param {Source} source
   */
  attachSource(source) {
    if (!("openMedia" in source && "openMedia" in this.source)) return false;
    this.releaseSource();
    [this.source, this.#sourceLifetime] = [source, new AbortController()];
    this.#connectedAtMs = -Infinity;
    this.#pollStatus();
    return true;
  }

  close() {
    this.#lifetime.abort();
    this.#connection?.abort();
    this.releaseSource();
    this.#video.removeAttribute("src");
    this.#video.disableRemotePlayback = false;
    this.#video.load();
  }

  /** Returns a source that stands for whichever one is attached. */
  #createMediaProxy() {
    return {
      fetchStatus: () => this.source.fetchStatus(),
      openMedia: (/** @type {AbortSignal} */ signal) => this.#openMedia(signal),
      close: () => this.releaseSource(),
    };
  }

  /**
   * The release of the source ends the stream without `signal`, which would discard the history.
   * @param {AbortSignal} signal
   */
  #openMedia(signal) {
    const stream = new AbortController();
    for (const own of [signal, this.#sourceLifetime.signal]) {
      own.addEventListener("abort", () => stream.abort(own.reason), { signal: stream.signal });
    }
    return /** @type {WebmSource} */ (this.source).openMedia(stream.signal);
  }

  async #pollStatus() {
    const { signal } = this.#sourceLifetime;
    while (!signal.aborted) {
      const [result] = await Promise.allSettled([this.source.fetchStatus()]);
      if (signal.aborted) return;
      if (result.status === "fulfilled") [this.status, this.failure] = [result.value, null];
      else this.failure = result.reason instanceof Error ? result.reason : new Error(result.reason);
      this.#connectMedia();
      this.dispatchEvent(new Event("change"));
      this.dispatchEvent(new Event("status"));
      await new Promise((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS));
    }
  }

  /** Opens a media connection, unless there is one or the source has nothing to play. */
  async #connectMedia() {
    if (this.#connection) return;
    const isFinished = this.status.phase === "ended" && !this.#playback.hasRemainder();
    if (isFinished) return this.#playback.finishMedia();
    if (this.failure || performance.now() - this.#connectedAtMs < RECONNECT_INTERVAL_MS) return;
    const { signal } = this.#sourceLifetime;
    this.#connection = new AbortController();
    this.#connectedAtMs = this.#progressAtMs = performance.now();
    this.#problem = await this.#playback.playMedia(this.#connection.signal).catch((error) => {
      if (!signal.aborted) console.warn("playback failed:", error);
      return null;
    });
    this.#connection.abort();
    this.#connection = null;
  }

  /** @param {string} eventType */
  #handleUserAction(eventType) {
    // A live seek is the player's own, and a `play` without media starts a new connection.
    const hasMedia = this.#video.readyState > HTMLMediaElement.HAVE_NOTHING;
    if (eventType === "play" ? !hasMedia : this.timeShift.isLive) return;
    this.#pictureMonitor.restartTimeouts();
    this.#checkPicture();
  }

  /** Also replaces a connection that is open but does not play, as after a decoder has stopped. */
  #checkPicture() {
    this.#picture = this.#pictureMonitor.samplePicture();
    if (this.#picture === "moving") this.#problem = null;
    const { phase, played_layer_count: layerCount = Number(phase === "live") } = this.status;
    const isPictureDue = !this.failure && layerCount > 0 && this.timeShift.getMode() !== "paused";
    const nowMs = performance.now();
    const advancedAtMs = isPictureDue ? this.#pictureMonitor.advancedAtMs : nowMs;
    this.#progressAtMs = Math.max(this.#progressAtMs, advancedAtMs);
    const { stuckTimeoutMs } = this.#playback;
    if (nowMs - this.#progressAtMs >= stuckTimeoutMs) {
      this.#playback.discardMedia();
      this.#connection?.abort(new Error(`no picture for ${stuckTimeoutMs} ms`));
    }
    this.dispatchEvent(new Event("change"));
  }
}

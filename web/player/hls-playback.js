// Plays an HLS playlist through hls.js if the page names that library, and otherwise natively.

import { waitForEvent } from "./events.js";
import { importHlsLibrary } from "./module-import.js";

/** @import { Playback, PlaybackProblem } from "./source.js" */

export function hasNativeHlsPlayer() {
  return document.createElement("video").canPlayType("application/vnd.apple.mpegurl") !== "";
}

/** @implements {Playback} */
export class HlsPlayback {
  /** It exceeds the download of the first segments on a slow link. */
  stuckTimeoutMs = 12_000;
  #video;
  #source;
  #timeShift;
  /** @type {import("hls.js").default | null} */
  #library = null;
  /** @type {{ unixMs: number, isPaused: boolean } | null} Where the next connection continues. */
  #resumePoint = null;

  /**
   * @param {HTMLVideoElement} video
   * @param {import("./hls-source.js").HlsSource} source
   * @param {import("./time-shift.js").TimeShift} timeShift
   */
  constructor(video, source, timeShift) {
    this.#video = video;
    this.#source = source;
    this.#timeShift = timeShift;
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<PlaybackProblem>}
   */
  async playMedia(signal) {
    const { phase, libraryUrl } = this.#source;
    if (phase !== "live" && phase !== "ended") return null;
    if (libraryUrl && globalThis.MediaSource) return this.#playWithLibrary(libraryUrl, signal);
    if (!hasNativeHlsPlayer()) return "unsupported";
    // Without CORS, a canvas cannot read the frames of another site.
    this.#video.crossOrigin = "anonymous";
    this.#video.src = this.#source.getPlaylistUrl().href;
    this.#timeShift.returnToLive();
    await waitForEvent(this.#video, "error", signal);
    throw new Error(`the HLS player failed: ${this.#video.error?.message}`);
  }

  getSeekWindow() {
    const { seekable } = this.#video;
    if (seekable.length === 0) return null;
    const [start, end] = [seekable.start(0), seekable.end(seekable.length - 1)];
    if (end === start || !Number.isFinite(end)) return null;
    return { start, end, live: this.#library?.liveSyncPosition ?? end };
  }

  /** It compares the playlist's dates with this device's clock, so an implausible result is dropped. */
  getDelaySeconds() {
    const playingAtMs = this.#library?.playingDate?.getTime();
    const seconds = playingAtMs ? (Date.now() - playingAtMs) / 1000 : 0;
    return seconds > 0 && seconds < 600 ? seconds : null;
  }

  /** The HLS player paces its own requests. */
  isSuspended() {
    return false;
  }

  /** Every connection starts with a new decoder. */
  discardMedia() {}

  /** The playlist marks its own end. */
  finishMedia() {}

  /** A failed connection has discarded the media after a paused or rewound position. */
  hasRemainder() {
    return this.#resumePoint !== null && !this.#timeShift.isLive;
  }

  /**
   * @param {URL} libraryUrl
   * @param {AbortSignal} signal
   * @returns {Promise<PlaybackProblem>}
   */
  async #playWithLibrary(libraryUrl, signal) {
    const { default: Hls } = await importHlsLibrary(libraryUrl);
    signal.throwIfAborted();
    if (!Hls.isSupported()) return "unsupported";
    // The playlist holds the history, so little of it stays in memory.
    const library = new Hls({
      liveDurationInfinity: true,
      backBufferLength: 30,
      capLevelToPlayerSize: true,
      xhrSetup: (request, url) => request.open("GET", this.#source.renewToken(url)),
    });
    this.#library = library;
    try {
      library.loadSource(this.#source.getPlaylistUrl().href);
      library.attachMedia(this.#video);
      if (this.#timeShift.isLive || !this.#resumePoint) this.#timeShift.returnToLive();
      this.#video.addEventListener("canplay", () => this.#restorePosition(), {
        once: true,
        signal,
      });
      return await new Promise((_, reject) => {
        signal.addEventListener("abort", () => reject(signal.reason));
        library.on(Hls.Events.ERROR, (_, { fatal, error }) => fatal && reject(error));
      });
    } finally {
      this.#savePosition();
      this.#library = null;
      library.destroy();
    }
  }

  /** Returns the Unix time of media time 0, which differs between connections. */
  #getTimeOriginMs() {
    const fragment = this.#library?.latestLevelDetails?.fragments[0];
    return fragment?.programDateTime ? fragment.programDateTime - 1000 * fragment.start : null;
  }

  #savePosition() {
    const originMs = this.#getTimeOriginMs();
    // The end of the media also pauses the video element, which the next broadcast must not inherit.
    if (originMs === null || this.#timeShift.isLive || this.#video.ended) return;
    const { currentTime, paused } = this.#video;
    this.#resumePoint ??= { unixMs: originMs + 1000 * currentTime, isPaused: paused };
  }

  #restorePosition() {
    const [point, originMs] = [this.#resumePoint, this.#getTimeOriginMs()];
    this.#resumePoint = null;
    if (!point || originMs === null || this.#timeShift.isLive) return;
    const start = this.getSeekWindow()?.start ?? 0;
    this.#video.currentTime = Math.max(start, (point.unixMs - originMs) / 1000);
    if (!point.isPaused) this.#timeShift.setPaused(false);
  }
}

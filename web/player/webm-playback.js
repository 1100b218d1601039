// Plays a source's WebM or MP4 stream, while live at a steady distance from the newest chunk.

import { ArrivalLog } from "./arrival-log.js";
import { CHUNK_S, DelayController } from "./delay-controller.js";
import {
  detectFormat,
  isFormatSupported,
  isMp4Supported,
  isWebmSupported,
  MediaBuffer,
} from "./media-buffer.js";

/** @import { Playback, PlaybackProblem, WebmSource } from "./source.js" */

/** A browser can report the end of a complete chunk up to one frame early. */
const END_TOLERANCE_S = 0.05;

/** @implements {Playback} */
export class WebmPlayback {
  /** It exceeds a keyframe interval. */
  stuckTimeoutMs = 5000;
  #video;
  #source;
  #timeShift;
  #controller = new DelayController();
  #arrivals = new ArrivalLog();
  /** @type {MediaBuffer | null} */
  #buffer = null;
  /** Whether the next connection continues `#buffer`, which keeps the history and a pause. */
  #isBufferReusable = false;
  #hasStoppedAppending = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {WebmSource} source
   * @param {import("./time-shift.js").TimeShift} timeShift
   */
  constructor(video, source, timeShift) {
    this.#video = video;
    this.#source = source;
    this.#timeShift = timeShift;
    // Chromium's pitch correction clicks at each change of the playback rate.
    video.preservesPitch = false;
  }

  /**
   * The three terms follow a chunk's last picture: to its publication, its playout and its display.
   * @param {import("./source.js").Status} status
   */
  getDelaySeconds({ ingest_delay_ms: ingestMs, playout_delay_ms: playoutMs }) {
    if (playoutMs === undefined) return null;
    const ageSeconds = this.#timeShift.isLive
      ? this.#controller.bufferSeconds
      : this.#arrivals.getAge(Date.now() / 1000, this.#video.currentTime);
    return ageSeconds === null ? null : ((ingestMs ?? 0) + playoutMs) / 1000 + ageSeconds;
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<PlaybackProblem>}
   */
  async playMedia(signal) {
    if (!isWebmSupported() && !isMp4Supported()) return "unsupported";
    if (this.isSuspended()) return null;
    this.#hasStoppedAppending = false;
    const reader = (await this.#source.openMedia(signal))?.getReader();
    if (!reader) return "no_video";
    // The previous picture stays on screen until there is a new one.
    let part = await reader.read();
    while (part.value?.length === 0) part = await reader.read();
    if (part.done) return null;
    const format = detectFormat(part.value);
    if (!isFormatSupported(format)) return "unsupported";
    const buffer = await this.#prepareBuffer(format, signal);
    this.#controller.startConnection(format.decodeSeconds);
    this.#video.addEventListener("waiting", () => this.#handleWaiting(), { signal });
    this.#video.addEventListener("playing", () => this.#controller.recordResumption(), { signal });
    const streamStart = buffer.getStreamStart();
    this.#arrivals.startStream(streamStart);
    let chunkCount = 0;
    for (; !part.done; part = await reader.read()) {
      await buffer.appendBytes(part.value, signal).catch((error) => {
        this.discardMedia();
        throw error;
      });
      this.#leaveRemovedMedia();
      // An earlier stop would leave a gap in what a paused or rewound user can still watch.
      this.#hasStoppedAppending = buffer.isSaturated() && buffer.isOldest(this.#video.currentTime);
      if (this.isSuspended()) return null;
      // A chunk can arrive in several parts, and only its last one shows the buffer.
      const seconds = (buffer.getRange()?.end ?? 0) - streamStart + END_TOLERANCE_S;
      if (Math.floor(seconds / CHUNK_S) > chunkCount) this.#holdDelay();
      chunkCount = Math.floor(seconds / CHUNK_S);
    }
    return null;
  }

  isSuspended() {
    const isWaiting = this.#hasStoppedAppending && this.#isBufferReusable;
    return isWaiting && !this.#timeShift.isLive && !!this.#buffer?.isSaturated();
  }

  getSeekWindow() {
    const range = this.#buffer?.getRange();
    if (!range) return null;
    return { ...range, live: Math.max(range.start, range.end - this.#controller.getTarget()) };
  }

  discardMedia() {
    this.#isBufferReusable = false;
  }

  hasRemainder() {
    return false;
  }

  finishMedia() {
    this.discardMedia();
    this.#buffer?.endStream();
    this.#video.playbackRate = 1;
  }

  /**
   * @param {import("./media-buffer.js").StreamFormat} format
   * @param {AbortSignal} signal
   */
  async #prepareBuffer(format, signal) {
    if (this.#buffer?.format === format && this.#isBufferReusable && !this.#video.error) {
      this.#buffer.startStream(this.#video.currentTime);
    } else {
      this.#buffer = await MediaBuffer.attachBuffer(this.#video, format, signal);
      this.#buffer.addChangeListener(() => this.#leaveRemovedMedia());
      this.#isBufferReusable = true;
      this.#arrivals = new ArrivalLog();
      this.#timeShift.returnToLive();
    }
    return this.#buffer;
  }

  #leaveRemovedMedia() {
    if (this.#buffer?.hasRemoved(this.#video.currentTime)) this.#timeShift.leaveRemovedMedia();
  }

  #handleWaiting() {
    if (!this.#video.seeking && this.#video.played.length > 0 && this.#timeShift.isLive) {
      this.#controller.recordStall(performance.now() / 1000);
    }
  }

  #holdDelay() {
    const video = this.#video;
    const seekWindow = this.getSeekWindow();
    if (!seekWindow) return;
    this.#controller.recordAppend(performance.now() / 1000, seekWindow.end);
    // Unlike `performance.now()`, this clock includes a system sleep.
    this.#arrivals.recordAppend(Date.now() / 1000, seekWindow.end);
    this.#arrivals.removeEntries(seekWindow.start, video.currentTime);
    if (!this.#timeShift.isLive || video.paused || video.seeking) return;
    const { rate, mustSeek } = this.#controller.chooseCorrection(
      seekWindow.end - video.currentTime,
    );
    if (mustSeek || video.currentTime < seekWindow.start) video.currentTime = seekWindow.live;
    video.playbackRate = rate;
  }
}

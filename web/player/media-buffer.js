// A Media Source Extensions buffer that holds a bounded history of the stream.

import { waitForEvent } from "./events.js";

const STREAM_TYPE = 'video/webm; codecs="vp9,opus"';
/** How far the user can rewind, if the browser's own memory limit allows it. */
const HISTORY_S = 90;
/** Removal extends to the next keyframe, so it stays this far before the history. */
const REMOVAL_MARGIN_S = 4;

/**
 * An iPhone has only `ManagedMediaSource`, which excludes AirPlay and may evict any media.
 * @returns {typeof MediaSource | undefined}
 */
function getSourceClass() {
  return globalThis.MediaSource ?? Reflect.get(globalThis, "ManagedMediaSource");
}

export function isBufferManaged() {
  return getSourceClass() !== globalThis.MediaSource;
}

export function isWebmSupported() {
  return getSourceClass()?.isTypeSupported(STREAM_TYPE) ?? false;
}

export class MediaBuffer {
  #source;
  #buffer;

  /**
   * Replaces the media of `video` with an empty buffer.
   * @param {HTMLVideoElement} video
   * @param {AbortSignal} signal
   */
  static async attachBuffer(video, signal) {
    const source = new /** @type {typeof MediaSource} */ (getSourceClass())();
    // WebKit opens a managed source only if remote playback is disabled or has a URL of its own.
    video.disableRemotePlayback = isBufferManaged();
    const url = URL.createObjectURL(source);
    video.src = url;
    await waitForEvent(source, "sourceopen", signal).finally(() => URL.revokeObjectURL(url));
    return new MediaBuffer(source);
  }

  /** @param {MediaSource} source */
  constructor(source) {
    this.#source = source;
    this.#buffer = source.addSourceBuffer(STREAM_TYPE);
  }

  /** Returns the media times of the history, or `null` if it is empty. */
  getRange() {
    if (this.#source.readyState === "closed") return null;
    const { buffered } = this.#buffer;
    if (buffered.length === 0) return null;
    const end = buffered.end(buffered.length - 1);
    return { start: Math.max(buffered.start(buffered.length - 1), end - HISTORY_S), end };
  }

  /** @param {number} mediaTime */
  hasRemoved(mediaTime) {
    if (this.#source.readyState === "closed") return false;
    const { buffered } = this.#buffer;
    return buffered.length > 0 && mediaTime < buffered.start(buffered.length - 1);
  }

  /** Returns whether a managed source has signalled that it has enough media for now. */
  isSaturated() {
    return this.#source.readyState === "open" && Reflect.get(this.#source, "streaming") === false;
  }

  /**
   * Returns whether further appends would remove the media at `mediaTime`.
   * @param {number} mediaTime
   */
  isOldest(mediaTime) {
    return (this.getRange()?.end ?? 0) - mediaTime >= HISTORY_S - REMOVAL_MARGIN_S;
  }

  /** @param {() => void} listener Is called whenever a managed buffer's ranges have changed. */
  addChangeListener(listener) {
    this.#buffer.addEventListener("bufferedchange", listener);
  }

  /** Returns the media time of the current WebM stream's time 0. */
  getStreamStart() {
    return this.#buffer.timestampOffset;
  }

  /**
   * Prepares for another WebM stream, whose time 0 follows the buffered media.
   * @param {number} position The playback position, at which it starts if all media was evicted.
   */
  startStream(position) {
    this.#buffer.abort();
    this.#buffer.timestampOffset = this.getRange()?.end ?? position;
  }

  /**
   * Appends `bytes`, and removes the oldest media, whatever the playback position is.
   * @param {Uint8Array} bytes
   * @param {AbortSignal} signal
   * @returns {Promise<void>}
   */
  async appendBytes(bytes, signal) {
    const range = this.getRange();
    if (range && this.#buffer.buffered.start(0) < range.start - 2 * REMOVAL_MARGIN_S) {
      await this.#removeBefore(range.start - REMOVAL_MARGIN_S, signal);
    }
    try {
      this.#buffer.appendBuffer(/** @type {Uint8Array<ArrayBuffer>} */ (bytes));
    } catch (error) {
      // A browser at its memory limit evicts only played media, of which a pause leaves none.
      const isFull = error instanceof DOMException && error.name === "QuotaExceededError";
      if (!isFull || !range || range.end - range.start < 2 * REMOVAL_MARGIN_S) throw error;
      await this.#removeBefore(range.start + REMOVAL_MARGIN_S, signal);
      return this.appendBytes(bytes, signal);
    }
    await waitForEvent(this.#buffer, "updateend", signal);
  }

  endStream() {
    if (this.#source.readyState !== "open") return;
    this.#buffer.abort();
    this.#source.endOfStream();
  }

  /**
   * @param {number} mediaTime
   * @param {AbortSignal} signal
   */
  #removeBefore(mediaTime, signal) {
    this.#buffer.remove(0, mediaTime);
    return waitForEvent(this.#buffer, "updateend", signal);
  }
}

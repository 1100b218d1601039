// A Media Source Extensions buffer that holds a bounded history of the stream.

import { CHUNK_S } from "./delay-controller.js";
import { waitForEvent } from "./events.js";

/**
 * @typedef {object} StreamFormat
 * @property {string} type The media type, with its codecs.
 * @property {number} startSeconds The timestamp of a stream's first picture.
 * @property {number} decodeSeconds The media that the codecs need beyond the browser's read-ahead.
 */

/** @type {StreamFormat} */
const WEBM = { type: 'video/webm; codecs="vp9,opus"', startSeconds: 0, decodeSeconds: 0 };
/** @type {StreamFormat} High profile at level 3.2, and AAC-LC. A decoder holds back two frames. */
const MP4 = {
  type: 'video/mp4; codecs="avc1.640020,mp4a.40.2"',
  startSeconds: CHUNK_S,
  decodeSeconds: 0.08,
};
/** The first byte of WebM. MP4 starts with the high byte of a short length. */
const WEBM_FIRST_BYTE = 0x1a;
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

/** @param {StreamFormat} format */
export function isFormatSupported(format) {
  return getSourceClass()?.isTypeSupported(format.type) ?? false;
}

export function isWebmSupported() {
  return isFormatSupported(WEBM);
}

export function isMp4Supported() {
  return isFormatSupported(MP4);
}

/** @param {Uint8Array} bytes The start of a stream. */
export function detectFormat(bytes) {
  return bytes[0] === WEBM_FIRST_BYTE ? WEBM : MP4;
}

export class MediaBuffer {
  #source;
  #buffer;

  /**
   * Replaces the media of `video` with an empty buffer.
   * @param {HTMLVideoElement} video
   * @param {StreamFormat} format
   * @param {AbortSignal} signal
   */
  static async attachBuffer(video, format, signal) {
    const source = new /** @type {typeof MediaSource} */ (getSourceClass())();
    // WebKit opens a managed source only if remote playback is disabled or has a URL of its own.
    video.disableRemotePlayback = isBufferManaged();
    const url = URL.createObjectURL(source);
    video.src = url;
    await waitForEvent(source, "sourceopen", signal).finally(() => URL.revokeObjectURL(url));
    return new MediaBuffer(source, format);
  }

  /**
   * @param {MediaSource} source
   * @param {StreamFormat} format
   */
  constructor(source, format) {
    this.format = format;
    this.#source = source;
    this.#buffer = source.addSourceBuffer(format.type);
  }

  /** Returns the media times of the history, or `null` if it is empty. */
  getRange() {
    if (this.#source.readyState === "closed") return null;
    const { buffered } = this.#buffer;
    if (buffered.length === 0) return null;
    const end = this.#findChunkEnd(buffered.end(buffered.length - 1));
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

  /** Returns the media time of the current stream's first picture. */
  getStreamStart() {
    return this.#buffer.timestampOffset + this.format.startSeconds;
  }

  /**
   * Prepares for another stream, whose first picture follows the buffered media.
   * @param {number} position The playback position, at which it starts if all media was evicted.
   */
  startStream(position) {
    this.#buffer.abort();
    this.#buffer.timestampOffset = (this.getRange()?.end ?? position) - this.format.startSeconds;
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
   * The AAC frames of a chunk end 43 to 64 ms before its pictures, and so does the buffered range.
   * @param {number} bufferedEnd
   */
  #findChunkEnd(bufferedEnd) {
    if (this.format !== MP4) return bufferedEnd;
    const start = this.getStreamStart();
    return start + Math.round((bufferedEnd - start) / CHUNK_S) * CHUNK_S;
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

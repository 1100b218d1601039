// Plays /live.webm through Media Source Extensions, at a steady distance from the newest chunk.

const STREAM_TYPE = 'video/webm; codecs="vp9,opus"';
/** The media time to keep ahead of the playback position, measured just after an append. */
const TARGET_BUFFER_S = 0.6;
/** The playback rate changes once the buffer is this far from its target. */
const BUFFER_TOLERANCE_S = 0.2;
const RATE_CORRECTION = 0.04;
/** Above this buffer, as after a pause, playback seeks to the target instead of catching up. */
const MAX_BUFFER_S = 1.6;
/** Below this buffer, as after a skip, playback pauses once to refill instead of stuttering. */
const MIN_BUFFER_S = 0.28;
/** The range of buffers at which paused playback resumes without a seek. */
const [RESUME_BUFFER_S, MAX_START_BUFFER_S] = [0.5, 0.8];
/** Played media is removed once there is twice this much. It must exceed the keyframe interval. */
const KEPT_HISTORY_S = 15;
const RECONNECT_DELAY_MS = 1000;
/** A connection that yields no picture for this long is replaced. It exceeds a keyframe interval. */
const STUCK_TIMEOUT_MS = 5000;

/** @typedef {"unsupported" | "no_video" | null} StreamProblem */

export class LiveStream {
  /** @type {StreamProblem} */
  problem = null;
  /** The smoothed media time ahead of the playback position, in seconds. */
  bufferSeconds = TARGET_BUFFER_S;
  #video;
  #connection = new AbortController();
  /** When the connection opened, played, or had nothing to play. */
  #progressAtMs = 0;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /**
   * Plays until the page closes, and reconnects after each failure.
   * @param {() => boolean} isAvailable Whether the viewer can be expected to serve a stream.
   */
  async playStream(isAvailable) {
    if (!globalThis.MediaSource?.isTypeSupported(STREAM_TYPE)) {
      this.problem = "unsupported";
      return;
    }
    for (;;) {
      if (isAvailable()) {
        this.#connection = new AbortController();
        this.#progressAtMs = performance.now();
        await this.#playConnection(this.#connection.signal).catch((error) =>
          console.warn("playback failed:", error),
        );
        this.#connection.abort();
      }
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  }

  /**
   * Replaces a connection that is open but does not play, as after a decoder has stopped.
   * @param {number} progressAtMs The last time at which the picture advanced or the viewer had no
   * chunk to play, by `performance.now()`.
   */
  reconnectIfStuck(progressAtMs) {
    this.#progressAtMs = Math.max(this.#progressAtMs, progressAtMs);
    if (performance.now() - this.#progressAtMs < STUCK_TIMEOUT_MS) return;
    this.#connection.abort(new Error(`no picture for ${STUCK_TIMEOUT_MS} ms`));
  }

  /** @param {AbortSignal} signal */
  async #playConnection(signal) {
    const response = await fetch("./live.webm", { signal });
    this.problem = response.status === 415 ? "no_video" : null;
    if (!response.ok || !response.body) return;
    const reader = response.body.getReader();
    // The previous picture stays on screen until there is a new one.
    let part = await reader.read();
    if (part.done) return;
    const source = await this.#attachSource(signal);
    const buffer = source.addSourceBuffer(STREAM_TYPE);
    for (; !part.done; part = await reader.read()) {
      buffer.appendBuffer(part.value);
      await waitForEvent(buffer, "updateend", signal);
      this.#holdDelay(buffer.buffered);
      await this.#removeHistory(buffer, signal);
    }
    source.endOfStream();
    if (this.#video.paused) this.#startPlayback();
  }

  /** @param {AbortSignal} signal */
  async #attachSource(signal) {
    const source = new MediaSource();
    const url = URL.createObjectURL(source);
    this.#video.src = url;
    await waitForEvent(source, "sourceopen", signal).finally(() => URL.revokeObjectURL(url));
    return source;
  }

  /** @param {TimeRanges} ranges The buffered media. */
  #holdDelay(ranges) {
    const video = this.#video;
    if (ranges.length === 0 || video.seeking) return;
    const [start, end] = [ranges.start(ranges.length - 1), ranges.end(ranges.length - 1)];
    const aheadSeconds = end - Math.max(video.currentTime, start);
    if (aheadSeconds < (video.paused ? RESUME_BUFFER_S : MIN_BUFFER_S)) {
      video.pause();
      return;
    }
    const mustSeek =
      aheadSeconds > (video.paused ? MAX_START_BUFFER_S : MAX_BUFFER_S) ||
      video.currentTime < start;
    if (mustSeek) video.currentTime = Math.max(start, end - TARGET_BUFFER_S);
    if (mustSeek || video.paused) this.bufferSeconds = TARGET_BUFFER_S;
    if (video.paused) this.#startPlayback();
    if (mustSeek) return;

    this.bufferSeconds += 0.2 * (aheadSeconds - this.bufferSeconds);
    const error = this.bufferSeconds - TARGET_BUFFER_S;
    if (Math.abs(error) > BUFFER_TOLERANCE_S) {
      video.playbackRate = 1 + Math.sign(error) * RATE_CORRECTION;
    } else if (Math.sign(error) !== Math.sign(video.playbackRate - 1)) {
      video.playbackRate = 1;
    }
  }

  /** Browsers refuse to start with sound before the user has interacted with the page. */
  #startPlayback() {
    const video = this.#video;
    video.play().catch((error) => {
      if (error.name !== "NotAllowedError" || video.muted) return;
      video.muted = true;
      video.dispatchEvent(new Event("soundblocked"));
      this.#startPlayback();
    });
  }

  /**
   * @param {SourceBuffer} buffer
   * @param {AbortSignal} signal
   */
  async #removeHistory(buffer, signal) {
    const removalEnd = this.#video.currentTime - KEPT_HISTORY_S;
    if (buffer.buffered.length > 0 && buffer.buffered.start(0) < removalEnd - KEPT_HISTORY_S) {
      buffer.remove(0, removalEnd);
      await waitForEvent(buffer, "updateend", signal);
    }
  }
}

/**
 * @param {EventTarget} target
 * @param {string} eventType
 * @param {AbortSignal} signal Rejects the promise.
 */
function waitForEvent(target, eventType, signal) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const rejectWait = () => reject(signal.reason);
    const resolveWait = () => resolve(signal.removeEventListener("abort", rejectWait));
    signal.addEventListener("abort", rejectWait, { once: true });
    target.addEventListener(eventType, resolveWait, { once: true });
  });
}

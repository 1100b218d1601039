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

/** @typedef {"unsupported" | "no_video" | null} StreamProblem */

export class LiveStream {
  /** @type {StreamProblem} */
  problem = null;
  /** The smoothed media time ahead of the playback position, in seconds. */
  bufferSeconds = TARGET_BUFFER_S;
  #video;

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
        await this.#playConnection().catch((error) => console.warn("playback failed:", error));
      }
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  }

  async #playConnection() {
    const response = await fetch("./live.webm");
    this.problem = response.status === 415 ? "no_video" : null;
    if (!response.ok || !response.body) return;
    const reader = response.body.getReader();
    try {
      // The previous picture stays on screen until there is a new one.
      let part = await reader.read();
      if (part.done) return;
      const source = await this.#attachSource();
      const buffer = source.addSourceBuffer(STREAM_TYPE);
      for (; !part.done; part = await reader.read()) {
        buffer.appendBuffer(part.value);
        await waitForEvent(buffer, "updateend");
        this.#holdDelay(buffer.buffered);
        await this.#removeHistory(buffer);
      }
      source.endOfStream();
      if (this.#video.paused) this.#startPlayback();
    } finally {
      await reader.cancel();
    }
  }

  async #attachSource() {
    const source = new MediaSource();
    const url = URL.createObjectURL(source);
    this.#video.src = url;
    await waitForEvent(source, "sourceopen");
    URL.revokeObjectURL(url);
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

  /** @param {SourceBuffer} buffer */
  async #removeHistory(buffer) {
    const removalEnd = this.#video.currentTime - KEPT_HISTORY_S;
    if (buffer.buffered.length > 0 && buffer.buffered.start(0) < removalEnd - KEPT_HISTORY_S) {
      buffer.remove(0, removalEnd);
      await waitForEvent(buffer, "updateend");
    }
  }
}

/**
 * @param {EventTarget} target
 * @param {string} eventType
 */
function waitForEvent(target, eventType) {
  return new Promise((resolve) => target.addEventListener(eventType, resolve, { once: true }));
}

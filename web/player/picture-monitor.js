// Observes whether the video element shows new pictures, whatever the viewer reports.

/** Playback that has not advanced for this long is frozen. A refill of the buffer takes less. */
const FREEZE_TIMEOUT_MS = 1000;
/** Frames that have looked the same for this long are a still picture. */
const STILL_TIMEOUT_MS = 3000;
const [THUMBNAIL_WIDTH, THUMBNAIL_HEIGHT] = [48, 27];
/** The largest change of a thumbnail's colour value that counts as coding noise, of 255. */
const MAX_NOISE = 12;

/**
 * `none` precedes the first picture. `frozen` means that no frames are played, and `still` that
 * equal frames are.
 * @typedef {"none" | "frozen" | "still" | "moving"} PictureState
 */

export class PictureMonitor {
  /** When playback last advanced, on the clock of `performance.now()`. */
  advancedAtMs = -Infinity;
  #changedAtMs = -Infinity;
  #position = { mediaTime: 0, frameCount: 0 };
  /** @type {Uint8ClampedArray} The thumbnail at `#changedAtMs`. */
  #thumbnail = new Uint8ClampedArray(4 * THUMBNAIL_WIDTH * THUMBNAIL_HEIGHT);
  #context;
  #video;
  #countsFrames;
  /** Whether the canvas is known to receive the frames. A TV may draw them in black. */
  #canReadFrames;

  /**
   * @param {HTMLVideoElement} video
   * @param {boolean} exposesFrames An iPhone, or a platform that plays HLS, need not count its frames
   * or expose them to a canvas. If false, the frames are compared only after one that is not black.
   */
  constructor(video, exposesFrames) {
    this.#video = video;
    this.#countsFrames = this.#canReadFrames = exposesFrames;
    const canvas = document.createElement("canvas");
    [canvas.width, canvas.height] = [THUMBNAIL_WIDTH, THUMBNAIL_HEIGHT];
    // Scaling on the GPU avoids copying each whole frame to memory.
    const context = canvas.getContext("2d", { willReadFrequently: false });
    if (!context) throw new Error("the browser has no 2D canvas");
    context.imageSmoothingQuality = "high";
    this.#context = context;
  }

  /**
   * Call it at least twice a second.
   * @returns {PictureState}
   */
  samplePicture() {
    const nowMs = performance.now();
    // A hidden page plays the sound without decoding the video.
    const { hidden: isHidden } = document;
    if (this.#samplePosition(this.#countsFrames && !isHidden)) {
      this.advancedAtMs = nowMs;
      if (isHidden || this.#sampleThumbnail()) this.#changedAtMs = nowMs;
    }
    if (this.advancedAtMs === -Infinity) return "none";
    if (nowMs - this.advancedAtMs >= FREEZE_TIMEOUT_MS) return "frozen";
    return nowMs - this.#changedAtMs >= STILL_TIMEOUT_MS ? "still" : "moving";
  }

  /** Gives playback that the user has resumed or moved the full timeouts to advance. */
  restartTimeouts() {
    this.advancedAtMs = this.#changedAtMs = performance.now();
  }

  /**
   * Returns whether playback has advanced since the previous call.
   * @param {boolean} hasFrames Whether an advance includes a new frame.
   */
  #samplePosition(hasFrames) {
    const video = this.#video;
    const quality = video.getVideoPlaybackQuality();
    const previous = this.#position;
    const frameCount = quality.totalVideoFrames - quality.droppedVideoFrames;
    this.#position = { mediaTime: video.currentTime, frameCount };
    const hasNewFrame = !hasFrames || frameCount > previous.frameCount;
    return !video.paused && video.currentTime !== previous.mediaTime && hasNewFrame;
  }

  /** Returns whether the picture may differ from the stored thumbnail, and then replaces that. */
  #sampleThumbnail() {
    const data = this.#readThumbnail();
    if (!data) return true;
    this.#canReadFrames ||= data.some((value, index) => index % 4 < 3 && value > MAX_NOISE);
    if (!this.#canReadFrames) return true;
    const hasChanged = data.some(
      (value, index) => Math.abs(value - this.#thumbnail[index]) > MAX_NOISE,
    );
    if (hasChanged) this.#thumbnail = data;
    return hasChanged;
  }

  /** Returns `null` if the platform withholds the frames. */
  #readThumbnail() {
    try {
      this.#context.drawImage(this.#video, 0, 0, THUMBNAIL_WIDTH, THUMBNAIL_HEIGHT);
      return this.#context.getImageData(0, 0, THUMBNAIL_WIDTH, THUMBNAIL_HEIGHT).data;
    } catch {
      return null;
    }
  }
}

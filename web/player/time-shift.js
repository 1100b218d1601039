// The user's position in the broadcast: live, paused or rewound.

/** Playback within this many seconds of the live position becomes live. */
const LIVE_MARGIN_S = 0.5;

export class TimeShift {
  /** Whether playback follows the newest media. */
  isLive = true;
  #video;
  /** It follows the element's events, which come after a pause by the browser and its `freeze`. */
  #isPlaying = false;
  /** @type {"live" | "rewound" | null} The playback that the browser has paused. */
  #suspendedMode = null;

  /**
   * @param {HTMLVideoElement} video
   * @param {() => import("./source.js").SeekWindow | null} getSeekWindow
   * @param {AbortSignal} signal Removes the event listeners.
   */
  constructor(video, getSeekWindow, signal) {
    this.#video = video;
    this.getSeekWindow = getSeekWindow;
    // A headset, a lock screen or picture-in-picture also pauses and resumes the video element.
    video.addEventListener("pause", () => this.#handlePause(), { signal });
    video.addEventListener("play", () => this.#handlePlay(), { signal });
    video.addEventListener("timeupdate", () => this.#detectLivePosition(), { signal });
    // Chromium pauses the media of a tab that it freezes.
    document.addEventListener("freeze", () => this.#recordSuspension(), { signal });
    document.addEventListener("resume", () => this.#resumePlayback(), { signal });
    const handleVisibility = () => document.hidden || this.#resumePlayback();
    document.addEventListener("visibilitychange", handleVisibility, { signal });
  }

  /** @returns {"live" | "paused" | "rewound" | "finished"} */
  getMode() {
    const video = this.#video;
    if (video.ended) return "finished";
    if (video.paused && video.readyState > video.HAVE_NOTHING && !video.error) return "paused";
    return this.isLive ? "live" : "rewound";
  }

  /** Returns the distance from the live position, in seconds. */
  getShiftSeconds() {
    const live = this.getSeekWindow()?.live ?? 0;
    return this.isLive ? 0 : Math.max(0, live - this.#video.currentTime);
  }

  /** @param {boolean} isPaused */
  setPaused(isPaused) {
    [this.#isPlaying, this.#suspendedMode] = [!isPaused, null];
    if (isPaused) this.#video.pause();
    else this.#startPlayback();
  }

  /** @param {number} shiftSeconds The distance from the live position, limited to the history. */
  seekToShift(shiftSeconds) {
    const seekWindow = this.getSeekWindow();
    if (!seekWindow) return;
    if (shiftSeconds < LIVE_MARGIN_S) return this.returnToLive();
    const wasFinished = this.#video.ended;
    this.isLive = false;
    this.#video.playbackRate = 1;
    this.#video.currentTime = Math.max(seekWindow.start, seekWindow.live - shiftSeconds);
    if (wasFinished) this.#startPlayback();
  }

  returnToLive() {
    if (this.#video.ended) return;
    const seekWindow = this.getSeekWindow();
    if (seekWindow && !this.isLive) this.#video.currentTime = seekWindow.live;
    // Chromium's own HLS player cannot seek in a live playlist, and starts at its end.
    else if (!this.isLive && this.#video.src.startsWith("http")) this.#video.load();
    this.isLive = true;
    this.#startPlayback();
  }

  /** Continues rewound playback at the oldest media, if its position has left the history. */
  leaveRemovedMedia() {
    if (this.isLive || this.#video.paused) return;
    const start = this.getSeekWindow()?.start ?? 0;
    if (this.#video.currentTime < start) this.#video.currentTime = start;
    this.#video.playbackRate = 1;
  }

  #handlePause() {
    const video = this.#video;
    if (!video.paused) return;
    // Chromium pauses silent media in a hidden tab, where the user has no control for it.
    const isUnattended = document.hidden && !document.pictureInPictureElement;
    const isSilent = video.muted || video.volume === 0;
    if (this.#isPlaying && isUnattended && isSilent && !video.ended) this.#recordSuspension();
    this.isLive = this.#isPlaying = false;
  }

  #handlePlay() {
    this.#isPlaying = !this.#video.paused;
    this.leaveRemovedMedia();
  }

  #recordSuspension() {
    if (this.isLive) this.#suspendedMode = "live";
    else if (this.#isPlaying) this.#suspendedMode ??= "rewound";
  }

  #resumePlayback() {
    const mode = this.#suspendedMode;
    this.#suspendedMode = null;
    if (mode === "live") this.returnToLive();
    else if (mode === "rewound" && !this.#video.ended) this.#startPlayback();
  }

  /** Rewound playback reaches the live position during an outage, which adds no media. */
  #detectLivePosition() {
    if (this.isLive || this.#video.paused || this.#video.seeking) return;
    if (this.getSeekWindow()) this.isLive = this.getShiftSeconds() < LIVE_MARGIN_S;
    // Chromium's own HLS player resumes a live playlist at its end.
    else this.isLive = this.#video.src.startsWith("http");
  }

  /** Browsers refuse to start with sound before the user has interacted with the page. */
  #startPlayback() {
    const video = this.#video;
    video.play().catch((error) => {
      if (error.name !== "NotAllowedError") return;
      if (video.muted) return void video.dispatchEvent(new Event("playblocked"));
      video.muted = true;
      video.dispatchEvent(new Event("soundblocked"));
      this.#startPlayback();
    });
  }
}

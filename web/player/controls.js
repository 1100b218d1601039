// The control bar: position, sound, full screen and the details toggle.

import { getElement, setHidden, setText } from "./dom.js";
import { formatDuration } from "./format.js";
import { getText } from "./texts.js";

export const SEEK_STEP_S = 10;
/** How much of an ended broadcast is played again. */
const REPLAY_S = 60;
/** Time without input after which the controls hide. */
const IDLE_DELAY_MS = 4000;

export class Controls {
  #root;
  #stage;
  #video;
  #idleTimer = 0;
  #isDragging = false;
  #hasEnded = false;

  /**
   * @param {ShadowRoot} root
   * @param {() => import("./time-shift.js").TimeShift | undefined} getTimeShift
   */
  constructor(root, getTimeShift) {
    this.#root = root;
    this.#stage = getElement(root, "stage", HTMLElement);
    this.#video = getElement(root, "video", HTMLVideoElement);
    this.getTimeShift = getTimeShift;
    const clickHandlers = {
      pause: () => this.togglePause(),
      rewind: () => this.seekBy(-SEEK_STEP_S),
      forward: () => this.seekBy(SEEK_STEP_S),
      live: () => getTimeShift()?.returnToLive(),
      replay: () => getTimeShift()?.seekToShift(REPLAY_S),
      mute: () => this.toggleMute(),
      "sound-prompt": () => this.toggleMute(),
      "panel-toggle": () => this.togglePanel(),
      "panel-close": () => this.togglePanel(),
      fullscreen: () => this.toggleFullscreen(),
    };
    for (const [id, handleClick] of Object.entries(clickHandlers)) {
      this.#getButton(id).addEventListener("click", handleClick);
    }
    this.#bindPosition();
    this.#bindSound();
    this.#bindPointer();
  }

  togglePause() {
    if (!this.#video.ended) this.getTimeShift()?.setPaused(!this.#video.paused);
  }

  /** @param {number} seconds Negative to rewind. */
  seekBy(seconds) {
    const timeShift = this.getTimeShift();
    timeShift?.seekToShift(timeShift.getShiftSeconds() - seconds);
  }

  toggleMute() {
    this.#video.muted = !this.#video.muted;
  }

  togglePanel() {
    const panel = getElement(this.#root, "panel", HTMLElement);
    panel.hidden = !panel.hidden;
    this.#stage.classList.toggle("has-panel", !panel.hidden);
    this.#getButton("panel-toggle").setAttribute("aria-expanded", String(!panel.hidden));
    this.#getButton(panel.hidden ? "panel-toggle" : "panel-close").focus();
  }

  async toggleFullscreen() {
    if (document.fullscreenElement) return document.exitFullscreen();
    // An iPhone has full screen only for a video element, which hides the notices.
    if (!document.fullscreenEnabled) {
      return Reflect.get(this.#video, "webkitEnterFullscreen")?.call(this.#video);
    }
    await this.#root.host.requestFullscreen();
    // Only a handheld device accepts the lock.
    await Reflect.get(screen.orientation, "lock")
      ?.call(screen.orientation, "landscape")
      .catch(() => {});
  }

  /** Shows the controls until the user has been idle for `IDLE_DELAY_MS`. */
  revealControls() {
    this.#stage.classList.remove("idle");
    clearTimeout(this.#idleTimer);
    this.#idleTimer = window.setTimeout(() => this.#stage.classList.add("idle"), IDLE_DELAY_MS);
  }

  /** @param {boolean} hasEnded Whether the broadcast is over, so that no position is live. */
  showPosition(hasEnded = this.#hasEnded) {
    this.#hasEnded = hasEnded;
    const timeShift = this.getTimeShift();
    const seekWindow = timeShift?.getSeekWindow();
    const shiftSeconds = timeShift?.getShiftSeconds() ?? 0;
    const mode = timeShift?.getMode();
    const isShifted = mode === "paused" || mode === "rewound";
    this.#getButton("pause").setAttribute(
      "aria-label",
      getText(mode === "paused" ? "play" : "pause"),
    );
    this.#getButton("pause").classList.toggle("paused", mode === "paused");
    // A disabled button would lose the focus.
    this.#getButton("forward").setAttribute("aria-disabled", String(!isShifted || !seekWindow));
    this.#getButton("rewind").setAttribute("aria-disabled", String(!seekWindow));
    setHidden(this.#root, "live", !isShifted || hasEnded);
    setHidden(this.#root, "replay", mode !== "finished" || !seekWindow);
    setHidden(this.#root, "timeline", !seekWindow);
    setText(this.#root, "shift-label", isShifted ? `−${formatDuration(shiftSeconds)}` : "0:00");
    if (!seekWindow || this.#isDragging) return;
    const slider = getElement(this.#root, "position", HTMLInputElement);
    slider.min = String(-Math.max(1, Math.ceil(seekWindow.live - seekWindow.start)));
    slider.valueAsNumber = -shiftSeconds;
    const valueText = getText(isShifted ? "position_behind" : "position_live", {
      seconds: Math.round(shiftSeconds),
    });
    slider.setAttribute("aria-valuetext", valueText);
  }

  /** @param {string} id */
  #getButton(id) {
    return getElement(this.#root, id, HTMLButtonElement);
  }

  #bindPosition() {
    const slider = getElement(this.#root, "position", HTMLInputElement);
    slider.addEventListener("input", () => this.getTimeShift()?.seekToShift(-slider.valueAsNumber));
    for (const eventType of ["pointerdown", "pointerup", "pointercancel", "change"]) {
      slider.addEventListener(eventType, () => (this.#isDragging = eventType === "pointerdown"));
    }
    this.#video.addEventListener("pause", () => this.showPosition());
  }

  #bindSound() {
    const video = this.#video;
    const volume = getElement(this.#root, "volume", HTMLInputElement);
    volume.addEventListener("input", () => {
      video.volume = volume.valueAsNumber;
      video.muted = false;
    });
    video.addEventListener("soundblocked", () => setHidden(this.#root, "sound-prompt", false));
    video.addEventListener("volumechange", () => {
      this.#getButton("mute").setAttribute("aria-pressed", String(video.muted));
      volume.valueAsNumber = video.muted ? 0 : video.volume;
      if (!video.muted) setHidden(this.#root, "sound-prompt", true);
    });
  }

  #bindPointer() {
    const [stage, video] = [this.#stage, this.#video];
    let isTouch = false;
    for (const eventType of /** @type {const} */ (["pointermove", "pointerdown"])) {
      stage.addEventListener(eventType, (event) => {
        isTouch = event.pointerType !== "mouse";
        if (!isTouch || this.#isDragging) this.revealControls();
      });
    }
    stage.addEventListener("focusin", ({ target }) => {
      if (target !== stage && target !== video) this.revealControls();
    });
    stage.addEventListener("click", (event) => {
      // A tap on the picture shows or hides the controls, and a mouse click pauses.
      const isTap = event.target === video && isTouch;
      if (isTap && !stage.classList.contains("idle")) return stage.classList.add("idle");
      if (event.target === video && !isTouch) this.togglePause();
      this.revealControls();
      // After a pointer's click, Space and the arrow keys act on the picture again.
      const selector = "#sharing-notice button, #stage:not(.has-panel) #controls";
      if (event.detail > 0 && event.target instanceof Element && event.target.closest(selector)) {
        stage.focus({ preventScroll: true });
      }
    });
    video.addEventListener("dblclick", () => this.toggleFullscreen());
    video.addEventListener("playing", () => this.revealControls(), { once: true });
  }
}

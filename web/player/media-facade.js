// The base class of the player element: the members that it shares with `HTMLMediaElement`.

import { getElement } from "./dom.js";
import { attachTemplate } from "./template.js";

const FORWARDED_EVENTS = ["play", "playing", "pause", "ended", "volumechange"];

export class MediaFacade extends HTMLElement {
  #video = getElement(attachTemplate(this), "video", HTMLVideoElement);
  /** Whether `pause` was called before there was a picture to pause at. */
  #isPausePending = false;
  /** @type {{ resolve: (value: void) => void, reject: (error: Error) => void }[]} */
  #playRequests = [];
  #getTimeShift;

  /** @param {() => import("./time-shift.js").TimeShift | undefined} getTimeShift */
  constructor(getTimeShift) {
    super();
    const video = this.#video;
    this.#getTimeShift = getTimeShift;
    for (const type of FORWARDED_EVENTS) {
      video.addEventListener(type, () => this.dispatchEvent(new Event(type)));
    }
    video.addEventListener("loadeddata", () => this.#isPausePending && this.pause());
    video.addEventListener("playing", () => {
      for (const { resolve } of this.#playRequests.splice(0)) resolve();
    });
    video.addEventListener("playblocked", () => {
      this.#rejectPlayRequests("the browser requires a user gesture to play", "NotAllowedError");
    });
    // A value that the page has assigned before the element's definition hides the accessor.
    for (const name of ["muted", "volume"].filter((name) => Object.hasOwn(this, name))) {
      const value = Reflect.get(this, name);
      Reflect.deleteProperty(this, name);
      Reflect.set(this, name, value);
    }
  }

  get paused() {
    const mode = this.#getTimeShift()?.getMode();
    return this.#isPausePending || mode === "paused" || mode === "finished";
  }

  get muted() {
    return this.#video.muted;
  }

  set muted(isMuted) {
    this.#video.muted = isMuted;
  }

  get volume() {
    return this.#video.volume;
  }

  set volume(volume) {
    this.#video.volume = volume;
  }

  /**
   * Resolves once the picture moves, and rejects if `pause` is called first or the browser refuses.
   * @returns {Promise<void>}
   */
  play() {
    const video = this.#video;
    this.#isPausePending = false;
    const isPlaying = !video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
    if (isPlaying || video.ended) return Promise.resolve();
    if (video.readyState > video.HAVE_NOTHING) this.#getTimeShift()?.setPaused(false);
    return new Promise((resolve, reject) => this.#playRequests.push({ resolve, reject }));
  }

  pause() {
    this.#isPausePending = this.#video.readyState === this.#video.HAVE_NOTHING;
    if (!this.#isPausePending) this.#getTimeShift()?.setPaused(true);
    this.#rejectPlayRequests("pause() has interrupted play()", "AbortError");
  }

  /**
   * @param {string} message
   * @param {string} name The name of the `DOMException`.
   */
  #rejectPlayRequests(message, name) {
    const error = new DOMException(message, name);
    for (const { reject } of this.#playRequests.splice(0)) reject(error);
  }
}

// Sound, full screen and the panel toggle.

import { getElement } from "./dom.js";

/** Time without pointer movement after which full screen hides the controls. */
const IDLE_DELAY_MS = 2500;

/** @param {HTMLVideoElement} video */
export function bindControls(video) {
  const toggleMute = bindSound(video);
  const toggleFullscreen = bindFullscreen(video);
  document.addEventListener("keydown", (event) => {
    const isTyping = event.target instanceof Element && event.target.closest("form");
    if (isTyping || event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.key.toLowerCase() === "m") toggleMute();
    if (event.key.toLowerCase() === "f") toggleFullscreen();
  });

  const panel = getElement("panel", HTMLElement);
  const panelToggle = getElement("panel-toggle", HTMLButtonElement);
  panelToggle.addEventListener("click", () => {
    panel.hidden = !panel.hidden;
    panelToggle.ariaExpanded = String(!panel.hidden);
  });
}

/**
 * @param {HTMLVideoElement} video
 * @returns {() => void} A function that toggles the sound.
 */
function bindSound(video) {
  const muteButton = getElement("mute", HTMLButtonElement);
  const prompt = getElement("sound-prompt", HTMLButtonElement);
  const volume = getElement("volume", HTMLInputElement);
  const toggleMute = () => {
    video.muted = !video.muted;
  };
  muteButton.addEventListener("click", toggleMute);
  prompt.addEventListener("click", toggleMute);
  volume.addEventListener("input", () => {
    video.volume = volume.valueAsNumber;
    video.muted = false;
  });
  video.addEventListener("soundblocked", () => {
    prompt.hidden = false;
  });
  video.addEventListener("volumechange", () => {
    muteButton.ariaPressed = String(video.muted);
    volume.valueAsNumber = video.muted ? 0 : video.volume;
    prompt.hidden ||= !video.muted;
  });
  return toggleMute;
}

/**
 * @param {HTMLVideoElement} video
 * @returns {() => Promise<void>} A function that toggles full screen.
 */
function bindFullscreen(video) {
  // The stage goes full screen, not the video, so that notices remain visible.
  const stage = getElement("stage", HTMLElement);
  const toggleFullscreen = () =>
    document.fullscreenElement ? document.exitFullscreen() : stage.requestFullscreen();
  getElement("fullscreen", HTMLButtonElement).addEventListener("click", toggleFullscreen);
  video.addEventListener("dblclick", toggleFullscreen);

  let idleTimer = 0;
  for (const eventType of ["pointermove", "pointerdown", "fullscreenchange"]) {
    stage.addEventListener(eventType, () => {
      stage.classList.remove("idle");
      clearTimeout(idleTimer);
      idleTimer = window.setTimeout(() => stage.classList.add("idle"), IDLE_DELAY_MS);
    });
  }
  return toggleFullscreen;
}

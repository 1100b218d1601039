// Keyboard and remote control. The arrow keys, Enter and Back reach every control.

import { SEEK_STEP_S } from "./controls.js";
import { getElement } from "./dom.js";

/** @import { Controls } from "./controls.js" */

/** @type {[keys: string[], runCommand: (controls: Controls) => void][]} */
const SHORTCUTS = [
  [["k", "MediaPlayPause"], (controls) => controls.togglePause()],
  [["MediaPlay"], (controls) => controls.getTimeShift()?.setPaused(false)],
  [["MediaPause", "MediaStop"], (controls) => controls.getTimeShift()?.setPaused(true)],
  [["MediaRewind", "MediaTrackPrevious"], (controls) => controls.seekBy(-SEEK_STEP_S)],
  [["MediaFastForward"], (controls) => controls.seekBy(SEEK_STEP_S)],
  [["l", "MediaTrackNext"], (controls) => controls.getTimeShift()?.returnToLive()],
  [["m"], (controls) => controls.toggleMute()],
  [["f"], (controls) => controls.toggleFullscreen()],
  [["d"], (controls) => controls.togglePanel()],
];
export const BACK_KEYS = ["Escape", "GoBack", "BrowserBack"];
/** @type {Record<string, [columnStep: number, rowStep: number] | undefined>} */
const ARROW_STEPS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

/**
 * @param {KeyboardEvent} event
 * @param {ShadowRoot} root
 * @param {Controls} controls
 */
export function handleKey(event, root, controls) {
  const [target] = event.composedPath();
  const isTyping =
    target instanceof Element &&
    target.closest("input:not([type=range]), select, textarea, [contenteditable]");
  if (event.ctrlKey || event.metaKey || event.altKey) return;
  // A remote leaves the list of upload limits sideways.
  const isLeaving = target === root.getElementById("upload-limit") && ARROW_STEPS[event.key]?.[0];
  if (isTyping && !isLeaving && !BACK_KEYS.includes(event.key)) return;
  const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
  const stage = getElement(root, "stage", HTMLElement);
  // A key does not act on a button that has faded out.
  const bar = root.activeElement?.closest("#controls");
  if (bar && key !== "Tab" && getComputedStyle(bar).pointerEvents === "none") stage.focus();
  controls.revealControls();

  const shortcut = SHORTCUTS.find(([keys]) => keys.includes(key));
  shortcut?.[1](controls);
  if (shortcut || handleNavigationKey(key, root, controls)) event.preventDefault();
}

/**
 * Returns whether `key` had an effect.
 * @param {string} key
 * @param {ShadowRoot} root
 * @param {Controls} controls
 */
function handleNavigationKey(key, root, controls) {
  const focused = root.activeElement?.closest("button, input, select, #sharing-question");
  const isPanelOpen = !getElement(root, "panel", HTMLElement).hidden;
  if (BACK_KEYS.includes(key)) {
    if (isPanelOpen) controls.togglePanel();
    else if (focused) getElement(root, "stage", HTMLElement).focus();
    return isPanelOpen || !!focused;
  }
  // The browser scrolls the panel and moves the volume slider.
  if (root.querySelector("#panel:focus-within")) return false;
  if (key === " " || key === "Enter") {
    if (focused) return focused.id === "sharing-question";
    const isSoundBlocked = !getElement(root, "sound-prompt", HTMLElement).hidden;
    if (key === "Enter" && isSoundBlocked) {
      controls.toggleMute();
      // Neither answer gets the focus, so that a repeated key gives none.
      root.getElementById("sharing-question")?.focus();
    } else controls.togglePause();
    return true;
  }
  const steps = ARROW_STEPS[key];
  if (!steps || focused?.id === "volume") return false;
  const [columnStep, rowStep] = steps;
  if (columnStep && (!focused || focused.id === "position"))
    controls.seekBy(columnStep * SEEK_STEP_S);
  else moveFocus(root, columnStep, rowStep);
  return true;
}

/**
 * @param {ShadowRoot} root
 * @param {number} columnStep
 * @param {number} rowStep
 */
function moveFocus(root, columnStep, rowStep) {
  const rows = [...root.querySelectorAll(".row")]
    .map(
      (row) =>
        /** @type {HTMLElement[]} */ ([...row.querySelectorAll("button, select, #position")]),
    )
    .map((row) => row.filter((control) => control.offsetParent !== null))
    .filter((row) => row.length > 0);
  const focused = /** @type {HTMLElement} */ (root.activeElement);
  if (focused?.id === "sharing-question") {
    return getElement(root, columnStep > 0 ? "sharing-no" : "sharing-yes", HTMLElement).focus();
  }
  const row = rows.find((row) => row.includes(focused));
  if (!row) return getElement(root, "pause", HTMLElement).focus();
  if (rowStep) rows[rows.indexOf(row) + rowStep]?.[0].focus();
  else row[row.indexOf(focused) + columnStep]?.focus();
}

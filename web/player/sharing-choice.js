// The user's choice whether to share, which all players of a site have in common.

/** The value is "on" or "off", and absent until the user has answered the notice. */
const STORAGE_KEY = "tollbridge-sharing";

/** The `storage` event omits the document that has written the value. */
const localChanges = new EventTarget();
/** @type {boolean | null} It outlasts the removal of the saved value. */
let choice = null;
/** Whether `choice` is newer than the saved value, because saving has failed. */
let isUnsaved = false;

/** Returns `null` until the user has chosen. */
export function loadChoice() {
  try {
    const value = localStorage.getItem(STORAGE_KEY);
    if (value !== null && !isUnsaved) choice = value === "on";
  } catch {
    // The browser blocks storage.
  }
  return choice;
}

export function isSharingEnabled() {
  return loadChoice() ?? true;
}

/** @param {boolean} isEnabled */
export function saveChoice(isEnabled) {
  choice = isEnabled;
  try {
    localStorage.setItem(STORAGE_KEY, isEnabled ? "on" : "off");
    isUnsaved = false;
  } catch (error) {
    isUnsaved = true;
    console.warn("the sharing choice lasts only until the page closes:", error);
  }
  localChanges.dispatchEvent(new Event("change"));
}

/**
 * Calls `listener` whenever the choice may have changed, until `signal` aborts.
 * @param {() => void} listener
 * @param {AbortSignal} signal
 */
export function addChoiceListener(listener, signal) {
  localChanges.addEventListener("change", listener, { signal });
  // A document in the back/forward cache receives no `storage` event.
  for (const type of ["storage", "pageshow"]) window.addEventListener(type, listener, { signal });
}

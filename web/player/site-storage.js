// Settings that all players of a site have in common, also where the browser blocks storage.

/** It is longer than any setting with its key. */
const PROBE_KEY = "tollbridge-probe-of-the-storage-quota";

/** Whether a setting that is saved now outlasts the page. */
export const isStoragePersistent = accessStorage((storage) => {
  storage.setItem(PROBE_KEY, "");
  storage.removeItem(PROBE_KEY);
  return true;
}, false);

/**
 * A `value` outlasts the removal of its `savedValue`, and replaces one that it could not overwrite.
 * @type {Map<string, { value: string | null, savedValue: string | null }>}
 */
const settings = new Map();
/** The `storage` event omits the document that has written the value. */
const changes = new EventTarget();
const unsavedChannel = openUnsavedChannel();

/**
 * Returns the result of `access`, or `fallback` if storage is blocked or full.
 * @template T
 * @param {(storage: Storage) => T} access
 * @param {T} fallback
 */
export function accessStorage(access, fallback) {
  try {
    return access(localStorage);
  } catch {
    return fallback;
  }
}

/**
 * @param {string} key
 * @param {string} [revocableValue] A saved value that counts only if it can be overwritten.
 */
export function loadSetting(key, revocableValue) {
  const savedValue = accessStorage((storage) => storage.getItem(key), null);
  const isIgnored = !isStoragePersistent && savedValue === revocableValue;
  const setting = settings.get(key) ?? { value: null, savedValue: isIgnored ? savedValue : null };
  if (savedValue !== null && savedValue !== setting.savedValue) setting.value = savedValue;
  settings.set(key, { ...setting, savedValue });
  return setting.value;
}

/**
 * @param {string} key
 * @param {string} value
 */
export function saveSetting(key, value) {
  try {
    localStorage.setItem(key, value);
  } catch (error) {
    console.warn(`${key} lasts only until the page closes:`, error);
    unsavedChannel?.postMessage({ key, value });
  }
  recordSetting(key, value);
}

/**
 * Calls `listener` whenever a setting may have changed, until `signal` aborts.
 * @param {() => void} listener
 * @param {AbortSignal} signal
 */
export function addSettingListener(listener, signal) {
  changes.addEventListener("change", listener, { signal });
  // A document in the back/forward cache receives no `storage` event.
  for (const type of ["storage", "pageshow"]) window.addEventListener(type, listener, { signal });
}

/**
 * @param {string} key
 * @param {string} value
 */
function recordSetting(key, value) {
  settings.set(key, { value, savedValue: accessStorage((storage) => storage.getItem(key), null) });
  changes.dispatchEvent(new Event("change"));
}

/** Opens the channel that carries the values which could not be saved to the site's other tabs. */
function openUnsavedChannel() {
  try {
    const channel = new BroadcastChannel("tollbridge-settings");
    channel.onmessage = ({ data }) => recordSetting(data.key, data.value);
    return channel;
  } catch {
    // Firefox blocks it together with storage.
    return null;
  }
}

// What the user and the site allow a browser peer. See `journal/sharing-consent.md`.

import { isStoragePersistent, loadSetting, saveSetting } from "./site-storage.js";

/**
 * `sharing` covers the user's address and uploads. `mobile-data` covers the uploads of a mobile
 * device whose link is unknown.
 * @typedef {"sharing" | "mobile-data"} Topic
 */

export const CONSENT_ATTRIBUTE = "sharing-consent";

/** @param {string | null} value The attribute's value. An empty one equals its absence. */
export function isValidSiteConsent(value) {
  return !value || value === "granted" || value === "denied";
}

/**
 * Returns `null` until the user has answered. The saved value "on" is no answer: it records that a
 * notice was closed while sharing was the default.
 * @param {Topic} topic
 */
export function loadAnswer(topic) {
  const value = loadSetting(`tollbridge-${topic}`, "granted");
  return value === "granted" || value === "off" ? value === "granted" : null;
}

/**
 * @param {Topic} topic
 * @param {boolean} isGranted
 */
export function saveAnswer(topic, isGranted) {
  saveSetting(`tollbridge-${topic}`, isGranted ? "granted" : "off");
}

/**
 * Returns whether the player `element` may share, or `null` if the user must be asked. Either the
 * site or the user can refuse.
 * @param {Element} element
 */
export function getSharingConsent(element) {
  const siteConsent = element.getAttribute(CONSENT_ATTRIBUTE);
  if (siteConsent === "denied") return false;
  // Without storage, the user may have refused before a reload.
  return loadAnswer("sharing") ?? (siteConsent === "granted" && isStoragePersistent ? true : null);
}

// What the browser tells of its device and its link. A Worker has too little of it.

/**
 * @typedef {object} Browser The parts of `window` that describe the device.
 * @property {{ userAgent: string, maxTouchPoints: number }} navigator
 * @property {(query: string) => { matches: boolean }} matchMedia
 */

/**
 * The Network Information API, which only Chromium has. It tells the type only on mobile devices.
 * @typedef {EventTarget & { type?: string, saveData?: boolean, metered?: boolean }} Network
 */

/**
 * @param {Browser} browser
 * @returns {Network | undefined}
 */
export function getNetwork(browser = window) {
  return Reflect.get(browser.navigator, "connection");
}

/**
 * @param {Browser} browser
 * @returns {import("../player/source.js").Link}
 */
export function classifyLink(browser = window) {
  const network = getNetwork(browser);
  if (network?.type === "cellular" || network?.saveData || network?.metered) return "metered";
  const isLocalNetwork = network?.type === "wifi" || network?.type === "ethernet";
  return isLocalNetwork || !isMobileDevice(browser) ? "unmetered" : "unknown";
}

/**
 * Returns whether the device is a phone or a tablet, even if its browser requests desktop sites.
 * @param {Browser} browser
 */
export function isMobileDevice(browser = window) {
  const { userAgent, maxTouchPoints } = browser.navigator;
  if (/Mobi|Android|iPhone|iPad/.test(userAgent)) return true;
  // iPadOS has a Mac's user agent, and a fine pointer with a trackpad. No Mac has a touch screen.
  if (userAgent.includes("Macintosh")) return maxTouchPoints > 1;
  // Android's desktop mode has the user agent of Linux.
  return maxTouchPoints > 0 && browser.matchMedia("(pointer: coarse)").matches;
}

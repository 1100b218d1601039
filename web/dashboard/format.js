// Numbers and times as text.

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en");
}

/** @param {number} ratio */
export function formatPercent(ratio) {
  const maximumFractionDigits = ratio < 0.01 ? 2 : 1;
  return `${(100 * ratio).toLocaleString("en", { maximumFractionDigits })} %`;
}

/**
 * Returns HH:MM:SS in the browser's time zone.
 * @param {number} unixMs
 */
export function formatTime(unixMs) {
  return new Date(unixMs).toTimeString().slice(0, 8);
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.ceil(milliseconds / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
}

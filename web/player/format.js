// Figures as text. The dashboard shares `formatRate`.

/** @param {number} kbps */
export function formatRate(kbps) {
  /** @type {[number, string]} */
  const [scale, prefix] = kbps >= 1e6 ? [1e6, "G"] : kbps >= 1e3 ? [1e3, "M"] : [1, "k"];
  return `${(kbps / scale).toLocaleString("en", { maximumSignificantDigits: 3 })} ${prefix}bit/s`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  if (bytes < 1e6) return `${Math.round(bytes / 1e3)} kB`;
  return bytes < 1e9 ? `${(bytes / 1e6).toFixed(1)} MB` : `${(bytes / 1e9).toFixed(2)} GB`;
}

/** @param {number} seconds Formatted as minutes and seconds, such as 1:05. */
export function formatDuration(seconds) {
  const rounded = Math.round(seconds);
  return `${Math.floor(rounded / 60)}:${String(rounded % 60).padStart(2, "0")}`;
}

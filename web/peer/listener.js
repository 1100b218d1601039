const TIMEOUT_MS = 20_000;

/**
 * Requests the manifest from the public listener at the base URL `url`.
 * @param {string} url
 * @returns {Promise<import("./messages.js").Listener>}
 */
export async function fetchListener(url) {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const response = await fetch(new URL("stream.json", url), { signal });
  if (!response.ok) throw new Error(`${response.url} answered with status ${response.status}`);
  return { url, manifest: await response.json() };
}

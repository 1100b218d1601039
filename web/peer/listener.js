const TIMEOUT_MS = 20_000;
/** More than the peer requests within a playout delay of 10 s. */
const MAX_RECENT_URL_COUNT = 128;

/** @type {string[]} */
let recentUrls = [];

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

/**
 * Resolves to the status 0 if the connection fails, `signal` aborts or the body exceeds `maxBytes`.
 * @param {string} url
 * @param {{ maxBytes: number, authorization?: string, signal: AbortSignal }} options
 * @returns {Promise<import("./messages.js").Resource>}
 */
export async function fetchResource(url, { maxBytes, authorization, signal }) {
  // The peer repeats a request after an invalid body, which the browser's cache would return again.
  const cache = recentUrls.includes(url) ? "reload" : "default";
  recentUrls = [url, ...recentUrls].slice(0, MAX_RECENT_URL_COUNT);
  try {
    const headers = new Headers(authorization ? { authorization } : {});
    const response = await fetch(url, { signal, cache, headers });
    let byteCount = 0;
    const limiter = new TransformStream({
      transform(part, controller) {
        byteCount += part.length;
        if (byteCount > maxBytes) throw new Error(`the body exceeds ${maxBytes} bytes`);
        controller.enqueue(part);
      },
    });
    const body = await new Response(response.body?.pipeThrough(limiter)).arrayBuffer();
    return { status: response.status, body: new Uint8Array(body) };
  } catch {
    return { status: 0, body: new Uint8Array() };
  }
}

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

/**
 * Resolves to the status 0 if the connection fails, `signal` aborts or the body exceeds `maxBytes`.
 * @param {string} url
 * @param {{ maxBytes: number, authorization?: string, signal: AbortSignal }} options
 * @returns {Promise<import("./messages.js").Resource>}
 */
export async function fetchResource(url, { maxBytes, authorization, signal }) {
  try {
    const response = await fetch(url, { signal, headers: authorization ? { authorization } : {} });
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

// Dynamic imports that can be repeated. A browser remembers each URL whose request has failed.

/** The base URL of the listener. This module may have been loaded from `player/retry-N/`. */
const BASE_URL = new URL("..", import.meta.url.replace(/retry-\d+\/(?=[^/]*$)/, ""));

/** @type {Map<string, number>} */
const failureCounts = new Map();

/**
 * A retry has another directory, which applies to the module's own imports too.
 * @returns {Promise<typeof import("../peer/source.js")>}
 */
export function importPeerModule() {
  const url = new URL("peer/source.js", BASE_URL);
  return importModule(url, "createPeerSource", (retryCount) => `retry-${retryCount}/source.js`);
}

/**
 * A retry has another fragment, which the server of `url` does not see.
 * @param {URL} url
 * @returns {Promise<typeof import("hls.js")>}
 */
export function importHlsLibrary(url) {
  return importModule(url, "default", (retryCount) => `#retry-${retryCount}`);
}

/**
 * @param {URL} url
 * @param {string} exportName Firefox runs a truncated response, which may lack this export.
 * @param {(retryCount: number) => string} formatRetryUrl Returns a URL relative to `url`.
 */
async function importModule(url, exportName, formatRetryUrl) {
  const failureCount = failureCounts.get(url.href) ?? 0;
  try {
    const { href } = failureCount ? new URL(formatRetryUrl(failureCount), url) : url;
    const module = await import(href);
    if (!(exportName in module)) throw new Error(`${href} does not export ${exportName}`);
    return module;
  } catch (error) {
    failureCounts.set(url.href, failureCount + 1);
    throw error;
  }
}

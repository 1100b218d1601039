// Chooses the source for the element's attributes and the browser's abilities.

import { HlsSource } from "./hls-source.js";
import { isWebmSupported } from "./media-buffer.js";
import { SourceError } from "./source.js";

const PEER_MODULE_URL = new URL("../peer/source.js", import.meta.url).href;
const SETUP_ERROR_TITLE = "The player is not set up correctly";

/**
 * Returns the peer if the browser can run it and decode its stream, and otherwise HLS.
 * @param {Element} element
 * @param {() => boolean} isSharingEnabled
 * @returns {Promise<import("./source.js").Source>}
 */
export async function selectSource(element, isSharingEnabled) {
  const { originUrls, token, mode } = parseAttributes(element);
  const canRunPeer = globalThis.WebAssembly && globalThis.Worker && "any" in AbortSignal;
  if (mode === "auto" && isWebmSupported() && canRunPeer) {
    try {
      const { createPeerSource } = await import(PEER_MODULE_URL);
      return await createPeerSource({ originUrls, token, isSharingEnabled: isSharingEnabled() });
    } catch (error) {
      console.warn("the peer did not start, so HLS is used:", error);
    }
  }
  return createHlsSource(element);
}

/** @param {Element} element */
export function createHlsSource(element) {
  return new HlsSource(parseAttributes(element));
}

/** @param {Element} element */
function parseAttributes(element) {
  const originTexts = element.getAttribute("src")?.match(/\S+/g);
  if (!originTexts) throw new SourceError(SETUP_ERROR_TITLE, "Set src to the URL of an origin.");
  const mode = element.getAttribute("mode") ?? "auto";
  if (mode !== "auto" && mode !== "hls") {
    throw new SourceError(SETUP_ERROR_TITLE, `mode is “${mode}”, and must be “auto” or “hls”.`);
  }
  const originUrls = originTexts.map((text) => parseUrl("src", text));
  for (const url of originUrls) url.pathname = url.pathname.replace(/(\/watch)?\/?$/, "/");
  const libraryText = element.getAttribute("hls-library");
  const libraryUrl = libraryText ? parseUrl("hls-library", libraryText) : null;
  return { originUrls, libraryUrl, mode, token: element.getAttribute("token")?.trim() || null };
}

/**
 * @param {string} attributeName
 * @param {string} text
 */
function parseUrl(attributeName, text) {
  const link = Object.assign(document.createElement("a"), { href: text });
  if (link.protocol === "https:" || link.protocol === "http:") return new URL(link.href);
  const message = `${attributeName} has “${text}”, which is not an HTTP or HTTPS URL.`;
  throw new SourceError(SETUP_ERROR_TITLE, message);
}

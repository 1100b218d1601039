// Chooses the source for the element's attributes and the browser's abilities.

import { hasNativeHlsPlayer } from "./hls-playback.js";
import { HlsSource } from "./hls-source.js";
import { isMp4Supported, isWebmSupported } from "./media-buffer.js";
import { importPeerModule } from "./module-import.js";
import { CONSENT_ATTRIBUTE, isValidSiteConsent } from "./sharing-choice.js";
import { SourceError } from "./source.js";
import { getText } from "./texts.js";

const SETUP_ERROR_TITLE = "The player is not set up correctly";
const RETRY_INTERVAL_MS = 2000;

/**
 * Returns the peer if the browser can run it and decode its stream, and otherwise HLS. A peer that
 * fails to start is retried once, and then for as long as HLS is no alternative.
 * @param {Element} element
 * @param {AbortSignal} signal Ends the retries.
 * @param {(failure: Error) => void} showFailure Receives the cause of each repeated failure.
 * @returns {Promise<import("./source.js").Source>}
 */
export async function selectSource(element, signal, showFailure) {
  const { originUrls, token, mode } = parseAttributes(element);
  const fallback = createHlsSource(element);
  const canRunPeer = globalThis.WebAssembly && globalThis.Worker && "any" in AbortSignal;
  if (mode !== "auto" || !canRunPeer) return fallback;
  if (!isWebmSupported() && !(isMp4Supported() && (await fallback.hasH264Layers())))
    return fallback;
  for (let attempt = 0; ; attempt++) {
    try {
      const { createPeerSource } = await importPeerModule();
      return await createPeerSource({ originUrls, token });
    } catch (error) {
      console.warn("the peer did not start:", error);
      signal.throwIfAborted();
      if (attempt > 0) {
        if (await isHlsUsable(fallback)) return fallback;
        const cause = error instanceof AggregateError ? error.errors[0] : error;
        showFailure(
          new SourceError(
            getText("start_failure_title"),
            getText("start_failure_detail", { cause }),
          ),
        );
      }
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    signal.throwIfAborted();
  }
}

/** @param {HlsSource} source */
export function hasHlsPlayer(source) {
  return source.libraryUrl !== null || hasNativeHlsPlayer();
}

/** @param {HlsSource} source */
async function isHlsUsable(source) {
  return hasHlsPlayer(source) && (await source.fetchStatus()).phase !== "unreachable";
}

/** @param {Element} element */
export function createHlsSource(element) {
  return new HlsSource(parseAttributes(element));
}

/**
 * Throws a `SourceError` that names an invalid attribute.
 * @param {Element} element
 */
export function parseAttributes(element) {
  const originTexts = element.getAttribute("src")?.match(/\S+/g);
  if (!originTexts) throw new SourceError(SETUP_ERROR_TITLE, "Set src to the URL of an origin.");
  const mode = element.getAttribute("mode") ?? "auto";
  if (mode !== "auto" && mode !== "hls") {
    throw new SourceError(SETUP_ERROR_TITLE, `mode is “${mode}”, and must be “auto” or “hls”.`);
  }
  const consent = element.getAttribute(CONSENT_ATTRIBUTE);
  if (!isValidSiteConsent(consent)) {
    const message = `${CONSENT_ATTRIBUTE} is “${consent}”, and must be “granted” or “denied”.`;
    throw new SourceError(SETUP_ERROR_TITLE, message);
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

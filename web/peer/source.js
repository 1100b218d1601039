// The player's source for a browser peer: starts the Worker, and passes on what it plays.

import { classifyLink, getNetwork } from "./device.js";
import { fetchListener, fetchResource } from "./listener.js";
import { PeerConnections } from "./peer-connections.js";
import { getRtpSupport } from "./rtp-support.js";

/** @import { Listener, MediaMessage, PageMessage, Resource, StartMessage, WorkerMessage } from "./messages.js" */
/** @import { SourceOptions, UploadLimits } from "../player/source.js" */
/** @typedef {"rtp" | "channel" | "http"} ForcedPath For `/device-test`. */

/** Bounds the base layer of some seconds. */
const MAX_START_BYTES = 8 << 20;
/** A peer in one of these has closed its sessions permanently. */
const FINAL_PHASES = ["displaced", "revoked", "ended"];

/**
 * Rejects if the WebAssembly module or the Worker cannot be loaded, or if no origin answers.
 * @param {{ originUrls: URL[], token: string | null, forcedPath?: ForcedPath }} options
 */
export async function createPeerSource({ originUrls, token, forcedPath }) {
  const source = new PeerSource(forcedPath);
  try {
    const urls = originUrls.map(String);
    const [module, listener] = await Promise.all([
      WebAssembly.compileStreaming(fetch(new URL("generated/viewer_bg.wasm", import.meta.url))),
      Promise.any(urls.map(fetchListener)).then((listener) => source.prefetchStart(listener)),
      source.waitForWorker(),
    ]);
    source.startViewer({ module, listener, token, originUrls: urls });
    return source;
  } catch (error) {
    source.close();
    throw error;
  }
}

/** A Worker's own script must have the page's origin, but its imports need not. They load at once. */
function createWorker() {
  const [entryUrl, ...otherUrls] = [
    "worker.js",
    "listener.js",
    "rtp-carrier.js",
    "generated/viewer.js",
  ].map((path) => JSON.stringify(new URL(path, import.meta.url)));
  const statements = [
    `import { startWorker } from ${entryUrl};`,
    ...otherUrls.map((otherUrl) => `import ${otherUrl};`),
    "startWorker();",
  ];
  const url = URL.createObjectURL(new Blob(statements, { type: "text/javascript" }));
  const worker = new Worker(url, { type: "module", name: "tollbridge" });
  URL.revokeObjectURL(url);
  return worker;
}

class PeerSource {
  #worker = createWorker();
  #connections;
  #forcedPath;
  /** Aborts, with the cause, when the source is closed or has failed. */
  #lifetime = new AbortController();
  #isSharingEnabled = false;
  /** @type {number | null} */
  #maxLayerCount = null;
  /** @type {UploadLimits} */
  #uploadLimits = { allowsMobileData: false, quotaBytes: null };
  /** @type {{ resolve: (status: any) => void, reject: (error: Error) => void }[]} */
  #statusRequests = [];
  #streamId = 0;
  /** @type {Pick<StartMessage, "listener" | "token" | "originUrls"> | null} */
  #options = null;
  #updateCount = 0;
  /** @type {{ url: string, response: Promise<Resource> } | null} */
  #prefetch = null;
  /** @type {(message: MediaMessage) => void} */
  #handleMedia = () => {};

  /** @param {ForcedPath} [forcedPath] */
  constructor(forcedPath) {
    this.#forcedPath = forcedPath;
    this.#connections = new PeerConnections(
      (message, transfer) => this.#postMessage(message, transfer),
      this.#worker,
      // Without a TURN server, the policy "relay" sends no UDP.
      forcedPath === "http" ? "relay" : "all",
    );
    this.#worker.onmessage = ({ data }) => this.#handleMessage(data);
    this.#worker.onerror = ({ message }) => this.#stop(message ?? "the Worker cannot be loaded");
  }

  /** Resolves at the Worker's first message. Call it in the task that has created the source. */
  waitForWorker() {
    const { signal } = this.#lifetime;
    return new Promise((resolve, reject) => {
      this.#worker.addEventListener("message", resolve, { once: true });
      signal.addEventListener("abort", () => reject(signal.reason));
    });
  }

  /**
   * Requests the first pictures while the module loads. A stream with tokens needs the module's key.
   * @param {Listener} listener
   */
  prefetchStart(listener) {
    const { token_key: tokenKey, cdn_urls: cdnUrls } = listener.manifest;
    if (tokenKey) return listener;
    const url = `${cdnUrls?.[0] ?? listener.url}media/start`;
    const options = { maxBytes: MAX_START_BYTES, signal: this.#lifetime.signal };
    this.#prefetch = { url, response: fetchResource(url, options) };
    return listener;
  }

  /**
   * @param {Pick<StartMessage, "module" | "listener" | "token" | "originUrls">} options
   */
  startViewer(options) {
    this.#lifetime.signal.throwIfAborted();
    this.#options = options;
    const reportsChunks = new URLSearchParams(location.search).has("chunks");
    const preferences = this.#getPreferences();
    const rtp = getRtpSupport(options.listener.manifest.rtp_platforms, this.#forcedPath);
    const prefetchUrl = this.#prefetch?.url ?? null;
    this.#postMessage({ type: "start", ...options, prefetchUrl, preferences, rtp, reportsChunks });
    this.#prefetch?.response.then((response) =>
      this.#postMessage({ type: "prefetched", response }),
    );
    this.#prefetch = null;
    const { signal } = this.#lifetime;
    getNetwork()?.addEventListener("change", () => this.#postPreferences(), { signal });
  }

  /** @param {SourceOptions} options */
  async updateOptions({ originUrls, token }) {
    const [previous, urls] = [this.#options, originUrls.map(String)];
    const updateCount = ++this.#updateCount;
    const status = await this.fetchStatus().catch(() => null);
    if (!previous || !status || (previous.token && !token)) return false;
    if (token !== previous.token && FINAL_PHASES.includes(status.phase)) return false;
    if (!urls.every((url) => previous.originUrls.includes(url))) {
      const listener = await Promise.any(urls.map(fetchListener)).catch(() => null);
      const key = listener?.manifest.verifying_key;
      if (`${key}` !== `${previous.listener.manifest.verifying_key}`) return false;
    }
    // A later call has overtaken this one.
    if (updateCount !== this.#updateCount) return true;
    this.#options = { ...previous, originUrls: urls, token };
    this.#postMessage({ type: "origin-urls", urls });
    if (token && token !== previous.token) this.#postMessage({ type: "token", token });
    return true;
  }

  fetchStatus() {
    return new Promise((resolve, reject) => {
      this.#lifetime.signal.throwIfAborted();
      this.#statusRequests.push({ resolve, reject });
      this.#postMessage({ type: "get-status" });
    });
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<ReadableStream<Uint8Array> | null>}
   */
  openMedia(signal) {
    const streamId = ++this.#streamId;
    const abortSignal = AbortSignal.any([signal, this.#lifetime.signal]);
    const closeMedia = () => {
      if (streamId !== this.#streamId) return;
      this.#streamId++;
      this.#postMessage({ type: "close-media" });
    };
    return new Promise((resolve, reject) => {
      abortSignal.throwIfAborted();
      const stream = new ReadableStream({
        start: (controller) => {
          this.#handleMedia = (message) => {
            resolve(message.type === "no-video" ? null : stream);
            if (message.type === "media") return controller.enqueue(message.bytes);
            controller.close();
            closeMedia();
          };
          abortSignal.addEventListener("abort", () => {
            closeMedia();
            controller.error(abortSignal.reason);
            reject(abortSignal.reason);
          });
        },
        cancel: closeMedia,
      });
      this.#postMessage({ type: "open-media", streamId });
    });
  }

  /**
   * @param {boolean} isEnabled
   * @param {UploadLimits} limits
   */
  setSharing(isEnabled, limits = this.#uploadLimits) {
    [this.#isSharingEnabled, this.#uploadLimits] = [isEnabled, limits];
    this.#postPreferences();
  }

  /** @param {number | null} layerCount */
  setMaxLayerCount(layerCount) {
    this.#maxLayerCount = layerCount;
    this.#postPreferences();
  }

  close() {
    this.#stop("the peer is closed");
  }

  #getPreferences() {
    const [link, { allowsMobileData, quotaBytes }] = [classifyLink(), this.#uploadLimits];
    return {
      isSharingEnabled: this.#isSharingEnabled,
      isMetered: link === "metered" || (link === "unknown" && !allowsMobileData),
      uploadQuotaBytes: quotaBytes,
      maxLayerCount: this.#maxLayerCount,
    };
  }

  #postPreferences() {
    this.#postMessage({ type: "preferences", preferences: this.#getPreferences() });
  }

  /** @param {string} cause */
  #stop(cause) {
    this.#worker.onmessage = null;
    this.#worker.terminate();
    this.#connections.closeAll();
    this.#lifetime.abort(new Error(cause));
    for (const { reject } of this.#statusRequests.splice(0)) reject(this.#lifetime.signal.reason);
  }

  /**
   * @param {PageMessage} message
   * @param {Transferable[]} transfer
   */
  #postMessage(message, transfer = []) {
    this.#worker.postMessage(message, transfer);
  }

  /** @param {WorkerMessage} message */
  #handleMessage(message) {
    switch (message.type) {
      case "loaded":
        return;
      case "status":
        return this.#statusRequests
          .shift()
          ?.resolve({ ...JSON.parse(message.json), link: classifyLink() });
      case "chunk":
        return dispatchEvent(
          new CustomEvent("tollbridge-chunk", { detail: JSON.parse(message.json) }),
        );
      case "failure":
        return this.#stop(message.message);
      case "media":
      case "no-video":
      case "media-end":
        return message.streamId === this.#streamId && this.#handleMedia(message);
      default:
        return this.#connections.handleMessage(message);
    }
  }
}

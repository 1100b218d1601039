// The player's source for a browser peer: starts the Worker, and passes on what it plays.

import { classifyLink, getNetwork } from "./device.js";
import { fetchListener } from "./listener.js";
import { PeerConnections } from "./peer-connections.js";
import { getRtpSupport } from "./rtp-support.js";

/** @import { MediaMessage, PageMessage, StartMessage, WorkerMessage } from "./messages.js" */
/** @import { UploadLimits } from "../player/source.js" */
/** @typedef {"rtp" | "channel" | "websocket"} ForcedPath For `/device-test`. */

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
      Promise.any(urls.map(fetchListener)),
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
  /** @type {(message: MediaMessage) => void} */
  #handleMedia = () => {};

  /** @param {ForcedPath} [forcedPath] */
  constructor(forcedPath) {
    this.#forcedPath = forcedPath;
    this.#connections = new PeerConnections(
      (message, transfer) => this.#postMessage(message, transfer),
      this.#worker,
      // Without a TURN server, the policy "relay" sends no UDP.
      forcedPath === "websocket" ? "relay" : "all",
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
   * @param {Pick<StartMessage, "module" | "listener" | "token" | "originUrls">} options
   */
  startViewer(options) {
    this.#lifetime.signal.throwIfAborted();
    const reportsChunks = new URLSearchParams(location.search).has("chunks");
    const preferences = this.#getPreferences();
    const rtp = getRtpSupport(options.listener.manifest.rtp_platforms, this.#forcedPath);
    this.#postMessage({ type: "start", ...options, preferences, rtp, reportsChunks });
    const { signal } = this.#lifetime;
    getNetwork()?.addEventListener("change", () => this.#postPreferences(), { signal });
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

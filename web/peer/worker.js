// Gives the WebAssembly viewer its timer, connections and requests. All decisions are the viewer's.

// @ts-ignore The module exists once scripts/build-browser-peer has run.
import { BrowserViewer, initSync } from "./generated/viewer.js";
import { fetchListener, fetchResource } from "./listener.js";
import { RtpCarrier } from "./rtp-carrier.js";

/** @import { AudioDirection, PageMessage, Resource, StartMessage, WorkerMessage } from "./messages.js" */

/** @type {BrowserViewer} */
let viewer;
/**
 * An entry is null until the page has transferred the connection's channel.
 * @type {Map<number, RTCDataChannel | null>}
 */
const channels = new Map();
/** @type {Map<number, RtpCarrier>} The connections with an audio section. */
const rtpCarriers = new Map();
/** @type {Map<number, AbortController>} */
const requests = new Map();
/** @type {{ url: string, response: Promise<Resource> } | null} What the page has requested already. */
let prefetch = null;
/** @type {(response: Resource) => void} */
let resolvePrefetch = () => {};
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let timerDueMs = Infinity;
let streamId = 0;

/** The methods that `bindings.rs` imports. */
const host = {
  /**
   * @param {number} id
   * @param {string[]} stunUrls
   * @param {AudioDirection} audio
   */
  createPeerConnection(id, stunUrls, audio) {
    channels.set(id, null);
    if (audio) rtpCarriers.set(id, new RtpCarrier((payload) => handlePayload(id, true, payload)));
    postToPage({ type: "create-connection", id, stunUrls, audio });
  },
  /**
   * @param {number} id
   * @param {string} sdp
   */
  setAnswer: (id, sdp) => postToPage({ type: "answer", id, sdp }),
  /**
   * @param {number} id
   * @param {string[]} candidates
   */
  addCandidates: (id, candidates) => postToPage({ type: "candidates", id, candidates }),
  /** @param {number} id */
  closeConnection(id) {
    const channel = channels.get(id);
    channels.delete(id);
    rtpCarriers.get(id)?.close();
    rtpCarriers.delete(id);
    if (channel) channel.onopen = channel.onmessage = channel.onclose = null;
    postToPage({ type: "close-connection", id });
  },
  /**
   * @param {number} id
   * @param {Uint8Array<ArrayBuffer>} payload
   */
  sendMessage: (id, payload) => channels.get(id)?.send(payload),
  /**
   * @param {number} id
   * @param {Uint8Array<ArrayBuffer>} payload A view of the module's memory.
   */
  sendRtp: (id, payload) => rtpCarriers.get(id)?.sendPayload(payload.slice().buffer),
  /** @param {number} id */
  getBufferedBytes: (id) => channels.get(id)?.bufferedAmount ?? 0,
  /** @param {string} url */
  requestListener: (url) =>
    fetchListener(url)
      .then(({ manifest }) => viewer.addManifest(JSON.stringify(manifest)))
      .catch(console.warn),
  /**
   * @param {number} id
   * @param {string} url
   * @param {string | undefined} authorization
   * @param {number} maxBytes
   */
  async sendRequest(id, url, authorization, maxBytes) {
    const controller = new AbortController();
    requests.set(id, controller);
    const prefetched = url === prefetch?.url ? prefetch.response : null;
    if (prefetched) prefetch = null;
    const options = { authorization, maxBytes, signal: controller.signal };
    const { status, body } = await (prefetched ?? fetchResource(url, options));
    if (requests.delete(id)) callViewer(() => viewer.handleResponse(id, status, body));
  },
  /** @param {number} id */
  abortRequest(id) {
    requests.get(id)?.abort();
    requests.delete(id);
  },
  /** @param {Uint8Array<ArrayBuffer>} bytes */
  writeMedia: (bytes) => postToPage({ type: "media", streamId, bytes }, [bytes.buffer]),
  /** @param {boolean} isVideo */
  endMedia: (isVideo) => postToPage({ type: isVideo ? "media-end" : "no-video", streamId }),
  /** @param {string} json */
  reportChunk: (json) => postToPage({ type: "chunk", json }),
};

/**
 * @param {WorkerMessage} message
 * @param {Transferable[]} transfer
 */
function postToPage(message, transfer = []) {
  postMessage(message, { transfer });
}

/**
 * @param {number} id
 * @param {RTCDataChannel} channel
 */
function attachChannel(id, channel) {
  channels.set(id, channel);
  channel.binaryType = "arraybuffer";
  channel.onopen = () => callViewer(() => viewer.handleOpen(id));
  channel.onclose = () => callViewer(() => viewer.handleClose(id));
  channel.onmessage = (/** @type {MessageEvent} */ { data }) => handlePayload(id, false, data);
}

/**
 * @param {number} id
 * @param {boolean} isRtp
 * @param {ArrayBuffer} payload
 */
function handlePayload(id, isRtp, payload) {
  callViewer(() => viewer.handlePayload(id, isRtp, new Uint8Array(payload)));
}

/**
 * Runs `call`, and arms the timer for the viewer's next timeout.
 * @param {() => void} call
 */
function callViewer(call) {
  try {
    call();
    const dueMs = viewer.pollTimeout();
    if (dueMs >= timerDueMs) return;
    timerDueMs = dueMs;
    clearTimeout(timer);
    timer = setTimeout(handleTimer, Math.ceil(dueMs - performance.now()));
  } catch (error) {
    postToPage({ type: "failure", message: error instanceof Error ? error.message : `${error}` });
  }
}

function handleTimer() {
  timerDueMs = Infinity;
  callViewer(() => viewer.handleTimeout());
}

/** @param {StartMessage} message */
function startViewer({ module, prefetchUrl, ...options }) {
  const response = new Promise((resolve) => (resolvePrefetch = resolve));
  prefetch = prefetchUrl ? { url: prefetchUrl, response } : null;
  initSync({ module });
  const [secretKey, seed, ufragSeed] = [32, 32, 8].map((length) => [
    ...crypto.getRandomValues(new Uint8Array(length)),
  ]);
  const json = JSON.stringify({ ...options, secretKey, seed, ufragSeed });
  viewer = new BrowserViewer(host, options.listener.manifest.protocol_version, json);
}

/** @param {PageMessage} message */
function handleMessage(message) {
  switch (message.type) {
    case "start":
      return startViewer(message);
    case "prefetched":
      return resolvePrefetch(message.response);
    case "preferences":
      return viewer.setPreferences(JSON.stringify(message.preferences));
    case "origin-urls":
      return viewer.setOriginUrls(message.urls);
    case "token":
      return viewer.setToken(message.token);
    case "get-status":
      return postToPage({ type: "status", json: viewer.getStatus() });
    case "open-media":
      streamId = message.streamId;
      return viewer.openMedia();
    case "close-media":
      return viewer.closeMedia();
    case "channel":
      return channels.has(message.id) && attachChannel(message.id, message.channel);
    case "generator":
      return rtpCarriers.get(message.id)?.attachGenerator(message.writable);
    case "offer":
      return viewer.handleOffer(message.id, message.sdp);
    case "candidate-pair":
      return viewer.handleCandidatePair(message.id);
    case "connection-failed":
      return viewer.handleClose(message.id);
  }
}

/** This export comes last, so that a truncated response, which Firefox runs, fails to link. */
export function startWorker() {
  addEventListener("message", ({ data }) => callViewer(() => handleMessage(data)));
  addEventListener("rtctransform", (event) => {
    const transformer = Reflect.get(event, "transformer");
    rtpCarriers.get(transformer.options.id)?.attachTransformer(transformer);
  });
  postToPage({ type: "loaded" });
}

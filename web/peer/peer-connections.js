// Creates the Worker's RTCPeerConnections, which browsers offer only on the main thread.

/** @import { ConnectionMessage, PageMessage } from "./messages.js" */

const CHANNEL_OPTIONS = { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 };
/** An allocation of this size makes V8 run a full garbage collection. Its pages are never touched. */
const GARBAGE_BYTES = 200 << 20;
const COLLECTION_DELAY_MS = 20;
const MAX_COLLECTION_COUNT = 10;

export class PeerConnections {
  /**
   * An entry is null until its connection is constructed.
   * @type {Map<number, RTCPeerConnection | null>}
   */
  #connections = new Map();
  #postMessage;

  /** @param {(message: PageMessage, transfer?: Transferable[]) => void} postMessage */
  constructor(postMessage) {
    this.#postMessage = postMessage;
  }

  /** @param {ConnectionMessage} message */
  async handleMessage(message) {
    const { id } = message;
    try {
      if (message.type === "create-connection") {
        await this.#createConnection(id, message.stunUrls);
      } else if (message.type === "answer") {
        await this.#connections.get(id)?.setRemoteDescription({ type: "answer", sdp: message.sdp });
      } else {
        this.#connections.get(id)?.close();
        this.#connections.delete(id);
      }
    } catch (error) {
      console.warn(`WebRTC connection ${id}: ${message.type} failed: ${error}`);
      this.#postMessage({ type: "connection-failed", id });
    }
  }

  closeAll() {
    for (const connection of this.#connections.values()) connection?.close();
    this.#connections.clear();
  }

  /**
   * @param {number} id
   * @param {string[]} stunUrls
   */
  async #createConnection(id, stunUrls) {
    const iceServers = stunUrls.map((urls) => ({ urls }));
    this.#connections.set(id, null);
    const connection = await constructConnection({ iceServers });
    if (!this.#connections.has(id)) return connection.close();
    this.#connections.set(id, connection);
    // A channel is transferable only in the task that has created it.
    const channel = connection.createDataChannel("", CHANNEL_OPTIONS);
    this.#postMessage({ type: "channel", id, channel }, [channel]);
    const postOffer = () => {
      const sdp = connection.localDescription?.sdp;
      if (sdp) this.#postMessage({ type: "offer", id, sdp });
    };
    connection.onicecandidate = postOffer;
    await connection.setLocalDescription();
    postOffer();
  }
}

/**
 * Chromium allows 500 connections, and counts a closed one until it is garbage-collected.
 * @param {RTCConfiguration} configuration
 */
async function constructConnection(configuration) {
  for (let collectionCount = 0; ; collectionCount++) {
    try {
      return new RTCPeerConnection(configuration);
    } catch (error) {
      const isLimit = error instanceof DOMException && error.name === "UnknownError";
      if (!isLimit || collectionCount === MAX_COLLECTION_COUNT) throw error;
      new ArrayBuffer(GARBAGE_BYTES);
      await new Promise((resolve) => setTimeout(resolve, COLLECTION_DELAY_MS));
    }
  }
}

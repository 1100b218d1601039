// Creates the Worker's RTCPeerConnections, which browsers offer only on the main thread.

/** @import { AudioDirection, ConnectionMessage, PageMessage } from "./messages.js" */

const CHANNEL_OPTIONS = { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 };
/** An allocation of this size makes V8 run a full garbage collection. Its pages are never touched. */
const GARBAGE_BYTES = 200 << 20;
/** Each retry waits this much longer than the last, since a busy machine collects later. */
const COLLECTION_DELAY_STEP_MS = 20;
const MAX_COLLECTION_COUNT = 10;

export class PeerConnections {
  /**
   * An entry is null until its connection is constructed.
   * @type {Map<number, RTCPeerConnection | null>}
   */
  #connections = new Map();
  #postMessage;
  #worker;
  #iceTransportPolicy;

  /**
   * @param {(message: PageMessage, transfer?: Transferable[]) => void} postMessage
   * @param {Worker} worker Gets the encoded frames of the audio sections.
   * @param {RTCIceTransportPolicy} iceTransportPolicy
   */
  constructor(postMessage, worker, iceTransportPolicy = "all") {
    this.#iceTransportPolicy = iceTransportPolicy;
    this.#worker = worker;
    this.#postMessage = postMessage;
  }

  /** @param {ConnectionMessage} message */
  async handleMessage(message) {
    const { id } = message;
    try {
      if (message.type === "create-connection") {
        await this.#createConnection(id, message.stunUrls, message.audio);
      } else if (message.type === "answer") {
        await this.#connections.get(id)?.setRemoteDescription({ type: "answer", sdp: message.sdp });
      } else if (message.type === "candidates") {
        for (const candidate of message.candidates) {
          await this.#connections.get(id)?.addIceCandidate({ candidate, sdpMid: "0" });
        }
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
   * @param {AudioDirection} audio
   */
  async #createConnection(id, stunUrls, audio) {
    const iceServers = stunUrls.map((urls) => ({ urls }));
    this.#connections.set(id, null);
    const connection = await constructConnection({
      iceServers,
      iceTransportPolicy: this.#iceTransportPolicy,
      bundlePolicy: "max-bundle",
    });
    if (!this.#connections.has(id)) return connection.close();
    this.#connections.set(id, connection);
    if (audio) this.#addAudio(id, connection, audio);
    // A channel is transferable only in the task that has created it.
    const channel = connection.createDataChannel("", CHANNEL_OPTIONS);
    this.#postMessage({ type: "channel", id, channel }, [channel]);
    const postOffer = () => {
      const sdp = connection.localDescription?.sdp;
      if (sdp) this.#postMessage({ type: "offer", id, sdp });
    };
    connection.onicecandidate = postOffer;
    connection.oniceconnectionstatechange = () => {
      if (!["checking", "connected"].includes(connection.iceConnectionState)) return;
      this.#postMessage({ type: "candidate-pair", id });
    };
    await connection.setLocalDescription();
    postOffer();
  }

  /**
   * Adds an audio section whose frames go to the Worker. No track is captured or played.
   * @param {number} id
   * @param {RTCPeerConnection} connection
   * @param {NonNullable<AudioDirection>} direction
   */
  #addAudio(id, connection, direction) {
    const Generator = Reflect.get(self, "MediaStreamTrackGenerator");
    const track = direction === "sendrecv" ? new Generator({ kind: "audio" }) : null;
    const { sender, receiver } = connection.addTransceiver(track ?? "audio", { direction });
    // Chromium ignores a transform that is attached in a later task.
    receiver.transform = new RTCRtpScriptTransform(this.#worker, { id, isSender: false });
    if (!track) return;
    sender.transform = new RTCRtpScriptTransform(this.#worker, { id, isSender: true });
    this.#postMessage({ type: "generator", id, writable: track.writable }, [track.writable]);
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
      const delayMs = COLLECTION_DELAY_STEP_MS * (collectionCount + 1);
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
  }
}

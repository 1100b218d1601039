// The messages between the page and the Worker.

/**
 * @typedef {object} Preferences See `transport_selector.rs`.
 * @property {boolean} isSharingEnabled
 * @property {boolean} isMetered
 * @property {number | null} [uploadQuotaBytes]
 * @property {number | null} [maxLayerCount]
 *
 * @typedef {{ maxConnectionCount: number, canSend: boolean }} RtpSupport
 * @typedef {"recvonly" | "sendrecv" | undefined} AudioDirection Undefined without an audio section.
 *
 * @typedef {object} StartMessage
 * @property {"start"} type
 * @property {WebAssembly.Module} module
 * @property {Listener} listener The first origin that answered.
 * @property {string[]} originUrls
 * @property {string | null} token
 * @property {Preferences} preferences
 * @property {RtpSupport} rtp
 * @property {boolean} reportsChunks
 *
 * @typedef {{ url: string, manifest: { rtp_platforms?: string[] } }} Listener An origin's public listener.
 *
 * @typedef {StartMessage
 *   | { type: "preferences", preferences: Preferences }
 *   | { type: "get-status" }
 *   | { type: "open-media", streamId: number }
 *   | { type: "close-media" }
 *   | { type: "channel", id: number, channel: RTCDataChannel }
 *   | { type: "generator", id: number, writable: WritableStream<AudioData> }
 *   | { type: "offer", id: number, sdp: string }
 *   | { type: "candidate-pair", id: number }
 *   | { type: "connection-failed", id: number }} PageMessage
 *
 * @typedef {{ type: "create-connection", id: number, stunUrls: string[], audio: AudioDirection }
 *   | { type: "answer", id: number, sdp: string }
 *   | { type: "candidates", id: number, candidates: string[] }
 *   | { type: "close-connection", id: number }} ConnectionMessage
 *
 * @typedef {{ type: "media", streamId: number, bytes: Uint8Array }
 *   | { type: "no-video", streamId: number }
 *   | { type: "media-end", streamId: number }} MediaMessage
 *
 * @typedef {ConnectionMessage
 *   | MediaMessage
 *   | { type: "loaded" }
 *   | { type: "status", json: string }
 *   | { type: "chunk", json: string }
 *   | { type: "failure", message: string }} WorkerMessage
 */

export {};

// The messages between the page and the Worker.

/**
 * @typedef {object} Preferences See `sharing_selector.rs`.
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
 * @property {string | null} prefetchUrl Its response follows in a message.
 * @property {string | null} token
 * @property {Preferences} preferences
 * @property {RtpSupport} rtp
 * @property {boolean} reportsChunks
 *
 * @typedef {{ url: string, manifest: Manifest }} Listener An origin's public listener.
 * @typedef {{ status: number, body: Uint8Array }} Resource
 *
 * @typedef {object} Manifest The fields of `/stream.json` that the scripts read.
 * @property {number} protocol_version
 * @property {number[]} verifying_key
 * @property {number[] | null} token_key
 * @property {string[]} cdn_urls
 * @property {string[]} rtp_platforms
 *
 * @typedef {StartMessage
 *   | { type: "prefetched", response: Resource }
 *   | { type: "preferences", preferences: Preferences }
 *   | { type: "origin-urls", urls: string[] }
 *   | { type: "token", token: string }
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

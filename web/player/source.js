// The interface between the player element and whatever receives the broadcast.

/**
 * @typedef {object} Limits
 * @property {boolean} relay
 * @property {number} max_layer
 * @property {number | null} max_upload_kbps
 * @property {number | null} upload_quota_bytes
 */

/** @typedef {{ layer: number, parent: string, depth: number, lag_ms: number }} Stripe */

/**
 * @typedef {object} Counters
 * @property {Record<string, number>} sent
 * @property {number} received_bytes
 * @property {number} played_chunk_count
 * @property {number} skipped_chunk_count
 */

/** @typedef {"unmetered" | "metered" | "unknown"} Link Only a mobile device's is unknown. */

/**
 * @typedef {object} UploadLimits
 * @property {boolean} allowsMobileData Whether to relay while the link is unknown.
 * @property {number | null} quotaBytes Relaying stops at this total of `counters.sent`.
 */

/**
 * The fields of a viewer's `/status` that the player reads. A source omits those that it lacks.
 * @typedef {object} Status
 * @property {string} phase
 * @property {string | null} [skip_reason]
 * @property {number | null} [ingest_delay_ms]
 * @property {number} [playout_delay_ms]
 * @property {number[]} [layer_kbps]
 * @property {number} [played_layer_count]
 * @property {number} [target_layer_count]
 * @property {number} [uplink_estimate_kbps]
 * @property {number} [downlink_estimate_kbps]
 * @property {number} [child_count]
 * @property {Stripe[]} [stripes]
 * @property {Limits} [limits]
 * @property {number} [quota_used_bytes]
 * @property {Counters} [counters]
 * @property {"on" | "off" | "metered" | "unavailable"} [sharing] Only at a browser peer.
 * @property {Link} [link] Only at a browser peer.
 * @property {"webrtc" | "http" | "hls"} [transport] Absent at a native viewer.
 * @property {{ sending_rtp: number, receiving_rtp: number }} [connections] Only at a browser peer.
 */

/** @typedef {{ originUrls: URL[], token: string | null, libraryUrl: URL | null }} SourceOptions */

/**
 * @typedef {object} SourceControl
 * @property {() => Promise<Status>} fetchStatus Rejects while the source does not run.
 * @property {(isEnabled: boolean, limits: UploadLimits) => void} [setSharing] Until it is enabled,
 * the source talks only to the operator's servers. The player asks the user if this method exists.
 * @property {(layerCount: number | null) => void} [setMaxLayerCount] The player shows its quality
 * menu if this method exists.
 * @property {(options: SourceOptions) => Promise<boolean>} [updateOptions] Applies them while the
 * media continues. Resolves to false if that needs another source.
 * @property {() => void} close
 */

/**
 * `openMedia` starts a live WebM stream at the latest keyframe, which lasts until the broadcast
 * ends or `signal` aborts. It resolves to `null` if the broadcast carries no video.
 * @typedef {SourceControl & {
 *   openMedia: (signal: AbortSignal) => Promise<ReadableStream<Uint8Array> | null>
 * }} WebmSource
 */

/** @typedef {WebmSource | (SourceControl & import("./hls-source.js").HlsSource)} Source */

/**
 * The media times between which the user can seek, in seconds.
 * @typedef {object} SeekWindow
 * @property {number} start
 * @property {number} live The position of live playback.
 * @property {number} end The end of the newest media.
 */

/**
 * Feeds the media of one source to a video element.
 * @typedef {object} Playback
 * @property {(signal: AbortSignal) => Promise<PlaybackProblem>} playMedia Settles when the
 * connection to the source ends. A further call reconnects.
 * @property {() => boolean} isSuspended Whether the browser has asked for no further media.
 * @property {() => SeekWindow | null} getSeekWindow `null` while seeking is impossible.
 * @property {() => void} discardMedia Makes the next connection start with a new decoder.
 * @property {() => void} finishMedia Lets the video element play to the end of the broadcast.
 * @property {() => boolean} hasRemainder Whether to connect although the broadcast has ended.
 * @property {(status: Status) => number | null} getDelaySeconds From the encoder to the screen.
 * @property {number} stuckTimeoutMs A connection without a new picture for this long is replaced.
 */

/** @typedef {"unsupported" | "no_video" | null} PlaybackProblem */

/** A failure of a source, with a heading for the user. `message` states the remedy. */
export class SourceError extends Error {
  /**
   * @param {string} title
   * @param {string} message
   */
  constructor(title, message) {
    super(message);
    this.title = title;
  }
}

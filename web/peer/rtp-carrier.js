// Sends and receives the payloads of one connection's RTP audio stream, in the Worker.

/**
 * @typedef {object} Transformer An RTCRtpScriptTransformer.
 * @property {{ isSender: boolean }} options
 * @property {ReadableStream<RTCEncodedAudioFrame>} readable
 * @property {WritableStream<RTCEncodedAudioFrame>} writable
 */

/** The encoder makes this many frames of 10 ms from one write, and so wakes once for them all. */
const BATCH_FRAME_COUNT = 16;
const SAMPLE_RATE = 8_000;
const SILENCE = new Int16Array((BATCH_FRAME_COUNT * SAMPLE_RATE) / 100);
/** Another batch is requested below this many unused frames, so that a burst rarely waits. */
const MIN_RESERVE_COUNT = 16;
/** Further payloads are dropped while this many wait for frames. */
const MAX_WAITING_COUNT = 256;
/** The encoder discards its input until the connection is open, so a request can be lost. */
const REQUEST_TIMEOUT_MS = 40;

/**
 * A transform can only replace the payload of a frame that the browser has encoded. The sender
 * therefore writes silence to its track, and holds the resulting frames until it has payloads.
 */
export class RtpCarrier {
  #handlePayload;
  /**
   * Chromium collects a transformer without a reference, and its stream then delivers nothing.
   * @type {{ transformer: Transformer, reader: ReadableStreamDefaultReader }[]}
   */
  #transforms = [];
  /** @type {WritableStreamDefaultWriter<AudioData> | undefined} */
  #generator;
  /** @type {WritableStreamDefaultWriter<RTCEncodedAudioFrame> | undefined} */
  #frameWriter;
  /** @type {RTCEncodedAudioFrame[]} */
  #unusedFrames = [];
  /** @type {ArrayBuffer[]} */
  #waitingPayloads = [];
  #requestedCount = 0;
  #requestedAtMs = 0;

  /** @param {(payload: ArrayBuffer) => void} handlePayload Gets each payload that arrives. */
  constructor(handlePayload) {
    this.#handlePayload = handlePayload;
  }

  /** @param {WritableStream<AudioData>} writable The input of the sender's track. */
  attachGenerator(writable) {
    this.#generator = writable.getWriter();
  }

  /**
   * Reads the frames of `transformer`. A received frame is not written back, so none is decoded.
   * @param {Transformer} transformer
   */
  async attachTransformer(transformer) {
    const { isSender } = transformer.options;
    const reader = transformer.readable.getReader();
    this.#transforms.push({ transformer, reader });
    if (isSender) this.#frameWriter = transformer.writable.getWriter();
    for (let frame; (frame = (await reader.read()).value);) {
      if (isSender) this.#addFrame(frame);
      else this.#handlePayload(frame.data);
    }
  }

  /** @param {ArrayBuffer} payload */
  sendPayload(payload) {
    const frame = this.#unusedFrames.shift();
    if (frame) this.#writeFrame(frame, payload);
    else if (this.#waitingPayloads.length < MAX_WAITING_COUNT) this.#waitingPayloads.push(payload);
    const missingCount =
      MIN_RESERVE_COUNT + this.#waitingPayloads.length - this.#unusedFrames.length;
    if (missingCount <= 0) return;
    const nowMs = performance.now();
    if (nowMs - this.#requestedAtMs > REQUEST_TIMEOUT_MS) this.#requestedCount = 0;
    if (missingCount > this.#requestedCount) this.#requestBatch(nowMs);
  }

  /** Ends the track and the streams, which the browser otherwise keeps with their connection. */
  close() {
    this.#generator?.close().catch(ignoreError);
    for (const { reader } of this.#transforms) reader.cancel().catch(ignoreError);
  }

  /** @param {number} nowMs */
  #requestBatch(nowMs) {
    this.#requestedCount += BATCH_FRAME_COUNT;
    this.#requestedAtMs = nowMs;
    const batch = new AudioData({
      format: "s16",
      sampleRate: SAMPLE_RATE,
      numberOfChannels: 1,
      numberOfFrames: SILENCE.length,
      timestamp: nowMs * 1e3,
      data: SILENCE,
    });
    this.#generator?.write(batch).catch(ignoreError);
  }

  /** @param {RTCEncodedAudioFrame} frame */
  #addFrame(frame) {
    this.#requestedCount = Math.max(this.#requestedCount - 1, 0);
    const payload = this.#waitingPayloads.shift();
    if (payload) this.#writeFrame(frame, payload);
    else this.#unusedFrames.push(frame);
  }

  /**
   * @param {RTCEncodedAudioFrame} frame
   * @param {ArrayBuffer} payload
   */
  #writeFrame(frame, payload) {
    frame.data = payload;
    this.#frameWriter?.write(frame).catch(ignoreError);
  }
}

/** A stream rejects once its connection has closed. The viewer notices the loss by itself. */
function ignoreError() {}

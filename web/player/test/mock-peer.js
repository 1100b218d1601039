// Runs in the page as /peer/source.js: a source that streams a file and that the test controls.

/** @import { Status } from "../source.js" */

/** @type {{ timeMs: number, base64: string }[]} The header, and then each cluster. */
const [HEADER, ...CLUSTERS] = await (await fetch(new URL("../clusters", import.meta.url))).json();

export class MockPeer {
  /** @type {Status} */
  status = { phase: "live", transport: "webrtc", ingest_delay_ms: 400, playout_delay_ms: 3000 };
  /** @type {boolean[]} The distinct values of `isEnabled`. */
  sharingHistory = [];
  /** @type {import("../source.js").UploadLimits | null} */
  uploadLimits = null;
  /** @type {number | null} */
  maxLayerCount = null;
  isClosed = false;
  isCorrupt = false;
  #startMs = 0;
  #isStreamOpen = false;

  /** @param {{ originUrls: URL[], token: string | null }} options */
  constructor({ originUrls, token }) {
    this.options = { originUrls: originUrls.map(String), token };
  }

  async fetchStatus() {
    return this.status;
  }

  /** @param {AbortSignal} signal */
  async openMedia(signal) {
    const parts = [HEADER, ...CLUSTERS];
    this.#startMs = performance.now();
    this.#isStreamOpen = true;
    return new ReadableStream({
      pull: async (controller) => {
        const part = parts.shift();
        const delayMs = this.#startMs + (part?.timeMs ?? 0) - performance.now();
        if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
        signal.throwIfAborted();
        if (!part || !this.#isStreamOpen) return controller.close();
        const bytes = Uint8Array.from(atob(part.base64), (text) => text.charCodeAt(0));
        controller.enqueue(this.isCorrupt ? bytes.fill(0) : bytes);
      },
    });
  }

  /**
   * @param {boolean} isEnabled
   * @param {import("../source.js").UploadLimits} limits
   */
  setSharing(isEnabled, limits) {
    if (isEnabled !== this.sharingHistory.at(-1)) this.sharingHistory.push(isEnabled);
    this.uploadLimits = limits;
  }

  /** @param {number | null} layerCount */
  setMaxLayerCount(layerCount) {
    this.maxLayerCount = layerCount;
  }

  close() {
    this.isClosed = true;
  }

  /** @param {number} seconds The media time to deliver at once. */
  advanceStream(seconds) {
    this.#startMs -= 1000 * seconds;
  }

  /** @param {string} phase The phase after the stream has closed. */
  closeStream(phase) {
    this.#isStreamOpen = false;
    this.status.phase = phase;
  }
}

/** @param {ConstructorParameters<typeof MockPeer>[0]} options */
export function createPeerSource(options) {
  return new MockPeer(options);
}

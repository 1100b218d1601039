// Makes Chromium resemble an iPhone: `ManagedMediaSource`, with WebKit's rules, replaces `MediaSource`.

/** Runs in the page, before its scripts. `window.managedSource` is the newest source. */
export function installManagedMediaSource() {
  /** The seconds ahead of the position at which WebKit starts and ends streaming. */
  const [LOW_THRESHOLD_S, HIGH_THRESHOLD_S] = [10, 30];
  const { createObjectURL } = URL;
  const PlainSource = MediaSource;
  const getVideo = () =>
    /** @type {HTMLVideoElement} */ (
      document.querySelector("tollbridge-player")?.shadowRoot?.querySelector("video")
    );

  /** An eviction is invisible to the page, except for `buffered` and `bufferedchange`. */
  class ManagedSourceBuffer extends EventTarget {
    /** @type {Promise<unknown>} */
    #operations = Promise.resolve();
    timestampOffset = 0;
    updating = false;

    /** @param {SourceBuffer} buffer */
    constructor(buffer) {
      super();
      this.buffer = buffer;
    }

    get buffered() {
      return this.buffer.buffered;
    }

    abort() {
      this.#operations = this.#operations.then(() => this.buffer.abort()).catch(() => {});
    }

    /** @param {BufferSource} bytes */
    appendBuffer(bytes) {
      this.#update(() => {
        if (this.buffer.timestampOffset !== this.timestampOffset) {
          this.buffer.timestampOffset = this.timestampOffset;
        }
        this.buffer.appendBuffer(bytes);
      });
    }

    /** @type {(start: number, end: number) => void} */
    remove = (start, end) => void this.#update(() => this.buffer.remove(start, end));

    /** @type {(start: number, end: number) => Promise<unknown>} */
    evictRange = (start, end) => this.#runOperation(() => this.buffer.remove(start, end));

    /** @param {() => void} operation */
    #update(operation) {
      if (this.updating) throw new DOMException("the buffer is updating", "InvalidStateError");
      this.updating = true;
      this.#runOperation(operation).then(() => {
        this.updating = false;
        this.dispatchEvent(new Event("updateend"));
      });
    }

    /** @param {() => void} operation */
    #runOperation(operation) {
      return (this.#operations = this.#operations.then(async () => {
        operation();
        await new Promise((resolve) => (this.buffer.onupdateend = resolve));
        this.dispatchEvent(new Event("bufferedchange"));
      }));
    }
  }

  class ManagedMediaSource extends EventTarget {
    static isTypeSupported = PlainSource.isTypeSupported;
    source = new PlainSource();
    streaming = false;
    /** @type {ManagedSourceBuffer[]} */
    sourceBuffers = [];
    #hasOpened = false;

    constructor() {
      super();
      Reflect.set(window, "managedSource", this);
      setInterval(() => this.#monitorSource(), 20);
    }

    get readyState() {
      return this.#hasOpened ? this.source.readyState : "closed";
    }

    /** @param {string} type */
    addSourceBuffer(type) {
      if (!this.#hasOpened) throw new DOMException("the source is closed", "InvalidStateError");
      this.sourceBuffers.push(new ManagedSourceBuffer(this.source.addSourceBuffer(type)));
      return this.sourceBuffers.at(-1);
    }

    endOfStream() {
      this.source.endOfStream();
    }

    #monitorSource() {
      if (this.source.readyState === "closed") return;
      const { disableRemotePlayback, currentTime, buffered } = getVideo();
      // Without an AirPlay alternative, the source stays closed until remote playback is disabled.
      if (!this.#hasOpened && !disableRemotePlayback) return;
      if (!this.#hasOpened) {
        this.#hasOpened = true;
        this.dispatchEvent(new Event("sourceopen"));
      }
      const neededEnd = currentTime + (this.streaming ? HIGH_THRESHOLD_S : LOW_THRESHOLD_S);
      const hasEnough = [...Array(buffered.length).keys()].some(
        (index) => buffered.start(index) <= currentTime && buffered.end(index) >= neededEnd,
      );
      if (this.streaming !== hasEnough) return;
      this.streaming = !hasEnough;
      this.dispatchEvent(new Event(this.streaming ? "startstreaming" : "endstreaming"));
    }
  }

  URL.createObjectURL = (own) =>
    createObjectURL(own instanceof ManagedMediaSource ? own.source : own);
  Reflect.deleteProperty(window, "MediaSource");
  Object.assign(window, { ManagedMediaSource });
}

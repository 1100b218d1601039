// Chooses the buffer of live playback, and the playback rate that holds it. A buffer is the media
// time ahead of the playback position just after an append. All times are in seconds.

export const CHUNK_S = 0.2;
/** The range of the target buffer. See journal/player.md. */
const [MIN_TARGET_S, MAX_TARGET_S] = [0.42, 1];
/** The initial estimate of the media that the decoders and the audio device read ahead. */
const INITIAL_READ_AHEAD_S = 0.17;
const READ_AHEAD_STEP_S = 0.1;
/** The peak lateness decreases by this much with each second: 0.1 s in 100 s. */
const LATENESS_DECAY = 0.001;
/** A connection starts with a burst of the chunks since a keyframe, which is not lateness. */
const INITIAL_BURST_S = 1;
/** An append belongs to a burst if it gains this much on real time. */
const MIN_BURST_GAIN_S = 0.02;
/** The playback rate changes once the smoothed buffer is this far from its target. */
const TOLERANCE_S = 0.06;
/** The pitch changes with the rate, by a sixth of a semitone. */
const RATE_CORRECTION = 0.01;
/** Above the target by this much, playback seeks instead of catching up. */
const MAX_EXCESS_S = 0.6;
/** Below the target by this much, as after a skip, playback stops once instead of stuttering. */
const MAX_DEFICIT_S = 0.15;

export class DelayController {
  /** The smoothed buffer. */
  bufferSeconds = MIN_TARGET_S;
  #readAhead = INITIAL_READ_AHEAD_S;
  #decodeSeconds = 0;
  #peakLateness = 0;
  /** How far the current burst of appends has been ahead of real time. */
  #burstGain = 0;
  /** @type {{ time: number, mediaEnd: number, firstTime: number } | null} */
  #lastAppend = null;
  #rate = 0;
  /** Whether the browser has neither resumed nor been told to seek since its last stall. */
  #isStalled = false;

  getTarget() {
    const required = CHUNK_S + this.#readAhead + this.#peakLateness;
    return Math.min(Math.max(required, MIN_TARGET_S), MAX_TARGET_S) + this.#decodeSeconds;
  }

  /** @param {number} decodeSeconds What the stream's codecs add to every buffer. */
  startConnection(decodeSeconds = 0) {
    this.#decodeSeconds = decodeSeconds;
    this.#lastAppend = null;
    this.#burstGain = 0;
    this.#isStalled = false;
  }

  /**
   * Measures lateness by the burst that follows it. No burst follows a skipped chunk, against which
   * a larger buffer would not help.
   * @param {number} time
   * @param {number} mediaEnd The end of the buffered media.
   */
  recordAppend(time, mediaEnd) {
    const last = this.#lastAppend;
    this.#lastAppend = { time, mediaEnd, firstTime: last?.firstTime ?? time };
    if (!last || time - last.firstTime < INITIAL_BURST_S) return;
    const elapsed = time - last.time;
    const gain = mediaEnd - last.mediaEnd - elapsed;
    if (gain > MIN_BURST_GAIN_S) {
      this.#burstGain += gain;
      return;
    }
    // No allowed buffer covers a longer interruption, such as a suspended process.
    const lateness = this.#burstGain < MAX_TARGET_S - CHUNK_S ? this.#burstGain : 0;
    this.#burstGain = 0;
    this.#peakLateness = Math.max(this.#peakLateness - LATENESS_DECAY * elapsed, lateness);
  }

  /**
   * A stall before the next chunk is due shows a longer read-ahead, as of a Bluetooth device.
   * @param {number} time
   */
  recordStall(time) {
    const isChunkDue = !this.#lastAppend || time - this.#lastAppend.time > CHUNK_S;
    if (!isChunkDue && this.#rate === 1) this.#readAhead += READ_AHEAD_STEP_S;
    this.#isStalled = true;
  }

  recordResumption() {
    this.#isStalled = false;
  }

  /**
   * Returns the playback rate, and whether to seek to the target buffer.
   * @param {number} buffer
   */
  chooseCorrection(buffer) {
    const target = this.getTarget();
    const isStopped = this.#rate === 0;
    // After each stall, Chromium waits for more media than before, until a seek resets that amount.
    // During a burst, `target` does not yet include the lateness that has caused the stall.
    const isWaiting = isStopped || (this.#isStalled && this.#burstGain === 0);
    const mustSeek = buffer - target > (isWaiting ? CHUNK_S : MAX_EXCESS_S);
    if (mustSeek) this.#isStalled = false;
    const minTarget = MIN_TARGET_S + this.#decodeSeconds;
    const minBuffer = isStopped ? target - TOLERANCE_S : minTarget - MAX_DEFICIT_S;
    if (buffer < minBuffer) {
      this.#rate = 0;
    } else if (mustSeek || isStopped) {
      this.bufferSeconds = mustSeek ? target : buffer;
      this.#rate = 1;
    } else {
      this.bufferSeconds += 0.2 * (buffer - this.bufferSeconds);
      const error = this.bufferSeconds - target;
      if (Math.abs(error) > TOLERANCE_S) this.#rate = 1 + Math.sign(error) * RATE_CORRECTION;
      else if (Math.sign(error) !== Math.sign(this.#rate - 1)) this.#rate = 1;
    }
    return { rate: this.#rate, mustSeek };
  }
}

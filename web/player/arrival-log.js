// When each part of the history has arrived. Skipped chunks take no media time, so the distance from
// the newest media omits every outage. All times are in seconds.

export class ArrivalLog {
  /**
   * Each entry covers the media up to `mediaEnd`, and `offset` is its arrival time less its media time.
   * @type {{ mediaEnd: number, offset: number }[]}
   */
  #entries = [];
  /** Where the current stream starts, which can repeat chunks of the previous one. */
  #streamStart = 0;

  /** @param {number} mediaTime */
  startStream(mediaTime) {
    this.#streamStart = mediaTime;
  }

  /**
   * @param {number} time
   * @param {number} mediaEnd
   */
  recordAppend(time, mediaEnd) {
    const offset = time - mediaEnd;
    // Only a late append has a higher offset than a later one of its stream.
    this.#entries = this.#entries.filter(
      (entry) => entry.offset < offset || entry.mediaEnd <= this.#streamStart,
    );
    this.#entries.push({ mediaEnd, offset });
  }

  /**
   * Removes the entries before `mediaTime`, except the one for a paused `position`.
   * @param {number} mediaTime
   * @param {number} position
   */
  removeEntries(mediaTime, position) {
    const kept = this.#findEntry(position);
    this.#entries = this.#entries.filter((entry) => entry.mediaEnd >= mediaTime || entry === kept);
  }

  /**
   * Returns the time since the media at `position` was the newest, or `null` without any append.
   * @param {number} time
   * @param {number} position
   */
  getAge(time, position) {
    const entry = this.#findEntry(position);
    return entry ? time - position - entry.offset : null;
  }

  /** @param {number} position */
  #findEntry(position) {
    return this.#entries.find((entry) => entry.mediaEnd >= position) ?? this.#entries.at(-1);
  }
}

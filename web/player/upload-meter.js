// Counts what the site's players upload in a day, against the user's limit.

import { accessStorage, loadSetting, saveSetting } from "./site-storage.js";

const LIMIT_KEY = "tollbridge-upload-limit";
/** Each page has a key of its own for each day, since tabs cannot add to one value atomically. */
const COUNT_PREFIX = "tollbridge-uploaded ";
const PAGE_ID = Math.random().toString(36).slice(2);

/** What the players of this page have uploaded. */
let pageCount = { key: "", bytes: 0 };

/** Returns the bytes per day, or `Infinity`. */
export function loadUploadLimit() {
  const limitBytes = Number(loadSetting(LIMIT_KEY));
  return limitBytes > 0 ? limitBytes : Infinity;
}

/** @param {number} limitBytes */
export function saveUploadLimit(limitBytes) {
  saveSetting(LIMIT_KEY, String(limitBytes));
}

/** Returns the bytes of all pages since midnight, and deletes the counts of other days. */
export function countUploadedBytes() {
  const dayPrefix = getDayPrefix();
  let totalBytes = pageCount.key.startsWith(dayPrefix) ? pageCount.bytes : 0;
  accessStorage((storage) => {
    for (const key of Object.keys(storage).filter((key) => key.startsWith(COUNT_PREFIX))) {
      if (!key.startsWith(dayPrefix)) storage.removeItem(key);
      else if (key !== pageCount.key) totalBytes += Number(storage.getItem(key)) || 0;
    }
  }, undefined);
  return totalBytes;
}

function getDayPrefix() {
  return `${COUNT_PREFIX}${new Date().toDateString()} `;
}

/** The meter of one source. */
export class UploadMeter {
  #sentBytes = 0;

  /**
   * Counts what the source has sent since its last status, unless that was only to receive.
   * @param {import("./source.js").Status} status
   */
  recordStatus({ counters, sharing }) {
    const sentBytes = Object.values(counters?.sent ?? {}).reduce((sum, bytes) => sum + bytes, 0);
    const addedBytes = sentBytes - this.#sentBytes;
    this.#sentBytes = sentBytes;
    if (sharing !== "on" || addedBytes <= 0 || this.getQuotaBytes() === 0) return;
    const key = getDayPrefix() + PAGE_ID;
    pageCount = { key, bytes: addedBytes + (key === pageCount.key ? pageCount.bytes : 0) };
    accessStorage((storage) => storage.setItem(key, String(pageCount.bytes)), undefined);
  }

  /** Returns the source's total of sent bytes at which the limit is reached: 0 once it has been. */
  getQuotaBytes() {
    const remainingBytes = Math.floor(loadUploadLimit() - countUploadedBytes());
    if (remainingBytes > Number.MAX_SAFE_INTEGER) return null;
    return remainingBytes > 0 ? this.#sentBytes + remainingBytes : 0;
  }
}

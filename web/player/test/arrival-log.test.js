// The age of a position in the history.

import assert from "node:assert/strict";
import { test } from "node:test";

import { ArrivalLog } from "../arrival-log.js";

/** @param {[time: number, mediaEnd: number][]} appends */
function createLog(appends) {
  const log = new ArrivalLog();
  for (const [time, mediaEnd] of appends) log.recordAppend(time, mediaEnd);
  return log;
}

test("an outage counts only for the positions before it", () => {
  // prettier-ignore
  const log = createLog([[101, 1], [102, 2], [113, 3], [114, 4]]);
  assert.deepEqual([log.getAge(114, 1.5), log.getAge(114, 3.5)], [12.5, 0.5]);
});

test("late appends that a burst follows are no outage", () => {
  // prettier-ignore
  const log = createLog([[101, 1], [104, 2], [104, 3], [104, 4]]);
  assert.equal(log.getAge(104, 1.5), 2.5);
});

test("chunks that a new stream repeats do not age the previous stream", () => {
  const log = createLog([[105, 5]]);
  log.startStream(5);
  log.recordAppend(105, 7);
  assert.deepEqual([log.getAge(105, 4), log.getAge(105, 6)], [1, 1]);
});

test("a paused position keeps its age after it has left the history", () => {
  // prettier-ignore
  const log = createLog([[101, 1], [112, 2], [123, 3]]);
  log.removeEntries(2.5, 0.5);
  assert.deepEqual([log.getAge(123, 0.5), log.getAge(123, 2.5)], [22.5, 0.5]);
});

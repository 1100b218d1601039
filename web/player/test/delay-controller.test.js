import assert from "node:assert/strict";
import { test } from "node:test";

import { CHUNK_S, DelayController } from "../delay-controller.js";

const TICK_S = 0.01;

/**
 * Plays 120 s in virtual time, and returns the final buffer and the number of stalls.
 * @param {(chunk: number) => number | null} getLateness `null` skips the chunk.
 * @param {number} readAhead Playback stalls with less media than this ahead.
 * @param {number} resumeBuffer After a stall, playback resumes only with this much, or at a seek.
 */
function simulatePlayback(getLateness, readAhead = 0.1, resumeBuffer = readAhead) {
  const controller = new DelayController();
  let [chunk, mediaEnd, position, rate, stallCount, wasPlaying] = [0, 0, 0, 0, 0, false];
  let minBuffer = readAhead;
  for (let time = 0; time < 120; time += TICK_S) {
    for (; chunk * CHUNK_S + (getLateness(chunk) ?? 0) <= time; chunk++) {
      if (getLateness(chunk) === null) continue;
      mediaEnd += CHUNK_S;
      controller.recordAppend(time, mediaEnd);
      const correction = controller.chooseCorrection(mediaEnd - position);
      if (correction.mustSeek) {
        position = mediaEnd - controller.getTarget();
        minBuffer = readAhead;
      }
      rate = correction.rate;
    }
    const isPlaying = rate > 0 && mediaEnd - position > minBuffer;
    if (isPlaying) position += rate * TICK_S;
    if (wasPlaying && !isPlaying) {
      stallCount++;
      controller.recordStall(time);
      minBuffer = resumeBuffer;
    } else if (isPlaying && !wasPlaying) {
      controller.recordResumption();
      minBuffer = readAhead;
    }
    wasPlaying = isPlaying;
  }
  return { buffer: controller.bufferSeconds, stallCount };
}

/** @type {[string, Parameters<typeof simulatePlayback>, maxStallCount: number, maxBuffer: number][]} */
const CASES = [
  ["punctual chunks play with a small buffer", [() => 0], 0, 0.48],
  ["a skip costs one stall and no delay", [(chunk) => (chunk % 100 === 50 ? null : 0)], 6, 0.48],
  ["a long outage adds no delay", [(chunk) => (chunk > 100 && chunk < 200 ? null : 0)], 1, 0.48],
  ["recurring lateness stalls once", [(chunk) => (chunk % 50 === 49 ? 0.3 : 0)], 1, 0.75],
  ["a long read-ahead stalls only at first", [() => 0, 0.35], 3, 0.75],
  [
    "a takeover adds no delay in a browser that resumes only with 0.8 s",
    [(chunk) => (chunk >= 580 && chunk < 585 ? null : 0), 0.1, 0.8],
    1,
    0.48,
  ],
  ["a suspension adds no delay", [(chunk) => (chunk === 400 ? 10 : 0)], 1, 0.48],
];

for (const [name, parameters, maxStallCount, maxBuffer] of CASES) {
  test(name, () => {
    const { buffer, stallCount } = simulatePlayback(...parameters);
    assert.ok(stallCount <= maxStallCount, `${stallCount} stalls`);
    assert.ok(buffer <= maxBuffer, `a buffer of ${buffer} s`);
  });
}

import assert from "node:assert/strict";
import { test } from "node:test";

import { getPlayerState } from "../state.js";

/** @param {number} played_chunk_count */
function buildCounters(played_chunk_count) {
  return { sent: {}, received_bytes: 0, played_chunk_count, skipped_chunk_count: 0 };
}

/**
 * Returns the state of a viewer with a moving picture, after the given changes.
 * @param {Partial<import("../source.js").Status>} statusChanges
 * @param {Partial<Parameters<typeof getPlayerState>[0]>} changes
 */
function getChangedState(statusChanges, changes = {}) {
  const fields = {
    phase: "live",
    skip_reason: null,
    stripes: [],
    counters: buildCounters(1),
    ...statusChanges,
  };
  const status = /** @type {import("../source.js").Status} */ (fields);
  return getPlayerState({
    status,
    failure: null,
    mode: "live",
    problem: null,
    picture: "moving",
    ...changes,
  });
}

test("each skip reason has its own explanation, and an unknown one is shown as it is", () => {
  const reasons = ["late", "disconnected", "no_capacity", "no_feed", "suspended", "epoch_change"];
  const states = reasons.map((reason) => getChangedState({ skip_reason: reason }));
  assert.ok(states.every((state) => state.name === "skipping" && state.detail.endsWith(".")));
  assert.equal(new Set(states.map((state) => state.detail)).size, reasons.length);
  assert.equal(getChangedState({ skip_reason: "other" }).detail, "other");
});

test("the end outlasts the viewer process, but any other exit is an error", () => {
  const failure = new Error("no answer");
  assert.equal(getChangedState({ phase: "ended" }, { failure, mode: "finished" }).name, "ended");
  assert.equal(getChangedState({ phase: "ended" }, { failure, picture: "frozen" }).name, "ended");
  assert.equal(getChangedState({}, { failure }).name, "error");
});

test("the end and errors do not cover media that is still to be played", () => {
  for (const failure of [null, new Error("no answer")]) {
    assert.equal(getChangedState({ phase: "ended" }, { failure }).name, "live");
  }
  for (const mode of /** @type {const} */ (["paused", "rewound"])) {
    const { name, title } = getChangedState({ phase: "ended" }, { mode });
    assert.deepEqual([name, title], [mode, "The broadcast has ended"]);
    assert.equal(getChangedState({}, { mode, failure: new Error("no answer") }).name, mode);
    assert.equal(getChangedState({ skip_reason: "late" }, { mode }).title, "");
  }
});

test("only a moving picture is live, in any phase", () => {
  const phases = ["joining", "unreachable", "waiting", "no_capacity", "live", "stalled", "other"];
  for (const picture of /** @type {const} */ (["none", "frozen", "still"])) {
    for (const phase of phases) {
      assert.notEqual(getChangedState({ phase }, { picture }).name, "live", `${phase}, ${picture}`);
    }
  }
  assert.equal(getChangedState({ phase: "stalled" }).name, "live");
  assert.equal(getChangedState({}, { picture: "frozen" }).name, "frozen");
});

test("a broadcast that has not started differs from origins that do not answer", () => {
  for (const picture of /** @type {const} */ (["none", "frozen"])) {
    assert.match(getChangedState({ phase: "waiting" }, { picture }).title, /not started yet/);
    assert.match(getChangedState({ phase: "unreachable" }, { picture }).title, /No origin answers/);
  }
});

test("a viewer or a page that starts during an outage says that the broadcast is interrupted", () => {
  const newViewer = { phase: "stalled", counters: buildCounters(0) };
  for (const picture of /** @type {const} */ (["none", "frozen"])) {
    assert.equal(getChangedState(newViewer, { picture }).badge, "Interrupted");
  }
  const oldViewer = { phase: "stalled", skip_reason: "no_feed" };
  assert.equal(getChangedState(oldViewer, { picture: "none" }).badge, "Interrupted");
  assert.equal(getChangedState(oldViewer, { picture: "frozen" }).badge, "Skipping");
  const slowViewer = { phase: "stalled", skip_reason: "late" };
  assert.equal(getChangedState(slowViewer, { picture: "none" }).badge, "Joining");
});

test("a viewer that cannot join is told why", () => {
  const joining = /** @type {const} */ ({ picture: "none" });
  assert.match(getChangedState({ phase: "no_capacity" }, joining).detail, /no capacity/);
  assert.match(getChangedState({ phase: "mtu_too_small" }, joining).detail, /large packets/);
  assert.match(getChangedState({ phase: "unauthorized" }, joining).detail, /token/);
  assert.match(getChangedState({}, { ...joining, problem: "no_video" }).title, /no video/);
});

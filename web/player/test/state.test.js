import assert from "node:assert/strict";
import { test } from "node:test";

import { getPlayerState } from "../state.js";

/**
 * Returns the state of a playing viewer, after the given changes.
 * @param {Partial<import("../api.js").Status>} statusChanges
 * @param {Partial<Parameters<typeof getPlayerState>[0]>} changes
 */
function getChangedState(statusChanges, changes = {}) {
  const fields = { phase: "live", skip_reason: null, stripes: [], ...statusChanges };
  const status = /** @type {import("../api.js").Status} */ (fields);
  return getPlayerState({ status, isReachable: true, problem: null, hasPicture: true, ...changes });
}

test("each skip reason has its own explanation, and an unknown one is shown as it is", () => {
  const reasons = ["late", "disconnected", "no_capacity", "no_feed", "suspended"];
  const states = reasons.map((reason) => getChangedState({ skip_reason: reason }));
  assert.ok(states.every((state) => state.name === "skipping" && state.detail.endsWith(".")));
  assert.equal(new Set(states.map((state) => state.detail)).size, reasons.length);
  assert.equal(getChangedState({ skip_reason: "other" }).detail, "other");
});

test("the end outlasts the viewer process, but any other exit is an error", () => {
  assert.equal(getChangedState({ phase: "ended" }, { isReachable: false }).name, "ended");
  assert.equal(getChangedState({}, { isReachable: false }).name, "error");
});

test("a viewer that cannot join is told why", () => {
  const joining = { hasPicture: false };
  assert.match(getChangedState({ phase: "no_capacity" }, joining).detail, /no capacity/);
  assert.match(getChangedState({ phase: "unauthorized" }, joining).detail, /token/);
  assert.match(getChangedState({}, { ...joining, problem: "no_video" }).title, /no video/);
});

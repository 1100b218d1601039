// The number of layers that is useful on a display.

import assert from "node:assert/strict";
import { test } from "node:test";

import { selectLayerCount } from "../layer-limit.js";

const CONDITIONS = {
  layerKbps: [300, 700, 1400, 2600, 4500],
  displayHeight: 1080,
  pixelRatio: 1,
  peakHeight: 1080,
  savesData: false,
};

for (const [name, changes, expectedCount] of /** @type {[string, object, number][]} */ ([
  ["a full HD display gets every layer", {}, 5],
  ["a display of 720 rows gets four layers", { displayHeight: 720 }, 4],
  ["a thumbnail gets the base layer", { displayHeight: 150 }, 1],
  ["a phone counts two pixels for its three", { displayHeight: 211, pixelRatio: 3 }, 3],
  ["an enlarged picture has no limit", { displayHeight: 600, peakHeight: 540 }, Infinity],
  ["an unknown size is no limit", { displayHeight: 0 }, Infinity],
  ["unknown rates are no limit", { displayHeight: 150, layerKbps: [0, 0, 0, 0, 0] }, Infinity],
  ["a data saver gets two layers", { savesData: true, peakHeight: 0 }, 2],
  ["a data saver does not raise the limit", { savesData: true, displayHeight: 150 }, 1],
])) {
  test(name, () => assert.equal(selectLayerCount({ ...CONDITIONS, ...changes }), expectedCount));
}

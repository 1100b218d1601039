/** The metrics of a run, computed in the same way for both systems. */

/**
 * @typedef {{startS: number, durationS: number, layerCount: number, delayS: number}} Playback
 *   An interval of Unix time. `layerCount` is the layer or rendition from 1, or 0 without a
 *   picture. `delayS` is the age of the picture.
 */

/** @param {number[]} values */
export function sum(values) {
  return values.reduce((total, value) => total + value, 0);
}

/** @param {number} value */
export function round(value) {
  return Number(value.toPrecision(4));
}

/**
 * Summarizes the playback of `viewers` from `startS` to `endS`. Any time in which a viewer
 * reported no picture is stall time.
 *
 * @param {Playback[][]} viewers
 * @param {number[]} layerKbps
 * @param {number} startS
 * @param {number} endS
 */
export function summarizePlayback(viewers, layerKbps, startS, endS) {
  const clipped = viewers.map((samples) =>
    samples
      .map((sample) => {
        const sampleEndS = Math.min(sample.startS + sample.durationS, endS);
        return { ...sample, durationS: sampleEndS - Math.max(sample.startS, startS) };
      })
      .filter(({ durationS, layerCount }) => durationS > 0 && layerCount > 0),
  );
  const sumTime = (/** @type {Playback[]} */ samples) =>
    sum(samples.map((sample) => sample.durationS));
  const played = clipped.flat().sort((a, b) => a.delayS - b.delayS);
  const viewerS = viewers.length * (endS - startS);
  const layerShares = layerKbps.map(
    (_, layer) => sumTime(played.filter(({ layerCount }) => layerCount === layer + 1)) / viewerS,
  );
  const stallsS = clipped.map((samples) => endS - startS - sumTime(samples));

  /** @param {number} share */
  function getDelayQuantile(share) {
    let remainingS = share * sumTime(played);
    return round(played.find(({ durationS }) => (remainingS -= durationS) <= 0)?.delayS ?? NaN);
  }

  return {
    delayP50S: getDelayQuantile(0.5),
    delayP95S: getDelayQuantile(0.95),
    stallShare: Number(Math.max(sum(stallsS) / viewerS, 0).toFixed(5)),
    stalledViewerCount: stallsS.filter((stallS) => stallS > 0.1).length,
    playedKbps: round(sum(layerShares.map((share, layer) => share * layerKbps[layer]))),
    layerShares: layerShares.map(round),
  };
}

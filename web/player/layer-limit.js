// Chooses how many layers are worth receiving. See `journal/player.md`.

/** The height for which the top layer's rate is meant. */
const TOP_HEIGHT = 1080;
/** The rate of equal quality grows with this power of the height: 0.75 of the pixel count. */
const RATE_EXPONENT = 1.5;
/** Finer pixels add no visible detail to video. */
const MAX_PIXEL_RATIO = 2;
const DATA_SAVER_LAYER_COUNT = 2;

/**
 * Returns the layers to receive at most, or `Infinity`.
 * @param {object} conditions
 * @param {number[]} conditions.layerKbps The total rate up to each layer.
 * @param {number} conditions.displayHeight The CSS pixels of the picture, or 0 if they are unknown.
 * @param {number} conditions.pixelRatio
 * @param {number} conditions.peakHeight The rows of the highest picture so far.
 * @param {boolean} conditions.savesData
 */
export function selectLayerCount({ layerKbps, displayHeight, pixelRatio, peakHeight, savesData }) {
  const maxCount = savesData ? DATA_SAVER_LAYER_COUNT : Infinity;
  const rowCount = displayHeight * Math.min(pixelRatio, MAX_PIXEL_RATIO);
  // Every layer improves a picture that has to be enlarged.
  if (rowCount === 0 || rowCount > peakHeight) return maxCount;
  const usefulKbps = (layerKbps.at(-1) ?? 0) * (rowCount / TOP_HEIGHT) ** RATE_EXPONENT;
  const layer = layerKbps.findIndex((kbps) => kbps > 0 && kbps >= usefulKbps);
  return layer < 0 ? maxCount : Math.min(maxCount, layer + 1);
}

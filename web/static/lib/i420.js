// Converts pictures to I420 in a given color space, for encoders whose own conversion may use another.

/** @import {ColorSpace} from './protocol.js' */

/**
 * The only color space that players assume for VP8, whereas Chromium converts with BT.709. The primaries and the
 * transfer function remain those of the canvas. @satisfies {ColorSpace}
 */
export const BT601_COLOR_SPACE = { primaries: 'bt709', transfer: 'iec61966-2-1', matrix: 'smpte170m', full_range: false };

/** The weights of red and blue in the luma, by matrix. @type {Record<string, number[]>} */
export const LUMA_WEIGHTS = { bt709: [0.2126, 0.0722], smpte170m: [0.299, 0.114], bt470bg: [0.299, 0.114] };

/** @typedef {{red: number, green: number, blue: number, offset: number}} Weights */

/** Returns the weights of the three planes. @param {ColorSpace} colorSpace */
function computeWeights({ matrix, full_range: isFullRange }) {
  const [red, blue] = LUMA_WEIGHTS[`${matrix}`];
  const [lumaOffset, lumaScale, chromaScale] = isFullRange ? [0, 1, 1] : [16, 219 / 255, 224 / 255];
  /** @type {(redWeight: number, blueWeight: number, sum: number, scale: number, offset: number) => Weights} */
  const scaleWeights = (redWeight, blueWeight, sum, scale, offset) => {
    const [scaledRed, scaledBlue, scaledSum] = [redWeight, blueWeight, sum].map((weight) => Math.round(weight * scale * 65536) | 0);
    return { red: scaledRed, green: scaledSum - scaledRed - scaledBlue, blue: scaledBlue, offset };
  };
  return [
    scaleWeights(red, blue, 1, lumaScale, (2 * lumaOffset + 1) << 15),
    scaleWeights(-red, 1 - blue, 0, chromaScale / (2 - 2 * blue), 257 << 17),
    scaleWeights(1 - red, -blue, 0, chromaScale / (2 - 2 * red), 257 << 17),
  ];
}

/**
 * Returns the pixel at `index` over black, with 10 bits per channel, so that four can be added. All weights of
 * this file have 16 fractional bits, and each offset includes 0.5 for rounding.
 * @param {DataView} pixels @param {Uint8Array} planes @param {number} index @param {Weights} luma
 */
function storeLuma(pixels, planes, index, luma) {
  const pixel = pixels.getInt32(4 * index, true);
  const opacity = 257 * (pixel >>> 24);
  const red = ((pixel & 255) * opacity + (1 << 15)) >> 16;
  const green = (((pixel >> 8) & 255) * opacity + (1 << 15)) >> 16;
  const blue = (((pixel >> 16) & 255) * opacity + (1 << 15)) >> 16;
  planes[index] = (luma.red * red + luma.green * green + luma.blue * blue + luma.offset) >> 16;
  return red | (green << 10) | (blue << 20);
}

/** @param {ImageData} image @param {ColorSpace} target has a matrix of LUMA_WEIGHTS. @param {number} timestamp */
export function convertToI420({ data, width, height }, target, timestamp) {
  const [luma, cb, cr] = computeWeights(target);
  const lumaSize = width * height;
  const chromaSize = Math.ceil(width / 2) * Math.ceil(height / 2);
  const planes = new Uint8Array(lumaSize + 2 * chromaSize);
  const pixels = new DataView(data.buffer, data.byteOffset);
  for (let row = 0, index = lumaSize; row < height; row += 2) {
    const rowStep = row + 1 < height ? width : 0;
    for (let column = 0; column < width; column += 2, index++) {
      const left = row * width + column;
      const right = column + 1 < width ? left + 1 : left;
      const sums = storeLuma(pixels, planes, left, luma) + storeLuma(pixels, planes, right, luma)
        + storeLuma(pixels, planes, left + rowStep, luma) + storeLuma(pixels, planes, right + rowStep, luma);
      const red = sums & 1023;
      const green = (sums >> 10) & 1023;
      const blue = sums >> 20;
      planes[index] = Math.min((cb.red * red + cb.green * green + cb.blue * blue + cb.offset) >> 18, 255);
      planes[index + chromaSize] = Math.min((cr.red * red + cr.green * green + cr.blue * blue + cr.offset) >> 18, 255);
    }
  }
  const { full_range: fullRange, ...colorSpace } = target;
  return new VideoFrame(planes, { format: 'I420', codedWidth: width, codedHeight: height, timestamp, colorSpace: { ...colorSpace, fullRange } });
}

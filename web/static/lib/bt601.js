// Converts pictures to the only color space that players assume for VP8. Chromium's own conversion always uses BT.709.

/** @import {ColorSpace} from './protocol.js' */

/** The primaries and the transfer function remain those of the canvas. @satisfies {ColorSpace} */
export const BT601_COLOR_SPACE = { primaries: 'bt709', transfer: 'iec61966-2-1', matrix: 'smpte170m', full_range: false };

/**
 * Returns the pixel at `index` over black, with 10 bits per channel, so that four can be added. All weights of
 * this file have 16 fractional bits, and each offset includes 0.5 for rounding.
 * @param {DataView} pixels @param {Uint8Array} planes @param {number} index
 */
function storeLuma(pixels, planes, index) {
  const pixel = pixels.getInt32(4 * index, true);
  const opacity = 257 * (pixel >>> 24);
  const red = ((pixel & 255) * opacity + (1 << 15)) >> 16;
  const green = (((pixel >> 8) & 255) * opacity + (1 << 15)) >> 16;
  const blue = (((pixel >> 16) & 255) * opacity + (1 << 15)) >> 16;
  planes[index] = (16829 * red + 33039 * green + 6416 * blue + (33 << 15)) >> 16;
  return red | (green << 10) | (blue << 20);
}

/** Returns `image` as limited-range BT.601 in I420. @param {ImageData} image @param {number} timestamp */
export function convertToBT601({ data, width, height }, timestamp) {
  const lumaSize = width * height;
  const chromaSize = Math.ceil(width / 2) * Math.ceil(height / 2);
  const planes = new Uint8Array(lumaSize + 2 * chromaSize);
  const pixels = new DataView(data.buffer, data.byteOffset);
  for (let row = 0, index = lumaSize; row < height; row += 2) {
    const rowStep = row + 1 < height ? width : 0;
    for (let column = 0; column < width; column += 2, index++) {
      const left = row * width + column;
      const right = column + 1 < width ? left + 1 : left;
      const sums = storeLuma(pixels, planes, left) + storeLuma(pixels, planes, right)
        + storeLuma(pixels, planes, left + rowStep) + storeLuma(pixels, planes, right + rowStep);
      const red = sums & 1023;
      const green = (sums >> 10) & 1023;
      const blue = sums >> 20;
      planes[index] = (-9714 * red - 19070 * green + 28784 * blue + (257 << 17)) >> 18;
      planes[index + chromaSize] = (28784 * red - 24103 * green - 4681 * blue + (257 << 17)) >> 18;
    }
  }
  const { full_range: fullRange, ...colorSpace } = BT601_COLOR_SPACE;
  return new VideoFrame(planes, { format: 'I420', codedWidth: width, codedHeight: height, timestamp, colorSpace: { ...colorSpace, fullRange } });
}

// Measures the matrix with which an encoder converts a canvas. Firefox reports BT.709 and uses BT.601.

import { LUMA_WEIGHTS } from './i420.js';

/** @import {ColorSpace} from './protocol.js' */

/** Each matrix converts it differently, and no wrong matrix clips it. */
export const PROBE_COLOR = [60, 180, 60];
/** The largest sum of channel errors between two pictures of one color. The two matrices differ by over twice that. */
const MAX_COLOR_DISTANCE = 12;
/** A decoder that takes longer must not delay the match. */
const PROBE_TIMEOUT_MS = 2000;

/** Reports whether `getImageData` returns a canvas's pixels. A browser that resists fingerprinting returns a placeholder. */
export function canReadImageData() {
  const context = createPixelContext();
  context.fillStyle = `rgb(${PROBE_COLOR})`;
  context.fillRect(0, 0, 1, 1);
  return isSameColor(PROBE_COLOR, [...context.getImageData(0, 0, 1, 1).data]);
}

function createPixelContext() {
  return /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true }));
}

/** @param {number[]} color @param {number[]} other has at least the channels of `color`. */
function isSameColor(color, other) {
  return color.reduce((sum, value, channel) => sum + Math.abs(value - other[channel]), 0) <= MAX_COLOR_DISTANCE;
}

/** Returns the channels of the only pixel of `context`, in an order that depends on the browser. @param {OffscreenCanvasRenderingContext2D} context */
async function readPixel(context) {
  if (canReadImageData()) return [...context.getImageData(0, 0, 1, 1).data];
  const picture = new VideoFrame(context.canvas, { timestamp: 0 });
  const channels = new Uint8Array(picture.allocationSize());
  await picture.copyTo(channels).finally(() => picture.close());
  return [...channels];
}

/**
 * Returns the matrix that gives the same picture as the canvas did, or the reported one if that cannot be measured.
 * All pictures pass through one decoder, so the result does not depend on how that converts them.
 * @param {VideoEncoderConfig} config @param {ColorSpace} reported
 * @param {EncodedVideoChunk} canvasKeyframe shows PROBE_COLOR.
 */
export async function measureMatrix(config, reported, canvasKeyframe) {
  if (reported.matrix !== 'bt709') return reported.matrix;
  /** @type {(VideoEncoder | VideoDecoder)[]} */
  const codecs = [];
  /** @type {number[][]} */
  const colors = [];
  const decodeColors = async () => {
    /** @type {OffscreenCanvasRenderingContext2D[]} */
    const contexts = [];
    const decoder = new VideoDecoder({
      output: (picture) => {
        const context = createPixelContext();
        context.drawImage(picture, 0, 0, 1, 1);
        picture.close();
        contexts.push(context);
      },
      error: () => {}, // flush rejects with the same error
    });
    codecs.push(decoder);
    const keyframes = [canvasKeyframe];
    const encoder = new VideoEncoder({ output: (chunk) => keyframes.push(chunk), error: () => {} });
    codecs.push(encoder);
    encoder.configure(config);
    for (const [index, weights] of [LUMA_WEIGHTS.bt709, LUMA_WEIGHTS.smpte170m].entries()) {
      const picture = createPicture(config, reported, weights, (index + 1) * 1e6);
      encoder.encode(picture, { keyFrame: true });
      picture.close();
    }
    await encoder.flush();
    decoder.configure({ codec: config.codec, codedWidth: config.width, codedHeight: config.height });
    for (const keyframe of keyframes) decoder.decode(keyframe);
    await decoder.flush();
    colors.push(...await Promise.all(contexts.map(readPixel)));
  };
  let timer = 0;
  await Promise.race([decodeColors().catch(() => {}), new Promise((resolve) => { timer = setTimeout(resolve, PROBE_TIMEOUT_MS); })]);
  clearTimeout(timer);
  for (const codec of codecs) if (codec.state !== 'closed') codec.close();
  return colors.length === 3 && !isSameColor(colors[1], colors[0]) && isSameColor(colors[2], colors[0]) ? 'smpte170m' : reported.matrix;
}

/**
 * Returns PROBE_COLOR as converted with `weights`, and labeled with `colorSpace` like the canvas's picture.
 * @param {VideoEncoderConfig} config @param {ColorSpace} colorSpace @param {number[]} weights @param {number} timestamp
 */
function createPicture({ width, height }, { full_range: fullRange, ...colorSpace }, [redWeight, blueWeight], timestamp) {
  const [red, green, blue] = PROBE_COLOR;
  const luma = redWeight * red + (1 - redWeight - blueWeight) * green + blueWeight * blue;
  const [lumaOffset, lumaScale, chromaScale] = fullRange ? [0, 1, 1] : [16, 219 / 255, 224 / 255];
  const lumaSize = width * height;
  const chromaSize = Math.ceil(width / 2) * Math.ceil(height / 2);
  const planes = new Uint8ClampedArray(lumaSize + 2 * chromaSize)
    .fill(lumaOffset + lumaScale * luma)
    .fill(128 + chromaScale * (blue - luma) / (2 - 2 * blueWeight), lumaSize)
    .fill(128 + chromaScale * (red - luma) / (2 - 2 * redWeight), lumaSize + chromaSize);
  return new VideoFrame(planes, { format: 'I420', codedWidth: width, codedHeight: height, timestamp, colorSpace: { ...colorSpace, fullRange } });
}

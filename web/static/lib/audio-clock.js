// Relates an AudioContext's clock to this thread's. The two come from different oscillators, and
// drift apart by up to 100 ppm, which is 360 ms in an hour.

import { SECOND } from './protocol.js';

/** @typedef {Float32Array<ArrayBuffer>[]} Channels Planar samples, one array for each channel. */

/** About half a second of blocks. Their median ignores a reading that a long task has made stale. */
const OFFSET_COUNT = 25;
/** Errors in seconds. A smaller one is noise, and a larger one is a discontinuity. */
const MIN_CORRECTED_ERROR = 0.004;
const MAX_CORRECTED_ERROR = 0.025;
/** Changes the pitch by a tenth of a semitone. */
const MAX_STRETCH_RATIO = 0.006;

/** Estimates the offset between the clocks. `currentTime` advances in steps, so one reading is not enough. */
export class AudioClock {
  /** @type {number[]} */
  #offsets = [];

  /**
   * Records one reading, and returns the local time at which the context's time was 0.
   * @param {number} now @param {number} contextSeconds
   */
  estimateOrigin(now, contextSeconds) {
    this.#offsets = [...this.#offsets.slice(1 - OFFSET_COUNT), now - contextSeconds * SECOND];
    return [...this.#offsets].sort((first, second) => first - second)[this.#offsets.length >> 1];
  }
}

/** Joins blocks of samples without a click, and stretches them slightly to keep each near its target position. */
export class SampleAligner {
  /** The position after the latest block, in samples. */
  endIndex = 0;
  #sampleRate;

  /** @param {number} sampleRate */
  constructor(sampleRate) {
    this.#sampleRate = sampleRate;
  }

  /**
   * Returns undefined if the block must be dropped, because earlier ones occupy its position.
   * @param {Channels} channels @param {number} targetIndex
   */
  alignBlock(channels, targetIndex) {
    const error = (targetIndex - this.endIndex) / this.#sampleRate;
    if (error < -MAX_CORRECTED_ERROR) return undefined;
    const isGap = error > MAX_CORRECTED_ERROR;
    const startIndex = isGap ? Math.round(targetIndex) : this.endIndex;
    // The correction is proportional: it would remove the error in one second.
    const ratio = isGap || Math.abs(error) < MIN_CORRECTED_ERROR ? 0 : Math.sign(error) * Math.min(Math.abs(error), MAX_STRETCH_RATIO);
    const length = Math.round(channels[0].length * (1 + ratio));
    this.endIndex = startIndex + length;
    return { startIndex, channels: channels.map((samples) => resample(samples, length)) };
  }
}

/** Interpolates with a Catmull-Rom spline, and keeps the first and last samples. @param {Channels[0]} samples @param {number} length */
function resample(samples, length) {
  if (length === samples.length) return samples;
  const step = (samples.length - 1) / (length - 1);
  const result = new Float32Array(length);
  for (let index = 0; index < length; index++) {
    const base = Math.min(Math.floor(index * step), samples.length - 2);
    const fraction = index * step - base;
    const [from, to] = [samples[base], samples[base + 1]];
    const [before, after] = [samples[base - 1] ?? 2 * from - to, samples[base + 2] ?? 2 * to - from];
    const cubic = 3 * (from - to) + after - before;
    result[index] = from + fraction / 2 * (to - before + fraction * (2 * before - 5 * from + 4 * to - after + fraction * cubic));
  }
  return result;
}

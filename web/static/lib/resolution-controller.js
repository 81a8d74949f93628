import { MILLISECOND, SECOND } from './protocol.js';

/** Of the configured width and height. Each step about halves the pixels. */
const SCALES = [1, 0.7, 0.5];
/** Fits two usual GOPs, and outlasts an encoder's reaction to a new target. */
const MIN_MEASURED_DURATION = 3.5 * SECOND;
/** Rate control keeps an encoder within this ratio of its target, unless its quantizer is at its limit. */
const MAX_RATE_RATIO = 1.15;
/** Below this ratio, the picture has become so simple that the larger size would fit. */
const MIN_RATE_RATIO = 0.5;

/** Chooses the encoded size with which an encoder can meet a target that the origin has lowered. */
export class ResolutionController {
  #settings;
  #targetKbps;
  /** The rate that each larger size had when it was left. Their count is the index of the current scale. @type {number[]} */
  #exceededRatesKbps = [];
  /** The frames since the latest change of the target, or decision. @type {{start: number, end: number, byteCount: number} | undefined} */
  #sample;

  /** @param {{width: number, height: number, bitrateKbps: number}} settings */
  constructor(settings) {
    this.#settings = settings;
    this.#targetKbps = settings.bitrateKbps;
  }

  /** @param {number} targetKbps */
  setTarget(targetKbps) {
    if (targetKbps !== this.#targetKbps) this.#sample = undefined;
    this.#targetKbps = targetKbps;
  }

  /** @param {number} timestamp @param {number} byteCount */
  recordFrame(timestamp, byteCount) {
    this.#sample = { start: this.#sample?.start ?? timestamp, end: timestamp, byteCount: (this.#sample?.byteCount ?? 0) + byteCount };
  }

  /** Returns the size from the next keyframe on, or undefined if it stays. */
  chooseSize() {
    const [rates, previousIndex] = [this.#exceededRatesKbps, this.#exceededRatesKbps.length];
    const rateKbps = this.#takeRateKbps();
    if (this.#targetKbps >= this.#settings.bitrateKbps) rates.length = 0;
    else if (rateKbps > MAX_RATE_RATIO * this.#targetKbps && rates.length < SCALES.length - 1) rates.push(rateKbps);
    else if (rateKbps < MIN_RATE_RATIO * this.#targetKbps || (rates.at(-1) ?? Infinity) <= this.#targetKbps) rates.pop();
    if (rates.length === previousIndex) return undefined;
    this.#sample = undefined;
    // 4:2:0 video needs even dimensions.
    const scaleLength = (/** @type {number} */ length) => rates.length === 0 ? length : Math.max(Math.round(length * SCALES[rates.length] / 2) * 2, 2);
    return { width: scaleLength(this.#settings.width), height: scaleLength(this.#settings.height) };
  }

  /** Returns NaN while the sample is too short. */
  #takeRateKbps() {
    const { start = 0, end = 0, byteCount = 0 } = this.#sample ?? {};
    if (end - start < MIN_MEASURED_DURATION) return NaN;
    this.#sample = undefined;
    return byteCount * 8 * MILLISECOND / (end - start);
  }
}

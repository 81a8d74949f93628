import { MILLISECOND, SECOND } from './protocol.js';

/** @import {StreamConfig} from './protocol.js' */

/** The requested keyframes that are unpaid may reach BURST_BYTES or BURST_KEYFRAME_COUNT, whichever is less. */
const BURST_BYTES = 1_000_000;
const BURST_KEYFRAME_COUNT = 8;
/** The fraction of delta-frame bytes that pays for requested keyframes. */
const REPAYMENT_SHARE = 0.1;
/** The fraction of the bitrate that the slowest fast link has beyond the stream. */
const SPARE_SHARE = 0.5;
const ASSUMED_BITRATE_KBPS = 2500;
/** The least time after a keyframe at which the debt no longer delays a request. */
const MIN_DEBT_TIMEOUT = 5 * SECOND;
/** How long after its time a periodic keyframe is still expected. */
const PERIOD_TOLERANCE = 100 * MILLISECOND;

/** Keeps requested keyframes from costing fast viewers any frame, like internal/stream/feedback/keyframe_budget.go. */
export class KeyframeBudget {
  #bitrateKbps;
  #interval;
  #expectedSize = 0;
  /** The bytes of requested keyframes that are not paid for yet. */
  #debt = 0;
  #keyframeAt = 0;
  #transferredAt = 0;
  #periodicAt = 0;

  /** @param {Partial<StreamConfig>} config */
  constructor(config) {
    this.#bitrateKbps = config.bitrate_kbps || ASSUMED_BITRATE_KBPS;
    this.#interval = (config.keyframe_interval_ms ?? 0) * MILLISECOND;
  }

  /** @param {number} now @param {number} size @param {boolean} wasRequested */
  addKeyframe(now, size, wasRequested) {
    const debtLimit = this.#getDebtLimit(); // a debt above it has timed out
    this.#expectedSize = ((this.#expectedSize || size) + size) / 2;
    this.#keyframeAt = now;
    this.#transferredAt = now + this.#getDuration(size, SPARE_SHARE);
    if (wasRequested) this.#debt = Math.min(this.#debt, debtLimit) + size;
    else this.#periodicAt = now;
  }

  /** @param {number} size */
  addDeltaFrame(size) {
    this.#debt = Math.max(this.#debt - REPAYMENT_SHARE * size, 0);
  }

  /** @param {number} now */
  allowsRequest(now) {
    const debtLimit = this.#getDebtLimit();
    // A still picture repays nothing. It gets the keyframes that REPAYMENT_SHARE of the configured bitrate would pay for.
    const debtTimeout = Math.max(MIN_DEBT_TIMEOUT, this.#getDuration(this.#expectedSize, REPAYMENT_SHARE));
    if ((this.#debt > debtLimit && now < this.#keyframeAt + debtTimeout) || now < this.#transferredAt) return false;
    // Some encoders restart their period at a requested keyframe.
    const nextPeriodicAt = [this.#periodicAt, this.#keyframeAt].map((time) => time + this.#interval).find((time) => now <= time + PERIOD_TOLERANCE);
    if (this.#interval === 0 || nextPeriodicAt === undefined) return true;
    // If the budget pays for only one more keyframe until then, it shortens the longest wait most at the midpoint.
    const latestAt = nextPeriodicAt - this.#getDuration(this.#expectedSize, SPARE_SHARE);
    const isLast = now + this.#getDuration(this.#debt + this.#expectedSize - debtLimit, REPAYMENT_SHARE) > latestAt;
    return now <= latestAt && (!isLast || now >= (this.#keyframeAt + nextPeriodicAt) / 2);
  }

  #getDebtLimit() {
    return Math.min(BURST_BYTES, (BURST_KEYFRAME_COUNT - 1) * this.#expectedSize);
  }

  /** Returns the time that `byteCount` bytes take at `share` of the bitrate. @param {number} byteCount @param {number} share */
  #getDuration(byteCount, share) {
    return byteCount * 8 / (share * this.#bitrateKbps) * MILLISECOND;
  }
}

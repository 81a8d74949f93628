// journal/decisions/playout-buffer.md has the measurements behind these constants.

import { MAX_FRAME_AGE, MILLISECOND, SECOND } from './protocol.js';
import { SlidingMaximum } from './sliding-maximum.js';

/** A drawn picture reaches the screen at the next refresh at the earliest, so it is drawn this long before its sound. */
export const DRAW_LEAD_TIME = 16 * MILLISECOND;
/** Nothing is scheduled later than this after its capture. The rest of MAX_FRAME_AGE is for the page and the display. */
export const MAX_DELAY = MAX_FRAME_AGE - 100 * MILLISECOND;
/** Headroom leaves this much of MAX_DELAY unused, because a busy page would make the pictures stale. */
const DELAY_RESERVE = 400 * MILLISECOND;
/** A delay that exceeds MAX_DELAY by more than this is removed by skipping. */
const MAX_EXCESS_DELAY = 50 * MILLISECOND;
/** The highest need of this time counts. It spans several GOPs, whose keyframes arrive latest. */
export const WINDOW_DURATION = 16 * SECOND;
/** The delay exceeds the highest need by a quarter of the jitter, and by at least MIN_HEADROOM. */
const JITTER_HEADROOM_RATIO = 0.25;
const MIN_HEADROOM = 10 * MILLISECOND;
/**
 * The delay changes at the slope that would reach its target in `duration` of media, within these bounds. A slope
 * is the change per unit of media time, so playback has between 2/3 and 1.18 times its normal speed.
 */
const RISE = { duration: 500 * MILLISECOND, minSlope: 0.05, maxSlope: 0.5 };
const FALL = { duration: 3 * SECOND, minSlope: 0.003, maxSlope: 0.15 };
/** The media time for which `startRecovery` lasts. */
const RECOVERY_DURATION = 200 * MILLISECOND;

/**
 * From `start` on, the offset moves from `offset` to `target` at `slope`, and then stays.
 * @typedef {{start: number, offset: number, target: number, slope: number}} Segment
 */

/** @param {number} value @param {number} min @param {number} max */
const clampValue = (value, min, max) => Math.min(Math.max(value, min), max);

/**
 * Maps the timestamps of one epoch to local times, for both tracks. It is an adaptive jitter buffer: the offset
 * between the two follows the latest arrivals by changing the speed of playback. The time of a timestamp
 * never changes once either track has output it, so the tracks coincide through every change.
 */
export class PlayoutClock {
  /** In descending order of `start`. @type {Segment[]} */
  #segments = [];
  /** The times of the timestamps up to this are final. */
  #committedTimestamp = -Infinity;
  #newestTimestamp = -Infinity;
  #recoveryEndTimestamp = -Infinity;
  #startedAt = Infinity;
  #earliestTime;
  /** Of the offsets that frames have needed. The lowest of them, and of the limits, are negated. */
  #highestNeed = new SlidingMaximum();
  #lowestNeed = new SlidingMaximum();
  #lowestLimit = new SlidingMaximum();
  /** Replaces the target while pictures are spread. @type {{target: number, end: number} | undefined} */
  #spread;

  /** @param {number} earliestTime is the end of the previous epoch. */
  constructor(earliestTime = -Infinity) {
    this.#earliestTime = earliestTime;
  }

  /** The time of the newest timestamp. */
  get endTime() {
    return Math.max(this.getTime(this.#newestTimestamp), this.#earliestTime);
  }

  /** Returns when `timestamp` is to be heard and seen, or -Infinity before the first `observeFrame`. @param {number} timestamp */
  getTime(timestamp) {
    return timestamp + this.#getOffset(timestamp);
  }

  /** Makes the times up to `timestamp` final, because a track has output it. @param {number} timestamp */
  commitTimestamp(timestamp) {
    this.#committedTimestamp = Math.max(this.#committedTimestamp, timestamp);
  }

  /**
   * Adapts to a frame that arrives at `now`, and returns its `neededTime` as far as that counts.
   * @param {number} now @param {number} timestamp
   * @param {{neededTime: number, latestTime: number, maxJitter?: number}} bounds of the time that suits `timestamp`.
   *   A need counts only up to `maxJitter` above the lowest recent one.
   */
  observeFrame(now, timestamp, { neededTime, latestTime, maxJitter = Infinity }) {
    this.#startedAt = Math.min(this.#startedAt, now);
    this.#newestTimestamp = Math.max(this.#newestTimestamp, timestamp);
    // A young window is short, so that it soon forgets the slow start of the connection.
    const windowDuration = Math.min((now - this.#startedAt) / 2, WINDOW_DURATION);
    this.#lowestNeed.addValue(now, timestamp - neededTime, windowDuration);
    const need = Math.min(neededTime - timestamp, maxJitter - this.#lowestNeed.value);
    this.#highestNeed.addValue(now, need, windowDuration);
    this.#lowestLimit.addValue(now, timestamp - latestTime, MAX_FRAME_AGE);
    if (this.#segments.length === 0) {
      this.commitTimestamp(timestamp - 1);
      this.#startSegment(Math.max(this.#getTarget(), this.#earliestTime - timestamp));
    }
    const offset = this.#getOffset(this.#committedTimestamp + 1);
    this.#startSegment(offset > this.#getLimit() + MAX_EXCESS_DELAY ? this.#getLimit() : offset);
    return timestamp + need;
  }

  /** Stops playback for as long as `timestamp` needs to be due at `time`, as far as its age allows. @param {number} timestamp @param {number} time */
  postponeTimestamp(timestamp, time) {
    if (timestamp <= this.#committedTimestamp || this.getTime(timestamp) >= time) return;
    const offset = Math.min(time - timestamp, this.#getLimit());
    if (offset > this.#getOffset(this.#committedTimestamp + 1)) this.#startSegment(offset);
  }

  /** Plays the media after `timestamp` at the lowest speed for a moment. @param {number} timestamp */
  startRecovery(timestamp) {
    this.#recoveryEndTimestamp = timestamp + RECOVERY_DURATION;
  }

  /**
   * Makes `timestamp` due at `time`, and slows the following `duration` of media so that it also fills `gap`.
   * It lasts until `stopSpreading`. @param {number} timestamp @param {number} time @param {{duration: number, gap: number}} run
   */
  startSpreading(timestamp, time, { duration, gap }) {
    this.commitTimestamp(timestamp - 1);
    const offset = Math.min(time - timestamp, this.#getLimit());
    this.#spread = { target: offset + gap, end: timestamp + duration };
    this.#startSegment(offset);
  }

  stopSpreading() {
    this.#spread = undefined;
  }

  #getLimit() {
    return -this.#lowestLimit.value;
  }

  #getTarget() {
    const [need, limit] = [this.#highestNeed.value, this.#getLimit()];
    const headroom = this.#committedTimestamp < this.#recoveryEndTimestamp
      ? RISE.duration * RISE.maxSlope : JITTER_HEADROOM_RATIO * (need + this.#lowestNeed.value);
    const target = Math.max(Math.min(need + headroom, limit - DELAY_RESERVE), need + MIN_HEADROOM);
    return Math.min(this.#spread?.target ?? target, limit);
  }

  /** @param {number} timestamp */
  #getOffset(timestamp) {
    const segment = this.#segments.find(({ start }) => start <= timestamp) ?? this.#segments.at(-1);
    if (!segment) return -Infinity;
    const maxChange = segment.slope * Math.max(timestamp - segment.start, 0);
    return segment.offset + clampValue(segment.target - segment.offset, -maxChange, maxChange);
  }

  /** Plans the timestamps that are not final, starting at `offset`. @param {number} offset */
  #startSegment(offset) {
    const [start, target] = [this.#committedTimestamp + 1, this.#getTarget()];
    const { duration, minSlope, maxSlope } = target > offset ? RISE : FALL;
    const slope = this.#spread && this.#spread.end > start
      ? Math.max(target - offset, 0) / (this.#spread.end - start)
      : clampValue(Math.abs(target - offset) / duration, minSlope, maxSlope);
    if (this.#segments[0]?.start === start) this.#segments.shift();
    this.#segments.unshift({ start, offset, target, slope });
    while ((this.#segments.at(-2)?.start ?? start) < start - MAX_FRAME_AGE) this.#segments.pop();
  }
}

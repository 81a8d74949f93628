import { MILLISECOND } from './protocol.js';

/** Covers frames that a busy relay coalesces into one write, and ordinary Wi-Fi jitter. */
const MAX_WAIT = 100 * MILLISECOND;
/** An older frame never waits, because it could become stale. */
export const MAX_TARGET_AGE = 1500 * MILLISECOND;
/** A drawn picture reaches the screen at the next refresh at the earliest, so it is drawn this long before its sound. */
export const DRAW_LEAD_TIME = 16 * MILLISECOND;
/** Waiting frames are already acknowledged, so more of them would hide a slow decoder from the relay. */
const MAX_WAITING_COUNT = 3;
/** The target age shrinks by 50 ms in every second. */
const DECAY_DIVISOR = 20;

/**
 * Evens out bursts by delaying each frame to the highest recent arrival age. On a
 * link without jitter no frame waits.
 * @template T
 */
export class FramePacer {
  /** @type {{dueAt: number, frame: T}[]} */
  #waiting = [];
  #targetAge = 0;
  #updatedAt = 0;

  /** @param {number} now @param {number} captureTime @param {T} frame */
  addFrame(now, captureTime, frame) {
    const age = now - captureTime;
    const decayedAge = this.#targetAge - (now - this.#updatedAt) / DECAY_DIVISOR;
    this.#targetAge = Math.min(Math.max(age, decayedAge), age + MAX_WAIT, MAX_TARGET_AGE);
    this.#updatedAt = now;
    this.#waiting.push({ dueAt: captureTime + this.#targetAge, frame });
  }

  /** Removes and returns the frames that are due, in order. @param {number} now */
  takeDueFrames(now) {
    let count = Math.max(this.#waiting.length - MAX_WAITING_COUNT, 0);
    while (this.#waiting[count]?.dueAt <= now) count++;
    return this.#waiting.splice(0, count).map(({ frame }) => frame);
  }

  getDeadline() {
    return this.#waiting[0]?.dueAt ?? Infinity;
  }
}

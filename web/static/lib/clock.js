import { MILLISECOND } from './protocol.js';

/** Widens the bounds by 200 ppm of the elapsed time: two oscillators with a tolerance of 100 ppm each. */
const DRIFT_DIVISOR = 5000;

/** Reads this thread's monotonic clock, in whole microseconds. */
export function readClock() {
  return Math.round(performance.now() * MILLISECOND);
}

/** Rounds to whole microseconds, ignoring floating-point error below 0.1 ns. @param {number} time */
function roundDown(time) {
  return Math.floor(time + 1e-4);
}

/**
 * Bounds the offset to a server's clock, like internal/session/clocksync. Both translations
 * use the bound that makes a time earlier, so a computed age is never too low.
 */
export class ClockEstimator {
  #lower = -Infinity;
  #upper = Infinity;
  #updatedAt = 0;
  #minRTT = Infinity;

  /** The shortest round trip of all samples, or 0 without a sample. */
  get minRTT() {
    return this.#minRTT === Infinity ? 0 : this.#minRTT;
  }

  /** @param {number} sentAt @param {number} serverTime @param {number} now */
  addSample(sentAt, serverTime, now) {
    if (now < sentAt) return;
    const lower = Math.max(serverTime - now, this.#lower - this.#getDrift(now));
    const upper = Math.min(serverTime - sentAt, this.#upper + this.#getDrift(now));
    // Disjoint bounds mean that a clock stopped, as in a suspended laptop. The new sample then stands alone.
    [this.#lower, this.#upper] = lower <= upper ? [lower, upper] : [serverTime - now, serverTime - sentAt];
    this.#minRTT = Math.min(this.#minRTT, now - sentAt);
    this.#updatedAt = now;
  }

  /** @param {number} now @param {number} serverTime */
  toLocal(now, serverTime) {
    return roundDown(serverTime - this.#upper - this.#getDrift(now));
  }

  /** @param {number} now @param {number} localTime */
  toServer(now, localTime) {
    return roundDown(localTime + this.#lower - this.#getDrift(now));
  }

  /** @param {number} now */
  #getDrift(now) {
    return (now - this.#updatedAt) / DRIFT_DIVISOR;
  }
}

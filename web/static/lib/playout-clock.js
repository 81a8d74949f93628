import { MAX_TARGET_AGE } from './pacer.js';
import { MILLISECOND, SECOND } from './protocol.js';

/** The delay exceeds the highest recent need by this, so that a slightly later frame causes no gap in the sound. */
const HEADROOM = 30 * MILLISECOND;
/** The highest need of this and the previous window counts. A window spans several GOPs, whose keyframes arrive latest. */
const WINDOW_DURATION = 8 * SECOND;
/** The delay follows the need by at most 3 ms in a second, which SampleAligner makes inaudible. */
const SLEW_RATIO = 0.003;
/** A delay that exceeds the need by more than this is removed at once, by skipping. */
const MAX_EXCESS = 300 * MILLISECOND;

/**
 * Maps the timestamps of both tracks of a live match to local times, with one offset. It is an adaptive jitter
 * buffer: the offset rises at once when a frame of either track would be late, and falls slowly.
 */
export class PlayoutClock {
  #epoch = 0;
  #offset = -Infinity;
  #updatedAt = 0;
  #peaks = [-Infinity, -Infinity];
  #windowEnd = 0;

  /**
   * Adapts to a frame that arrives at `now`, and needs `leadTime` from there to its output.
   * @param {number} now @param {import('./protocol.js').FrameHeader} header @param {number} leadTime
   */
  observeFrame(now, { epoch, timestamp, capture_time: captureTime }, leadTime) {
    if (epoch !== this.#epoch || now >= this.#windowEnd + WINDOW_DURATION) {
      [this.#epoch, this.#offset, this.#peaks, this.#windowEnd] = [epoch, -Infinity, [-Infinity, -Infinity], now];
    }
    if (now >= this.#windowEnd) [this.#peaks, this.#windowEnd] = [[-Infinity, this.#peaks[0]], now + WINDOW_DURATION];
    const limit = captureTime + MAX_TARGET_AGE - timestamp;
    const neededOffset = Math.min(now + leadTime - timestamp, limit - HEADROOM);
    this.#peaks[0] = Math.max(this.#peaks[0], neededOffset);
    const target = Math.min(Math.max(...this.#peaks) + HEADROOM, limit);
    const maxStep = (now - this.#updatedAt) * SLEW_RATIO;
    this.#updatedAt = now;
    if (neededOffset > this.#offset || this.#offset > target + MAX_EXCESS) this.#offset = target;
    else this.#offset += Math.min(Math.max(target - this.#offset, -maxStep), maxStep);
  }

  /** Returns local time minus timestamp, or -Infinity if no frame of `epoch` has been observed. @param {number} epoch */
  getOffset(epoch) {
    return epoch === this.#epoch ? this.#offset : -Infinity;
  }
}

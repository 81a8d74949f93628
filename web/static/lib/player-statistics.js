/** @import {PlayerStatistics, SourceStatus} from './player-types.js' */

/** Rates cover one usual GOP, so that they do not oscillate with its keyframe. */
const WINDOW_MS = 2000;

/** Counts the pictures that reach the page, and derives rates from the counts. */
export class StatisticsCollector {
  staleCount = 0;
  presentedCount = 0;
  #totalDelayMs = 0;
  #size = { width: 0, height: 0 };
  #samples = [{ timeMs: performance.now(), presentedCount: 0, totalDelayMs: 0, byteCount: 0 }];

  /** @param {VideoFrame} picture */
  recordPicture(picture, delayMs = 0) {
    this.presentedCount++;
    this.#totalDelayMs += delayMs;
    this.#size = { width: picture.displayWidth, height: picture.displayHeight };
  }

  /** @param {SourceStatus} status @param {number} byteCount @returns {PlayerStatistics} */
  takeSample(status, byteCount) {
    const newest = { timeMs: performance.now(), presentedCount: this.presentedCount, totalDelayMs: this.#totalDelayMs, byteCount };
    this.#samples.push(newest);
    while (newest.timeMs - this.#samples[1].timeMs >= WINDOW_MS) this.#samples.shift();
    const [oldest] = this.#samples;
    const elapsedMs = Math.max(newest.timeMs - oldest.timeMs, 1);
    const pictureCount = newest.presentedCount - oldest.presentedCount;
    return {
      ...status, ...this.#size, byteCount, presentedCount: this.presentedCount, staleCount: this.staleCount,
      frameRate: pictureCount * 1000 / elapsedMs,
      bitrateKbps: (byteCount - oldest.byteCount) * 8 / elapsedMs,
      delayMs: (newest.totalDelayMs - oldest.totalDelayMs) / pictureCount || undefined,
    };
  }
}

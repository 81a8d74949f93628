import { FrameKind, MAX_FRAME_AGE, SECOND, compareFrameIDs, isLastChunk } from './protocol.js';

/** @import {Chunk, FrameID} from './protocol.js' */

/** Exceeds the gaps of a link that carries only the keyframes of a 2 s GOP. */
export const MAX_PICTURE_GAP = 3 * SECOND;
/** This many pictures without a longer gap end the level `too_slow`. */
const RECOVERY_PICTURE_COUNT = 5;

/**
 * Derives the level `too_slow` from what arrives, because the relay's Delivery waits behind
 * the queued video. The level lasts until pictures are regular again, so an occasional
 * keyframe does not end it. A picture is a complete frame that arrived before its deadline.
 */
export class PlaybackMonitor {
  isTooSlow = false;
  #pictureAt = -Infinity;
  #pictureCount = 0;
  #chunkAt = 0;
  #wasChunkSlow = false;
  #keyframeSize = 0;
  #newest = { epoch: 0, sequence: 0 };

  get hasPicture() {
    return Number.isFinite(this.#pictureAt);
  }

  markTooSlow() {
    this.isTooSlow = true;
    this.#pictureCount = 0;
  }

  /** Whether a new connection could still continue without a lost frame. @param {number} now */
  isPlaying(now) {
    return now < this.#pictureAt + MAX_FRAME_AGE;
  }

  /**
   * Finds a link too slow if two chunks in a row arrive at less than a keyframe per
   * MAX_FRAME_AGE, and the next would be late. An outage delays only one chunk.
   * @param {number} now @param {Chunk} chunk
   */
  recordChunk(now, chunk) {
    if (chunk.kind === FrameKind.KEYFRAME) this.#keyframeSize = chunk.frame_size;
    const age = now - chunk.capture_time;
    const transferTime = Math.min(now - this.#chunkAt, age);
    const isSlow = transferTime * this.#keyframeSize > MAX_FRAME_AGE * chunk.data.length;
    if (isSlow && this.#wasChunkSlow && age + transferTime > MAX_FRAME_AGE) this.markTooSlow();
    this.#chunkAt = now;
    this.#wasChunkSlow = isSlow;
    if (!isLastChunk(chunk) || age > MAX_FRAME_AGE) return;
    if (now > this.#pictureAt + MAX_PICTURE_GAP) this.#pictureCount = 0;
    this.#pictureAt = now;
    if (++this.#pictureCount >= RECOVERY_PICTURE_COUNT) this.isTooSlow = false;
  }

  /** Finds a link too slow if the relay gets frames and sends it none. @param {number} now @param {FrameID} newest @param {string} level */
  recordHeartbeat(now, newest, level) {
    const isFrozen = this.hasPicture && now > this.#pictureAt + MAX_PICTURE_GAP;
    if (isFrozen && level !== 'full' && compareFrameIDs(newest, this.#newest) !== 0) this.markTooSlow();
    this.#newest = newest;
  }
}

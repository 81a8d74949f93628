import { FrameKind, MAX_FRAME_AGE, MILLISECOND, SECOND, compareFrameIDs, isLastChunk } from './protocol.js';

/** @import {Chunk, FrameID} from './protocol.js' */

/** Exceeds the gaps of a link that carries only the keyframes of a 2 s GOP. */
export const MAX_PICTURE_GAP = 3 * SECOND;
/** This many pictures without a longer gap end the level `too_slow`. */
const RECOVERY_PICTURE_COUNT = 5;
/** A link that is slower than the stream soon has older pictures than this. */
const MAX_KEEP_UP_AGE = SECOND;
/** Within this time of the first picture, a relay has measured a fast link, unless it doubts it or the picture is still. */
const JOIN_PERIOD = 3 * SECOND;

/**
 * Derives the level `too_slow` from what arrives, because the relay's Delivery waits behind
 * the queued video. The level lasts until pictures are regular again, so an occasional
 * keyframe does not end it. A picture is a complete frame that arrived before its deadline.
 */
export class PlaybackMonitor {
  isTooSlow = false;
  /**
   * True if a spare's latest answer waited in the link's queue although no frame arrived. The
   * silence was then probably the link's own packet loss.
   */
  hasQueued = false;
  /** Of the latest Heartbeat. Old pictures then say nothing about the link. */
  isRelayStarved = false;
  /** The rate at which the latest keyframe's chunks followed its first. */
  keyframeKbps = 0;
  #keyframeAt = 0;
  /** Ages on arrival. */
  #pictureAge = 0;
  #firstPictureAge = 0;
  #pictureAt = -Infinity;
  #firstPictureAt = 0;
  #pictureCount = 0;
  #chunkAt = 0;
  #wasChunkSlow = false;
  #keyframeSize = 0;
  #newest = { epoch: 0, sequence: 0 };

  get hasPicture() {
    return Number.isFinite(this.#pictureAt);
  }

  /** Whether the latest picture was neither fresh nor as young as the first one. */
  get hasFallenBehind() {
    return this.#pictureAge > Math.max(this.#firstPictureAge, MAX_KEEP_UP_AGE);
  }

  /** Whether the link has shown no sign of being slow. */
  get isKeepingUp() {
    return this.hasPicture && !this.hasQueued && (this.isRelayStarved || !this.hasFallenBehind);
  }

  get isJoining() {
    return this.#pictureAt < this.#firstPictureAt + JOIN_PERIOD;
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
   * MAX_FRAME_AGE, and the next would be late. An outage delays only one chunk. The session's first
   * chunk is never slow, because the keyframe size is still 0: its age is that of a cached keyframe.
   * @param {number} now @param {Chunk} chunk
   */
  recordChunk(now, chunk) {
    const age = now - chunk.capture_time;
    const transferTime = Math.min(now - this.#chunkAt, age);
    const isSlow = transferTime * this.#keyframeSize > MAX_FRAME_AGE * chunk.data.length;
    if (isSlow && this.#wasChunkSlow && age + transferTime > MAX_FRAME_AGE) this.markTooSlow();
    this.#chunkAt = now;
    this.#wasChunkSlow = isSlow;
    if (chunk.kind === FrameKind.KEYFRAME) this.#recordKeyframeChunk(now, chunk);
    if (!isLastChunk(chunk) || age > MAX_FRAME_AGE) return;
    if (now > this.#pictureAt + MAX_PICTURE_GAP) this.#pictureCount = 0;
    if (!this.hasPicture) [this.#firstPictureAt, this.#firstPictureAge] = [now, age];
    this.#pictureAt = now;
    this.#pictureAge = age;
    if (++this.#pictureCount >= RECOVERY_PICTURE_COUNT) this.isTooSlow = false;
  }

  /** Finds a link too slow if the relay gets frames and sends it none. @param {number} now @param {FrameID} newest @param {string} level */
  recordHeartbeat(now, newest, level) {
    const isFrozen = this.hasPicture && now > this.#pictureAt + MAX_PICTURE_GAP;
    if (isFrozen && level !== 'full' && compareFrameIDs(newest, this.#newest) !== 0) this.markTooSlow();
    this.#newest = newest;
  }

  /** @param {number} now @param {Chunk} chunk */
  #recordKeyframeChunk(now, chunk) {
    this.#keyframeSize = chunk.frame_size;
    if (chunk.offset === 0) this.#keyframeAt = now;
    else this.keyframeKbps = Math.floor(chunk.offset * 8 / (Math.floor((now - this.#keyframeAt) / MILLISECOND) + 1));
  }
}

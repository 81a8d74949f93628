import { FrameKind, HEARTBEAT_INTERVAL, MILLISECOND, SourceState, compareFrameIDs, isLastChunk } from './protocol.js';

/** @import {Chunk, FrameID} from './protocol.js' */

/** This long without a chunk means that a relay has nothing left to send. */
const IDLE_TIMEOUT = 200 * MILLISECOND;
const NO_FRAME = Object.freeze({ epoch: 0, sequence: 0 });

/**
 * Measures source lag: the time since the viewer last held every frame that its relay held.
 * A Pong names the relay's newest frame, and so proves such a time once that frame has
 * arrived. From there, each frame advances the time by its duration.
 */
export class LagMeter {
  /** Where `syncedAt` would be if all frames had the same size, so that a large keyframe is no lag. */
  #pacedAt = 0;
  /** Of the largest frame since the latest keyframe began. */
  #peakSize = 0;
  #chunkAt;
  /** Of the latest Pong. @type {FrameID} */
  #newest = NO_FRAME;
  /** Waits for its frame. @type {FrameID & {client_time: number} | undefined} */
  #pong;
  #lastEpoch = 0;
  #lastTimestamp = 0;

  /** @param {number} now */
  constructor(now) {
    this.syncedAt = now;
    this.#chunkAt = now;
  }

  /** @param {number} now */
  getLag(now) {
    return now - Math.max(this.syncedAt, this.#pacedAt);
  }

  /** @param {number} now @param {Chunk} chunk @param {number} streamKbps */
  recordChunk(now, chunk, streamKbps) {
    this.#chunkAt = now;
    if (chunk.kind === FrameKind.KEYFRAME || chunk.frame_size > this.#peakSize) this.#peakSize = chunk.frame_size;
    if (streamKbps > 0) {
      const getDuration = (/** @type {number} */ byteCount) => Math.floor(byteCount * 8000 / streamKbps);
      this.#pacedAt = Math.min(Math.max(this.#pacedAt, this.syncedAt) + getDuration(chunk.data.length), this.syncedAt + getDuration(this.#peakSize), now);
    }
    if (!isLastChunk(chunk)) return;
    if (chunk.epoch === this.#lastEpoch) this.syncedAt = Math.min(this.syncedAt + chunk.timestamp - this.#lastTimestamp, now);
    this.#lastEpoch = chunk.epoch;
    this.#lastTimestamp = chunk.timestamp;
  }

  /**
   * Counts an interval in which the relay had no frame to send.
   * @param {number} now @param {FrameID & {state: number}} heartbeat @param {FrameID} held
   */
  recordHeartbeat(now, heartbeat, held) {
    if (heartbeat.state === SourceState.HEALTHY && compareFrameIDs(heartbeat, held) <= 0) {
      this.syncedAt = Math.min(this.syncedAt + HEARTBEAT_INTERVAL, now);
    }
  }

  /** @param {FrameID & {client_time: number}} pong */
  recordPong(pong) {
    // The newest frame of an idle relay has expired or has already arrived.
    if (compareFrameIDs(pong, this.#newest) === 0 && pong.client_time > this.#chunkAt + IDLE_TIMEOUT) this.#pong = { ...pong, ...NO_FRAME };
    this.#newest = pong;
    this.#pong ??= pong;
  }

  /** @param {FrameID} held the viewer's newest frame */
  resolvePong(held) {
    if (!this.#pong || compareFrameIDs(this.#pong, held) > 0) return;
    this.syncedAt = Math.max(this.syncedAt, this.#pong.client_time);
    this.#pong = undefined;
  }
}

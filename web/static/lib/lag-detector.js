import { FrameKind, MAX_FRAME_AGE, MILLISECOND, SECOND, isLastChunk } from './protocol.js';

/** @import {Chunk} from './protocol.js' */

/** A frame is prompt if its age is within this of the baseline. */
const PROMPT_TOLERANCE = 100 * MILLISECOND;
/** Exceeds the time that a fast link needs for a keyframe and the frames behind it. */
const PROMPT_TIMEOUT = 400 * MILLISECOND;
/** A link is fast if a keyframe arrives at this multiple of the previous GOP's rate. */
const FAST_RATE_RATIO = 2;
/** The extra round-trip time that proves a queue on the connection. */
const PROBE_TIMEOUT = 200 * MILLISECOND;
/** How many attempts in a row a session may start because a fast connection has begun to lag. */
export const LAG_MOVE_LIMIT = 2;
/** Bounds the handshakes of a cluster whose relays are all saturated. */
export const LAG_MOVE_COOLDOWN = 15 * SECOND;
/** The extra round-trip time above which an attempt passed through the same queue. */
export const MAX_ATTEMPT_QUEUE_TIME = 150 * MILLISECOND;

/**
 * Finds a connection that is not silent but falls behind. Older frames only raise the
 * suspicion, because the cause may be upstream of every relay. A late Pong confirms it.
 */
export class LagDetector {
  isLagging = false;
  /** Whether the relay omits frames. */
  isReduced = false;

  /** The least frame age since the last probe that was answered in time. */
  #baselineAge = Infinity;
  #latestAge = 0;
  #promptAt = 0;
  #probedAt = 0;
  #isProbing = false;

  /** The first chunk of the latest keyframe. */
  #keyframeStart = { arrivedAt: 0, byteCount: 0 };
  /** The frames since the last whole keyframe. */
  #gop = { timestamp: 0, byteCount: 0 };

  /** Reports whether `chunk` completes a keyframe that shows a fast link. @param {number} now @param {Chunk} chunk */
  measureRate(now, chunk) {
    const isKeyframe = chunk.kind === FrameKind.KEYFRAME;
    if (isKeyframe && chunk.offset === 0) this.#keyframeStart = { arrivedAt: now, byteCount: chunk.data.length };
    if (!isLastChunk(chunk)) return false;
    const gop = this.#gop;
    if (!isKeyframe) {
      if (gop.byteCount > 0) gop.byteCount += chunk.frame_size;
      return false;
    }
    this.#gop = { timestamp: chunk.timestamp, byteCount: chunk.frame_size };
    const { arrivedAt, byteCount } = this.#keyframeStart;
    return gop.byteCount > 0 && !this.isReduced &&
      (chunk.frame_size - byteCount) * (chunk.timestamp - gop.timestamp) > FAST_RATE_RATIO * gop.byteCount * (now - arrivedAt);
  }

  /** Reports whether a probe is due. @param {number} now @param {number} age */
  recordAge(now, age) {
    this.#baselineAge = Math.min(this.#baselineAge, age);
    this.#latestAge = age;
    if (age - this.#baselineAge > PROMPT_TOLERANCE) return now - this.#promptAt > PROMPT_TIMEOUT && !this.#isProbing && !this.isLagging;
    this.#promptAt = now;
    this.#isProbing = this.isLagging = false;
    return false;
  }

  /** The relay has no frame to send, and the ones that follow a stall upstream are old at every relay. */
  recordHeartbeat() {
    if (!this.#isProbing && !this.isLagging) this.#baselineAge = Infinity;
  }

  /** The caller sends a Ping. @param {number} now */
  startProbe(now) {
    this.#isProbing = true;
    this.#probedAt = now;
  }

  /** @param {number} now @param {number} pingTime */
  recordPong(now, pingTime) {
    if (!this.#isProbing || pingTime < Math.floor(this.#probedAt)) return;
    this.#isProbing = false;
    this.#baselineAge = this.#latestAge;
    this.#promptAt = now;
  }

  /**
   * Reports whether the connection has just begun to lag. The search for another relay
   * ends once it can no longer save a frame.
   * @param {number} now @param {number} minRTT
   */
  checkProbe(now, minRTT) {
    const hasTimedOut = this.#isProbing && now - this.#probedAt > minRTT + PROBE_TIMEOUT;
    if (hasTimedOut) this.#isProbing = false;
    if (hasTimedOut || now - this.#probedAt > MAX_FRAME_AGE) this.isLagging = hasTimedOut;
    return hasTimedOut;
  }
}

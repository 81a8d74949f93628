import { MAX_FRAME_AGE, MILLISECOND, SECOND } from './protocol.js';

/** A frame is prompt if its age is within this of the baseline. */
const PROMPT_TOLERANCE = 100 * MILLISECOND;
/** Exceeds the time that a fast link needs for a keyframe and the frames behind it. */
const PROMPT_TIMEOUT = 400 * MILLISECOND;
/** This long of prompt frames includes a keyframe at the usual interval. */
const PROVING_PERIOD = 2 * SECOND;
/** The extra round-trip time that proves a queue on the connection. */
const PROBE_TIMEOUT = 200 * MILLISECOND;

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
  #promptSince = 0;
  #promptAt = -Infinity;
  #probedAt = 0;
  #isProbing = false;

  /** @param {number} now @param {number} age @returns {'keeps_up' | 'needs_probe' | undefined} */
  recordAge(now, age) {
    this.#baselineAge = Math.min(this.#baselineAge, age);
    this.#latestAge = age;
    const isOverdue = now - this.#promptAt > PROMPT_TIMEOUT;
    if (age - this.#baselineAge > PROMPT_TOLERANCE) return isOverdue && !this.#isProbing && !this.isLagging ? 'needs_probe' : undefined;
    if (isOverdue || this.isReduced) this.#promptSince = now;
    this.#promptAt = now;
    this.#isProbing = this.isLagging = false;
    return now - this.#promptSince >= PROVING_PERIOD ? 'keeps_up' : undefined;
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
    this.#promptSince = this.#promptAt = now;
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

// Timed events on the wire and in a publisher. They behave like protocol/event.go and
// internal/session/publication/events.go, as the session tests in web/ check.

import { MIN_KEYFRAME_SPACING } from './keyframe-limiter.js';
import { FrameKind, SECOND, TuvaloError, isVideo } from './protocol.js';

/**
 * @import {Bytes, Frame, FrameID} from './protocol.js'
 *
 * @typedef {FrameID & {key: string, data: string, time: number}} TimedEvent Its ID is that of the first frame that carried it.
 * @typedef {{key: string, keyBytes: Bytes, dataBytes: Bytes, time: number, first: number, previous: number}} WrittenEvent
 */

const HEADER_SIZE = 17;
const MAX_KEY_SIZE = 64;
const MAX_DATA_SIZE = 1024;
const MAX_KEY_COUNT = 16;
const MAX_EVENT_RATE = 10;
const MAX_EVENT_BURST = 32;
const MAX_REPEAT_BURST = 8;

/** @param {Pick<Frame, 'epoch' | 'timestamp' | 'payload'>} frame @returns {TimedEvent} */
export function parseEvent({ epoch, timestamp, payload }) {
  const keyEnd = HEADER_SIZE + payload[HEADER_SIZE - 1];
  if (!(keyEnd <= payload.length)) throw new TuvaloError('bad_frame', `a frame of ${payload.length} bytes has no complete event`);
  const view = new DataView(payload.buffer, payload.byteOffset);
  const decoder = new TextDecoder('utf-8', { ignoreBOM: true });
  return {
    epoch, sequence: view.getUint32(8), time: timestamp + Number(view.getBigInt64(0)),
    key: decoder.decode(payload.subarray(HEADER_SIZE, keyEnd)), data: decoder.decode(payload.subarray(keyEnd)),
  };
}

/** Returns the payload of a frame for `event`, and prepares its next repeat. @param {WrittenEvent} event @param {number} sequence @param {number} timestamp */
export function encodeEvent(event, sequence, timestamp) {
  const { keyBytes, dataBytes } = event;
  const payload = new Uint8Array(HEADER_SIZE + keyBytes.length + dataBytes.length);
  const view = new DataView(payload.buffer);
  view.setBigInt64(0, BigInt(event.time - timestamp));
  view.setUint32(8, event.first ||= sequence);
  view.setUint32(12, event.previous);
  payload.set([keyBytes.length, ...keyBytes, ...dataBytes], HEADER_SIZE - 1);
  event.previous = sequence;
  return payload;
}

/** Returns a function that takes a token, and says whether there was one. @param {number} interval @param {number} burst */
function createTokenBucket(interval, burst) {
  let fullAt = -Infinity;
  return (/** @type {number} */ now) => {
    if (fullAt - now > (burst - 1) * interval) return false;
    fullAt = Math.max(fullAt, now) + interval;
    return true;
  };
}

/** Enforces a publisher's limits, and keeps the latest event of each key. */
export class LatestEvents {
  /** Oldest first. @type {WrittenEvent[]} */
  #events = [];
  #isRepeatDue = false;
  #takeEventToken = createTokenBucket(SECOND / MAX_EVENT_RATE, MAX_EVENT_BURST);
  #takeRepeatToken = createTokenBucket(MIN_KEYFRAME_SPACING, MAX_REPEAT_BURST);

  /**
   * A refused event changes nothing.
   * @param {number} now @param {string} key @param {string} data @param {number} time is not below that of an earlier event.
   */
  addEvent(now, key, data, time) {
    if (typeof key !== 'string' || typeof data !== 'string') throw new TuvaloError('bad_frame', "an event's key and data must be strings");
    const [keyBytes, dataBytes] = [key, data].map((text) => new TextEncoder().encode(text));
    const others = this.#events.filter((other) => other.key !== key);
    /** @param {string} problem */
    const createError = (problem, code = 'bad_frame') => new TuvaloError(code, `event ${JSON.stringify(key.slice(0, 80))} ${problem}`);
    if (keyBytes.length === 0 || keyBytes.length > MAX_KEY_SIZE) throw createError(`must have a key of 1 to ${MAX_KEY_SIZE} bytes`);
    if (dataBytes.length > MAX_DATA_SIZE) throw createError(`has ${dataBytes.length} bytes of data; the limit is ${MAX_DATA_SIZE}`);
    if (others.length === MAX_KEY_COUNT) throw createError(`exceeds the limit of ${MAX_KEY_COUNT} keys`);
    if (!this.#takeEventToken(now)) throw createError(`exceeds the limit of ${MAX_EVENT_RATE} events per second`, 'rate_limited');
    const event = { key, keyBytes, dataBytes, time, first: 0, previous: 0 };
    this.#events = [...others, event];
    return event;
  }

  /** Returns the events to repeat after a frame of `kind`. @param {number} now @param {number} kind */
  takeRepeats(now, kind) {
    this.#isRepeatDue = this.#events.length > 0 && (this.#isRepeatDue || kind === FrameKind.KEYFRAME);
    return this.#isRepeatDue && isVideo(kind) ? this.takeLimitedRepeats(now) : [];
  }

  /** Returns the events, unless the rate of repeats forbids it. @param {number} now */
  takeLimitedRepeats(now) {
    if (this.#events.length === 0 || !this.#takeRepeatToken(now)) return [];
    this.#isRepeatDue = false;
    return this.#events;
  }

  listEvents() {
    return this.#events;
  }
}

import {
  EMPTY_CURSOR, FrameKind, MAX_AUDIO_FRAME_SIZE, MAX_FRAME_SIZE, MAX_LAYER_COUNT, MAX_TRACK_SKEW, TuvaloError,
  canFollowCursor, getCursorAfter, getReference,
} from './protocol.js';
import { LatestEvents, encodeEvent } from './timed-event.js';

/** @import {Cursor, Frame, Grant, StreamConfig} from './protocol.js' */

/**
 * Throws `bad_frame` if an origin would refuse `frame` after the frames up to `cursor`.
 * @param {Frame} frame @param {Cursor} cursor @param {StreamConfig} config @param {Grant} grant
 */
function validateFrame(frame, cursor, config, grant) {
  const { kind, sequence, timestamp, payload } = frame;
  const maxSize = kind === FrameKind.AUDIO ? MAX_AUDIO_FRAME_SIZE : MAX_FRAME_SIZE;
  const highest = Math.max(cursor.timestamp_us, cursor.audio?.timestamp_us ?? 0);
  /** @param {string} problem */
  const createError = (problem) => new TuvaloError('bad_frame', `frame ${sequence} ${problem}`);
  if (payload.length === 0 || payload.length > maxSize) throw createError(`has ${payload.length} bytes; expected 1 to ${maxSize}`);
  if (sequence === 1 && kind !== FrameKind.KEYFRAME) throw createError('has no reference; the first frame must be a keyframe');
  if (kind === FrameKind.AUDIO && !config.audio) throw createError('is audio, but the config has no audio track');
  if (kind === FrameKind.T2 && config.layer_count !== MAX_LAYER_COUNT) throw createError(`is T2, but the config's layer_count is not ${MAX_LAYER_COUNT}`);
  if (timestamp < grant.timestamp_base_us) throw createError('has a negative timestamp');
  if (!canFollowCursor(cursor, frame)) throw createError(`has timestamp ${timestamp}, which does not increase`);
  if (timestamp < highest - MAX_TRACK_SKEW) {
    throw createError(`has timestamp ${timestamp}, which is over ${MAX_TRACK_SKEW} before the other track's ${highest}`);
  }
}

/** Turns a publisher's frames and events into the numbered frames of one epoch. A refused one changes nothing. */
export class FrameNumbering {
  /** The last frame numbered. */
  newest;
  newestKeyframe = { sequence: 0, captureTime: 0, writtenAt: 0 };
  /** The first of the repeats that end the match, or 0. */
  finalRepeat = 0;

  #grant;
  #config;
  #cursor = EMPTY_CURSOR;
  #events = new LatestEvents();

  /** @param {Grant} grant @param {StreamConfig} config */
  constructor(grant, config) {
    this.#grant = grant;
    this.#config = config;
    this.newest = { epoch: grant.epoch, sequence: 0 };
  }

  /** The events that wait for the first keyframe. */
  get waitingEventCount() {
    return this.newest.sequence > 0 ? 0 : this.#events.listEvents().length;
  }

  /**
   * Returns the frame, and the events that are repeated after it.
   * @param {number} now @param {Pick<Frame, 'kind' | 'timestamp' | 'capture_time' | 'payload'>} input
   */
  numberFrame(now, input) {
    const frame = {
      ...input, epoch: this.newest.epoch, sequence: this.newest.sequence + 1,
      reference: getReference(this.#cursor, input.kind),
      timestamp: input.timestamp + this.#grant.timestamp_base_us,
    };
    validateFrame(frame, this.#cursor, this.#config, this.#grant);
    this.newest = { epoch: frame.epoch, sequence: frame.sequence };
    this.#cursor = getCursorAfter(frame, this.#cursor);
    if (frame.kind === FrameKind.KEYFRAME) this.newestKeyframe = { sequence: frame.sequence, captureTime: frame.capture_time, writtenAt: now };
    return [frame, ...this.#events.takeRepeats(now, frame.kind).map((event) => this.#createEventFrame(now, event))];
  }

  /** Returns the event's frame, or none before the first keyframe. @param {number} now @param {string} key @param {string} data @param {number} time */
  numberEvent(now, key, data, time) {
    const event = this.#events.addEvent(now, key, data, time + this.#grant.timestamp_base_us);
    return this.newest.sequence > 0 ? [this.#createEventFrame(now, event)] : [];
  }

  /** Returns the frames that replace the events that became late during a still picture. @param {number} now */
  repeatSkippedEvents(now) {
    return this.#events.takeLimitedRepeats(now).map((event) => this.#createEventFrame(now, event));
  }

  /** Returns the frames that give the final state to viewers that have missed events, because no keyframe will follow. @param {number} now */
  repeatFinalEvents(now) {
    const frames = this.newest.sequence > 0 ? this.#events.listEvents().map((event) => this.#createEventFrame(now, event)) : [];
    this.finalRepeat = frames[0]?.sequence ?? 0;
    return frames;
  }

  /** @param {number} now @param {import('./timed-event.js').WrittenEvent} event @returns {Frame} */
  #createEventFrame(now, event) {
    this.newest = { ...this.newest, sequence: this.newest.sequence + 1 };
    const timestamp = this.#cursor.timestamp_us;
    const payload = encodeEvent(event, this.newest.sequence, timestamp);
    return { ...this.newest, kind: FrameKind.EVENT, reference: 0, timestamp, capture_time: now, payload };
  }
}

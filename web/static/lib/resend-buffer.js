import { MAX_FRAME_AGE, SECOND } from './protocol.js';

/** @import {Frame} from './protocol.js' */

const MAX_RESEND_BYTES = 64 << 20;
const MAX_RESEND_FRAME_COUNT = 7200;

/** The consecutive frames that an origin may still need: the unsaved ones, and those young enough for viewers. */
export class ResendBuffer {
  /** @type {Frame[]} */
  frames = [];
  /** The sequence before that of the first frame. */
  droppedThrough = 0;
  #byteCount = 0;

  get lastSequence() {
    return this.droppedThrough + this.frames.length;
  }

  /** @param {Frame} frame */
  append(frame) {
    this.frames.push(frame);
    this.#byteCount += frame.payload.length;
  }

  /** Drops the expired frames up to `savedThrough`, and those beyond the limits. @param {number} now @param {number} savedThrough */
  trim(now, savedThrough) {
    while (this.frames.length > 0) {
      const [oldest] = this.frames;
      const isNeeded = oldest.sequence > savedThrough || now - oldest.capture_time <= MAX_FRAME_AGE;
      if (isNeeded && this.#byteCount <= MAX_RESEND_BYTES && this.frames.length <= MAX_RESEND_FRAME_COUNT) return;
      this.#byteCount -= oldest.payload.length;
      this.droppedThrough = oldest.sequence;
      this.frames.shift();
    }
  }

  /** Returns the stream's bytes per second during the last MAX_FRAME_AGE. @param {number} now */
  getByteRate(now) {
    let byteCount = 0;
    for (let index = this.frames.length - 1; now - this.frames[index]?.capture_time < MAX_FRAME_AGE; index--) {
      byteCount += this.frames[index].payload.length;
    }
    return Math.floor(byteCount * SECOND / MAX_FRAME_AGE);
  }

  /** Returns the first buffered frame whose sequence exceeds `sequence`. @param {number} sequence @returns {Frame | undefined} */
  getFrameAfter(sequence) {
    return this.frames[Math.max(sequence - this.droppedThrough, 0)];
  }

  /** @param {number} sequence */
  * listFramesAfter(sequence) {
    for (let frame = this.getFrameAfter(sequence); frame; frame = this.getFrameAfter(frame.sequence)) yield frame;
  }
}

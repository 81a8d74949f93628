import { FrameKind, MAX_FRAME_AGE, MILLISECOND, compareFrameIDs } from './protocol.js';

/** @import {Frame, FrameID} from './protocol.js' */

const MIN_KEYFRAME_SPACING = 500 * MILLISECOND;
/** The age up to which a keyframe can still reach a joining viewer in time. */
const MAX_JOIN_AGE = MAX_FRAME_AGE - 500 * MILLISECOND;
/** The number of frames within which an encoder is assumed to obey a command. */
const COMMAND_FRAME_COUNT = 10;
/** How many requested keyframes may be unpaid at once. */
const BURST_KEYFRAME_COUNT = 8;
/** The fraction of delta-frame bytes that pays for requested keyframes. */
const REPAYMENT_SHARE = 0.1;

/** Decides when the encoder emits an extra keyframe, like keyframe.Limiter in Go. */
export class KeyframeLimiter {
  #newest = { epoch: 0, sequence: 0, observedAt: 0, size: 1 };
  /** Requested keyframes that are not paid for yet. */
  #debt = 0;
  #pending = false;
  #commanded = false;
  #remainingFrames = 0;
  #nextCommandAt = 0;

  /** Asks for a keyframe later than `after`. @param {number} now @param {FrameID} after */
  addRequest(now, after) {
    this.#pending ||= compareFrameIDs(this.#newest, after) <= 0 || now - this.#newest.observedAt >= MAX_JOIN_AGE;
  }

  /** @param {number} now @param {Frame} frame */
  observeFrame(now, { kind, epoch, sequence, payload }) {
    if (kind === FrameKind.KEYFRAME) {
      // A periodic keyframe may precede the commanded one, so every keyframe soon after a command counts as extra.
      if (this.#commanded || this.#remainingFrames > 0) this.#nextCommandAt = now + MIN_KEYFRAME_SPACING;
      this.#newest = { epoch, sequence, observedAt: now, size: payload.length };
      if (this.#commanded) this.#debt++;
      this.#pending = this.#commanded = false;
    } else {
      this.#debt = Math.max(this.#debt - REPAYMENT_SHARE * payload.length / this.#newest.size, 0);
    }
    this.#remainingFrames = Math.max(this.#remainingFrames - 1, 0);
  }

  /** Returns whether to command a keyframe now. @param {number} now */
  pollCommand(now) {
    if (!this.#pending || now < this.#nextCommandAt || this.#remainingFrames > 0 || this.#debt > BURST_KEYFRAME_COUNT - 1) return false;
    this.#commanded = true;
    this.#remainingFrames = COMMAND_FRAME_COUNT;
    this.#nextCommandAt = now + MIN_KEYFRAME_SPACING;
    return true;
  }
}

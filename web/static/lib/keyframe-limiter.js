import { KeyframeBudget } from './keyframe-budget.js';
import { FrameKind, MAX_FRAME_AGE, MILLISECOND, compareFrameIDs, isVideo } from './protocol.js';

/** @import {Frame, FrameID, StreamConfig} from './protocol.js' */

export const MIN_KEYFRAME_SPACING = 500 * MILLISECOND;
/** The age up to which a keyframe can still reach a joining viewer in time. */
const MAX_JOIN_AGE = MAX_FRAME_AGE - 500 * MILLISECOND;
/** The number of frames within which an encoder is assumed to obey a command. */
const COMMAND_FRAME_COUNT = 10;
/** After this time without video, the next frame should be a keyframe, so that a recording can start a segment there. */
const MAX_PAUSE = 5000 * MILLISECOND;

/** Decides when the encoder emits an extra keyframe, like feedback.KeyframeLimiter in Go. */
export class KeyframeLimiter {
  #newest = { epoch: 0, sequence: 0, observedAt: 0 };
  #budget;
  /** Of the latest video frame. */
  #latest = { timestamp: Infinity, observedAt: Infinity };
  #pending = false;
  #commanded = false;
  #remainingFrames = 0;
  #commandedAt = 0;
  #nextCommandAt = 0;

  /** @param {Partial<StreamConfig>} config */
  constructor(config) {
    this.#budget = new KeyframeBudget(config);
  }

  /** Asks for a keyframe later than `after`. @param {number} now @param {FrameID} after */
  addRequest(now, after) {
    this.#pending ||= compareFrameIDs(this.#newest, after) <= 0 || now - this.#newest.observedAt >= MAX_JOIN_AGE;
  }

  /** @param {number} now @param {Frame} frame */
  observeFrame(now, { kind, epoch, sequence, payload, timestamp, capture_time: captureTime }) {
    if (!isVideo(kind)) return;
    this.#pending ||= timestamp - this.#latest.timestamp >= MAX_PAUSE;
    this.#latest = { timestamp, observedAt: now };
    if (kind === FrameKind.KEYFRAME) {
      // A periodic keyframe may precede the commanded one, so every keyframe soon after a command counts as extra.
      if (this.#commanded || this.#remainingFrames > 0) this.#nextCommandAt = now + MIN_KEYFRAME_SPACING;
      this.#newest = { epoch, sequence, observedAt: now };
      this.#budget.addKeyframe(now, payload.length, this.#commanded);
      this.#pending = this.#commanded = false;
    } else {
      this.#budget.addDeltaFrame(payload.length);
    }
    if (captureTime < this.#commandedAt && now < this.#commandedAt + MAX_FRAME_AGE) return; // it was already in the encoder
    this.#remainingFrames = Math.max(this.#remainingFrames - 1, 0);
  }

  /** Requests a keyframe once the encoder has emitted no video for MAX_PAUSE. @param {number} now */
  detectPause(now) {
    if (this.#commanded || now < this.#latest.observedAt + MAX_PAUSE) return;
    this.#pending = true;
    this.#remainingFrames = 0;
  }

  /** Returns whether to command a keyframe now. @param {number} now */
  pollCommand(now) {
    if (!this.#pending || now < this.#nextCommandAt || this.#remainingFrames > 0 || !this.#budget.allowsRequest(now)) return false;
    this.#commanded = true;
    this.#commandedAt = now;
    this.#remainingFrames = COMMAND_FRAME_COUNT;
    this.#nextCommandAt = now + MIN_KEYFRAME_SPACING;
    return true;
  }
}

import { FrameKind, MAX_TRACK_SKEW } from './protocol.js';

/**
 * @typedef {Pick<import('./protocol.js').Frame, 'kind' | 'timestamp' | 'capture_time' | 'payload'>} EncodedFrame
 * @typedef {'video' | 'audio'} Track
 *
 * @typedef {object} InterleaverHandler
 * @property {(track: Track) => number} getNextTimestamp Returns that of the next output that the track's encoder owes, or Infinity.
 * @property {(frame: EncodedFrame) => void} writeFrame
 * @property {(track: Track) => void} handleDrop Reports a frame that came after its timeout, and too late for an origin.
 */

/** The timeout is counted in checks, so that a blocked thread counts as one interval. */
const CHECK_INTERVAL_MS = 250;
const TIMEOUT_CHECK_COUNT = 3;
const STARTUP_TIMEOUT_CHECK_COUNT = 20;

/**
 * Merges the outputs of two encoders. An origin refuses a frame that is over MAX_TRACK_SKEW behind the other track, and
 * after a long task either encoder can be seconds ahead. Its frames then wait for as long as the other makes progress.
 */
export class TrackInterleaver {
  #handler;
  /** @type {Record<Track, EncodedFrame[]>} */
  #queues = { video: [], audio: [] };
  /** The checks that have waited for each track since its latest frame. */
  #idleCheckCounts = { video: 0, audio: 0 };
  #checkedAtMs = -Infinity;
  #checkTimer = 0;
  #newestTimestamp = -Infinity;

  /** @param {InterleaverHandler} handler */
  constructor(handler) {
    this.#handler = handler;
  }

  /** @param {EncodedFrame} frame */
  addFrame(frame) {
    const track = frame.kind === FrameKind.AUDIO ? 'audio' : 'video';
    this.#queues[track].push(frame);
    this.#idleCheckCounts[track] = 0;
    this.#releaseFrames();
  }

  /** Writes the frames that wait. Call it once both encoders are flushed. */
  flush() {
    this.#idleCheckCounts = { video: Infinity, audio: Infinity };
    this.#releaseFrames();
  }

  #releaseFrames() {
    clearTimeout(this.#checkTimer);
    const { video, audio } = this.#queues;
    while (video.length + audio.length > 0) {
      const hasStarted = this.#newestTimestamp > -Infinity; // an epoch starts with a keyframe
      const isVideoNext = video.length > 0 && !(hasStarted && audio[0]?.timestamp < video[0].timestamp);
      const [track, other] = /** @type {Track[]} */ (isVideoNext ? ['video', 'audio'] : ['audio', 'video']);
      const [frame] = this.#queues[track];
      const precedesKeyframe = !hasStarted && !isVideoNext;
      const otherTimestamp = this.#queues[other][0]?.timestamp ?? this.#handler.getNextTimestamp(other);
      const isAhead = precedesKeyframe ? otherTimestamp < Infinity : hasStarted && frame.timestamp > otherTimestamp + MAX_TRACK_SKEW;
      if (isAhead && this.#waitForTrack(other, hasStarted ? TIMEOUT_CHECK_COUNT : STARTUP_TIMEOUT_CHECK_COUNT)) return;
      this.#queues[track].shift();
      if (precedesKeyframe || frame.timestamp < this.#newestTimestamp - MAX_TRACK_SKEW) {
        if (isVideoNext) video.length = 0; // they depend on the dropped picture
        this.#handler.handleDrop(track);
      } else {
        this.#newestTimestamp = Math.max(this.#newestTimestamp, frame.timestamp);
        this.#handler.writeFrame(frame);
      }
    }
  }

  /** Returns false after the timeout. @param {Track} track @param {number} timeoutCheckCount */
  #waitForTrack(track, timeoutCheckCount) {
    if (performance.now() >= this.#checkedAtMs + CHECK_INTERVAL_MS) {
      this.#checkedAtMs = performance.now();
      this.#idleCheckCounts[track]++;
    }
    if (this.#idleCheckCounts[track] > timeoutCheckCount) return false;
    this.#checkTimer = setTimeout(() => this.#releaseFrames(), CHECK_INTERVAL_MS);
    return true;
  }
}

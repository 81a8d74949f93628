import { FrameKind, MAX_FRAME_AGE, MILLISECOND, getChunkDataSize, isVideo, splitFrame } from './protocol.js';

/**
 * @import {OriginLink} from './origin-link.js'
 * @import {Frame} from './protocol.js'
 * @import {ResendBuffer} from './resend-buffer.js'
 *
 * @typedef {{sequence: number, captureTime: number, writtenAt: number}} KeyframeTarget A keyframe to which late live frames may skip.
 */

/** The age on arrival at the origin beyond which a frame is too late for viewers. */
const MAX_LIVE_AGE = MAX_FRAME_AGE - 200 * MILLISECOND;
/** With a round trip, the duration of the video that may be unacknowledged. */
const LIVE_WINDOW = 700 * MILLISECOND;
/** Lets an encoder that resumes from a stall emit its keyframe before the other tracks skip. */
const STILL_PICTURE_TIMEOUT = 250 * MILLISECOND;
/** Replaces it while pictures continue. It exceeds MIN_KEYFRAME_SPACING. */
const KEYFRAME_TIMEOUT = 600 * MILLISECOND;
/** The queueing delay that backfill may add to live frames. */
const BACKFILL_DELAY = 50 * MILLISECOND;

/** Decides what the active origin is sent, from one Activate to the next, like internal/session/publication/sender.go. */
export class FrameSender {
  /** The recent frames that arrived in time for viewers. @type {{sequence: number, receivedAt: number}[]} */
  timelyFrames = [];
  /** The latest `sendFrames` found late frames that no keyframe's repeats will replace. */
  needsRepeats = false;

  #link;
  #buffer;
  /** The last sequence that was sent live or skipped. */
  #liveThrough;
  #skippedThrough = 0;
  /** @type {{sequence: number, endOffset: number, captureTime: number, sentAt: number, windowStart: number}[]} */
  #inFlight = [];
  /** The latest capture time of any frame sent. The difference of two encoders' delays must not count as a queue. */
  #windowStart = -Infinity;
  #isLate = false;
  #needsKeyframe = false;
  /** When late frames began to wait only for a keyframe. */
  #waitingSince = Infinity;
  /** The next chunk to backfill. */
  #backfill = { sequence: 0, offset: 0, captureTime: 0 };
  #backfillEndOffset = 0;
  #discardedThrough = 0;
  /** @type {{receivedAt: number, startOffset: number}[]} */
  #recentProgress = [];

  /** @param {number} now @param {OriginLink} link @param {ResendBuffer} buffer @param {number} receivedThrough */
  constructor(now, link, buffer, receivedThrough) {
    this.#link = link;
    this.#buffer = buffer;
    this.#liveThrough = Math.min(link.receipt.delivered_through, buffer.lastSequence);
    this.activatedAt = now;
    /** @type {number} */
    this.startByteCount = link.receipt.byte_count;
    /** The newest live frame that any origin has acknowledged. */
    this.receivedThrough = Math.max(receivedThrough, this.#liveThrough);
    this.inheritedThrough = this.receivedThrough;
    for (const { sequence, capture_time: captureTime } of buffer.listFramesAfter(this.#liveThrough)) {
      if (link.acceptsBackfill && sequence <= this.receivedThrough && this.#getArrivalAge(now, captureTime) > MAX_LIVE_AGE) {
        this.#liveThrough = sequence;
      }
    }
  }

  /** Returns the bytes of new frames that wait for a link that delivers, but too slowly. */
  getBacklogSize() {
    if (this.#isLate || this.#recentProgress.length === 0) return 0;
    const waiting = [...this.#buffer.listFramesAfter(Math.max(this.#liveThrough, this.receivedThrough))];
    return waiting.reduce((size, frame) => size + (frame.capture_time > this.activatedAt ? frame.payload.length : 0), 0);
  }

  /** Returns by how much the receipt of the oldest live frame in flight is overdue. @param {number} now */
  getBacklogAge(now) {
    return this.#inFlight.length === 0 ? 0 : now - this.#inFlight[0].sentAt - this.#link.clock.minRTT;
  }

  /** Takes the link's new receipt. @param {number} now @param {number} previousByteCount */
  recordProgress(now, previousByteCount) {
    this.#recentProgress.push({ receivedAt: now, startOffset: previousByteCount });
    if (this.#isLate && this.#inFlight.length > 0) this.#recentProgress = []; // a keyframe is about to need the link
    while (this.#inFlight[0]?.endOffset <= this.#link.receipt.byte_count) this.#acknowledgeOldestFrame(now);
  }

  /**
   * Sends what the windows allow, and returns whether the encoder should emit a keyframe.
   * @param {number} now @param {KeyframeTarget} newestKeyframe
   * @param {number} finalRepeat is the first of the repeats that end the match, or 0.
   */
  sendFrames(now, newestKeyframe, finalRepeat = 0) {
    if (!this.#link.acceptsBackfill) {
      // Such an origin sends no receipts, and takes only consecutive frames.
      for (const frame of this.#buffer.listFramesAfter(this.#liveThrough)) {
        this.#sendLiveFrame(now, frame);
        this.#acknowledgeOldestFrame(now);
      }
      return false;
    }
    this.#skipLateFrames(now, newestKeyframe, finalRepeat);
    for (const frame of this.#buffer.listFramesAfter(this.#liveThrough)) {
      if (this.#isLate || frame.capture_time - this.#inFlight[0]?.windowStart >= LIVE_WINDOW + this.#link.clock.minRTT) break;
      this.#sendLiveFrame(now, frame);
    }
    this.#sendBackfill(now);
    // A keyframe that is encoded earlier would age behind the late frames.
    if (!this.#needsKeyframe || (this.#isLate && this.#inFlight.length > 0)) return false;
    this.#needsKeyframe = false;
    return true;
  }

  /** Whether live frames wait for a receipt. */
  get hasWaitingFrames() {
    return (!this.#isLate || this.#inFlight.length > 0) && this.#buffer.getFrameAfter(this.#liveThrough) !== undefined;
  }

  /** @param {number} now @param {number} captureTime */
  #getArrivalAge(now, captureTime) {
    return now - captureTime - this.#link.clock.minRTT / 2;
  }

  /** @param {number} now */
  #acknowledgeOldestFrame(now) {
    const [{ sequence, captureTime }] = this.#inFlight.splice(0, 1);
    this.receivedThrough = Math.max(this.receivedThrough, sequence);
    while (now - this.timelyFrames[0]?.receivedAt > MAX_FRAME_AGE) this.timelyFrames.shift();
    if (this.#getArrivalAge(now, captureTime) <= MAX_LIVE_AGE) this.timelyFrames.push({ sequence, receivedAt: now });
  }

  /** @param {number} now @param {KeyframeTarget} keyframe @param {number} finalRepeat */
  #skipLateFrames(now, keyframe, finalRepeat) {
    const position = Math.max(this.receivedThrough, this.#skippedThrough);
    const pending = this.#buffer.getFrameAfter(position);
    this.#isLate = position < this.#buffer.droppedThrough || this.#getArrivalAge(now, pending?.capture_time ?? now) > MAX_LIVE_AGE;
    this.#isLate &&= finalRepeat === 0 || position + 1 < finalRepeat;
    const waitingSince = this.#waitingSince;
    [this.#waitingSince, this.needsRepeats] = [Infinity, false];
    if (!this.#isLate) return;
    this.#needsKeyframe = true;
    // TCP needs half of the time that the encoder has left to regain its rate.
    const encodeDelay = Math.min(keyframe.writtenAt - keyframe.captureTime, MAX_LIVE_AGE);
    if (keyframe.sequence > this.#liveThrough && this.#getArrivalAge(now, keyframe.captureTime) <= (encodeDelay + MAX_LIVE_AGE) / 2) {
      this.#skipToFrame(keyframe.sequence);
      this.#needsKeyframe = false;
    } else if (finalRepeat > this.#liveThrough) {
      this.#skipToFrame(finalRepeat);
    } else if (this.#inFlight.length === 0) {
      this.#skipWithoutKeyframe(now, waitingSince);
    }
  }

  /**
   * Lets audio and events continue if the keyframe does not come. Relays drop the pictures that then lack a reference.
   * @param {number} now @param {number} waitingSince
   */
  #skipWithoutKeyframe(now, waitingSince) {
    const { frames } = this.#buffer;
    let [target, timeout] = [0, STILL_PICTURE_TIMEOUT];
    for (let index = frames.length - 1; frames[index]?.sequence > this.#liveThrough; index--) {
      const age = this.#getArrivalAge(now, frames[index].capture_time);
      if (age > MAX_LIVE_AGE) break;
      if (isVideo(frames[index].kind)) timeout = KEYFRAME_TIMEOUT;
      else if (age <= MAX_LIVE_AGE / 2) target = frames[index].sequence;
    }
    this.#waitingSince = Math.min(waitingSince, now);
    if (now < this.#waitingSince + timeout) return;
    this.needsRepeats = timeout === STILL_PICTURE_TIMEOUT;
    if (target > 0) this.#skipToFrame(target);
  }

  /** @param {number} sequence */
  #skipToFrame(sequence) {
    this.#liveThrough = this.#skippedThrough = sequence - 1;
    this.#isLate = false;
  }

  /** @param {number} now @param {Frame} frame */
  #sendLiveFrame(now, frame) {
    const link = this.#link;
    for (const chunk of splitFrame({ ...frame, capture_time: link.clock.toServer(now, frame.capture_time) })) link.sendVideo(now, chunk);
    this.#liveThrough = frame.sequence;
    this.#windowStart = Math.max(this.#windowStart, frame.capture_time);
    this.#inFlight.push({
      sequence: frame.sequence, endOffset: link.sentBytes, captureTime: frame.capture_time, sentAt: now, windowStart: this.#windowStart,
    });
  }

  /** Keeps as many bytes in flight as the link delivered in the last round trip plus BACKFILL_DELAY. @param {number} now */
  #sendBackfill(now) {
    const [link, next, { receipt }] = [this.#link, this.#backfill, this.#link];
    while (now - this.#recentProgress[0]?.receivedAt > link.clock.minRTT + BACKFILL_DELAY) this.#recentProgress.shift();
    let first = receipt.missing_first;
    const last = Math.min(receipt.missing_last, this.#findBackfillLimit());
    if (first === 0 || first > last) return;
    if (first <= this.#buffer.droppedThrough) {
      this.#discardFrames(first, last);
      // The next keyframe may leave a full buffer before a receipt asks for it.
      first = this.#discardedThrough + 1;
      if (first <= this.#buffer.droppedThrough || first > last) return;
    }
    // With nothing in flight, a frame that is still missing was dropped by the origin.
    if (next.sequence < first || (next.sequence > first && receipt.byte_count >= this.#backfillEndOffset)) {
      Object.assign(next, { sequence: first, offset: 0 });
    }
    const windowSize = receipt.byte_count - (this.#recentProgress[0]?.startOffset ?? receipt.byte_count);
    // One chunk may always be in flight, or a queue of other traffic would stop the backfill.
    const hasCapacity = () => link.sentBytes - receipt.byte_count < windowSize || receipt.byte_count >= this.#backfillEndOffset;
    while (next.sequence <= last && !this.hasWaitingFrames && hasCapacity()) {
      const { payload, ...header } = this.#buffer.frames[next.sequence - 1 - this.#buffer.droppedThrough];
      if (next.offset === 0) next.captureTime = link.clock.toServer(now, header.capture_time);
      const data = payload.subarray(next.offset, next.offset + getChunkDataSize(header));
      link.sendVideo(now, { ...header, type: 'Backfill', capture_time: next.captureTime, frame_size: payload.length, offset: next.offset, data });
      this.#backfillEndOffset = link.sentBytes;
      next.offset += data.length;
      if (next.offset === payload.length) Object.assign(next, { sequence: next.sequence + 1, offset: 0 });
    }
  }

  /** Returns the sequence before the frames that the origin will get live. */
  #findBackfillLimit() {
    if (this.#inFlight.length > 0) return this.#inFlight[0].sequence - 1;
    return this.#isLate ? this.#buffer.lastSequence : this.#liveThrough;
  }

  /** Gives up the start of a missing range, which has left the buffer, with the rest of its GOP. @param {number} first @param {number} last */
  #discardFrames(first, last) {
    if (first <= this.#discardedThrough) return;
    const keyframe = this.#buffer.frames.find(({ kind }) => kind === FrameKind.KEYFRAME);
    this.#discardedThrough = Math.min(last, (keyframe?.sequence ?? Infinity) - 1);
    this.#link.send({ type: 'Discard', through: this.#discardedThrough });
  }
}

import { ClockEstimator } from './clock.js';
import { MAX_FRAME_AGE, MILLISECOND, SECOND, SourceState, isLastChunk, isVideo } from './protocol.js';
import { PaddingProbe } from './warm-up.js';

/** @import {Chunk, Endpoint, Message} from './protocol.js' */

/** The least silence that is a fault. */
const SILENCE_TIMEOUT = 300 * MILLISECOND;
/** Times the peak gap of a link that loses packets, this covers the loss of a retransmission too. */
const SILENCE_GAP_RATIO = 3;
/** After a longer silence, a distant viewer's failover would lose frames. */
const MAX_FAST_TIMEOUT = 500 * MILLISECOND;
/** Beyond this, a viewer whose frames are old must move even sooner. */
const VERY_DISTANT_ROUND_TRIP = 300 * MILLISECOND;
/** What such a viewer leaves the next relay for their transfer. */
const RESUME_MARGIN = 250 * MILLISECOND;
/**
 * Exceeds the usual outage of a phone, and the time of one chunk on a 64 kbit/s link. It bounds
 * the peak gap and the silence timeout.
 */
export const MAX_GAP = 3 * SECOND;
/** Exceeds the gaps that packet loss causes on a fast link. */
export const OUTAGE_GAP = 750 * MILLISECOND;
/** An idle link delays a Pong by at most this. */
export const MAX_IDLE_DELAY = 30 * MILLISECOND;
/** Beyond this, a failover without a standby loses frames. */
export const DISTANT_ROUND_TRIP = 150 * MILLISECOND;
/** How long a new connection may take to report that it is healthy. */
const ANSWER_TIMEOUT = 8 * SECOND;
/**
 * This many bytes are acknowledged at once. A very large keyframe exceeds the relay's window, and
 * would otherwise wait for the acknowledgement interval.
 */
const MAX_UNACKED_BYTES = 256 * 1024;
/** Doubles up to PING_INTERVAL. */
const FIRST_PING_INTERVAL = 250 * MILLISECOND;
const PING_INTERVAL = 5 * SECOND;

/** The timers and counters of a subscription's current connection, or of a spare. */
export class RelayConnection {
  accepted = false;
  /** Whether the relay was last told to withhold frames. */
  paused = true;
  /** True for a spare, unless it is voluntary or opened during a fault. Any other spare is a paused subscription. */
  isStandby = true;
  /** Marks a spare that replaces even a connection without a fault. */
  isVoluntary = false;
  /** Marks a standby that was dialed beside another. */
  isSecond = false;
  /** Marks a standby whose Subscribe names the previous relay. */
  isOutdated = false;
  /** Marks a spare whose Subscribe had the cursor. Its frames follow its Accept. */
  isResumed = false;
  needsWarmUp = false;
  probe = new PaddingProbe();
  /** True if the handshake carries the Subscribe. */
  isSubscribed = false;
  /** True until the JoinAnswer, if that Subscribe asks for one. */
  awaitsTicket = false;
  /** @type {number} */
  state = SourceState.HEALTHY;
  clock = new ClockEstimator();
  /** That of the latest Accept or Pong. */
  roundTrip = 0;
  lastReceivedAt = 0;
  pingedAt = 0;
  /** A StreamConfig that arrived while the connection was a spare. @type {Message | undefined} */
  config;

  silenceDeadline = 0;
  silent = false;
  level = 'full';
  /** Finite from a Deadline message until the chunk that follows it. */
  frameDeadline = Infinity;

  /** Of the latest video chunk. */
  captureTime = 0;
  #hasVideoFrame = false;
  receivedBytes = 0;
  consumedBytes = 0;
  consumedAt = 0;
  ackInterval = 0;
  standbyDelay = 0;
  #ackedBytes = 0;
  #ackedAt = 0;
  #pingInterval = 0;

  /** @param {number} id @param {Endpoint} endpoint @param {number} dialedAt */
  constructor(id, endpoint, dialedAt) {
    this.id = id;
    this.endpoint = endpoint;
    this.dialedAt = dialedAt;
    /** Finite while the session waits for a spare's relay. */
    this.answerDeadline = dialedAt + ANSWER_TIMEOUT;
  }

  /** @param {number} now @param {Message} accept */
  recordAccept(now, accept) {
    Object.assign(this, { accepted: true, state: accept.state ?? SourceState.HEALTHY, pingedAt: now, needsWarmUp: Boolean(accept.standby) });
    this.ackInterval = (accept.ack_interval_ms ?? 0) * MILLISECOND;
    this.standbyDelay = (accept.standby_delay_ms ?? 0) * MILLISECOND;
    this.addClockSample(now, accept.client_time_us ?? 0, accept.server_time_us ?? 0);
  }

  /** Translates the capture time of `chunk` to the local clock. @param {number} now @param {Chunk} chunk @param {number} messageSize */
  recordChunk(now, chunk, messageSize) {
    chunk.capture_time = this.clock.toLocal(now, chunk.capture_time);
    if (isVideo(chunk.kind)) {
      this.captureTime = chunk.capture_time;
      this.#hasVideoFrame ||= isLastChunk(chunk);
    }
    this.frameDeadline = Infinity;
    this.receivedBytes += messageSize;
  }

  /** @param {number} now @param {number} sentAt @param {number} serverTime */
  addClockSample(now, sentAt, serverTime) {
    this.clock.addSample(sentAt, serverTime, now);
    this.roundTrip = now - sentAt;
  }

  get isDistant() {
    return this.clock.minRTT > DISTANT_ROUND_TRIP;
  }

  /**
   * Adapts to the link's gaps, but only as far as a viewer that gets every frame can wait without losing one.
   * @param {number} peakGap
   */
  getSilenceTimeout(peakGap) {
    // While bbr probes the round-trip time, one chunk takes up to three round trips. The third
    // passes while the standby answers.
    const { minRTT } = this.clock;
    let timeout = Math.max(Math.min(SILENCE_GAP_RATIO * peakGap, MAX_GAP), 2 * minRTT);
    if (this.level === 'full') {
      timeout = Math.min(timeout, MAX_FAST_TIMEOUT);
      if (minRTT > VERY_DISTANT_ROUND_TRIP && this.#hasVideoFrame) {
        // The standby's Ping and the Resume each take a round trip of the next frame's remaining time.
        timeout = Math.min(timeout, this.captureTime + MAX_FRAME_AGE - 2 * minRTT - RESUME_MARGIN - this.lastReceivedAt);
      }
    }
    return Math.max(timeout, SILENCE_TIMEOUT);
  }

  /** Yields the Ack and the Ping if they are due. @param {number} now @returns {Generator<Message>} */
  *takeFeedback(now) {
    if (now >= this.getAckDeadline()) {
      this.#ackedBytes = this.consumedBytes;
      this.#ackedAt = now;
      yield { type: 'Ack', byte_count: this.consumedBytes, receive_time: this.consumedAt, delay: now - this.consumedAt };
    }
    if (this.accepted && !this.silent && now >= this.pingedAt + this.#pingInterval) {
      this.#pingInterval = Math.min(Math.max(2 * this.#pingInterval, FIRST_PING_INTERVAL), PING_INTERVAL);
      this.pingedAt = now;
      yield { type: 'Ping', client_time: now };
    }
  }

  /** Samples the clock again, because it stops while a device is suspended. */
  restartPings() {
    this.#pingInterval = 0;
  }

  getAckDeadline() {
    if (this.consumedBytes === this.#ackedBytes) return Infinity;
    const isUrgent = this.#ackedBytes === 0 || this.consumedBytes - this.#ackedBytes >= MAX_UNACKED_BYTES;
    return isUrgent ? this.consumedAt : this.#ackedAt + this.ackInterval;
  }
}

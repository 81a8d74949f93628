import { ClockEstimator } from './clock.js';
import { LagDetector } from './lag-detector.js';
import { HEARTBEAT_INTERVAL, MILLISECOND, SECOND, SourceState } from './protocol.js';

/** @import {Endpoint, Message} from './protocol.js' */

/** The least silence after which a session looks for another relay. */
const SILENCE_TIMEOUT = 300 * MILLISECOND;
/** Exceeds the time of one chunk on a 64 kbit/s link. */
const MAX_SILENCE_TIMEOUT = 3 * SECOND;
/** The remembered gap shrinks by 1 s in every 8 s. */
const GAP_DECAY_DIVISOR = 8;
/** Doubles up to PING_INTERVAL. */
const FIRST_PING_INTERVAL = 250 * MILLISECOND;
const PING_INTERVAL = 5 * SECOND;

/** The timers and counters of a subscription's current connection, or of an attempt to replace it. */
export class RelayConnection {
  accepted = false;
  /** Whether the relay was last told to withhold frames. */
  paused = false;
  /** @type {number} */
  state = SourceState.HEALTHY;
  clock = new ClockEstimator();
  /** A StreamConfig that arrived while the connection was an attempt. @type {Message | undefined} */
  config;

  heardAt = 0;
  /** The longest recent time between two messages. */
  peakGap = 0;
  silenceDeadline = 0;
  silent = false;
  #deadlineMoved = false;
  lag = new LagDetector();

  /** Of the frame in progress, so that all its chunks agree. */
  captureTime = 0;
  consumedBytes = 0;
  consumedAt = 0;
  ackInterval = 0;
  #ackedBytes = 0;
  #ackedAt = 0;
  #pingAt = 0;
  #pingInterval = 0;

  /** @param {number} id @param {Endpoint} endpoint @param {number} dialedAt */
  constructor(id, endpoint, dialedAt) {
    this.id = id;
    this.endpoint = endpoint;
    this.dialedAt = dialedAt;
  }

  /** Restarts the silence timer, which adapts to the link's recent gaps. @param {number} now */
  recordMessage(now, extraTimeout = 0) {
    const gap = now - this.heardAt;
    this.peakGap = Math.min(Math.max(gap, this.peakGap - gap / GAP_DECAY_DIVISOR), MAX_SILENCE_TIMEOUT / 2);
    this.heardAt = now;
    this.silent = this.#deadlineMoved = false;
    this.silenceDeadline = now + Math.max(SILENCE_TIMEOUT + extraTimeout, 2 * this.peakGap);
  }

  /**
   * Marks the connection silent at its deadline. A check that is itself late means that
   * this thread was not running, so unread messages get one more heartbeat interval.
   * @param {number} now
   */
  checkSilence(now) {
    if (now < this.#getSilenceDeadline()) return;
    if (now - this.silenceDeadline > HEARTBEAT_INTERVAL && !this.#deadlineMoved) {
      this.silenceDeadline = now + HEARTBEAT_INTERVAL;
      this.#deadlineMoved = true;
    } else {
      this.silent = true;
    }
  }

  /** Yields the Ack and the Ping if they are due. @param {number} now @returns {Generator<Message>} */
  *takeFeedback(now) {
    if (now >= this.#getAckDeadline()) {
      this.#ackedBytes = this.consumedBytes;
      this.#ackedAt = now;
      yield { type: 'Ack', byte_count: this.consumedBytes, receive_time: this.consumedAt, delay: now - this.consumedAt };
    }
    if (this.accepted && !this.silent && now >= this.#pingAt) {
      this.#pingInterval = Math.min(Math.max(2 * this.#pingInterval, FIRST_PING_INTERVAL), PING_INTERVAL);
      this.#pingAt = now + this.#pingInterval;
      yield { type: 'Ping', client_time: now };
    }
  }

  /** @param {number} now */
  schedulePing(now) {
    this.#pingAt = now;
  }

  /** Samples the clock again, because it stops while a device is suspended. */
  restartPings() {
    this.#pingAt = this.#pingInterval = 0;
  }

  getDeadline() {
    return Math.min(this.#getAckDeadline(), this.#getSilenceDeadline());
  }

  #getSilenceDeadline() {
    return this.silent || this.paused ? Infinity : this.silenceDeadline;
  }

  #getAckDeadline() {
    if (this.consumedBytes === this.#ackedBytes) return Infinity;
    return this.#ackedBytes === 0 ? this.consumedAt : this.#ackedAt + this.ackInterval;
  }
}

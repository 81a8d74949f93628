// Replaces a subscription's current connection, like internal/session/subscription/failover.go.

import { MILLISECOND, SECOND, SourceState, toTuvaloError } from './protocol.js';
import { RelayConnection } from './relay-connection.js';
import { RelayDialer } from './relay-dialer.js';
import { StallDetector } from './stall.js';

/**
 * @import {Transport} from './driver.js'
 * @import {Fault} from './relay-dialer.js'
 *
 * @typedef {object} FailoverHandler
 * @property {(connection: RelayConnection) => void} sendResume
 * @property {(now: number, connection: RelayConnection) => void} announceConnection
 * @property {(connection: RelayConnection) => number} getSilenceTimeout
 * @property {() => number} getStreamKbps
 * @property {(now: number) => boolean} isRefused Whether a relay has refused the viewer as a new one.
 */

/** What a new TCP connection sends in its first round trip. */
const INITIAL_WINDOW = 14600;
/** A standby is warmed up while frames are younger than this, because its padding delays them. */
const MAX_WARM_UP_AGE = SECOND;
/** Lets a viewer notice a dead standby within 10 s. */
const KEEPALIVE_INTERVAL = 5 * SECOND;
/** Gives a silence timeout above the time of one chunk on a 64 kbit/s link. */
const MAX_PEAK_GAP = SECOND;
/** The peak gap shrinks by 100 ms in every 3.2 s. */
const GAP_DECAY_DIVISOR = 32;

/**
 * One current connection and up to two spares, one of which stays open as the standby. When the
 * current connection has a fault, a spare that answers replaces it. If none answers, the fault
 * is on the viewer's own link, and the current connection stays.
 */
export class Failover {
  /** @type {RelayConnection | undefined} */
  current;
  /** @type {RelayConnection[]} */
  spares = [];
  /** @type {Fault} */
  fault = 'none';
  faultAt = 0;
  /** The longest recent time between two messages of a current connection. */
  peakGap = 0;
  /** Why the latest connection failed. */
  lastError = '';
  /** @type {RelayDialer} */
  dialer = new RelayDialer(this);

  #transport;
  #handler;
  #stall = new StallDetector();

  /** @param {Transport} transport @param {FailoverHandler} handler */
  constructor(transport, handler) {
    this.#transport = transport;
    this.#handler = handler;
  }

  /** @param {number} id */
  findConnection(id) {
    return this.current?.id === id ? this.current : this.spares.find((spare) => spare.id === id);
  }

  /** @param {number} now @param {RelayConnection} connection */
  recordMessage(now, connection) {
    const gap = now - connection.heardAt;
    connection.heardAt = now;
    if (connection !== this.current) return;
    // The heartbeat gaps of a paused connection say nothing about the link.
    if (!connection.paused) this.peakGap = Math.min(Math.max(gap, this.peakGap - gap / GAP_DECAY_DIVISOR), MAX_PEAK_GAP);
    connection.silent = false;
  }

  /** @param {number} now */
  resolveSpares(now) {
    this.#updateFault(now);
    for (const spare of this.spares) {
      if (this.spares.includes(spare)) this.#resolveSpare(now, spare);
    }
  }

  /** @param {number} now */
  dialIfDue(now) {
    const endpoint = this.dialer.takeEndpoint(now);
    if (endpoint) this.spares.push(new RelayConnection(this.#transport.dial(endpoint), endpoint, now));
  }

  getDeadline() {
    const silenceDeadline = this.current && !this.current.silent ? this.#stall.extendDeadline(this.current.silenceDeadline) : Infinity;
    return Math.min(silenceDeadline, this.dialer.getDeadline(), ...this.spares.map((spare) => spare.answerDeadline));
  }

  /** Gives the relay `answerTimeout` to send its next message. @param {number} now @param {RelayConnection} connection @param {number} answerTimeout */
  makeCurrent(now, connection, answerTimeout) {
    this.spares = this.spares.filter((spare) => spare !== connection);
    this.dialer.recordStandbySuccess();
    this.current = Object.assign(connection, { isStandby: false, silent: false, heardAt: now, silenceDeadline: now + answerTimeout });
    this.fault = 'none';
    this.faultAt = now;
  }

  /** @param {number} now @param {RelayConnection} connection @param {unknown} error */
  failConnection(now, connection, error) {
    this.lastError = `${connection.endpoint.node}: ${toTuvaloError(error).message}`;
    this.closeConnection(connection);
    this.dialer.recordFailure(now, connection.endpoint);
    this.dialer.delayDial(now, this.#handler.isRefused(now));
  }

  /** @param {RelayConnection} connection */
  closeConnection(connection) {
    this.#transport.close(connection.id);
    this.spares = this.spares.filter((spare) => spare !== connection);
    if (connection === this.current) this.current = undefined;
  }

  closeSpares() {
    for (const spare of this.spares) this.closeConnection(spare);
  }

  /** @param {number} now */
  #updateFault(now) {
    const current = this.current;
    if (current && !current.silent) {
      this.#stall.observe(now, current.silenceDeadline);
      current.silent = now >= this.#stall.extendDeadline(current.silenceDeadline);
    }
    const fault = this.#findFault();
    if (fault !== this.fault) [this.fault, this.faultAt] = [fault, now];
  }

  /** @returns {Fault} */
  #findFault() {
    if (!this.current) return 'disconnected';
    if (this.current.silent) return 'silence';
    return this.current.state >= SourceState.STARVED ? 'state' : 'none';
  }

  /**
   * Promotes, probes or closes a spare. One that is no longer needed still completes its
   * handshake, because Chromium delays new WebSockets after aborted handshakes.
   * @param {number} now @param {RelayConnection} spare
   */
  #resolveSpare(now, spare) {
    const isNeeded = this.fault !== 'none';
    if (now >= spare.answerDeadline) {
      this.failConnection(now, spare, 'no healthy answer within the timeout');
    } else if (!spare.accepted) {
      return;
    } else if (isNeeded && this.#shouldPromote(spare)) {
      this.#promoteSpare(now, spare);
    } else if (spare.state >= SourceState.STARVED && (!isNeeded || !spare.isStandby)) {
      // If both relays are starved, all may be, and the next dial waits for HEDGE_DELAY.
      this.failConnection(now, spare, 'relay is starved or draining');
    } else if (!isNeeded && spare !== this.spares.find(({ isStandby, accepted }) => isStandby && accepted)) {
      this.closeConnection(spare);
    } else {
      this.#probeSpare(now, spare);
    }
  }

  /** @param {number} now @param {RelayConnection} spare */
  #probeSpare(now, spare) {
    if (this.fault === 'none' && spare.needsWarmUp && this.current?.isFast && now < this.current.captureTime + MAX_WARM_UP_AGE) {
      this.#sendWarmUp(spare, this.current.clock.minRTT);
    } else if ((this.fault !== 'none' && spare.pingedAt < this.faultAt) || now >= spare.pingedAt + KEEPALIVE_INTERVAL) {
      this.#transport.send(spare.id, { type: 'Ping', client_time: now });
      spare.pingedAt = now;
      spare.answerDeadline = Math.min(spare.answerDeadline, now + KEEPALIVE_INTERVAL);
    }
  }

  /** Only an answer since the fault began shows that the viewer's own link works. @param {RelayConnection} spare */
  #shouldPromote(spare) {
    return !this.current || (spare.heardAt >= this.faultAt && (this.fault === 'silence' || spare.state === SourceState.HEALTHY));
  }

  /** @param {number} now @param {RelayConnection} spare */
  #promoteSpare(now, spare) {
    if (this.current) {
      this.dialer.recordFailure(now, this.current.endpoint);
      this.closeConnection(this.current);
    }
    this.makeCurrent(now, spare, this.#handler.getSilenceTimeout(spare) + spare.clock.minRTT);
    this.#handler.sendResume(spare);
    this.#handler.announceConnection(now, spare);
    this.#updateFault(now);
  }

  /** Opens the standby's congestion window to 1.5 times the stream's bitrate. @param {RelayConnection} standby @param {number} roundTrip */
  #sendWarmUp(standby, roundTrip) {
    standby.needsWarmUp = false;
    const byteCount = Math.floor(this.#handler.getStreamKbps() * Math.floor(roundTrip / MILLISECOND) * 3 / 16) - INITIAL_WINDOW;
    if (byteCount > INITIAL_WINDOW) this.#transport.send(standby.id, { type: 'WarmUp', byte_count: byteCount });
  }
}

// Replaces a subscription's current connection, like internal/session/subscription/failover.go.

import { MILLISECOND, SECOND, SourceState, toTuvaloError } from './protocol.js';
import { MAX_GAP, RelayConnection } from './relay-connection.js';
import { HEDGE_DELAY, RelayDialer } from './relay-dialer.js';
import { StallDetector } from './stall.js';
import { TicketSchedule } from './ticket-schedule.js';

/**
 * @import {Transport} from './driver.js'
 * @import {Endpoint, Message} from './protocol.js'
 * @import {Fault} from './relay-dialer.js'
 *
 * @typedef {object} FailoverHandler
 * @property {(connection: RelayConnection) => void} sendResume
 * @property {(now: number, connection: RelayConnection) => void} announceConnection
 * @property {() => number} getStreamKbps
 * @property {(connection: RelayConnection) => number} getFastLinkKbps
 * @property {(now: number) => boolean} isRefused Whether a relay has refused the viewer as a new one.
 */

/** What a new TCP connection sends in its first round trip. */
const INITIAL_WINDOW = 14600;
/** A standby's padding delays the frames. It is requested only if they stay younger than this. */
const MAX_WARM_UP_AGE = 1300 * MILLISECOND;
/** Lets a viewer notice a dead standby within 10 s. */
const KEEPALIVE_INTERVAL = 5 * SECOND;
/** Separates the Pings to a starved standby during a fault. */
const MIN_PROBE_INTERVAL = 100 * MILLISECOND;
/** An idle link delays a Pong by at most this. */
const MAX_IDLE_DELAY = 30 * MILLISECOND;
/** The peak gap shrinks by 100 ms in every 3.2 s. */
const GAP_DECAY_DIVISOR = 32;

/**
 * One current connection and some spares, one of which stays open as the standby. When the current
 * connection has a fault, the first spare that answers replaces it. If the current connection
 * recovers first, the fault was on the viewer's own link, and it stays.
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
    if (!connection.paused) this.peakGap = Math.min(Math.max(gap, this.peakGap - gap / GAP_DECAY_DIVISOR), MAX_GAP);
    connection.silent = false;
  }

  /** Returns whether the Pong waited in the queue of a silent link. @param {RelayConnection} standby @param {number} roundTrip */
  recordStandbyPong(standby, roundTrip) {
    this.dialer.recordStandbySuccess();
    // After a WarmUp, a Pong may also wait behind its own padding.
    return this.fault === 'silence' && standby.needsWarmUp && roundTrip > (this.current?.clock.minRTT ?? 0) + MAX_IDLE_DELAY;
  }

  /** @param {number} now */
  resolveSpares(now) {
    this.#enforceDeadline(now);
    this.#updateFault(now);
    const successor = this.spares.find((spare) => this.#shouldPromote(spare));
    if (successor) this.#promoteSpare(now, successor);
    for (const spare of [...this.spares].reverse()) this.#maintainSpare(now, spare);
  }

  /** @param {number} now */
  dialIfDue(now) {
    for (let endpoint = this.dialer.takeEndpoint(now); endpoint; endpoint = this.dialer.takeEndpoint(now)) {
      this.#dialSpare(now, endpoint);
    }
  }

  /** @param {number} now @param {Endpoint} endpoint */
  #dialSpare(now, endpoint) {
    // A viewer returns to its site through a paused subscription. A standby would not show that the relay has the match.
    const spare = new RelayConnection(this.#transport.dial(endpoint), endpoint, now);
    spare.isVoluntary = this.fault === 'none' && Boolean(this.current?.endpoint.other_site) && !endpoint.other_site;
    spare.isStandby = !spare.isVoluntary;
    this.spares.push(spare);
  }

  /** Asks any server for the ticket and the frames. @param {number} now @param {string} serverURL @param {Message} subscribe */
  startJoin(now, serverURL, subscribe) {
    this.dialer.tickets.requestAt(now + HEDGE_DELAY);
    this.#dialSubscribed(now, { node: '', url: `${serverURL.replace(/^http/, 'ws')}/v1/subscribe` }, subscribe);
  }

  /** Throws unless `answer` is the JoinAnswer that `connection` awaits. @param {RelayConnection} connection @param {Message} answer */
  finishJoin(connection, { ticket, serving }) {
    if (!connection.awaitsTicket || connection !== this.current || !ticket?.relays?.length) {
      throw new Error('the JoinAnswer is missing, is unexpected or has no relay');
    }
    connection.awaitsTicket = false;
    this.dialer.tickets = new TicketSchedule();
    if (serving) [connection.endpoint] = ticket.relays;
    else this.closeConnection(connection);
  }

  /** Dials the first relay of a ticket that came alone. @param {number} now @param {Endpoint} endpoint @param {Message} subscribe */
  followJoin(now, endpoint, subscribe) {
    if (this.spares.length > 0) return;
    this.#dialSubscribed(now, endpoint, subscribe);
    this.dialer.recordDial();
  }

  /** Opens a spare whose handshake carries `subscribe`. @param {number} now @param {Endpoint} endpoint @param {Message} subscribe */
  #dialSubscribed(now, endpoint, subscribe) {
    const spare = new RelayConnection(this.#transport.dial(endpoint, subscribe), endpoint, now);
    this.spares.push(Object.assign(spare, { isSubscribed: true, awaitsTicket: 'ticket' in subscribe, isStandby: false }));
  }

  getDeadline() {
    const silenceDeadline = this.current && !this.current.silent ? this.#stall.extendDeadline(this.current.silenceDeadline) : Infinity;
    const frameDeadline = this.current?.frameDeadline ?? Infinity;
    const answerDeadlines = this.spares.map((spare) => spare.answerDeadline);
    return Math.min(silenceDeadline, frameDeadline, this.dialer.getDeadline(), ...answerDeadlines);
  }

  /**
   * Gives the relay `answerTimeout` to send its next message. Closes the other spares, so no
   * standby names the previous relay.
   * @param {number} now @param {RelayConnection} connection @param {number} answerTimeout
   */
  makeCurrent(now, connection, answerTimeout) {
    this.spares = this.spares.filter((spare) => spare !== connection);
    this.closeSpares();
    this.dialer.recordStandbySuccess();
    this.current = Object.assign(connection, { isStandby: false, silent: false, heardAt: now, silenceDeadline: now + answerTimeout });
    this.fault = 'none';
    this.faultAt = now;
  }

  /** @param {number} now @param {RelayConnection} connection @param {unknown} error */
  failConnection(now, connection, error) {
    this.closeConnection(connection);
    if (connection.awaitsTicket) {
      this.dialer.tickets.advanceRequest(now); // the request over HTTP finds the cause
      return;
    }
    this.lastError = `${connection.endpoint.node}: ${toTuvaloError(error).message}`;
    this.dialer.recordFailure(now, connection.endpoint);
    this.dialer.delayDial(now, this.#handler.isRefused(now));
    if (connection.isStandby && !connection.accepted) this.dialer.recordFailedStandbyDial(now);
  }

  /** @param {RelayConnection} connection */
  closeConnection(connection) {
    this.#transport.close(connection.id);
    this.spares = this.spares.filter((spare) => spare !== connection);
    if (connection === this.current) this.current = undefined;
  }

  closeConnections() {
    this.closeSpares();
    if (this.current) this.closeConnection(this.current);
  }

  closeSpares() {
    for (const spare of this.spares) this.closeConnection(spare);
  }

  /**
   * Closes the current connection before it completes a late frame. A relay that is not silent has
   * no fault then, so a viewer without a standby dials it again.
   * @param {number} now
   */
  #enforceDeadline(now) {
    const current = this.current;
    if (!current || now < current.frameDeadline) return;
    this.failConnection(now, current, 'the next frame did not arrive before its deadline');
    if (current.silent || this.spares.some((spare) => spare.accepted)) return;
    const spare = new RelayConnection(this.#transport.dial(current.endpoint), current.endpoint, now);
    spare.isStandby = false;
    this.spares.push(spare);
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

  /** @param {number} now @param {RelayConnection} spare */
  #maintainSpare(now, spare) {
    const isNeeded = this.fault !== 'none' || spare.isVoluntary;
    if (now >= spare.answerDeadline) {
      this.failConnection(now, spare, 'no healthy answer within the timeout');
    } else if (spare.state >= SourceState.STARVED && (!isNeeded || !spare.isStandby)) {
      // If both relays are starved, all may be, and the next dial waits for HEDGE_DELAY.
      this.failConnection(now, spare, 'relay is starved or draining');
    } else if (!isNeeded && (!spare.isStandby || spare !== this.spares[0])) {
      this.closeConnection(spare);
    } else if (spare.accepted) {
      this.#probeSpare(now, spare);
    }
  }

  /** @param {number} now @param {RelayConnection} spare */
  #probeSpare(now, spare) {
    const isNeeded = this.fault !== 'none' || spare.isVoluntary;
    const byteCount = !isNeeded && spare.needsWarmUp ? this.#getWarmUpSize(now) : 0;
    if (byteCount > 0) {
      spare.needsWarmUp = false;
      this.#transport.send(spare.id, { type: 'WarmUp', byte_count: byteCount });
    } else if ((isNeeded && this.#isProbeDue(now, spare)) || now >= spare.pingedAt + KEEPALIVE_INTERVAL) {
      this.#transport.send(spare.id, { type: 'Ping', client_time: now });
      spare.pingedAt = now;
      spare.answerDeadline = Math.min(spare.answerDeadline, now + KEEPALIVE_INTERVAL);
    }
  }

  /**
   * A standby reports its state only when it is pinged, and a child of the faulty relay is starved until it has
   * another parent. The interval grows, because all relays may be.
   * @param {number} now @param {RelayConnection} spare
   */
  #isProbeDue(now, spare) {
    const isStarved = spare.isStandby && spare.state >= SourceState.STARVED && spare.heardAt >= spare.pingedAt;
    const interval = Math.max(MIN_PROBE_INTERVAL, (spare.pingedAt - this.faultAt) / 2);
    return spare.pingedAt < this.faultAt || (isStarved && now >= spare.pingedAt + interval);
  }

  /** Only an answer since the fault began shows that the viewer's own link works. @param {RelayConnection} spare */
  #shouldPromote(spare) {
    if (!spare.accepted) return false;
    if (this.fault === 'none') return spare.state === SourceState.HEALTHY && spare.isVoluntary;
    const isBetter = this.fault === 'silence' || spare.state === SourceState.HEALTHY;
    return !this.current || (spare.heardAt >= this.faultAt && isBetter);
  }

  /** @param {number} now @param {RelayConnection} spare */
  #promoteSpare(now, spare) {
    if (this.current) {
      if (!spare.isVoluntary) this.dialer.recordFailure(now, this.current.endpoint);
      this.closeConnection(this.current);
    }
    this.makeCurrent(now, spare, spare.getSilenceTimeout(this.peakGap) + spare.clock.minRTT);
    this.#handler.sendResume(spare);
    this.#handler.announceConnection(now, spare);
    this.#updateFault(now);
  }

  /**
   * Returns the padding that opens a standby's congestion window to 1.5 times the stream's
   * bitrate, or 0 if that is of no use or the link has no time for it now.
   * @param {number} now
   */
  #getWarmUpSize(now) {
    const linkKbps = this.current ? this.#handler.getFastLinkKbps(this.current) : 0;
    if (!this.current || linkKbps === 0) return 0;
    const roundTripMs = Math.floor(this.current.clock.minRTT / MILLISECOND);
    const byteCount = Math.floor(this.#handler.getStreamKbps() * roundTripMs * 3 / 16) - INITIAL_WINDOW;
    const age = now - this.current.captureTime + Math.floor(byteCount * 8 * MILLISECOND / linkKbps);
    return byteCount > INITIAL_WINDOW && age < MAX_WARM_UP_AGE ? byteCount : 0;
  }
}

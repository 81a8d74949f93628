// Replaces a subscription's current connection, like internal/session/subscription/failover.go.

import { MILLISECOND, SECOND, SourceState, toTuvaloError } from './protocol.js';
import { MAX_GAP, MAX_IDLE_DELAY, RelayConnection } from './relay-connection.js';
import { HEDGE_DELAY, PROBE_MARGIN, RelayDialer } from './relay-dialer.js';
import { StallDetector } from './stall.js';
import { TicketSchedule } from './ticket-schedule.js';
import { EARLY_WARM_UP_ROUND_TRIP, getWarmUpSize, takeWarmUpSize } from './warm-up.js';

/**
 * @import {Transport} from './driver.js'
 * @import {LinkRate} from './link-rate.js'
 * @import {PlaybackMonitor} from './playback-monitor.js'
 * @import {Endpoint, Message} from './protocol.js'
 * @import {Fault} from './relay-dialer.js'
 *
 * @typedef {object} FailoverHandler
 * @property {(connection: RelayConnection) => void} sendResume
 * @property {(now: number, connection: RelayConnection) => void} announceConnection
 * @property {LinkRate} rate
 * @property {() => PlaybackMonitor} getPlayback
 * @property {(now: number) => boolean} isRefused Whether a relay has refused the viewer as a new one.
 */

/** Lets a viewer notice a dead standby within 10 s. */
const KEEPALIVE_INTERVAL = 5 * SECOND;
/** Separates the Pings to a starved standby during a fault. */
const MIN_PROBE_INTERVAL = 100 * MILLISECOND;
/**
 * Beyond this, a handshake after the fault takes too long. A viewer that gets every frame therefore keeps a
 * second standby, in case its relay and the first standby's fail together.
 */
const SECOND_STANDBY_ROUND_TRIP = 120 * MILLISECOND;
/** The peak gap shrinks by 100 ms in every 3.2 s. */
const GAP_DECAY_DIVISOR = 32;

/**
 * One current connection and some spares, one or two of which stay open as standbys. When the current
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
  /** True if the previous fault was silence. The current connection had then received `#faultOffset` bytes. */
  #followsSilence = false;
  #faultOffset = 0;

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
    const gap = now - connection.lastReceivedAt;
    connection.lastReceivedAt = now;
    if (connection !== this.current) return;
    // The heartbeat gaps of a paused connection say nothing about the link.
    if (!connection.paused) this.peakGap = Math.min(Math.max(gap, this.peakGap - gap / GAP_DECAY_DIVISOR), MAX_GAP);
    connection.silent = false;
  }

  /** Decides what the Subscribe of a spare asks for. @param {RelayConnection} spare */
  openSpare(spare) {
    spare.isStandby &&= this.fault === 'none';
    // The Accept would be followed by a Resume, so this saves a round trip.
    spare.isResumed = this.fault === 'silence' && this.current?.level === 'full';
    spare.paused = !spare.isResumed;
  }

  /**
   * Returns whether the Pong waited in the queue of a silent link. The time until a stalled relay answered does not count.
   * @param {number} now @param {RelayConnection} standby @param {number} serverTime
   */
  recordStandbyPong(now, standby, serverTime) {
    const roundTrip = now - standby.clock.toLocal(now, serverTime);
    this.dialer.recordStandbySuccess();
    if (standby !== this.spares[0]) this.dialer.secondStandbyBackoff.count = 0;
    // After a WarmUp, a Pong may also wait behind its own padding.
    return this.fault === 'silence' && standby.needsWarmUp && roundTrip > (this.current?.clock.minRTT ?? 0) + MAX_IDLE_DELAY;
  }

  /**
   * Takes no padding for an answer, because it may itself have delayed the current connection. The exception is
   * padding in front of a distant standby's Pong that is due: a Resume need not wait for the rest of that slow start.
   * @param {number} now @param {RelayConnection} connection @param {number} size
   */
  recordPadding(now, connection, size) {
    connection.probe.recordPadding(now, size);
    const roundTrip = connection.clock.minRTT;
    const isPongDue = this.fault === 'silence' && now >= this.faultAt + roundTrip;
    if (connection !== this.current && roundTrip > EARLY_WARM_UP_ROUND_TRIP && isPongDue) connection.lastReceivedAt = now;
  }

  /** @param {number} now */
  resolveSpares(now) {
    this.#enforceDeadline(now);
    this.#updateFault(now);
    const successor = this.spares.find((spare) => this.#shouldPromote(spare));
    if (successor && (successor === this.spares[0] || now >= (this.#getPreferenceEnd() ?? 0))) this.#promoteSpare(now, successor);
    for (const spare of [...this.spares].reverse()) this.#maintainSpare(now, spare);
  }

  /** @param {number} now */
  dialIfDue(now) {
    for (let endpoint = this.dialer.takeEndpoint(now); endpoint; endpoint = this.dialer.takeEndpoint(now)) {
      this.#dialSpare(now, endpoint);
    }
    const endpoint = this.dialer.takeSecondEndpoint(now, this.#needsSecondStandby());
    if (!endpoint) return;
    this.spares.push(Object.assign(new RelayConnection(this.#transport.dial(endpoint), endpoint, now), { isSecond: true }));
  }

  /** Whether the viewer has exactly one standby, which is ready, and a link with capacity for another. */
  #needsSecondStandby() {
    const { current, spares: [first] } = this;
    if (!current || this.fault !== 'none' || this.spares.length !== 1 || this.dialer.isRelayBusy) return false;
    const { rate } = this.#handler;
    const isReady = first.isStandby && first.accepted && (!first.needsWarmUp || getWarmUpSize(current, rate) === 0);
    const isFast = current.level === 'full' && rate.linkKbps > rate.bitrateKbps;
    return isReady && isFast && current.clock.minRTT > SECOND_STANDBY_ROUND_TRIP && !current.endpoint.other_site;
  }

  /**
   * Returns until when only the first standby may replace a faulty connection, if the second could. The first is in
   * the viewer's site and more likely to have the match, so it wins even if its answer is slightly later.
   */
  #getPreferenceEnd() {
    const [first, second] = this.spares;
    if (this.fault === 'none' || !second?.isSecond || !this.#shouldPromote(second)) return undefined;
    return this.faultAt + first.clock.minRTT + MAX_IDLE_DELAY;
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
    const preferenceEnd = this.#getPreferenceEnd() ?? Infinity;
    return Math.min(silenceDeadline, frameDeadline, preferenceEnd, this.dialer.getDeadline(), ...answerDeadlines);
  }

  /**
   * Gives the relay `answerTimeout` to send its next message. Closes the other spares. Only a second
   * standby stays until that message, because the new relay may have failed with the previous one.
   * @param {number} now @param {RelayConnection} connection @param {number} answerTimeout
   */
  makeCurrent(now, connection, answerTimeout) {
    this.spares = this.spares.filter((spare) => spare !== connection);
    for (const spare of this.spares) {
      spare.isOutdated = spare.isSecond && spare.accepted;
      if (!spare.isOutdated) this.closeConnection(spare);
    }
    this.dialer.recordStandbySuccess();
    this.dialer.secondStandbyBackoff = { count: 0, dueAt: 0 };
    this.current = Object.assign(connection, { isStandby: false, silent: false, lastReceivedAt: now, silenceDeadline: now + answerTimeout });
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

  /**
   * Closes every connection, and dials a working relay again. A paused viewer does so too, because its
   * connection keeps the match on that relay.
   * @param {number} now @param {boolean} isPaused
   */
  replaceConnections(now, isPaused) {
    const connection = this.current ?? this.spares[0];
    const isWorking = isPaused ? connection && !connection.awaitsTicket : this.current?.accepted && !this.current.silent;
    this.closeConnections();
    if (isWorking) this.#redialRelay(now, connection.endpoint);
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
    this.#redialRelay(now, current.endpoint);
  }

  /** Dials a relay that has no fault, which counts in no backoff. @param {number} now @param {Endpoint} endpoint */
  #redialRelay(now, endpoint) {
    const spare = new RelayConnection(this.#transport.dial(endpoint), endpoint, now);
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
    if (fault === this.fault) return;
    [this.#followsSilence, this.#faultOffset] = [this.fault === 'silence', current?.receivedBytes ?? 0];
    [this.fault, this.faultAt] = [fault, now];
  }

  /**
   * Whether a starved relay has resumed from a pause, and delivers faster than the stream. Its report
   * that it is healthy waits behind that backlog, and the next relay's frames would too.
   * @param {RelayConnection} current
   */
  #isCatchingUp(current) {
    const { bitrateKbps } = this.#handler.rate;
    return this.#followsSilence && current.state === SourceState.STARVED && bitrateKbps > 0 &&
      Math.floor((current.receivedBytes - this.#faultOffset) * 8 * MILLISECOND / bitrateKbps) > current.lastReceivedAt - this.faultAt;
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
    } else if (spare.isResumed && (this.fault === 'none' || this.fault === 'state')) {
      this.closeConnection(spare); // the cursor may have advanced
    } else if (!isNeeded && this.#isSurplus(spare)) {
      this.closeConnection(spare);
    } else if (spare.accepted) {
      this.#probeSpare(now, spare);
    }
  }

  /** Whether `spare` is of no use without a fault. @param {RelayConnection} spare */
  #isSurplus(spare) {
    const hasMoveSucceeded = (this.current?.lastReceivedAt ?? 0) > this.faultAt;
    return !spare.isStandby || (spare !== this.spares[0] && !spare.isSecond) || (spare.isOutdated && hasMoveSucceeded);
  }

  /** @param {number} now @param {RelayConnection} spare */
  #probeSpare(now, spare) {
    const isNeeded = this.fault !== 'none' || spare.isVoluntary;
    if ((isNeeded && this.#isProbeDue(now, spare)) || now >= spare.pingedAt + KEEPALIVE_INTERVAL) {
      this.#transport.send(spare.id, { type: 'Ping', client_time: now });
      spare.pingedAt = now;
      spare.answerDeadline = Math.min(spare.answerDeadline, now + KEEPALIVE_INTERVAL);
    } else if (!isNeeded && spare.needsWarmUp && this.current) {
      const byteCount = takeWarmUpSize(now, spare, this.current, this.#handler.rate, this.#handler.getPlayback());
      if (byteCount > 0) this.#transport.send(spare.id, { type: 'WarmUp', byte_count: byteCount });
    }
  }

  /**
   * A standby reports its state only when it is pinged, and a child of the faulty relay is starved until it has
   * another parent. The interval grows, because all relays may be.
   * @param {number} now @param {RelayConnection} spare
   */
  #isProbeDue(now, spare) {
    const isStarved = spare.isStandby && spare.state >= SourceState.STARVED && spare.lastReceivedAt >= spare.pingedAt;
    const interval = Math.max(MIN_PROBE_INTERVAL, (spare.pingedAt - this.faultAt) / 2);
    return spare.pingedAt < this.faultAt || (isStarved && now >= spare.pingedAt + interval);
  }

  /** Only an answer since the fault began shows that the viewer's own link works. @param {RelayConnection} spare */
  #shouldPromote(spare) {
    if (!spare.accepted) return false;
    if (this.fault === 'none') return spare.state === SourceState.HEALTHY && spare.isVoluntary;
    if (!this.current) return true;
    const isBetter = this.fault === 'silence' || (spare.state === SourceState.HEALTHY && !this.#isCatchingUp(this.current));
    // The answer to an earlier Ping precedes the new relay's first message in the link's queue.
    return isBetter && spare.lastReceivedAt - (spare.isOutdated ? spare.roundTrip : 0) >= this.faultAt;
  }

  /** @param {number} now @param {RelayConnection} spare */
  #promoteSpare(now, spare) {
    if (this.current) {
      if (!spare.isVoluntary) this.dialer.recordFailure(now, this.current.endpoint);
      this.closeConnection(this.current);
    }
    this.makeCurrent(now, spare, spare.getSilenceTimeout(this.peakGap) + spare.clock.minRTT);
    // A Ping to the remaining standby costs nothing, and a later one would cost frames.
    if (this.spares.length > 0) spare.silenceDeadline = now + spare.clock.minRTT + PROBE_MARGIN;
    if (!spare.isResumed) this.#handler.sendResume(spare);
    this.#handler.announceConnection(now, spare);
    this.#updateFault(now);
  }
}

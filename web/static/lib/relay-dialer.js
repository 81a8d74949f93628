// When and where a subscription opens its spares, like internal/session/subscription/dialer.go.

import { getBackoff } from './driver.js';
import { MILLISECOND, SECOND } from './protocol.js';

/**
 * @import {Endpoint} from './protocol.js'
 * @import {RelayConnection} from './relay-connection.js'
 *
 * @typedef {'none' | 'state' | 'silence' | 'disconnected'} Fault Why the current connection should be replaced.
 *
 * @typedef {object} Connections
 * @property {RelayConnection | undefined} current The only connection that carries frames.
 * @property {RelayConnection[]} spares
 * @property {Fault} fault
 * @property {number} faultAt When `fault` last changed.
 */

/** How long a spare may take before a second one is dialed. It exceeds the handshake queue of a reconnection storm. */
export const HEDGE_DELAY = 1100 * MILLISECOND;
const MAX_SPARE_COUNT = 2;
/** This many dials in a row have only jitter. Later ones back off, because Chromium delays WebSockets after 8 failures. */
const IMMEDIATE_DIAL_COUNT = 4;
const DIAL_JITTER = 10 * MILLISECOND;
const INITIAL_BACKOFF = 250 * MILLISECOND;
const MAX_BACKOFF = 8 * SECOND;
/** This long without a fault resets that backoff. */
const STABLE_PERIOD = 3 * SECOND;
/** The silence after which a new connection to the same relay may be faster than TCP's next retransmission. */
const REDIAL_TIMEOUT = SECOND;
/** A standby is dialed after a random 1/8 to 8/8 of this, outside the storm that a failover causes. It doubles while standbys fail. */
const STANDBY_DELAY = 9 * SECOND;
const DISTANT_STANDBY_DELAY = 500 * MILLISECOND;
const MAX_STANDBY_DELAY = 72 * SECOND;
/** The least time between ticket requests doubles until the next stable period. */
const MIN_TICKET_INTERVAL = SECOND;
const MAX_TICKET_INTERVAL = 32 * SECOND;
/** Less jitter, this separates the ticket requests while the service is full. */
const FULL_TICKET_INTERVAL = 4 * SECOND;

export class RelayDialer {
  needsTicket = false;

  #connections;
  /** @type {{endpoint: Endpoint, failedAt: number}[]} */
  #candidates = [];
  #faultBackoff = { count: 0, dueAt: 0 };
  /** Its `dueAt` is infinite while no standby is planned. */
  #standbyBackoff = { count: 0, dueAt: Infinity };
  #nextTicketAt = 0;
  #ticketInterval = 0;
  /** Delays dials after a full ticket. It is finite, because failover needs no coordinator. */
  #fullUntil = 0;

  /** @param {Connections} connections which the dialer only reads */
  constructor(connections) {
    this.#connections = connections;
  }

  /** @param {Endpoint[]} endpoints */
  setCandidates(endpoints) {
    this.#candidates = endpoints.map((endpoint) => ({ endpoint, failedAt: this.#findCandidate(endpoint)?.failedAt ?? -Infinity }));
    this.#fullUntil = 0;
  }

  /** @param {number} now */
  waitForRoom(now) {
    this.#fullUntil = now + 2 * FULL_TICKET_INTERVAL;
    this.needsTicket = true;
    this.#ticketInterval = 0;
    this.#nextTicketAt = now + getBackoff(FULL_TICKET_INTERVAL, FULL_TICKET_INTERVAL, 0);
  }

  /** @param {number} now @param {Endpoint} endpoint */
  recordFailure(now, endpoint) {
    const candidate = this.#findCandidate(endpoint);
    if (candidate) candidate.failedAt = now;
  }

  recordStandbySuccess() {
    this.#standbyBackoff = { count: 0, dueAt: Infinity };
  }

  /**
   * Follows a failed connection. A full relay resets most connections without an Error, so
   * a viewer without a connection soon asks a coordinator.
   * @param {number} now @param {boolean} isRefused whether a relay has refused the viewer as a new one
   */
  delayDial(now, isRefused) {
    this.#faultBackoff.dueAt = Math.max(this.#faultBackoff.dueAt, now + getBackoff(DIAL_JITTER, DIAL_JITTER, 0));
    this.needsTicket ||= !this.#connections.current && (isRefused || this.#faultBackoff.count >= 2);
  }

  getDeadline() {
    return Math.min(this.#getDialTime(), this.needsTicket ? this.#nextTicketAt : Infinity);
  }

  /** Returns the endpoint to dial now: by the ticket's order, and then the one that failed longest ago. @param {number} now */
  takeEndpoint(now) {
    this.#updateBackoffs(now);
    if (now < this.#getDialTime()) return undefined;
    const hasFault = this.#connections.fault !== 'none';
    const retry = hasFault ? this.#faultBackoff : this.#standbyBackoff;
    const exponent = retry.count + 1 - IMMEDIATE_DIAL_COUNT;
    if (hasFault && exponent >= 0) retry.dueAt = now + getBackoff(INITIAL_BACKOFF, MAX_BACKOFF, exponent);
    this.needsTicket ||= retry.count > 0 && retry.count % this.#candidates.length === 0;
    this.#standbyBackoff.dueAt = Infinity;
    retry.count++;
    return this.#candidates
      .filter(({ endpoint }) => now >= this.#getAvailableTime(endpoint))
      .reduce((best, candidate) => (candidate.failedAt < best.failedAt ? candidate : best)).endpoint;
  }

  /** Returns whether to request a ticket now. @param {number} now */
  takeTicketRequest(now) {
    if (!this.needsTicket || now < this.#nextTicketAt) return false;
    this.needsTicket = false;
    this.#ticketInterval = Math.min(Math.max(2 * this.#ticketInterval, MIN_TICKET_INTERVAL), MAX_TICKET_INTERVAL);
    this.#nextTicketAt = now + this.#ticketInterval;
    return true;
  }

  /** @param {number} now */
  #updateBackoffs(now) {
    const { current, spares, fault, faultAt } = this.#connections;
    const isSettled = fault === 'none' && current?.accepted;
    if (isSettled && now >= faultAt + STABLE_PERIOD && this.#faultBackoff.count > 0) {
      this.#faultBackoff = { count: 0, dueAt: 0 };
      this.#ticketInterval = 0;
      this.#nextTicketAt = Math.min(this.#nextTicketAt, now + MIN_TICKET_INTERVAL);
    }
    const standby = this.#standbyBackoff;
    if (!isSettled || spares.length > 0) {
      standby.dueAt = Infinity;
    } else if (standby.dueAt === Infinity) {
      const delay = Math.min((current.isDistant ? DISTANT_STANDBY_DELAY : STANDBY_DELAY) * 2 ** standby.count, MAX_STANDBY_DELAY);
      standby.dueAt = now + delay - Math.floor(Math.random() * (delay - delay / 8));
    }
  }

  #getDialTime() {
    const { spares, fault, faultAt } = this.#connections;
    const availableAt = Math.min(...this.#candidates.map(({ endpoint }) => this.#getAvailableTime(endpoint)));
    if (fault === 'none') return Math.max(availableAt, this.#standbyBackoff.dueAt);
    if (spares.length >= MAX_SPARE_COUNT) return Infinity;
    const hedgeTimes = spares.map((spare) => (spare.isStandby ? faultAt : spare.dialedAt) + HEDGE_DELAY);
    return Math.max(availableAt, this.#faultBackoff.dueAt, this.#fullUntil, ...hedgeTimes);
  }

  /** Returns when `endpoint` may be dialed. @param {Endpoint} endpoint */
  #getAvailableTime({ node }) {
    const { current, spares } = this.#connections;
    if (spares.some((spare) => spare.endpoint.node === node)) return Infinity;
    if (current?.endpoint.node !== node) return 0;
    return current.silent ? current.heardAt + REDIAL_TIMEOUT : Infinity;
  }

  /** @param {Endpoint} endpoint */
  #findCandidate({ node }) {
    return this.#candidates.find(({ endpoint }) => endpoint.node === node);
  }
}

// When and where a subscription opens its spares, like internal/session/subscription/dialer.go.

import { getBackoff } from './driver.js';
import { MILLISECOND, SECOND, SourceState } from './protocol.js';
import { DISTANT_ROUND_TRIP, MAX_GAP, MAX_IDLE_DELAY, OUTAGE_GAP } from './relay-connection.js';
import { FULL_TICKET_INTERVAL, TicketSchedule } from './ticket-schedule.js';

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
 * @property {number} peakGap The longest recent time between two messages of a current connection.
 */

/** How long a spare may take before a second one is dialed. It exceeds the handshake queue of a reconnection storm. */
export const HEDGE_DELAY = 1100 * MILLISECOND;
/** How long a busy relay may take to answer a standby's Ping. */
export const PROBE_MARGIN = 200 * MILLISECOND;
/** The round trips from a dial until the first byte after Resume. */
const DIAL_ROUND_TRIPS = 5;
/** This many dials in a row have only jitter. Later ones back off, because Chromium delays WebSockets after 8 failures. */
const IMMEDIATE_DIAL_COUNT = 4;
const DIAL_JITTER = 10 * MILLISECOND;
const INITIAL_BACKOFF = 250 * MILLISECOND;
const MAX_BACKOFF = 3 * SECOND;
/** This long without a fault resets that backoff. */
const STABLE_PERIOD = 3 * SECOND;
/** The silence after which a new connection to the same relay may be faster than TCP's next retransmission. */
const REDIAL_TIMEOUT = SECOND;
/**
 * The first standby is dialed at once. A later one waits for a random 1/8 to 8/8 of this, outside
 * the storm that a failover causes. The delay doubles while standbys fail.
 */
const STANDBY_DELAY = 9 * SECOND;
/** It applies after a Delivery with `busy`, because the other relays are about as busy. */
const BUSY_STANDBY_DELAY = 4 * STANDBY_DELAY;
const DISTANT_STANDBY_DELAY = 500 * MILLISECOND;
/** A second standby waits for a random half to all of this, which doubles while it fails. */
const SECOND_STANDBY_DELAY = 2 * SECOND;
const MAX_STANDBY_DELAY = 72 * SECOND;
/**
 * A standby that ends with `overloaded` counts as this many failures. Tickets spread the load
 * evenly, so the other relays are probably busy too.
 */
const OVERLOAD_FAILURE_COUNT = 4;
/** This many of a standby's first dials can renew a ticket that is older than MIN_RENEWAL_AGE. */
const RENEWING_DIAL_COUNT = 2;
const MIN_RENEWAL_AGE = SECOND;

export class RelayDialer {
  tickets = new TicketSchedule();
  /** Of the latest Delivery. */
  isRelayBusy = false;
  /** Its `dueAt` is 0 while no second standby is planned. */
  secondStandbyBackoff = { count: 0, dueAt: 0 };

  #connections;
  /** @type {{endpoint: Endpoint, failedAt: number}[]} */
  #candidates = [];
  #faultBackoff = { count: 0, dueAt: 0 };
  /** Its `dueAt` is infinite while no standby is planned. */
  #standbyBackoff = { count: 0, dueAt: Infinity };
  #hasPlannedStandby = false;
  /** True once a ticket has listed several relays. */
  #hadSecondCandidate = false;
  /** True from a PeerAvailable until a ticket lists several relays. */
  #expectsPeer = false;
  /** When to ask whether an announced peer can replace a standby in another site. */
  #siteRenewalAt = Infinity;
  /** MIN_RENEWAL_AGE after the latest ticket. */
  #renewalAllowedAt = 0;
  /** True from #renewCandidates until the next ticket or dial. */
  #awaitsRenewal = false;
  /** Delays dials after a full ticket. It is finite, because failover needs no coordinator. */
  #fullUntil = 0;

  /** @param {Connections} connections which the dialer only reads */
  constructor(connections) {
    this.#connections = connections;
  }

  /** Returns the spares to close. @param {number} now @param {Endpoint[]} endpoints */
  setCandidates(now, endpoints) {
    this.#candidates = endpoints.map((endpoint) => ({ endpoint, failedAt: this.#findCandidate(endpoint)?.failedAt ?? -Infinity }));
    this.#hadSecondCandidate ||= endpoints.length > 1;
    this.#expectsPeer &&= endpoints.length <= 1;
    this.#fullUntil = 0;
    this.tickets.recordSuccess();
    let outdatedSpares = this.#returnStandbyToSite(now);
    if (outdatedSpares.length === 0 && this.#awaitsRenewal) outdatedSpares = this.#redialStandby(now);
    this.#awaitsRenewal = false;
    this.#renewalAllowedAt = now + MIN_RENEWAL_AGE;
    return outdatedSpares;
  }

  /** Reports whether the ticket's first two relays are in the viewer's site. */
  #listsStandbyInSite() {
    return this.#candidates.length > 1 && !this.#candidates.slice(0, 2).some(({ endpoint }) => endpoint.other_site);
  }

  /** Returns the spares if the standby is in another site, and the ticket no longer puts it there. @param {number} now */
  #returnStandbyToSite(now) {
    const { fault, spares } = this.#connections;
    if (fault !== 'none' || !spares[0]?.endpoint.other_site || !this.#listsStandbyInSite()) return [];
    this.#standbyBackoff = { count: 0, dueAt: now };
    return [...spares];
  }

  /** Follows a sign that the ticket's other relays have stopped. Others may have started since. @param {number} now */
  #renewCandidates(now) {
    const isEarlyDial = this.#connections.fault === 'none' && this.#standbyBackoff.count <= RENEWING_DIAL_COUNT;
    if (!isEarlyDial || this.#awaitsRenewal || now < this.#renewalAllowedAt) return;
    this.tickets.isNeeded = true;
    this.#awaitsRenewal = true;
  }

  /** Renews no ticket beside a busy relay, because the others then reset handshakes too. @param {number} now */
  recordFailedStandbyDial(now) {
    if (!this.isRelayBusy) this.#renewCandidates(now);
  }

  /**
   * Skips the standby's delay if the renewed ticket has a relay that has never failed.
   * Returns a dial to a relay that the ticket omits, whose host may be gone.
   * @param {number} now
   */
  #redialStandby(now) {
    const { fault, spares: [spare] } = this.#connections;
    const hasUntriedRelay = this.#candidates.some((candidate) => this.#getFailureTime(candidate) === -Infinity);
    if (fault !== 'none' || !hasUntriedRelay) return [];
    this.#standbyBackoff.dueAt = now;
    return spare && !spare.accepted && !this.#findCandidate(spare.endpoint) ? [spare] : [];
  }

  clearCandidates() {
    this.#candidates = [];
  }

  /** @param {number} now */
  waitForCapacity(now) {
    this.#fullUntil = now + 2 * FULL_TICKET_INTERVAL;
    this.tickets.waitForCapacity(now);
  }

  /** @param {number} now @param {Endpoint} endpoint */
  recordFailure(now, endpoint) {
    const candidate = this.#findCandidate(endpoint);
    if (candidate) candidate.failedAt = now;
  }

  /** Counts a dial that `takeEndpoint` has not chosen. */
  recordDial() {
    this.#faultBackoff.count++;
  }

  recordStandbyOverload() {
    this.#standbyBackoff.count = Math.max(this.#standbyBackoff.count, OVERLOAD_FAILURE_COUNT);
  }

  /** Ends the backoffs that grew while there was no relay for a standby. @param {number} now */
  recordAvailablePeer(now) {
    this.#expectsPeer = this.#candidates.length === 1;
    this.#standbyBackoff = { count: 0, dueAt: Infinity };
    this.tickets.resetInterval(now);
    if (this.#candidates.length > 1 && !this.#listsStandbyInSite()) {
      this.#siteRenewalAt = now + MIN_RENEWAL_AGE + this.#drawStandbyDelay(); // by then the ticket's server knows the peer too
    }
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
    this.tickets.isNeeded ||= !this.#connections.current && (isRefused || this.#faultBackoff.count >= 2);
  }

  getDeadline() {
    return Math.min(this.#getDialTime(), this.tickets.getRequestTime());
  }

  /** Returns the endpoint to dial now: by the ticket's order, and then the one that failed longest ago. @param {number} now */
  takeEndpoint(now) {
    this.#updateBackoffs(now);
    if (this.#candidates.length === 1) this.#renewSingleRelayTicket(now);
    if (now >= this.#siteRenewalAt) {
      this.#siteRenewalAt = Infinity;
      this.tickets.isNeeded ||= !this.#listsStandbyInSite();
    }
    const { fault } = this.#connections;
    const hasFault = fault !== 'none';
    if (now < this.#getDialTime()) return undefined;
    const retry = hasFault ? this.#faultBackoff : this.#standbyBackoff;
    const exponent = retry.count + 1 - IMMEDIATE_DIAL_COUNT;
    if (hasFault && exponent >= 0) retry.dueAt = now + getBackoff(INITIAL_BACKOFF, MAX_BACKOFF, exponent);
    const isOnlyRelaySilent = fault === 'silence' && this.#expectsPeer;
    this.tickets.isNeeded ||= isOnlyRelaySilent || retry.count > 0 && retry.count % this.#candidates.length === 0;
    this.#standbyBackoff.dueAt = Infinity;
    retry.count++;
    const chosen = this.#candidates
      .filter(({ endpoint }) => now >= this.#getAvailableTime(endpoint))
      .reduce((best, candidate) => (this.#getFailureTime(candidate) < this.#getFailureTime(best) ? candidate : best));
    this.#awaitsRenewal = false;
    if (chosen.failedAt > -Infinity) this.#renewCandidates(now);
    return chosen.endpoint;
  }

  /**
   * Returns the endpoint for a second standby if one is due. It prefers the ticket's order, whose third relay
   * is in another site if there is one.
   * @param {number} now @param {boolean} isNeeded
   */
  takeSecondEndpoint(now, isNeeded) {
    const retry = this.secondStandbyBackoff;
    const isPlanned = isNeeded && retry.dueAt > 0;
    if (!isPlanned) retry.dueAt = isNeeded ? now + getBackoff(SECOND_STANDBY_DELAY, MAX_STANDBY_DELAY, retry.count) : 0;
    if (!isPlanned || now < retry.dueAt) return undefined;
    const available = this.#candidates.filter(({ endpoint }) => now >= this.#getAvailableTime(endpoint));
    if (available.length === 0) return undefined;
    this.secondStandbyBackoff = { count: retry.count + 1, dueAt: 0 };
    return available.reduce((best, candidate) => (candidate.failedAt < best.failedAt ? candidate : best)).endpoint;
  }

  /** A ticket with one relay may be from a time when the others were down. @param {number} now */
  #renewSingleRelayTicket(now) {
    const { current, spares, fault } = this.#connections;
    this.tickets.isNeeded ||= fault === 'state';
    if (fault !== 'none' || !current?.accepted || spares.length > 0) return;
    // Only a new ticket gives a distant viewer its standby back when another relay has restarted.
    // After an announcement every viewer asks, when its standby is due, so that the audience does not ask at once.
    if (this.#hadSecondCandidate && current.isDistant || this.#expectsPeer && now >= this.#standbyBackoff.dueAt) this.tickets.requestIfDue(now);
  }

  /**
   * The relay of a faulty connection comes after every other that has not failed since the fault began.
   * A standby is in another site only if the ticket puts it there.
   * @param {{endpoint: Endpoint, failedAt: number}} candidate
   */
  #getFailureTime({ endpoint, failedAt }) {
    const { current, fault, faultAt } = this.#connections;
    const index = this.#candidates.findIndex((candidate) => candidate.endpoint === endpoint);
    if (fault === 'none' && endpoint.other_site && index > 1) return Infinity;
    return current?.endpoint.node === endpoint.node ? Math.max(failedAt, faultAt) : failedAt;
  }

  /** @param {number} now */
  #updateBackoffs(now) {
    const { current, spares, fault, faultAt } = this.#connections;
    const isSettled = fault === 'none' && current?.accepted;
    if (isSettled && now >= faultAt + STABLE_PERIOD && this.#faultBackoff.count > 0) {
      this.#faultBackoff = { count: 0, dueAt: 0 };
      this.tickets.resetInterval(now);
    }
    const standby = this.#standbyBackoff;
    if (!isSettled || spares.length > 0) {
      standby.dueAt = Infinity;
    } else if (!this.#hasPlannedStandby) {
      this.#hasPlannedStandby = true;
      standby.dueAt = now + Math.min(current.standbyDelay, BUSY_STANDBY_DELAY);
    } else if (standby.dueAt === Infinity) {
      standby.dueAt = now + this.#drawStandbyDelay();
    }
  }

  #drawStandbyDelay() {
    const nearDelay = this.isRelayBusy ? BUSY_STANDBY_DELAY : STANDBY_DELAY;
    const initialDelay = this.#connections.current?.isDistant ? DISTANT_STANDBY_DELAY : nearDelay;
    const delay = Math.min(initialDelay * 2 ** Math.max(this.#standbyBackoff.count - 1, 0), MAX_STANDBY_DELAY);
    return delay - Math.floor(Math.random() * (delay - delay / 8));
  }

  #getDialTime() {
    const availableAt = Math.min(...this.#candidates.map(({ endpoint }) => this.#getAvailableTime(endpoint)));
    if (this.#connections.fault === 'none') return Math.max(availableAt, this.#standbyBackoff.dueAt);
    return Math.max(availableAt, this.#faultBackoff.dueAt, this.#fullUntil, this.#getHedgeTime());
  }

  /** Returns until when the viewer waits for its spares during a fault. */
  #getHedgeTime() {
    const { current, spares, fault, faultAt } = this.#connections;
    const [first] = spares;
    if (!first) return 0;
    const outage = this.#getExpectedOutage();
    if (!first.isStandby || !first.accepted) return first.dialedAt + spares.length * HEDGE_DELAY + outage;
    // A silent standby has no handshake to wait for.
    const wait = (spares.length - (first.lastReceivedAt < faultAt ? 1 : 0)) * HEDGE_DELAY;
    const roundTrip = first.clock.minRTT;
    // A distant relay, such as one in another site, must be dialed earlier to resume by the same time.
    const isDraining = fault === 'state' && current?.state === SourceState.DRAINING; // its frames still arrive
    const dialsEarly = !isDraining && this.#candidates.some(({ endpoint }) => endpoint.other_site);
    const nextRoundTrip = dialsEarly ? Math.max(roundTrip, DISTANT_ROUND_TRIP) : roundTrip;
    // A standby that is merely busy answers before that dial has begun its TLS handshake.
    const margin = dialsEarly ? MAX_IDLE_DELAY : PROBE_MARGIN;
    return faultAt + Math.max(wait - DIAL_ROUND_TRIPS * nextRoundTrip, roundTrip + margin) + outage;
  }

  /**
   * Returns how long the viewer's own link may explain that every relay is silent. A viewer that
   * gets only some frames has none to save by an early dial.
   */
  #getExpectedOutage() {
    const { current, fault, peakGap } = this.#connections;
    if (fault !== 'silence') return 0;
    if (current?.level !== 'full') return MAX_GAP;
    return peakGap > OUTAGE_GAP ? peakGap : 0;
  }

  /** Returns when `endpoint` may be dialed. @param {Endpoint} endpoint */
  #getAvailableTime({ node }) {
    const { current, spares } = this.#connections;
    if (spares.some((spare) => spare.endpoint.node === node)) return Infinity;
    if (current?.endpoint.node !== node) return 0;
    return current.silent ? current.lastReceivedAt + REDIAL_TIMEOUT : Infinity;
  }

  /** @param {Endpoint} endpoint */
  #findCandidate({ node }) {
    return this.#candidates.find(({ endpoint }) => endpoint.node === node);
  }
}

// When a subscription requests a ticket, like internal/session/subscription/tickets.go.

import { getBackoff } from './driver.js';
import { SECOND } from './protocol.js';

/** The least time between ticket requests doubles until the next stable period. */
const MIN_TICKET_INTERVAL = SECOND;
const MAX_TICKET_INTERVAL = 32 * SECOND;
/** Less jitter, this separates the ticket requests while the service is full. */
export const FULL_TICKET_INTERVAL = 4 * SECOND;
/** A failed request is repeated after a backoff. */
const INITIAL_TICKET_BACKOFF = SECOND / 2;
const MAX_TICKET_BACKOFF = 8 * SECOND;
/** The time between requests for a match that does not exist grows with the wait. */
const MIN_POLL_INTERVAL = SECOND;
const MAX_POLL_INTERVAL = 15 * SECOND;
const POLL_BACKOFF_DIVISOR = 8;

export class TicketSchedule {
  isNeeded = false;

  #dueAt = 0;
  #interval = 0;
  /** This many requests in a row have failed, since #failingSince. */
  #failureCount = 0;
  #failingSince = 0;

  getRequestTime() {
    return this.isNeeded ? this.#dueAt : Infinity;
  }

  /** Marks a ticket as needed if the least time since the previous request has passed. @param {number} now */
  requestIfDue(now) {
    this.isNeeded ||= now >= this.#dueAt;
  }

  /** Returns whether to request a ticket now. @param {number} now */
  takeRequest(now) {
    if (now < this.getRequestTime()) return false;
    this.isNeeded = false;
    this.#interval = Math.min(Math.max(2 * this.#interval, MIN_TICKET_INTERVAL), MAX_TICKET_INTERVAL);
    this.#dueAt = now + this.#interval;
    return true;
  }

  /** @param {number} now */
  resetInterval(now) {
    this.#interval = 0;
    this.#dueAt = Math.min(this.#dueAt, now + MIN_TICKET_INTERVAL);
  }

  /** @param {number} now */
  waitForCapacity(now) {
    this.requestAt(now + getBackoff(FULL_TICKET_INTERVAL, FULL_TICKET_INTERVAL, 0));
  }

  /** Shortens an interval that earlier faults have doubled, because the viewer has no connection meanwhile. */
  requestAfterEnd() {
    const excess = Math.max(this.#interval - FULL_TICKET_INTERVAL, 0);
    this.isNeeded = true;
    this.#dueAt -= excess;
    this.#interval -= excess;
  }

  recordSuccess() {
    this.#failureCount = 0;
  }

  /** @param {number} now @param {string} code of the error */
  recordFailure(now, code) {
    if (this.#failureCount === 0) this.#failingSince = now;
    const delay = code === 'unknown_match'
      ? getBackoff(MIN_POLL_INTERVAL + (now - this.#failingSince) / POLL_BACKOFF_DIVISOR, MAX_POLL_INTERVAL, 0)
      : getBackoff(INITIAL_TICKET_BACKOFF, MAX_TICKET_BACKOFF, this.#failureCount);
    this.requestAt(now + delay);
    this.#failureCount++;
  }

  /** Makes a planned request due at once. @param {number} now */
  advanceRequest(now) {
    this.#dueAt = Math.min(this.#dueAt, now);
  }

  /** @param {number} dueAt */
  requestAt(dueAt) {
    this.isNeeded = true;
    this.#dueAt = dueAt;
    this.#interval = 0;
  }
}

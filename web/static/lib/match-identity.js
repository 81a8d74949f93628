// Which match a subscription's ID names, like internal/session/subscription/identity.go.

import { SECOND } from './protocol.js';

/** @import {Ticket} from './protocol.js' */

/** How long a stale ticket may yield no frame. It exceeds the usual wait for a keyframe. */
const STALE_TICKET_TIMEOUT = 3 * SECOND;

/** Keeps a cursor from continuing in another match. */
export class MatchIdentity {
  hasFrame = false;
  /** True if the previous ticket led to an end. */
  hasRenewedAfterEnd = false;

  #waits;
  /** The first values of a ticket's `incarnation` and of a StreamConfig's `broadcast`. */
  #values = { incarnation: '', broadcast: '' };
  /** When the latest ticket came, if it is stale. */
  #staleTicketAt = Infinity;

  /** @param {boolean} waits */
  constructor(waits) {
    this.#waits = waits;
  }

  /**
   * Whether an end needs a new ticket to confirm it. A relay may hold an earlier broadcast of the schedule, so only
   * the refusal of a ticket ends a wait. A stale ticket is renewed once, because the coordinators may be down.
   */
  get shouldRenewAfterEnd() {
    return !this.hasFrame && (this.#waits || (Number.isFinite(this.#staleTicketAt) && !this.hasRenewedAfterEnd));
  }

  /** Whether the viewer should leave its match for that of `ticket`. @param {Ticket} ticket */
  shouldFollowTicket({ incarnation }) {
    const mayChangeMatch = !this.hasFrame && (this.#waits || Number.isFinite(this.#staleTicketAt));
    return mayChangeMatch && Boolean(incarnation && this.#values.incarnation) && incarnation !== this.#values.incarnation;
  }

  /** @param {number} now @param {Ticket} ticket */
  recordTicket(now, ticket) {
    this.#staleTicketAt = ticket.stale ? now : Infinity;
  }

  /** @param {number} now */
  needsFreshTicket(now) {
    return !this.hasFrame && now >= this.#staleTicketAt + STALE_TICKET_TIMEOUT;
  }

  /** Returns false if `value` differs from an earlier one. @param {'incarnation' | 'broadcast'} field */
  addValue(field, value = '') {
    this.#values[field] ||= value;
    return !value || value === this.#values[field];
  }
}

// The timeouts and attempt limits of a viewer's failover.

import { MILLISECOND, SECOND } from './protocol.js';

/** How long an attempt runs before a second one starts beside it. */
export const HEDGE_DELAY = 1100 * MILLISECOND;
/** How long a relay may take to answer Resume. */
export const RESUME_SILENCE_TIMEOUT = 700 * MILLISECOND;
export const ATTEMPT_TIMEOUT = 8 * SECOND;
export const MAX_CONCURRENT_ATTEMPTS = 2;
/** This many attempts in a row have only jitter. Later ones back off, because Chromium delays WebSockets after 8 failures. */
export const IMMEDIATE_ATTEMPT_COUNT = 4;
export const ATTEMPT_JITTER = 10 * MILLISECOND;
export const INITIAL_BACKOFF = 250 * MILLISECOND;
export const MAX_BACKOFF = 8 * SECOND;
/** This long without an attempt resets the backoff. */
export const STABLE_PERIOD = 3 * SECOND;
/** How long a candidate that failed ranks below the others. */
export const FAILURE_PENALTY = 10 * SECOND;
/** The silence after which any relay is better than the current connection. */
export const DEAD_TIMEOUT = SECOND;
/** The least time between ticket requests doubles until the next stable period. */
export const MIN_TICKET_INTERVAL = SECOND;
export const MAX_TICKET_INTERVAL = 32 * SECOND;

import { ClockEstimator } from './clock.js';
import { MILLISECOND, SECOND, SourceState } from './protocol.js';

/** @import {Endpoint, Message} from './protocol.js' */

/** The silence after which a connection is dialed again. */
export const CONNECTION_TIMEOUT = 4 * SECOND;
/** An origin has no backlog once this many consecutive Pongs take at most MAX_PONG_DELAY beyond the least round trip. */
export const MIN_TIMELY_PONG_COUNT = 2;
const MAX_PONG_DELAY = 100 * MILLISECOND;

/** The part of an OriginLink that a disconnection resets. */
export class OriginConnection {
  /** Dialing or open. */
  connected = false;
  id = 0;
  accepted = false;
  /** @type {number} */
  state = SourceState.HEALTHY;
  /** @type {Message} */
  status = { type: 'OriginStatus' };
  clock = new ClockEstimator();
  heardAt = 0;
  heartbeatAt = 0;
  pingAt = 0;
  pingInterval = 0;
  /** The latest consecutive Pongs within MAX_PONG_DELAY. Each move resets the count. */
  timelyPongCount = 0;
  timelyPongAt = 0;
  /** Whether the count has reached MIN_TIMELY_PONG_COUNT since the last move. */
  hasCaughtUp = false;
}

/** A publication's relation to one origin. */
export class OriginLink extends OriginConnection {
  failureCount = 0;
  recoveredAt = 0;
  /** Of the next connection, or of the open one. */
  dialAt = 0;
  lastError = '';

  /** @param {Endpoint} endpoint */
  constructor(endpoint) {
    super();
    this.endpoint = endpoint;
  }

  /** @param {number} now @param {number} delay */
  recordPongDelay(now, delay) {
    if (delay > MAX_PONG_DELAY) {
      this.timelyPongCount = 0;
      return;
    }
    this.timelyPongCount++;
    this.timelyPongAt = now;
    this.hasCaughtUp ||= this.timelyPongCount >= MIN_TIMELY_PONG_COUNT;
  }

  getDeadline() {
    if (this.accepted) return this.heartbeatAt;
    return this.connected ? this.heardAt + CONNECTION_TIMEOUT : this.dialAt;
  }
}

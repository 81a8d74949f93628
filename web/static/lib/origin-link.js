import { ClockEstimator } from './clock.js';
import { SECOND, SourceState } from './protocol.js';

/** @import {Endpoint, Message} from './protocol.js' */

/** The silence after which a connection is dialed again. */
export const CONNECTION_TIMEOUT = 4 * SECOND;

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

  getDeadline() {
    if (this.accepted) return this.heartbeatAt;
    return this.connected ? this.heardAt + CONNECTION_TIMEOUT : this.dialAt;
  }
}

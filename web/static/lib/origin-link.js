import { ClockEstimator } from './clock.js';
import { getBackoff } from './driver.js';
import { MILLISECOND, SECOND, SourceState, getChunkHeaderSize } from './protocol.js';

/**
 * @import {Transport} from './driver.js'
 * @import {Chunk, Endpoint, Message, TuvaloError} from './protocol.js'
 */

/** The time without progress after which a connection is dialed again. */
export const CONNECTION_TIMEOUT = 4 * SECOND;
/** How often an origin that gets no frames hears the newest frame's identifier. */
export const PUBLISHER_HEARTBEAT_INTERVAL = 200 * MILLISECOND;
const FIRST_PING_INTERVAL = 200 * MILLISECOND;
const MAX_PING_INTERVAL = 5 * SECOND;
const INITIAL_BACKOFF = 100 * MILLISECOND;
const MAX_BACKOFF = 500 * MILLISECOND;
/** Keeps the TLS handshakes of a refused encoder cheaper than its frames would be. */
const OVERLOAD_BACKOFF_FACTOR = 8;

/** The part of an OriginLink that a disconnection resets. */
class OriginConnection {
  /** Dialing or open. */
  connected = false;
  id = 0;
  accepted = false;
  takesPadding = false;
  /** @type {number} */
  state = SourceState.HEALTHY;
  /** @type {Message} */
  status = { type: 'OriginStatus' };
  statusAt = 0;
  lastReceivedAt = 0;
  /** When it last ceased to be active, and its successor's status then. */
  leftAt = 0;
  successorStatus = this.status;
  clock = new ClockEstimator();
  heartbeatAt = 0;
  pingedAt = 0;
  pingInterval = 0;
  /** When the latest Ping that has its Pong was sent. */
  answeredAt = 0;
  acceptsBackfill = false;
  /** @type {Message} */
  receipt = { type: 'Receipt', byte_count: 0, delivered_through: 0, missing_first: 0, missing_last: 0 };
  sentBytes = 0;
  activationCount = 0;
  /** When the origin last acknowledged bytes, or had none to acknowledge. */
  progressAt = 0;
}

/** A publication's relation to one origin. */
export class OriginLink extends OriginConnection {
  failureCount = 0;
  recoveredAt = 0;
  /** Whether it saved slowly as the active origin, since saving last caught up. */
  wasSlow = false;
  /** Until when only a failure makes it active, because its path was slow. */
  penalizedUntil = 0;
  /** Of the next connection, or of the open one. */
  dialAt = 0;
  /** Of the last Accept. */
  roundTrip = CONNECTION_TIMEOUT;
  lastError = '';
  /** Whether lastError has another code than `unavailable`. */
  wasRefused = false;

  /** @param {Endpoint} endpoint @param {Transport} transport */
  constructor(endpoint, transport) {
    super();
    this.endpoint = endpoint;
    this.transport = transport;
  }

  get awaitsReceipt() {
    return this.acceptsBackfill && this.receipt.byte_count < this.sentBytes;
  }

  /** @param {number} now */
  openConnection(now) {
    Object.assign(this, { connected: true, id: this.transport.dial(this.endpoint), dialAt: now, lastReceivedAt: now });
  }

  closeConnection() {
    this.transport.close(this.id);
    Object.assign(this, new OriginConnection());
  }

  /** Closes the connection, and plans the next one. @param {number} now @param {TuvaloError} error */
  failConnection(now, error) {
    this.closeConnection();
    this.lastError = `${this.endpoint.node}: ${error.message}`;
    this.wasRefused = error.code !== 'unavailable';
    const factor = error.code === 'overloaded' ? OVERLOAD_BACKOFF_FACTOR : 1;
    this.dialAt = now + getBackoff(factor * INITIAL_BACKOFF, factor * MAX_BACKOFF, this.failureCount++);
  }

  /** @param {number} now */
  sendPing(now) {
    this.pingedAt = now;
    this.pingInterval = Math.min(Math.max(2 * this.pingInterval, FIRST_PING_INTERVAL), MAX_PING_INTERVAL);
    this.send({ type: 'Ping', client_time: now });
  }

  /** @param {Message} message */
  send(message) {
    this.transport.send(this.id, message);
  }

  /** @param {number} now @param {Chunk} chunk a Chunk or a Backfill */
  sendVideo(now, chunk) {
    if (!this.awaitsReceipt) this.progressAt = now;
    this.send(chunk);
    this.sentBytes += getChunkHeaderSize(chunk) + chunk.data.length;
    this.heartbeatAt = now + PUBLISHER_HEARTBEAT_INTERVAL;
  }
}

/**
 * Gives the links their current addresses, for later connections. If `origins` are those of the publisher's own
 * grant, the result also has the added origins, and lacks the unreachable ones that were replaced.
 * @param {OriginLink[]} links At least one. @param {OriginLink['endpoint'][]} origins @param {boolean} isOwnList
 */
export function updateOriginLinks(links, origins, isOwnList) {
  const addedLinks = [];
  for (const origin of origins) {
    const link = links.find(({ endpoint }) => endpoint.node === origin.node);
    if (link) link.endpoint = origin;
    else if (isOwnList) addedLinks.push(new OriginLink(origin, links[0].transport));
  }
  return [...links, ...addedLinks].filter((link) => {
    const isReplaced = isOwnList && origins.length > 1 && !link.accepted && !origins.includes(link.endpoint);
    if (isReplaced && link.connected) link.closeConnection();
    return !isReplaced;
  });
}

// The viewer's side of the protocol as a pure state machine. It behaves like
// internal/session/subscription, as web/testdata/sessions checks, and adds pausing and
// acknowledgements that wait for the decoder.

import { getBackoff } from './driver.js';
import {
  ATTEMPT_JITTER, ATTEMPT_TIMEOUT, DEAD_TIMEOUT, FAILURE_PENALTY, HEDGE_DELAY, IMMEDIATE_ATTEMPT_COUNT, INITIAL_BACKOFF,
  MAX_BACKOFF, MAX_CONCURRENT_ATTEMPTS, MAX_TICKET_INTERVAL, MIN_TICKET_INTERVAL, RESUME_SILENCE_TIMEOUT, STABLE_PERIOD,
} from './failover-timing.js';
import { LAG_MOVE_COOLDOWN, LAG_MOVE_LIMIT, LagDetector, MAX_ATTEMPT_QUEUE_TIME } from './lag-detector.js';
import {
  EMPTY_CURSOR, FrameKind, MILLISECOND, SourceState, TuvaloError,
  canFollowCursor, getCursorAfter, isLastChunk, parseMessage, toTuvaloError,
} from './protocol.js';
import { RelayConnection } from './relay-connection.js';

/**
 * @import {Transport} from './driver.js'
 * @import {Bytes, Chunk, Endpoint, Message, Ticket} from './protocol.js'
 *
 * @typedef {object} SubscriptionHandler
 * @property {() => string} getToken
 * @property {(endpoint: Endpoint) => void} handleConnect Announces the connection that carries frames from now on.
 * @property {(chunk: Chunk, markConsumed: (now: number) => void) => void} handleChunk The capture time is on
 *   the local clock. The chunk is acknowledged after `markConsumed`. An exception fails the connection.
 * @property {(message: Message) => void} handleControl Receives the current connection's other messages.
 * @property {() => void} requestTicket Asks for a fresh token and a call of `setTicket`, at most once a second.
 * @property {(error?: TuvaloError) => void} handleFinish The last call. It has no error if the match ended.
 */

/** One subscription to one match. It implements Machine. */
export class Subscription {
  /** Why the latest connection or attempt failed. */
  lastError = '';

  #transport;
  #handler;
  #baseLayerOnly;
  /** @type {Ticket} */
  #ticket = { match: '', route: '', relays: [] };
  #cursor = EMPTY_CURSOR;
  #newestKeyframe = { epoch: 0, sequence: 0 };
  /** The link rate of the latest Delivery. @type {{link_kbps?: number}} */
  #linkRate = {};
  #paused = false;
  #finished = false;

  /** The only connection that carries frames. @type {RelayConnection | undefined} */
  #current;
  /** @type {RelayConnection[]} */
  #attempts = [];
  /** The end of each candidate's penalty, by URL. @type {Map<string, number>} */
  #penalties = new Map();
  #attemptCount = 0;
  #lastAttemptAt = 0;
  #backoffUntil = 0;
  #nextTicketAt = 0;
  #ticketInterval = 0;
  /** What remains of LAG_MOVE_LIMIT. */
  #lagMoveCount = 0;
  #lagMoveResetAt = 0;

  /** @param {Transport} transport @param {SubscriptionHandler} handler */
  constructor(transport, handler, { baseLayerOnly = false } = {}) {
    this.#transport = transport;
    this.#handler = handler;
    this.#baseLayerOnly = baseLayerOnly;
  }

  /** Whether a relay has accepted the subscription and is not silent. */
  get isConnected() {
    return Boolean(this.#current?.accepted && !this.#current.silent);
  }

  /** Replaces the candidates. The current connection stays. @param {number} now @param {Ticket} ticket */
  setTicket(now, ticket) {
    this.#ticket = ticket;
    this.#penalties = new Map(ticket.relays.map(({ url }) => [url, this.#penalties.get(url) ?? 0]));
    this.tick(now);
  }

  /** A paused subscription gets no frames and opens no connection. @param {number} now @param {boolean} paused */
  setPaused(now, paused) {
    if (this.#paused && !paused && this.#current) {
      // The heartbeat gaps of a paused connection say nothing about the link.
      Object.assign(this.#current, { heardAt: now, peakGap: RESUME_SILENCE_TIMEOUT / 2, lag: new LagDetector() });
      this.#current.restartPings();
    }
    this.#paused = paused;
    this.tick(now);
  }

  /** Asks for a keyframe later than the newest one received. */
  requestKeyframe() {
    if (this.#current?.accepted) this.#transport.send(this.#current.id, { type: 'KeyframeRequest', ...this.#newestKeyframe });
  }

  /** @param {number} now @param {number} id */
  handleOpen(now, id) {
    const connection = this.#findConnection(id);
    if (!connection) return;
    // A slow handshake is the first evidence of a slow link or a busy relay.
    connection.peakGap = (now - connection.dialedAt) / 2;
    connection.heardAt = now;
    if (!this.#current) {
      this.#makeCurrent(connection);
      connection.silenceDeadline = now + Math.max(HEDGE_DELAY, now - connection.dialedAt);
    } else if (this.#needsAttempts()) {
      connection.paused = true;
    } else {
      this.#closeConnection(connection);
      return;
    }
    this.#transport.send(id, {
      type: 'Subscribe', match: this.#ticket.match, token: this.#handler.getToken(), route: this.#ticket.route,
      cursor: connection.paused ? EMPTY_CURSOR : this.#cursor, ...this.#linkRate,
      base_layer_only: this.#baseLayerOnly, paused: connection.paused, client_time_us: now,
    });
  }

  /** @param {number} now @param {number} id @param {Bytes} bytes */
  handleMessage(now, id, bytes) {
    const connection = this.#findConnection(id);
    if (!connection) return;
    connection.recordMessage(now);
    try {
      const message = parseMessage(bytes);
      if (message.type === 'Chunk') this.#receiveChunk(now, connection, /** @type {Chunk} */ (message), bytes.length);
      else this.#receiveControl(now, connection, message);
    } catch (error) {
      this.#failConnection(now, connection, error);
    }
    this.tick(now);
  }

  /** @param {number} now @param {number} id @param {unknown} error */
  handleClose(now, id, error) {
    const connection = this.#findConnection(id);
    if (!connection) return;
    this.#failConnection(now, connection, error);
    this.tick(now);
  }

  /** @param {number} now */
  tick(now) {
    if (this.#finished) return;
    const current = this.#current;
    if (current) {
      this.#sendPauseState(now, current);
      current.checkSilence(now);
      for (const message of current.takeFeedback(now)) this.#transport.send(current.id, message);
    }
    for (const attempt of this.#attempts) this.#resolveAttempt(now, attempt);
    if (this.#current) this.#checkLagProbe(now, this.#current);
    this.#startAttempt(now);
  }

  /** @param {number} now @param {RelayConnection} connection */
  #checkLagProbe(now, { lag, clock }) {
    if (lag.checkProbe(now, clock.minRTT)) this.#lagMoveResetAt = now + LAG_MOVE_COOLDOWN;
    else if (this.#lagMoveCount <= 0 && this.#attempts.length === 0) lag.isLagging = false;
  }

  getDeadline() {
    const attemptDeadlines = this.#attempts.map((attempt) =>
      Math.min(attempt.dialedAt + ATTEMPT_TIMEOUT, attempt.accepted ? this.#getDeadTime() : Infinity));
    return Math.min(this.#getAttemptTime(), this.#current?.getDeadline() ?? Infinity, ...attemptDeadlines);
  }

  /** @param {number} now @param {RelayConnection} connection @param {Chunk} chunk @param {number} messageSize */
  #receiveChunk(now, connection, chunk, messageSize) {
    if (connection !== this.#current || !connection.accepted) throw new Error('chunk on a connection that is paused or not accepted');
    // An incomplete frame may be any frame, because relays measure a link with the first chunks of a keyframe.
    if (isLastChunk(chunk) && !canFollowCursor(this.#cursor, chunk)) {
      throw new Error(`frame ${chunk.sequence} is out of order or undecodable at cursor ${JSON.stringify(this.#cursor)}`);
    }
    if (chunk.offset === 0) connection.captureTime = connection.clock.toLocal(now, chunk.capture_time);
    chunk.capture_time = connection.captureTime;
    this.#checkChunkLag(now, connection, chunk);
    this.#handler.handleChunk(chunk, (consumedAt) => {
      connection.consumedBytes += messageSize;
      connection.consumedAt = consumedAt;
    });
    if (!isLastChunk(chunk)) return;
    this.#cursor = getCursorAfter(chunk);
    if (chunk.kind === FrameKind.KEYFRAME) this.#newestKeyframe = { epoch: chunk.epoch, sequence: chunk.sequence };
  }

  /** @param {number} now @param {RelayConnection} connection @param {Chunk} chunk */
  #checkChunkLag(now, connection, chunk) {
    if (connection.lag.measureRate(now, chunk) && now >= this.#lagMoveResetAt) this.#lagMoveCount = LAG_MOVE_LIMIT;
    if (connection.lag.recordAge(now, now - chunk.capture_time) && this.#lagMoveCount > 0) {
      connection.lag.startProbe(now);
      connection.schedulePing(now);
    }
  }

  /** @param {number} now @param {RelayConnection} connection @param {Message} message */
  #receiveControl(now, connection, message) {
    switch (message.type) {
      case 'Accept':
        connection.accepted = true;
        connection.state = message.state ?? SourceState.HEALTHY;
        connection.ackInterval = (message.ack_interval_ms ?? 0) * MILLISECOND;
        connection.clock.addSample(message.client_time_us ?? 0, message.server_time_us ?? 0, now);
        if (connection === this.#current) this.#handler.handleConnect(connection.endpoint);
        break;
      case 'Heartbeat':
        connection.state = message.state;
        connection.lag.recordHeartbeat();
        break;
      case 'Pong':
        connection.clock.addSample(message.client_time, message.server_time, now);
        connection.lag.recordPong(now, message.client_time);
        break;
      case 'Delivery':
        this.#linkRate = { link_kbps: message.link_kbps };
        connection.lag.isReduced = message.level !== 'full';
        if (connection.lag.isReduced) this.#lagMoveCount = 0;
        connection.ackInterval = (message.ack_interval_ms ?? 0) * MILLISECOND;
        break;
      case 'StreamConfig':
        connection.config = message;
        break;
      case 'End':
        if (message.last.epoch < this.#cursor.epoch) throw new Error(`end of replaced epoch ${message.last.epoch}`);
        break;
      case 'Error':
        this.#receiveError(now, new TuvaloError(message.code, message.message));
        return;
    }
    if (connection !== this.#current) return;
    this.#handler.handleControl(message);
    if (message.type === 'End') this.#finish();
  }

  /** Finishes if no relay would answer differently, and otherwise throws. @param {number} now @param {TuvaloError} refusal */
  #receiveError(now, refusal) {
    if (refusal.code === 'unauthorized') this.#requestTicket(now);
    if (refusal.code === 'unauthorized' || refusal.isRetryable) throw refusal;
    this.#finish(refusal);
  }

  /** @param {number} now @param {RelayConnection} connection */
  #sendPauseState(now, connection) {
    if (!connection.accepted || connection.paused === this.#paused) return;
    connection.paused = this.#paused;
    connection.recordMessage(now, connection.clock.minRTT);
    this.#transport.send(connection.id, this.#paused ? { type: 'Pause' } : { type: 'Resume', cursor: this.#cursor, ...this.#linkRate });
  }

  #needsReplacement() {
    return !this.#current || this.#current.silent || this.#current.state >= SourceState.STARVED || this.#current.lag.isLagging;
  }

  #isOnlyLagging() {
    return this.#current?.lag.isLagging && !this.#current.silent && this.#current.state < SourceState.STARVED;
  }

  #needsAttempts() {
    return this.#needsReplacement() || !this.#current?.accepted;
  }

  /**
   * Promotes, closes or times out an attempt. One that is no longer needed still completes
   * its handshake, because Chromium delays new WebSockets after aborted handshakes.
   * @param {number} now @param {RelayConnection} attempt
   */
  #resolveAttempt(now, attempt) {
    if (attempt.accepted && !this.#needsAttempts()) {
      this.#closeConnection(attempt);
    } else if (attempt.accepted && this.#current && this.#isOnlyLagging() &&
      attempt.clock.minRTT > this.#current.clock.minRTT + MAX_ATTEMPT_QUEUE_TIME) {
      // The lag comes from the viewer's own link.
      this.#current.lag.isLagging = false;
      this.#lagMoveCount = 0;
      this.#closeConnection(attempt);
    } else if (attempt.accepted && (attempt.state === SourceState.HEALTHY || now >= this.#getDeadTime())) {
      this.#promoteAttempt(now, attempt);
    } else if (attempt.state >= SourceState.STARVED) {
      this.#failConnection(now, attempt, 'relay is starved or draining');
    } else if (now >= attempt.dialedAt + ATTEMPT_TIMEOUT) {
      this.#failConnection(now, attempt, 'no healthy subscription within the attempt timeout');
    }
  }

  /** @param {number} now @param {RelayConnection} attempt */
  #promoteAttempt(now, attempt) {
    if (this.#current) {
      this.#penalties.set(this.#current.endpoint.url, now + FAILURE_PENALTY);
      this.#closeConnection(this.#current);
    }
    this.#makeCurrent(attempt);
    this.#sendPauseState(now, attempt);
    this.#handler.handleConnect(attempt.endpoint);
    if (attempt.config) this.#handler.handleControl(attempt.config);
  }

  /** Returns when the current connection counts as lost. */
  #getDeadTime() {
    if (!this.#current) return -Infinity;
    return this.#current.silent ? this.#current.heardAt + DEAD_TIMEOUT : Infinity;
  }

  /** Returns when `endpoint` may be dialed. @param {Endpoint} endpoint */
  #getAvailableTime({ url }) {
    if (this.#attempts.some((attempt) => attempt.endpoint.url === url)) return Infinity;
    return this.#current?.endpoint.url === url ? this.#getDeadTime() : -Infinity;
  }

  /** Returns when the next attempt may start. */
  #getAttemptTime() {
    if (this.#finished || this.#paused || !this.#needsReplacement() || this.#attempts.length >= MAX_CONCURRENT_ATTEMPTS) return Infinity;
    const availableAt = Math.min(...this.#ticket.relays.map((endpoint) => this.#getAvailableTime(endpoint)));
    return Math.max(availableAt, this.#backoffUntil, this.#attempts.length > 0 ? this.#getHedgeStart() + HEDGE_DELAY : 0);
  }

  /**
   * Lets messages from a healthy relay postpone a second attempt. On a slow link, the first
   * attempt's handshake would otherwise cause the silence that starts it.
   */
  #getHedgeStart() {
    return Math.max(this.#lastAttemptAt, this.#current && this.#current.state < SourceState.STARVED ? this.#current.heardAt : 0);
  }

  /** @param {number} now */
  #startAttempt(now) {
    if (!this.#needsAttempts() && now >= this.#lastAttemptAt + STABLE_PERIOD) {
      this.#attemptCount = 0;
      this.#backoffUntil = Math.min(this.#backoffUntil, now);
      this.#ticketInterval = 0;
      this.#nextTicketAt = Math.min(this.#nextTicketAt, now);
    }
    if (now < this.#getAttemptTime()) return;
    const getPenalty = (/** @type {Endpoint} */ { url }) => Math.max((this.#penalties.get(url) ?? 0) - now, 0);
    const endpoint = this.#ticket.relays
      .filter((candidate) => now >= this.#getAvailableTime(candidate))
      .reduce((best, candidate) => (getPenalty(candidate) < getPenalty(best) ? candidate : best));
    if (getPenalty(endpoint) > 0) this.#requestTicket(now);
    this.#attempts.push(new RelayConnection(this.#transport.dial(endpoint), endpoint, now));
    this.#lastAttemptAt = now;
    if (this.#current?.lag.isLagging) this.#lagMoveCount--;
    const exponent = ++this.#attemptCount - IMMEDIATE_ATTEMPT_COUNT;
    if (exponent >= 0) this.#backoffUntil = now + getBackoff(INITIAL_BACKOFF, MAX_BACKOFF, exponent);
  }

  /** @param {number} now */
  #requestTicket(now) {
    if (now < this.#nextTicketAt) return;
    this.#ticketInterval = Math.min(Math.max(2 * this.#ticketInterval, MIN_TICKET_INTERVAL), MAX_TICKET_INTERVAL);
    this.#nextTicketAt = now + this.#ticketInterval;
    this.#handler.requestTicket();
  }

  /** @param {number} id */
  #findConnection(id) {
    return this.#current?.id === id ? this.#current : this.#attempts.find((attempt) => attempt.id === id);
  }

  /** @param {RelayConnection} connection */
  #makeCurrent(connection) {
    this.#attempts = this.#attempts.filter((attempt) => attempt !== connection);
    this.#current = connection;
  }

  /** @param {number} now @param {RelayConnection} connection @param {unknown} error */
  #failConnection(now, connection, error) {
    this.lastError = `${connection.endpoint.node}: ${toTuvaloError(error).message}`;
    this.#penalties.set(connection.endpoint.url, now + FAILURE_PENALTY);
    this.#closeConnection(connection);
    this.#backoffUntil = Math.max(this.#backoffUntil, now + getBackoff(ATTEMPT_JITTER, ATTEMPT_JITTER, 0));
  }

  /** @param {RelayConnection} connection */
  #closeConnection(connection) {
    this.#transport.close(connection.id);
    this.#attempts = this.#attempts.filter((attempt) => attempt !== connection);
    if (connection === this.#current) this.#current = undefined;
  }

  /** @param {TuvaloError} [error] */
  #finish(error) {
    this.#finished = true;
    for (const attempt of this.#attempts) this.#closeConnection(attempt);
    if (this.#current) this.#closeConnection(this.#current);
    this.#handler.handleFinish(error);
  }
}

// The viewer's side of the protocol as a pure state machine. It behaves like
// internal/session/subscription, as web/testdata/sessions checks, and adds pausing.

import { describeCapabilities } from './capabilities.js';
import { Failover } from './failover.js';
import { LinkRate } from './link-rate.js';
import { MatchIdentity } from './match-identity.js';
import { PlaybackMonitor } from './playback-monitor.js';
import {
  EMPTY_CURSOR, FrameKind, MILLISECOND, SourceState, TYPE_NUMBERS, TuvaloError,
  canFollowCursor, getCursorAfter, getCursorEpoch, isLastChunk, isVideo, parseMessage,
} from './protocol.js';
import { HEDGE_DELAY } from './relay-dialer.js';

/**
 * @import {CapabilityOptions} from './capabilities.js'
 * @import {Transport} from './driver.js'
 * @import {Bytes, Chunk, Endpoint, FrameID, Message, Ticket} from './protocol.js'
 * @import {RelayConnection} from './relay-connection.js'
 *
 * @typedef {object} SubscriptionHandler
 * @property {() => string} getToken
 * @property {(endpoint: Endpoint) => void} handleConnect Announces the connection that carries frames from now on.
 * @property {(chunk: Chunk, markConsumed: (now: number) => void) => void} handleChunk The capture time is on
 *   the local clock. The chunk is acknowledged after `markConsumed`. An exception fails the connection.
 * @property {(message: Message) => void} handleControl Receives the current connection's other messages.
 * @property {() => void} requestTicket Asks for a fresh token and a call of `setTicket` or `setTicketError`.
 * @property {(error?: TuvaloError) => void} handleFinish The last call. It has no error if the match ended.
 */

/** How long a relay may take to answer the Resume that ends a pause. */
const RESUME_TIMEOUT = 700 * MILLISECOND;

/** One subscription to one match. It implements Machine. */
export class Subscription {
  /** True from a refusal for lack of capacity until a relay answers a subscription. */
  isFull = false;

  #transport;
  #handler;
  #capabilities;
  #waits;
  /** @type {Failover} */
  #failover;
  #playback = new PlaybackMonitor();
  /** @type {Ticket} */
  #ticket = { match: '', route: '', relays: [] };
  #identity;
  #cursor = EMPTY_CURSOR;
  #newestKeyframe = { epoch: 0, sequence: 0 };
  #rate = new LinkRate();
  #paused = false;
  #finished = false;

  /** @param {Transport} transport @param {SubscriptionHandler} handler @param {{waits?: boolean} & CapabilityOptions} options */
  constructor(transport, handler, { waits = false, ...options } = {}) {
    this.#transport = transport;
    this.#handler = handler;
    this.#capabilities = describeCapabilities(options);
    this.#waits = waits;
    this.#identity = new MatchIdentity(waits);
    this.#failover = new Failover(transport, {
      sendResume: (connection) => this.#sendResume(connection),
      announceConnection: (now, connection) => this.#announceConnection(now, connection),
      rate: this.#rate,
      getPlayback: () => this.#playback,
      isRefused: (now) => this.isFull && !this.#playback.isPlaying(now),
    });
  }

  /** Whether a relay has accepted the subscription and is not silent. */
  get isConnected() {
    return Boolean(this.#failover.current?.accepted && !this.#failover.current.silent);
  }

  /** That of the latest Delivery, unless the subscription finds its link too slow. */
  get level() {
    const current = this.#failover.current;
    return current && this.#playback.isTooSlow ? 'too_slow' : current?.level ?? 'full';
  }

  get lastError() {
    return this.#failover.lastError;
  }

  /**
   * Starts a viewer that has no ticket. Its first connection, to the relay or coordinator at `serverURL`, asks for
   * the ticket and the frames in its handshake. If that fails or is slow, the subscription calls `requestTicket`.
   * @param {number} now @param {string} serverURL @param {string} match
   */
  join(now, serverURL, match, site = '') {
    this.#ticket.match = match;
    this.#failover.startJoin(now, serverURL, { ...this.#createSubscribe(now), ticket: { site, wait: this.#waits } });
    this.tick(now);
  }

  /** Replaces the candidates. Open connections stay. @param {number} now @param {Ticket} ticket */
  setTicket(now, ticket) {
    this.#applyTicket(now, ticket);
    this.tick(now);
  }

  /** @param {number} now @param {Ticket} ticket */
  #applyTicket(now, ticket) {
    this.#ticket = ticket;
    if (this.#identity.shouldFollowTicket(ticket)) this.#leaveMatch();
    this.#checkIdentity('incarnation', ticket.incarnation);
    this.#identity.recordTicket(now, ticket);
    for (const spare of this.#failover.dialer.setCandidates(now, ticket.relays ?? [])) this.#failover.closeConnection(spare);
    if (ticket.full && !this.#failover.current) {
      this.isFull = true;
      this.#failover.lastError = 'every relay is full';
      if (!this.#playback.isPlaying(now)) this.#failover.dialer.waitForCapacity(now);
    }
  }

  /**
   * Reports a ticket request that failed and may be repeated. A subscription without a working
   * connection then calls `requestTicket` again after a backoff.
   * @param {number} now @param {string} code of the error
   */
  setTicketError(now, code) {
    if (!this.isConnected) this.#failover.dialer.tickets.recordFailure(now, code);
  }

  /** Replaces every connection, so that relays check the current token. Frames continue after the cursor. @param {number} now */
  resubscribe(now) {
    this.#failover.replaceConnections(now, this.#paused);
    this.#failover.dialer.tickets.isNeeded ||= !this.#ticket.route; // the first connection was to bring it
    this.tick(now);
  }

  /** A paused subscription gets no frames, keeps no standby and does not fail over. @param {number} now @param {boolean} paused */
  setPaused(now, paused) {
    const current = this.#failover.current;
    if (paused && !this.#paused) this.#failover.closeSpares();
    if (!paused && this.#paused && current) {
      this.#failover.makeCurrent(now, current, RESUME_TIMEOUT);
      this.#playback = new PlaybackMonitor();
      current.restartPings();
    }
    this.#paused = paused;
    this.tick(now);
  }

  /** Asks for a keyframe later than the newest one received. */
  requestKeyframe() {
    const current = this.#failover.current;
    if (current?.accepted) this.#transport.send(current.id, { type: 'KeyframeRequest', ...this.#newestKeyframe });
  }

  /** @param {number} now @param {number} id */
  handleOpen(now, id) {
    const connection = this.#failover.findConnection(id);
    if (!connection) return;
    if (this.#failover.current && connection.isSubscribed) {
      this.#failover.closeConnection(connection);
    } else if (this.#failover.current) {
      this.#failover.openSpare(connection);
      this.#playback.hasQueued ||= connection.isResumed;
    } else {
      // A slow handshake is the first evidence of a slow link or a busy relay.
      this.#failover.makeCurrent(now, connection, Math.max(HEDGE_DELAY, now - connection.dialedAt));
      connection.paused = this.#paused;
    }
    if (connection.isSubscribed) return;
    this.#transport.send(id, {
      ...this.#createSubscribe(now),
      ...(connection.paused ? { paused: true, standby: connection.isStandby } : this.#getResumeFields()),
      ...(connection.isStandby && { relay: this.#failover.current?.endpoint.node }),
      ...(connection.isStandby && connection.isSecond && { second_standby: true }),
    });
  }

  /** @param {number} now @returns {Message} */
  #createSubscribe(now) {
    const { match, route } = this.#ticket;
    return { type: 'Subscribe', match, token: this.#handler.getToken(), route, ...this.#capabilities, client_time_us: now };
  }

  /** @param {number} now @param {number} id @param {Bytes} bytes */
  handleMessage(now, id, bytes) {
    const connection = this.#failover.findConnection(id);
    if (!connection) return;
    if (bytes[0] === TYPE_NUMBERS.Padding) this.#failover.recordPadding(now, connection, bytes.length);
    else this.#receiveMessage(now, connection, bytes);
    this.tick(now);
  }

  /** @param {number} now @param {RelayConnection} connection @param {Bytes} bytes */
  #receiveMessage(now, connection, bytes) {
    this.#failover.recordMessage(now, connection);
    try {
      const message = parseMessage(bytes);
      if (message.type === 'Chunk') this.#receiveChunk(now, connection, /** @type {Chunk} */ (message), bytes.length);
      else if (message.type === 'JoinAnswer' || connection.awaitsTicket) this.#receiveJoinAnswer(now, connection, message);
      else this.#receiveControl(now, connection, message);
      if (connection === this.#failover.current) {
        this.isFull = false;
        connection.silenceDeadline = now + connection.getSilenceTimeout(this.#failover.peakGap);
      } else if (connection.state === SourceState.HEALTHY) {
        connection.answerDeadline = Infinity;
      }
    } catch (error) {
      this.#failover.failConnection(now, connection, error);
    }
  }

  /** @param {number} now @param {number} id @param {unknown} error */
  handleClose(now, id, error) {
    const connection = this.#failover.findConnection(id);
    if (!connection) return;
    this.#failover.failConnection(now, connection, error);
    this.tick(now);
  }

  /** @param {number} now */
  tick(now) {
    if (this.#finished) return;
    const failover = this.#failover;
    if (!this.#paused) failover.resolveSpares(now);
    if (failover.current) this.#sendFeedback(now, failover.current);
    if (this.#paused) return;
    if (this.#identity.needsFreshTicket(now)) failover.dialer.tickets.requestIfDue(now);
    failover.dialIfDue(now);
    if (failover.dialer.tickets.takeRequest(now)) this.#handler.requestTicket();
  }

  getDeadline() {
    return Math.min(this.#failover.current?.getAckDeadline() ?? Infinity, this.#finished || this.#paused ? Infinity : this.#failover.getDeadline());
  }

  /** @param {number} now @param {RelayConnection} connection @param {Chunk} chunk @param {number} messageSize */
  #receiveChunk(now, connection, chunk, messageSize) {
    if (connection !== this.#failover.current || !connection.accepted) throw new Error('chunk on a connection that is paused or not accepted');
    // An incomplete frame may be any frame, because relays measure a link with the first chunks of a keyframe.
    if (isLastChunk(chunk) && !canFollowCursor(this.#cursor, chunk)) {
      throw new Error(`frame ${chunk.sequence} is out of order or undecodable at cursor ${JSON.stringify(this.#cursor)}`);
    }
    connection.recordChunk(now, chunk, messageSize);
    this.#handler.handleChunk(chunk, (consumedAt) => {
      connection.consumedBytes += messageSize;
      connection.consumedAt = consumedAt;
    });
    if (isVideo(chunk.kind)) this.#playback.recordChunk(now, chunk);
    else this.#playback.recordHeartbeat(now, chunk, connection.level); // the other tracks replace the heartbeats
    if (!isLastChunk(chunk)) return;
    this.#cursor = getCursorAfter(chunk, this.#cursor);
    this.#identity.hasFrame = true;
    if (chunk.kind === FrameKind.KEYFRAME) this.#newestKeyframe = { epoch: chunk.epoch, sequence: chunk.sequence };
  }

  /** @param {number} now @param {RelayConnection} connection @param {Message} message */
  #receiveControl(now, connection, message) {
    const isCurrent = connection === this.#failover.current;
    switch (message.type) {
      case 'Accept':
        this.#receiveAccept(now, connection, message);
        break;
      case 'Deadline':
        if (isCurrent) connection.frameDeadline = connection.clock.toLocal(now, message.time);
        break;
      case 'Heartbeat':
        this.#recordHeartbeat(now, connection, /** @type {Message & FrameID} */ (message));
        break;
      case 'Pong':
        connection.addClockSample(now, message.client_time, message.server_time);
        if (connection.isStandby) this.#playback.hasQueued = this.#failover.recordStandbyPong(now, connection, message.server_time);
        break;
      case 'Delivery':
        this.#receiveDelivery(connection, message);
        break;
      case 'PeerAvailable':
        this.#failover.dialer.recordAvailablePeer(now);
        break;
      case 'StreamConfig':
        connection.config = message;
        this.#rate.bitrateKbps = message.bitrate_kbps ? message.bitrate_kbps + (message.audio?.bitrate_kbps ?? 0) : 0;
        this.#checkIdentity('broadcast', message.broadcast);
        if (this.#finished) return;
        break;
      case 'End':
        this.#receiveEnd(connection, message);
        return;
      case 'Error':
        this.#receiveError(connection, new TuvaloError(message.code, message.message));
        return;
    }
    if (isCurrent) this.#handler.handleControl(message);
  }

  /** @param {number} now @param {RelayConnection} connection @param {Message} answer */
  #receiveJoinAnswer(now, connection, answer) {
    this.#failover.finishJoin(connection, answer);
    this.#handler.handleControl(answer);
    this.#applyTicket(now, answer.ticket);
    if (answer.serving || answer.ticket.full || this.#finished || this.#paused) return;
    this.#failover.followJoin(now, answer.ticket.relays[0], this.#createSubscribe(now));
  }

  /** Ends the session if `value` differs from an earlier one. @param {'incarnation' | 'broadcast'} field */
  #checkIdentity(field, value = '') {
    if (!this.#identity.addValue(field, value) && !this.#finished) {
      this.#finish(new TuvaloError('match_ended', `the ID ${this.#ticket?.match} now names another match`));
    }
  }

  /** @param {number} now @param {RelayConnection} connection @param {Message} accept */
  #receiveAccept(now, connection, accept) {
    connection.recordAccept(now, accept);
    if (connection === this.#failover.current) this.#announceConnection(now, connection);
    // A joiner's standby is this late only behind a queue.
    else this.#playback.hasQueued = this.#failover.fault === 'silence';
  }

  /** @param {number} now @param {RelayConnection} connection @param {Message & FrameID} heartbeat */
  #recordHeartbeat(now, connection, heartbeat) {
    connection.state = heartbeat.state;
    if (connection !== this.#failover.current || connection.paused) return;
    this.#playback.isRelayStarved = heartbeat.state === SourceState.STARVED;
    this.#playback.recordHeartbeat(now, heartbeat, connection.level);
  }

  /** @param {RelayConnection} connection @param {Message} end */
  #receiveEnd(connection, end) {
    if (end.last.epoch < getCursorEpoch(this.#cursor)) throw new Error(`end of replaced epoch ${end.last.epoch}`);
    if (connection !== this.#failover.current || (!end.interrupted && this.#renewAfterEnd())) return;
    this.#handler.handleControl(end);
    if (!end.interrupted || !this.#waits) this.#finish();
  }

  /** Takes an end from a relay, and returns whether it requests a new ticket instead of finishing. */
  #renewAfterEnd() {
    if (!this.#identity.shouldRenewAfterEnd) return false;
    this.#leaveMatch();
    this.#identity.hasRenewedAfterEnd = true;
    this.#failover.dialer.tickets.requestAfterEnd();
    return true;
  }

  #leaveMatch() {
    this.#failover.closeConnections();
    this.#failover.dialer.clearCandidates();
    this.#identity = new MatchIdentity(this.#waits);
  }

  /** @param {RelayConnection} connection @param {Message} delivery */
  #receiveDelivery(connection, delivery) {
    this.#rate.linkKbps = delivery.link_kbps ?? 0;
    this.#failover.dialer.isRelayBusy = delivery.busy ?? false;
    [connection.level, connection.ackInterval] = [delivery.level, (delivery.ack_interval_ms ?? 0) * MILLISECOND];
    if (delivery.level === 'too_slow') this.#playback.markTooSlow();
  }

  /**
   * Finishes if no relay would answer differently, and otherwise throws. A spare's refusal never interrupts a current connection.
   * @param {RelayConnection} connection @param {TuvaloError} refusal
   */
  #receiveError(connection, refusal) {
    const hasOtherConnection = (this.#failover.current ?? connection) !== connection;
    this.#failover.dialer.tickets.isNeeded ||= refusal.code === 'unauthorized';
    this.isFull ||= refusal.code === 'overloaded' && !hasOtherConnection;
    if (refusal.code === 'overloaded' && hasOtherConnection) this.#failover.dialer.recordStandbyOverload();
    if (hasOtherConnection || refusal.code === 'unauthorized' || refusal.isRetryable) throw refusal;
    if (refusal.code !== 'match_ended' || !this.#renewAfterEnd()) this.#finish(refusal);
  }

  /** @param {number} now @param {RelayConnection} connection */
  #announceConnection(now, connection) {
    this.#handler.handleConnect(connection.endpoint);
    if (connection.config) this.#handler.handleControl(connection.config);
  }

  /** @param {number} now @param {RelayConnection} connection */
  #sendFeedback(now, connection) {
    if (connection.accepted && connection.paused !== this.#paused) {
      if (this.#paused) this.#transport.send(connection.id, { type: 'Pause' });
      else this.#sendResume(connection);
      connection.paused = this.#paused;
    }
    for (const message of connection.takeFeedback(now)) this.#transport.send(connection.id, message);
  }

  /** @param {RelayConnection} connection */
  #sendResume(connection) {
    connection.paused = false;
    this.#transport.send(connection.id, { type: 'Resume', ...this.#getResumeFields() });
  }

  #getResumeFields() {
    return { cursor: this.#cursor, link_kbps: this.#rate.getResumeKbps(this.#failover, this.#playback) };
  }

  /** @param {TuvaloError} [error] */
  #finish(error) {
    this.#finished = true;
    this.#failover.closeConnections();
    this.#handler.handleFinish(error);
  }
}

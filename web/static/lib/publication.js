// The encoder's side of the protocol as a pure state machine. It behaves like
// internal/session/publication, as the session tests in web/ check.

import { getBackoff } from './driver.js';
import { KeyframeLimiter } from './keyframe-limiter.js';
import { CONNECTION_TIMEOUT, MIN_TIMELY_PONG_COUNT, OriginConnection, OriginLink } from './origin-link.js';
import {
  EMPTY_CURSOR, FrameKind, HEARTBEAT_INTERVAL, MAX_FRAME_AGE, MAX_FRAME_SIZE, MILLISECOND, SECOND, SourceState, TuvaloError,
  canFollowCursor, compareFrameIDs, getCursorAfter, parseMessage, splitFrame, toTuvaloError,
} from './protocol.js';

/**
 * @import {Transport} from './driver.js'
 * @import {Bytes, Frame, Grant, Message, StreamConfig} from './protocol.js'
 *
 * @typedef {object} PublicationHandler Its methods must not call the publication.
 * @property {() => string} getToken
 * @property {() => void} requestToken Asks for a fresh token.
 * @property {(type: 'origin' | 'keyframerequest' | 'bitrate' | 'saved' | 'gap' | 'saveerror', detail: object) => void} handleEvent
 * @property {(error?: TuvaloError) => void} handleFinish The last call. It has no error if the match ended with every frame saved.
 */

/** How often an origin that gets no frames hears the newest frame's identifier. */
const PUBLISHER_HEARTBEAT_INTERVAL = 200 * MILLISECOND;
const FIRST_PING_INTERVAL = 200 * MILLISECOND;
const MAX_PING_INTERVAL = 5 * SECOND;
/** The silence, beyond one round trip, that moves the frames to a standby. */
const ACTIVE_SILENCE_TIMEOUT = 300 * MILLISECOND;
/** The silence after which a standby, which speaks every 500 ms, is not worth moving to. */
const STANDBY_SILENCE_TIMEOUT = 500 * MILLISECOND + ACTIVE_SILENCE_TIMEOUT;
/** How long the first frames wait for a preferred origin that is still connecting. */
const PREFERENCE_TIMEOUT = 300 * MILLISECOND;
const INITIAL_BACKOFF = 100 * MILLISECOND;
const MAX_BACKOFF = 500 * MILLISECOND;
/** Keeps the TLS handshakes of a refused encoder cheaper than its frames would be. */
const OVERLOAD_BACKOFF_FACTOR = 8;
/** The age of a frame that no starved root has, at which the active origin counts as cut off. */
const ROOT_LAG_LIMIT = 200 * MILLISECOND;
/** Each move resends the buffer, so the least time between moves doubles, until STABLE_PERIOD passes beyond it. */
const INITIAL_MOVE_BACKOFF = SECOND;
const MAX_MOVE_BACKOFF = 8 * SECOND;
const STABLE_PERIOD = 2 * SECOND;
/** The silence or root lag that causes a move during the backoff, if neither origin is overloaded. */
const BACKOFF_OUTAGE_TIMEOUT = 700 * MILLISECOND;
/** How long a standby that was starved must be healthy to replace a starved origin. */
const RECOVERY_PERIOD = 3 * SECOND;
const MAX_BUFFERED_DURATION = 30 * SECOND;
const MAX_BUFFERED_BYTES = 64 << 20;

/**
 * Returns whether neither origin is overloaded by earlier moves: `active` read the last resend, and `standby` has no backlog now.
 * @param {number} now @param {OriginLink} active @param {OriginLink} standby
 */
function canBypassBackoff(now, active, standby) {
  return active.hasCaughtUp && standby.timelyPongCount >= MIN_TIMELY_PONG_COUNT && now < standby.timelyPongAt + 2 * FIRST_PING_INTERVAL;
}

/** Publishes one epoch of a match. It implements Machine. */
export class Publication {
  /** Why the active origin saves nothing, or "". */
  saveError = '';
  targetKbps;

  #grant;
  #config;
  #transport;
  #handler;
  #links;
  /** @type {OriginLink | undefined} */
  #active;
  #newest;
  /** What a new origin needs: unsaved frames, and those young enough for viewers. @type {Frame[]} */
  #frames = [];
  #bufferedBytes = 0;
  #savedThrough = 0;
  #gapCount = 0;
  #keyframes = new KeyframeLimiter();
  #movedAt = 0;
  /** Ends the backoff of moves away from an origin that is still connected. */
  #nextMoveAt = 0;
  #moveCount = 0;
  #hasActivated = false;
  #ending = false;
  #finished = false;

  /** @param {Grant} grant @param {Omit<StreamConfig, 'epoch'>} config @param {Transport} transport @param {PublicationHandler} handler */
  constructor(grant, config, transport, handler) {
    this.targetKbps = config.bitrate_kbps ?? 0;
    this.#grant = grant;
    this.#config = { ...config, epoch: grant.epoch };
    this.#transport = transport;
    this.#handler = handler;
    this.#links = grant.origins.map((endpoint) => new OriginLink(endpoint));
    this.#newest = { ...EMPTY_CURSOR, epoch: grant.epoch };
  }

  /** The connection that carries frames, if any. */
  get activeID() {
    return this.#active?.id;
  }

  /** Why the connection to some origin last failed, or "". */
  get lastError() {
    return this.#links.find((link) => link.lastError)?.lastError ?? '';
  }

  /**
   * Numbers and sends a frame, whose timestamp counts from the start of the epoch. A refused frame changes nothing.
   * @param {number} now @param {Pick<Frame, 'kind' | 'timestamp' | 'capture_time' | 'payload'>} input
   */
  writeFrame(now, input) {
    const frame = {
      ...input, epoch: this.#newest.epoch, sequence: this.#newest.sequence + 1,
      reference: input.kind === FrameKind.KEYFRAME ? 0 : this.#newest.base_sequence,
      timestamp: input.timestamp + this.#grant.timestamp_base_us,
    };
    if (this.#ending || this.#finished) throw new TuvaloError('match_ended', `frame ${frame.sequence} was written after the end of the match`);
    if (frame.payload.length === 0 || frame.payload.length > MAX_FRAME_SIZE) {
      throw new TuvaloError('bad_frame', `frame ${frame.sequence} has ${frame.payload.length} bytes; expected 1 to ${MAX_FRAME_SIZE}`);
    }
    if (!canFollowCursor(frame.sequence === 1 ? EMPTY_CURSOR : this.#newest, frame)) {
      throw new TuvaloError('bad_frame', `frame ${frame.sequence} has no reference, or its timestamp ${frame.timestamp} does not increase`);
    }
    this.#discountOwnPause(now);
    this.#newest = getCursorAfter(frame);
    this.#keyframes.observeFrame(now, frame);
    this.#bufferFrame(now, frame);
    if (this.#active) this.#sendFrame(now, this.#active, frame);
    this.tick(now);
  }

  /** Ends the match after the frames written so far. `handleFinish` follows once an origin confirms it. */
  endMatch() {
    if (!this.#ending) this.#sendEnd();
    this.#ending = true;
  }

  /** @param {number} now @param {number} id */
  handleOpen(now, id) {
    const { match, signed: grant } = this.#grant;
    this.#transport.send(id, {
      type: 'Publish', match, token: this.#handler.getToken(), grant, config: this.#config, client_time_us: now,
      starting: !this.#hasActivated,
    });
  }

  /** @param {number} now @param {number} id @param {Bytes} bytes */
  handleMessage(now, id, bytes) {
    const link = this.#findLink(id);
    if (!link) return;
    this.#discountOwnPause(now);
    link.heardAt = now;
    try {
      this.#receiveMessage(now, link, parseMessage(bytes));
    } catch (error) {
      this.#disconnectLink(now, link, error);
    }
    this.tick(now);
  }

  /** @param {number} now @param {number} id @param {unknown} error */
  handleClose(now, id, error) {
    const link = this.#findLink(id);
    if (!link) return;
    this.#disconnectLink(now, link, error);
    this.tick(now);
  }

  /** @param {number} now */
  tick(now) {
    if (this.#finished) return;
    this.#discountOwnPause(now);
    for (const link of this.#links) this.#maintainLink(now, link);
    const next = this.#chooseOrigin(now);
    if (next) this.#activateOrigin(now, next);
    const reason = this.#active?.status.save_error ?? '';
    if (this.#active && reason !== this.saveError) {
      this.saveError = reason;
      this.#handler.handleEvent('saveerror', { reason });
    }
    if (this.#keyframes.pollCommand(now)) this.#handler.handleEvent('keyframerequest', {});
  }

  getDeadline() {
    return Math.min(...this.#links.map((link) => link.getDeadline()));
  }

  /** @param {number} id */
  #findLink(id) {
    return this.#links.find((link) => link.connected && link.id === id);
  }

  /** @param {number} now @param {OriginLink} link @param {Message} message */
  #receiveMessage(now, link, message) {
    switch (message.type) {
      case 'Accept':
        Object.assign(link, { accepted: true, state: message.state ?? SourceState.HEALTHY, failureCount: 0, heartbeatAt: now });
        link.clock.addSample(message.client_time_us ?? 0, message.server_time_us ?? 0, now);
        break;
      case 'Heartbeat':
        link.state = message.state;
        break;
      case 'Pong':
        link.clock.addSample(message.client_time, message.server_time, now);
        if (message.client_time > this.#movedAt) link.recordPongDelay(now, now - message.client_time - link.clock.minRTT);
        break;
      case 'OriginStatus':
        link.status = message;
        break;
      case 'Saved':
        // An origin that was left may still acknowledge frames, but only the active one declares a gap.
        if (link === this.#active || message.first <= this.#savedThrough + 1) this.#recordSaved(message);
        break;
      case 'Error':
        this.#receiveError(now, link, new TuvaloError(message.code, message.message));
        break;
      default:
        if (link === this.#active) this.#receiveCommand(now, message);
    }
  }

  /** @param {number} now @param {OriginLink} link @param {TuvaloError} refusal */
  #receiveError(now, link, refusal) {
    this.#disconnectLink(now, link, refusal);
    if (refusal.code === 'unauthorized') this.#handler.requestToken();
    // The same stream would exceed the rate at any origin.
    else if (!refusal.isRetryable || refusal.code === 'rate_limited') this.#finish(refusal);
  }

  /** @param {number} now @param {Message} message */
  #receiveCommand(now, message) {
    if (message.type === 'KeyframeRequest') {
      this.#keyframes.addRequest(now, { epoch: message.epoch, sequence: message.sequence });
    } else if (message.type === 'Bitrate' && message.target_kbps !== this.targetKbps) {
      this.targetKbps = message.target_kbps;
      this.#handler.handleEvent('bitrate', { targetKbps: this.targetKbps });
    } else if (message.type === 'End') {
      this.#recordGapBefore(this.#newest.sequence + 1);
      const summary = `${this.#gapCount} of ${this.#newest.sequence} frames were not saved${this.saveError && `: ${this.saveError}`}`;
      this.#finish(this.#gapCount === 0 ? undefined : new TuvaloError('unsaved', summary));
    }
  }

  /** @param {Message} saved */
  #recordSaved(saved) {
    const first = Math.max(saved.first, this.#savedThrough + 1);
    if (saved.epoch !== this.#newest.epoch || saved.last < first || saved.last > this.#newest.sequence) return;
    this.#recordGapBefore(first);
    this.#savedThrough = saved.last;
    this.#handler.handleEvent('saved', { first, last: saved.last });
  }

  /** @param {number} sequence */
  #recordGapBefore(sequence) {
    const first = this.#savedThrough + 1;
    if (first >= sequence) return;
    this.#gapCount += sequence - first;
    this.#handler.handleEvent('gap', { first, last: sequence - 1 });
  }

  /** @param {number} now @param {Frame} frame */
  #bufferFrame(now, frame) {
    this.#frames.push(frame);
    this.#bufferedBytes += frame.payload.length;
    while (this.#frames.length > 0) {
      const [oldest] = this.#frames;
      const maxAge = oldest.sequence <= this.#savedThrough ? MAX_FRAME_AGE : MAX_BUFFERED_DURATION;
      if (now - oldest.capture_time <= maxAge && this.#bufferedBytes <= MAX_BUFFERED_BYTES) return;
      this.#bufferedBytes -= oldest.payload.length;
      this.#frames.shift();
    }
  }

  /** An overdue heartbeat means that this thread was not running, and the origins' messages are unread. @param {number} now */
  #discountOwnPause(now) {
    for (const link of this.#links) {
      if (link.accepted && now > link.heartbeatAt + HEARTBEAT_INTERVAL) link.heardAt = now;
    }
  }

  /** @param {number} now @param {OriginLink} link */
  #maintainLink(now, link) {
    if (link.connected && now >= link.heardAt + CONNECTION_TIMEOUT) {
      this.#disconnectLink(now, link, `no message for ${CONNECTION_TIMEOUT / SECOND} s`);
    }
    if (!link.connected && now >= link.dialAt) {
      Object.assign(link, { connected: true, id: this.#transport.dial(link.endpoint), dialAt: now, heardAt: now });
    }
    if (link.state === SourceState.STARVED) link.recoveredAt = now + RECOVERY_PERIOD;
    if (link.accepted && now >= link.heartbeatAt) {
      link.heartbeatAt = now + PUBLISHER_HEARTBEAT_INTERVAL;
      this.#transport.send(link.id, { type: 'Heartbeat', state: SourceState.HEALTHY, ...this.#newest });
    }
    if (link.accepted && now >= link.pingAt) {
      link.pingInterval = Math.min(Math.max(2 * link.pingInterval, FIRST_PING_INTERVAL), MAX_PING_INTERVAL);
      if (now < this.#nextMoveAt) link.pingInterval = FIRST_PING_INTERVAL;
      link.pingAt = now + link.pingInterval;
      this.#transport.send(link.id, { type: 'Ping', client_time: now });
    }
  }

  /** @param {number} now @param {OriginLink} link @param {unknown} error */
  #disconnectLink(now, link, error) {
    this.#transport.close(link.id);
    Object.assign(link, new OriginConnection());
    link.lastError = `${link.endpoint.node}: ${toTuvaloError(error).message}`;
    const factor = toTuvaloError(error).code === 'overloaded' ? OVERLOAD_BACKOFF_FACTOR : 1;
    link.dialAt = now + getBackoff(factor * INITIAL_BACKOFF, factor * MAX_BACKOFF, link.failureCount++);
    if (link === this.#active) this.#active = undefined;
  }

  /** Returns the origin to move to, if any. @param {number} now */
  #chooseOrigin(now) {
    for (const link of this.#links) {
      if (link.connected && !link.accepted && !link.lastError && now < link.dialAt + PREFERENCE_TIMEOUT) break;
      const isStandby = link !== this.#active && link.accepted && now < link.heardAt + STANDBY_SILENCE_TIMEOUT;
      if (isStandby && this.#isBetterThanActive(now, link)) return link;
    }
    return undefined;
  }

  /** @param {number} now @param {OriginLink} standby */
  #isBetterThanActive(now, standby) {
    const active = this.#active;
    if (!active || (active.state === SourceState.DRAINING && standby.state !== SourceState.DRAINING)) return true;
    const isBackingOff = now < this.#nextMoveAt;
    if (isBackingOff && !canBypassBackoff(now, active, standby)) return false;
    if (now >= active.heardAt + (isBackingOff ? BACKOFF_OUTAGE_TIMEOUT : ACTIVE_SILENCE_TIMEOUT) + active.clock.minRTT) return true;
    if (standby.state === SourceState.DRAINING) return false;
    const { roots_starved: rootsStarved, roots_newest: rootsNewest = EMPTY_CURSOR } = standby.status;
    const missingFrame = rootsStarved && this.#frames.find((frame) => compareFrameIDs(frame, rootsNewest) > 0);
    if (missingFrame && missingFrame.capture_time < now - (isBackingOff ? BACKOFF_OUTAGE_TIMEOUT : ROOT_LAG_LIMIT)) {
      // If the last move did not bring the roots up to date, another is unlikely to.
      return !isBackingOff || missingFrame.capture_time >= this.#movedAt;
    }
    if (isBackingOff) return false;
    // Saving matters less than live delivery, so the frames stay with the only origin that relays reach.
    return active.state === SourceState.STARVED && standby.state === SourceState.HEALTHY && now >= standby.recoveredAt &&
      (standby.status.has_roots || !active.status.has_roots);
  }

  /** @param {number} now @param {OriginLink} link */
  #activateOrigin(now, link) {
    if (this.#active) {
      if (now >= this.#nextMoveAt + STABLE_PERIOD) this.#moveCount = 0;
      this.#nextMoveAt = now + getBackoff(INITIAL_MOVE_BACKOFF, MAX_MOVE_BACKOFF, this.#moveCount++);
      this.#transport.send(this.#active.id, { type: 'Pause' });
      // The origin that was left must speak again before it can be chosen.
      this.#active.heardAt = Math.min(this.#active.heardAt, now - STANDBY_SILENCE_TIMEOUT);
    }
    this.#active = link;
    this.#hasActivated = true;
    this.#movedAt = now;
    for (const origin of this.#links) {
      Object.assign(origin, { timelyPongCount: 0, hasCaughtUp: false, pingAt: Math.min(origin.pingAt, now + FIRST_PING_INTERVAL) });
    }
    link.heardAt = now;
    this.#transport.send(link.id, {
      type: 'Activate', saved_through: this.#savedThrough, target_kbps: this.targetKbps, has_keyframe_budget: true,
    });
    for (const frame of this.#frames) this.#sendFrame(now, link, frame);
    if (this.#ending) this.#sendEnd();
    this.#handler.handleEvent('origin', { node: link.endpoint.node });
  }

  /** @param {number} now @param {OriginLink} link @param {Frame} frame */
  #sendFrame(now, link, frame) {
    for (const chunk of splitFrame({ ...frame, capture_time: link.clock.toServer(now, frame.capture_time) })) {
      this.#transport.send(link.id, chunk);
    }
    link.heartbeatAt = now + PUBLISHER_HEARTBEAT_INTERVAL;
  }

  #sendEnd() {
    const { epoch, sequence } = this.#newest;
    if (this.#active) this.#transport.send(this.#active.id, { type: 'End', last: { epoch, sequence } });
  }

  /** @param {TuvaloError} [error] */
  #finish(error) {
    for (const link of this.#links.splice(0)) {
      if (link.connected) this.#transport.close(link.id);
    }
    this.#finished = true;
    this.#active = undefined;
    this.#handler.handleFinish(error);
  }
}

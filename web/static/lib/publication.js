// The encoder's side of the protocol as a pure state machine. It behaves like
// internal/session/publication, as the session tests in web/ check.

import { FrameNumbering } from './frame-numbering.js';
import { FrameSender } from './frame-sender.js';
import { KeyframeLimiter } from './keyframe-limiter.js';
import { ACTIVE_SILENCE_TIMEOUT, chooseOrigin, isUnreachable, needsOriginWithCapacity, replaceLossyStandbys, updateSlowOrigins } from './origin-choice.js';
import { CONNECTION_TIMEOUT, OriginLink, PUBLISHER_HEARTBEAT_INTERVAL, updateOriginLinks } from './origin-link.js';
import { PathTest } from './path-test.js';
import { MAX_FRAME_AGE, MILLISECOND, SECOND, SourceState, TuvaloError, parseMessage, toTuvaloError } from './protocol.js';
import { ResendBuffer } from './resend-buffer.js';
import { SaveStatus, createUnsavedError } from './save-status.js';
import { StallDetector } from './stall.js';

/**
 * @import {Transport} from './driver.js'
 * @import {Bytes, Endpoint, Frame, Grant, Message, StreamConfig} from './protocol.js'
 *
 * @typedef {object} PublicationHandler Its methods must not call the publication.
 * @property {() => string} getToken
 * @property {() => void} requestToken Asks for a fresh token.
 * @property {(unreachable: string[]) => void} requestOrigins Asks for the origins' current addresses, for `setOrigins`.
 * @property {(type: 'origin' | 'keyframerequest' | 'bitrate' | 'saved' | 'gap' | 'saveerror' | 'connectionerror',
 *   detail: object) => void} handleEvent
 * @property {(error?: TuvaloError) => void} handleFinish The last call. It has no error if the match ended with every frame saved.
 */

/** With a round trip, it replaces CONNECTION_TIMEOUT while frames wait. Each failure adds TIMEOUT_INCREMENT. */
const OUTAGE_TIMEOUT = MAX_FRAME_AGE;
const TIMEOUT_INCREMENT = 100 * MILLISECOND;
const TIMEOUT_REASON = 'no response';
/** Separates two requests for the origins' addresses. */
const LOOKUP_INTERVAL = 5 * SECOND;
/** How long a standby that was starved must be healthy to replace a starved origin. */
const RECOVERY_PERIOD = 3 * SECOND;

/** Publishes one epoch of a match. It implements Machine. */
export class Publication {
  /** Why the active origin saves nothing, or "". */
  saveError = '';
  targetKbps;

  #grant;
  #config;
  #handler;
  #links;
  /** @type {OriginLink | undefined} */
  #active;
  #numbering;
  /** Of the latest activation. @type {FrameSender | undefined} */
  #sender;
  #buffer = new ResendBuffer();
  #localStall = new StallDetector();
  #pathTest = new PathTest(this.#buffer, this.#localStall);
  #savedThrough = 0;
  #saveStatus = new SaveStatus();
  /** The sequence up to which the active origin needs no frame. */
  #takenThrough = 0;
  #gapCount = 0;
  #keyframes;
  #deadline = 0;
  #lookupAt = 0;
  /** When an origin last acknowledged bytes or had every frame. */
  #reachedAt = 0;
  #hasConnectionError = false;
  #hasSentEnd = false;
  #ending = false;
  #finished = false;

  /** @param {Grant} grant @param {Omit<StreamConfig, 'epoch'>} config @param {Transport} transport @param {PublicationHandler} handler */
  constructor(grant, config, transport, handler) {
    this.targetKbps = config.bitrate_kbps ?? 0;
    this.#grant = grant;
    this.#config = { ...config, epoch: grant.epoch };
    this.#handler = handler;
    this.#keyframes = new KeyframeLimiter(config);
    this.#links = grant.origins.map((endpoint) => new OriginLink(endpoint, transport));
    this.#numbering = new FrameNumbering(grant, this.#config);
  }

  /** The bytes of video that wait for an uplink that is too slow. */
  get backlogSize() {
    return (this.#active && this.#sender?.getBacklogSize()) ?? 0;
  }

  /** The frames of all tracks. */
  get frameCount() {
    return this.#numbering.newest.sequence;
  }

  /** Why the connection to some origin is down, or "". */
  get lastError() {
    return this.#links.find((link) => link.lastError)?.lastError ?? '';
  }

  /**
   * Numbers and sends a frame, whose timestamp counts from the start of the epoch. A refused frame changes nothing.
   * @param {number} now @param {Pick<Frame, 'kind' | 'timestamp' | 'capture_time' | 'payload'>} input
   */
  writeFrame(now, input) {
    this.#appendFrames(now, () => this.#numbering.numberFrame(now, input));
    this.tick(now);
  }

  /** Does the same for a timed event. @param {number} now @param {string} key @param {string} data @param {number} time */
  writeEvent(now, key, data, time) {
    this.#appendFrames(now, () => this.#numbering.numberEvent(now, key, data, time));
    this.tick(now);
  }

  /** @param {number} now @param {() => Frame[]} createFrames */
  #appendFrames(now, createFrames) {
    if (this.#ending || this.#finished) throw new TuvaloError('match_ended', `frame ${this.frameCount + 1} was written after the end of the match`);
    this.#updateReachedTime(now);
    for (const frame of createFrames()) {
      this.#keyframes.observeFrame(now, frame);
      this.#buffer.append(frame);
      this.#buffer.trim(now, Math.min(this.#savedThrough, this.#active?.acceptsBackfill ? this.#takenThrough : Infinity));
    }
  }

  /** Ends the match after the frames written so far. `handleFinish` follows once an origin confirms it. @param {number} now */
  endMatch(now) {
    if (!this.#ending && !this.#finished) this.#appendFrames(now, () => this.#numbering.repeatFinalEvents(now));
    this.#ending = true;
    this.tick(now);
  }

  /** @param {number} now @param {{origins: Endpoint[], grant_id?: string}} list */
  setOrigins(now, { origins, grant_id: grantId }) {
    if (!this.#finished) this.#links = updateOriginLinks(this.#links, origins, Boolean(grantId) && grantId === this.#grant.id);
    this.tick(now);
  }

  /** @param {number} now @param {number} id */
  handleOpen(now, id) {
    const link = this.#findLink(id);
    if (!link) return;
    const { match, signed: grant } = this.#grant;
    link.lastReceivedAt = now;
    link.send({
      type: 'Publish', match, token: this.#handler.getToken(), grant, config: this.#config, client_time_us: now,
      starting: !this.#sender, backfill: true,
    });
  }

  /** @param {number} now @param {number} id @param {Bytes} bytes */
  handleMessage(now, id, bytes) {
    const link = this.#findLink(id);
    if (!link) return;
    link.lastReceivedAt = now;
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
    this.#localStall.observe(now, this.#deadline);
    // The active link is first, because its loss shortens the others' timeouts.
    if (this.#active) this.#maintainLink(now, this.#active);
    for (const link of this.#links) this.#maintainLink(now, link);
    if (this.#active) updateSlowOrigins(now, this.#links, this.#active, this.#buffer.getFrameAfter(this.#savedThrough));
    const next = chooseOrigin(now, this.#links, this.#pathTest, this.#describeActive());
    if (next) this.#activateOrigin(now, next);
    if (this.#active) replaceLossyStandbys(now, this.#links, this.#active);
    if (this.#active && needsOriginWithCapacity(this.#links, this.#active)) this.#requestOrigins(now);
    if (this.#active && this.#sender) this.#sendFrames(now, this.#active, this.#sender);
    if (this.#active && this.#saveStatus.updateReason(this.#active.status.save_error ?? '', this.#savedThrough, this.frameCount)) {
      this.saveError = this.#saveStatus.reason;
      this.#handler.handleEvent('saveerror', { reason: this.saveError });
    }
    this.#reportConnectionError(now);
    if (!this.#ending) this.#keyframes.detectPause(now);
    if (this.#keyframes.pollCommand(now)) this.#handler.handleEvent('keyframerequest', {});
    this.#deadline = Math.min(...this.#links.map((link) => this.#findDeadline(link)));
  }

  getDeadline() {
    return this.#deadline;
  }

  /** @param {number} id */
  #findLink(id) {
    return this.#links.find((link) => link.connected && link.id === id);
  }

  /** @param {number} now @param {OriginLink} link @param {Message} message */
  #receiveMessage(now, link, message) {
    switch (message.type) {
      case 'Accept':
        Object.assign(link, { accepted: true, state: message.state ?? SourceState.HEALTHY, failureCount: 0, lastError: '', heartbeatAt: now });
        link.clock.addSample(message.client_time_us ?? 0, message.server_time_us ?? 0, now);
        link.roundTrip = link.clock.minRTT;
        link.takesPadding = Boolean(message.takes_padding);
        break;
      case 'Heartbeat':
        link.state = message.state;
        break;
      case 'Pong':
        link.clock.addSample(message.client_time, message.server_time, now);
        link.answeredAt = message.client_time;
        break;
      case 'OriginStatus':
        Object.assign(link, { status: message, statusAt: now });
        break;
      case 'Receipt':
        this.#receiveReceipt(now, link, message);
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

  /** @param {number} now @param {OriginLink} link @param {Message} receipt */
  #receiveReceipt(now, link, receipt) {
    const previousByteCount = link.receipt.byte_count;
    if (receipt.byte_count < previousByteCount || receipt.byte_count > link.sentBytes) {
      throw new Error(`the receipt has byte_count ${receipt.byte_count}; expected ${previousByteCount} to ${link.sentBytes}`);
    }
    if (receipt.activation_count !== link.activationCount) receipt.missing_first = 0;
    if (link === this.#active && receipt.missing_first > 0) this.#takenThrough = receipt.missing_first - 1;
    Object.assign(link, { receipt, acceptsBackfill: true });
    if (receipt.byte_count === previousByteCount) return;
    link.progressAt = now;
    if (link !== this.#active) return;
    this.#reachedAt = now;
    this.#sender?.recordProgress(now, previousByteCount);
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
      this.#recordGapBefore(this.frameCount + 1);
      const count = this.#numbering.waitingEventCount;
      this.#finish(count > 0 ? createUnsavedError(count, count, 'events require a keyframe') : createUnsavedError(this.#gapCount, this.frameCount, this.saveError));
    }
  }

  /** @param {Message} saved */
  #recordSaved(saved) {
    const first = Math.max(saved.first, this.#savedThrough + 1);
    if (saved.epoch !== this.#grant.epoch || saved.last < first || saved.last > this.frameCount) return;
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

  /** @param {number} now */
  #updateReachedTime(now) {
    if (!this.#sender || (this.#active && Math.max(this.#sender.receivedThrough, this.#savedThrough) === this.frameCount)) {
      this.#reachedAt = now;
    }
  }

  /** @param {number} now */
  #reportConnectionError(now) {
    this.#updateReachedTime(now);
    const timeoutAt = this.#reachedAt + MAX_FRAME_AGE;
    if (this.#hasConnectionError ? now >= timeoutAt : now < this.#localStall.extendDeadline(timeoutAt)) return;
    this.#hasConnectionError = !this.#hasConnectionError;
    this.#handler.handleEvent('connectionerror', { reason: this.#hasConnectionError ? this.lastError || TIMEOUT_REASON : '' });
  }

  /** @param {number} now @param {OriginLink} link */
  #maintainLink(now, link) {
    if (link.connected && now >= this.#getExpiryTime(link)) {
      this.#disconnectLink(now, link, TIMEOUT_REASON);
      link.dialAt = now; // the timeout was the backoff
    }
    if (!link.connected && now >= link.dialAt) link.openConnection(now);
    if (isUnreachable(now, link, this.#active, this.#localStall)) this.#requestOrigins(now);
    if (link.state === SourceState.STARVED) link.recoveredAt = now + RECOVERY_PERIOD;
    if (link.accepted && now >= link.heartbeatAt) {
      link.heartbeatAt = now + PUBLISHER_HEARTBEAT_INTERVAL;
      link.send({ type: 'Heartbeat', state: SourceState.HEALTHY, epoch: this.#grant.epoch, sequence: this.#sender?.receivedThrough ?? 0 });
    }
    if (link.accepted && now >= this.#getPingTime(link)) link.sendPing(now);
  }

  /** @param {OriginLink} link */
  #getExpiryTime(link) {
    const since = Math.min(link.lastReceivedAt, link.awaitsReceipt ? link.progressAt : Infinity);
    const isStandby = this.#active && this.#active !== link;
    const timeout = isStandby ? Infinity : OUTAGE_TIMEOUT + link.roundTrip + link.failureCount * TIMEOUT_INCREMENT;
    return this.#localStall.extendDeadline(since + Math.min(timeout, CONNECTION_TIMEOUT));
  }

  /** Returns the time of the next clock sample, or of an earlier probe of a standby. @param {OriginLink} link */
  #getPingTime(link) {
    const probeTime = this.#describeActive()?.probeTime ?? Infinity;
    return Math.min(link.pingedAt + link.pingInterval, link !== this.#active && link.pingedAt < probeTime ? probeTime : Infinity);
  }

  /** Omits the timers for which frames and heartbeats provide enough calls. @param {OriginLink} link */
  #findDeadline(link) {
    if (link.accepted) return Math.min(this.#getExpiryTime(link), link.heartbeatAt, this.#getPingTime(link));
    return link.connected ? this.#getExpiryTime(link) : link.dialAt;
  }

  #describeActive() {
    const [link, sender] = [this.#active, this.#sender];
    if (!link || !sender) return undefined;
    const silentSince = Math.max(link.lastReceivedAt, sender.activatedAt + link.clock.minRTT);
    return { link, sender, epoch: this.#grant.epoch, probeTime: this.#localStall.extendDeadline(silentSince) + ACTIVE_SILENCE_TIMEOUT };
  }

  /** @param {number} now @param {OriginLink} link @param {unknown} error */
  #disconnectLink(now, link, error) {
    link.failConnection(now, toTuvaloError(error));
    if (link.failureCount > 1) this.#requestOrigins(now);
    if (link === this.#active) this.#active = undefined;
  }

  /** @param {number} now */
  #requestOrigins(now) {
    if (now < this.#lookupAt) return;
    this.#lookupAt = now + LOOKUP_INTERVAL;
    const unreachable = this.#links.filter((link) => isUnreachable(now, link, this.#active, this.#localStall));
    this.#handler.requestOrigins(unreachable.map((link) => link.endpoint.node));
  }

  /** @param {number} now @param {OriginLink} link */
  #activateOrigin(now, link) {
    if (this.#active) {
      this.#active.send({ type: 'Pause' });
      Object.assign(this.#active, { leftAt: now, successorStatus: link.status });
    }
    this.#active = link;
    this.#sender = new FrameSender(now, link, this.#buffer, this.#sender?.receivedThrough ?? 0);
    link.activationCount++;
    link.receipt.missing_first = 0;
    this.#hasSentEnd = false;
    this.#takenThrough = this.#savedThrough;
    const progress = { saved_through: this.#savedThrough, sent_through: this.frameCount || undefined };
    link.send({ type: 'Activate', ...progress, target_kbps: this.targetKbps, has_keyframe_budget: true });
    this.#handler.handleEvent('origin', { node: link.endpoint.node });
  }

  /** End follows the last live frame, and the origin waits for the backfill. @param {number} now @param {OriginLink} link @param {FrameSender} sender */
  #sendFrames(now, link, sender) {
    const numbering = this.#numbering;
    if (sender.sendFrames(now, numbering.newestKeyframe, numbering.finalRepeat)) this.#keyframes.addRequest(now, numbering.newest);
    if (sender.needsRepeats && !this.#ending) this.#appendFrames(now, () => numbering.repeatSkippedEvents(now));
    if (!this.#ending || this.#hasSentEnd || sender.hasWaitingFrames) return;
    this.#hasSentEnd = true;
    link.send({ type: 'End', last: this.#numbering.newest });
  }

  /** @param {TuvaloError} [error] */
  #finish(error) {
    for (const link of this.#links.splice(0)) {
      if (link.connected) link.transport.close(link.id);
    }
    this.#finished = true;
    this.#deadline = Infinity;
    this.#active = undefined;
    this.#handler.handleFinish(error);
  }
}

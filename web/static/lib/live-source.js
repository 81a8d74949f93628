import { CoordinatorClient, TokenRefresher, getMatchPath, hasScope, isUndelayed } from './api.js';
import { readClock } from './clock.js';
import { Driver } from './driver.js';
import { SimulatedLink } from './link.js';
import { LivePlayout } from './live-playout.js';
import { MAX_PICTURE_GAP } from './playback-monitor.js';
import { FrameAssembler, FrameKind, MAX_FRAME_AGE, SECOND, isVideo, toTuvaloError } from './protocol.js';
import { RecordingClient } from './recording.js';
import { Subscription } from './subscription.js';
import { parseEvent } from './timed-event.js';

/**
 * @import {Chunk, Endpoint, FrameHeader, Message, StreamConfig, TuvaloError} from './protocol.js'
 * @import {Controls, SourceOptions, SourceOutput, SourceStatus} from './player-types.js'
 */

/** A relay ignores some keyframe requests, so a decoder that still needs one asks again. */
const KEYFRAME_REQUEST_INTERVAL = SECOND;
/** A failover that is faster than this is not shown to the viewer. */
const RECONNECTING_DELAY = SECOND;
/** A link that is too slow also loses its connections. This covers the longest backoff of a dial, and its handshake. */
const TOO_SLOW_HOLD_TIME = 5 * SECOND;
/** Bounds the time for which a viewer's own relay delays its next request to the configured servers. */
const RELAY_TICKET_TIMEOUT_MS = 2000;

/** Receives and decodes a live match. It implements Source, and runs until its worker ends. */
export class LiveSource {
  #options;
  #output;
  #coordinators;
  #tokens;
  #playout;
  #subscription;
  #link = new SimulatedLink();
  #driver = new Driver((size, callback, isOpen) => this.#link.deliver(size, callback, isOpen));
  #assembler = new FrameAssembler();
  /** Chunks that wait for the decoder. The relay bounds them, because they are not acknowledged. */
  #decodeQueue = Promise.resolve();
  /** @type {StreamConfig | undefined} */
  #config;
  #relay = '';
  #relayURL = '';
  /** @type {string[]} */
  #relayURLs = [];
  #connectionCount = 0;
  #paused = false;
  #isFetchingTicket = false;
  #isTokenNew = false;
  #ticketError = '';
  #matchDelayMs = 0;
  /** True from the loss of `undelayed` until the delayed stream has reached the cursor. */
  #awaitsRelease = false;
  /** Why the match has no video, until the next chunk. @type {'not_found' | 'scheduled' | 'interrupted' | undefined} */
  #waitState;
  /** @type {string | undefined} */
  #matchState;
  #isRecorded = true;
  /** The relay's newest frame in its latest Heartbeat, and when that last changed or a chunk arrived. */
  #progress = { epoch: 0, sequence: 0, time: readClock() };
  /** The relay's heartbeats show that the match has had no new frame for MAX_PICTURE_GAP. */
  #isMatchStalled = false;
  #pictureAt = -Infinity;
  /** When the level was last `too_slow`, unless a connection has had another level since. */
  #tooSlowAt = -Infinity;
  #startedAt = readClock();
  #nextKeyframeRequestAt = 0;

  /** @param {SourceOptions} options @param {SourceOutput} output */
  constructor(options, output) {
    this.#options = options;
    this.#output = output;
    this.#coordinators = new CoordinatorClient(options.coordinators);
    this.#tokens = new TokenRefresher(output.fetchToken, (previousToken) => this.#followToken(previousToken));
    this.#playout = new LivePlayout(output, {
      handlePicture: (picture, header) => this.#handlePicture(picture, header),
      requestKeyframe: () => this.#requestKeyframe(),
    });
    this.#subscription = new Subscription(this.#driver, {
      getToken: () => this.#tokens.token,
      handleConnect: ({ node, url }) => {
        this.#ticketError = '';
        this.#relay = node;
        this.#relayURL = url;
        this.#connectionCount++;
      },
      handleChunk: (chunk, markConsumed) => this.#handleChunk(chunk, markConsumed),
      handleControl: (message) => this.#handleControl(message),
      requestTicket: () => this.#fetchTicket(),
      handleFinish: (error) => this.#finish(error),
    }, { ...options, audio: true, events: true, acceptsReordering: true });
    this.#driver.start(this.#subscription);
    this.#joinMatch();
  }

  /** @param {Controls} controls */
  setControls(controls) {
    const { paused, linkKbps } = controls;
    this.#playout.setControls(controls);
    if (this.#paused && !paused) this.#startedAt = readClock();
    this.#paused = paused;
    this.#link.rateKbps = linkKbps;
    this.#driver.run((now) => this.#subscription.setPaused(now, paused));
  }

  renewToken() {
    return this.#tokens.refreshFromNewSource();
  }

  /** A relay reads a token only when a connection opens. @param {string} previousToken */
  #followToken(previousToken) {
    if (this.#getSpectatorDelayMs() !== this.#getSpectatorDelayMs(previousToken)) {
      this.#awaitsRelease = this.#getSpectatorDelayMs() > 0;
      this.#playout.restartClock();
    }
    this.#driver.run((now) => this.#subscription.resubscribe(now));
  }

  /** @returns {SourceStatus} */
  getStatus() {
    return {
      state: this.#getState(readClock()),
      detail: this.#subscription.isConnected ? '' : this.#ticketError || this.#subscription.lastError,
      relay: this.#relay, relayURLs: this.#relayURLs, level: this.#subscription.level, connectionCount: this.#connectionCount,
      codec: this.#config?.codec ?? '', decoderErrorCount: this.#playout.videoDecoder.errorCount, matchState: this.#matchState,
      audio: this.#playout.audioDecoder.status, isDelayed: this.#matchDelayMs > 0, spectatorDelayMs: this.#getSpectatorDelayMs(),
      hasReplay: this.#isRecorded && hasScope(this.#tokens.token, 'replay'),
    };
  }

  /** @param {number} now */
  #getState(now) {
    if (this.#paused) return 'paused';
    if (this.#waitState === 'not_found') return 'not_found';
    if (this.#subscription.isFull && now - this.#pictureAt > RECONNECTING_DELAY) return 'full';
    if (this.#isLinkTooSlow(now)) return 'too_slow';
    if (!this.#subscription.isConnected && now - this.#pictureAt > RECONNECTING_DELAY) {
      if (this.#connectionCount > 0) return 'reconnecting';
      return (this.#ticketError || this.#subscription.lastError) && now - this.#startedAt > MAX_PICTURE_GAP ? 'unreachable' : 'connecting';
    }
    if (this.#waitState) return this.#waitState;
    if (now - this.#pictureAt < MAX_PICTURE_GAP) return 'playing';
    if (now - this.#startedAt < MAX_PICTURE_GAP) return 'connecting';
    return this.#getSpectatorDelayMs() > 0 && (this.#pictureAt === -Infinity || this.#awaitsRelease) ? 'delayed' : 'waiting';
  }

  #getSpectatorDelayMs(token = this.#tokens.token) {
    return isUndelayed(token) ? 0 : this.#matchDelayMs;
  }

  /** @param {number} now */
  #isLinkTooSlow(now) {
    if (this.#subscription.level === 'too_slow') this.#tooSlowAt = now;
    else if (this.#subscription.isConnected) this.#tooSlowAt = -Infinity;
    // Only pictures end that level, and a match that is stalled or has a wait state has none.
    return !this.#waitState && !this.#isMatchStalled && now - this.#tooSlowAt < TOO_SLOW_HOLD_TIME;
  }

  /** @param {'not_found' | 'scheduled' | 'interrupted' | undefined} state */
  #setWaitState(state) {
    if (state !== this.#waitState) this.#startedAt = readClock();
    this.#waitState = state;
  }

  /** A paused viewer opens no connection, so it asks for its ticket over HTTP. */
  async #joinMatch() {
    const { match, site } = this.#options;
    try {
      getMatchPath(match); // throws for an invalid ID
      await this.#tokens.refresh();
      this.#isTokenNew = true;
    } catch (error) {
      this.#handleTicketError(toTuvaloError(error));
      return;
    }
    if (this.#paused) this.#fetchTicket();
    else this.#driver.run((now) => this.#subscription.join(now, this.#coordinators.takePreferredURL(), match, site));
  }

  async #fetchTicket() {
    if (this.#isFetchingTicket) return;
    this.#isFetchingTicket = true;
    try {
      const { match, site, waits } = this.#options;
      const path = `${getMatchPath(match)}/watch?wait=${waits}${site ? `&${new URLSearchParams({ site })}` : ''}`;
      const postRequest = (/** @type {string} */ token) => this.#postTicketRequest(path, token);
      // The first request follows the join, whose token is still new.
      const ticket = await (this.#isTokenNew ? postRequest(this.#tokens.token) : this.#tokens.sendWithToken(postRequest));
      this.#recordTicket(ticket);
      this.#driver.run((now) => this.#subscription.setTicket(now, ticket));
    } catch (error) {
      if (!this.#subscription.isConnected) this.#handleTicketError(toTuvaloError(error));
    }
    this.#isFetchingTicket = this.#isTokenNew = false;
  }

  /** The relay of a working connection can issue a ticket without coordinators. @param {string} path @param {string} token */
  async #postTicketRequest(path, token) {
    try {
      return await this.#coordinators.fetchJSON('POST', path, token);
    } catch (error) {
      if (toTuvaloError(error).code !== 'unavailable' || !this.#subscription.isConnected) throw error;
      const relay = new CoordinatorClient([this.#relayURL.replace(/^ws/, 'http').replace(/\/v1\/subscribe$/, '')], 'relay');
      return relay.fetchJSON('POST', path, token, AbortSignal.timeout(RELAY_TICKET_TIMEOUT_MS)).catch(() => Promise.reject(error));
    }
  }

  /** @param {Record<string, any>} ticket */
  #recordTicket(ticket) {
    this.#ticketError = '';
    this.#isTokenNew = false;
    this.#setWaitState(ticket.state);
    this.#matchDelayMs = ticket.delay_ms ?? 0;
    this.#isRecorded = !ticket.unrecorded;
    this.#relayURLs = ticket.relays.map((/** @type {Endpoint} */ { url }) => url);
  }

  /** @param {TuvaloError} error */
  #handleTicketError(error) {
    const isNotFound = error.code === 'unknown_match' && this.#options.waits;
    if (!isNotFound && !error.isRetryable) {
      this.#finish(error);
      return;
    }
    if (isNotFound) this.#setWaitState('not_found');
    this.#ticketError = isNotFound ? '' : error.message;
    this.#driver.run((now) => this.#subscription.setTicketError(now, error.code));
  }

  /** @param {Chunk} chunk @param {(now: number) => void} markConsumed */
  #handleChunk(chunk, markConsumed) {
    const config = this.#config;
    if (config?.epoch !== chunk.epoch) throw new Error(`chunk of epoch ${chunk.epoch} precedes its StreamConfig`);
    const frame = this.#assembler.addChunk(chunk);
    this.#setWaitState(undefined);
    this.#progress.time = readClock();
    this.#isMatchStalled = false;
    this.#output.countBytes(chunk.data.length);
    if (frame && !isVideo(frame.kind)) {
      markConsumed(readClock());
      if (frame.kind === FrameKind.EVENT) this.#output.addEvents([parseEvent(frame)]);
      else this.#playout.addAudioFrame(readClock(), frame, config);
      return;
    }
    this.#awaitsRelease = false;
    const queueFrame = frame && this.#playout.scheduleVideoFrame(readClock(), frame, config, this.#subscription.level !== 'full');
    this.#decodeQueue = this.#decodeQueue.then(async () => {
      await this.#output.waitForPage();
      await this.#playout.videoDecoder.waitForCapacity();
      markConsumed(readClock());
      this.#driver.run((tickAt) => this.#subscription.tick(tickAt));
      queueFrame?.();
    }).catch((error) => this.#output.finish(toTuvaloError(error)));
  }

  #requestKeyframe() {
    if (readClock() < this.#nextKeyframeRequestAt) return;
    this.#nextKeyframeRequestAt = readClock() + KEYFRAME_REQUEST_INTERVAL;
    this.#subscription.requestKeyframe();
  }

  /** @param {Message} message */
  #handleControl({ type, ...fields }) {
    if (type === 'JoinAnswer') this.#recordTicket(fields.ticket);
    if (type === 'Heartbeat') this.#recordNewestFrame(fields.epoch, fields.sequence);
    if (type === 'StreamConfig') this.#config = /** @type {StreamConfig} */ (fields);
    if (type === 'End' && fields.interrupted && this.#options.waits) this.#setWaitState('interrupted');
  }

  /** @param {number} epoch @param {number} sequence */
  #recordNewestFrame(epoch, sequence) {
    if (epoch !== this.#progress.epoch || sequence !== this.#progress.sequence) this.#progress = { epoch, sequence, time: readClock() };
    this.#isMatchStalled = readClock() - this.#progress.time > MAX_PICTURE_GAP;
  }

  /** @param {VideoFrame} picture @param {FrameHeader} header */
  #handlePicture(picture, header) {
    const now = readClock();
    if (now - header.capture_time < MAX_FRAME_AGE) this.#pictureAt = now;
    this.#output.presentPicture(picture, header, this.#playout.maxPictureWaitMs);
  }

  /** @param {TuvaloError} [error] */
  async #finish(error) {
    this.#driver.stop();
    await this.#decodeQueue;
    await this.#playout.drain();
    const failure = error?.code === 'match_ended' ? undefined : error;
    // A match that ends while it plays cannot have been deleted, so its audience sends coordinators nothing.
    const wasPlaying = this.#config && !this.#waitState;
    if (failure ? failure.code === 'unknown_match' : !wasPlaying) await this.#fetchOutcome();
    this.#output.finish(failure);
  }

  /** Finds out why the match has no video, and whether it has a recording. */
  async #fetchOutcome() {
    const { coordinators, match, site } = this.#options;
    const info = await this.#coordinators.fetchMatchInfo(match, this.#tokens.token);
    this.#matchState = info?.state;
    this.#isRecorded &&= !info?.unrecorded && info?.state !== 'deleted';
    if (info?.state !== 'ended' || info.duration_us || !this.getStatus().hasReplay) return;
    // The duration is absent for a match without a frame, but also shortly after any end.
    const recording = new RecordingClient(coordinators, match, async () => this.#tokens.token, site);
    this.#isRecorded = await recording.fetchIndex({}).then(({ complete, segments }) => !complete || segments.length > 0, () => true);
  }
}

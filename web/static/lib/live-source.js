import { CoordinatorClient, TokenRefresher, getMatchPath } from './api.js';
import { readClock } from './clock.js';
import { FrameDecoder } from './decoder.js';
import { Driver, getBackoff, sleep } from './driver.js';
import { SimulatedLink } from './link.js';
import { FramePacer } from './pacer.js';
import { MAX_PICTURE_GAP } from './playback-monitor.js';
import { FrameAssembler, MAX_FRAME_AGE, MILLISECOND, SECOND, toTuvaloError } from './protocol.js';
import { Subscription } from './subscription.js';

/**
 * @import {Chunk, Endpoint, Frame, FrameHeader, Message, StreamConfig, TuvaloError} from './protocol.js'
 * @import {Controls, SourceOptions, SourceOutput, SourceStatus} from './player-types.js'
 */

const INITIAL_TICKET_BACKOFF = SECOND / 2;
const MAX_TICKET_BACKOFF = 8 * SECOND;
/** The time between requests for a match that does not exist grows with the wait, as in client/lifecycle.go. */
const MIN_POLL_INTERVAL = SECOND;
const MAX_POLL_INTERVAL = 15 * SECOND;
const POLL_BACKOFF_DIVISOR = 8;
/** A relay ignores some keyframe requests, so a decoder that still needs one asks again. */
const KEYFRAME_REQUEST_INTERVAL = SECOND;
/** A failover that is faster than this is not shown to the viewer. */
const RECONNECTING_DELAY = SECOND;

/** Receives and decodes a live match. It implements Source, and runs until its worker ends. */
export class LiveSource {
  #options;
  #output;
  #coordinators;
  #tokens;
  #decoder;
  #subscription;
  #link = new SimulatedLink();
  #driver = new Driver((size, callback) => this.#link.deliver(size, callback));
  #assembler = new FrameAssembler();
  /** Chunks that wait for the decoder. The relay bounds them, because they are not acknowledged. */
  #decodeQueue = Promise.resolve();
  /** @type {FramePacer<{frame: Frame, config: StreamConfig}>} */
  #pacer = new FramePacer();
  #pacerTimer = 0;
  /** @type {StreamConfig | undefined} */
  #config;
  #relay = '';
  /** @type {string[]} */
  #relayURLs = [];
  #connectionCount = 0;
  #paused = false;
  #isFetchingTicket = false;
  #ticketError = '';
  /** Why the match has no video, until the next chunk. @type {'not_found' | 'scheduled' | 'interrupted' | undefined} */
  #waitState;
  #pictureAt = -Infinity;
  #startedAt = readClock();
  #nextKeyframeRequestAt = 0;

  /** @param {SourceOptions} options @param {SourceOutput} output */
  constructor(options, output) {
    this.#options = options;
    this.#output = output;
    this.#coordinators = new CoordinatorClient(options.coordinators);
    this.#tokens = new TokenRefresher(output.fetchToken);
    this.#decoder = new FrameDecoder({
      handlePicture: (picture, header) => this.#handlePicture(picture, header),
      handleFailure: output.finish,
    }, { flushesWhenIdle: true });
    this.#subscription = new Subscription(this.#driver, {
      getToken: () => this.#tokens.token,
      handleConnect: ({ node }) => {
        this.#relay = node;
        this.#connectionCount++;
      },
      handleChunk: (chunk, markConsumed) => this.#handleChunk(chunk, markConsumed),
      handleControl: (message) => this.#handleControl(message),
      requestTicket: () => this.#fetchTicket(),
      handleFinish: (error) => this.#finish(error),
    }, options);
    this.#driver.start(this.#subscription);
    this.#fetchTicket();
  }

  /** @param {Controls} controls */
  setControls({ paused, linkKbps }) {
    if (this.#paused && !paused) this.#startedAt = readClock();
    this.#paused = paused;
    this.#link.rateKbps = linkKbps;
    this.#driver.run((now) => this.#subscription.setPaused(now, paused));
  }

  /** @returns {SourceStatus} */
  getStatus() {
    return {
      state: this.#getState(readClock()),
      detail: this.#subscription.isConnected ? '' : this.#ticketError || this.#subscription.lastError,
      relay: this.#relay, relayURLs: this.#relayURLs, level: this.#subscription.level, connectionCount: this.#connectionCount,
      codec: this.#config?.codec ?? '', decoderErrorCount: this.#decoder.errorCount,
    };
  }

  /** @param {number} now */
  #getState(now) {
    if (this.#paused) return 'paused';
    if (this.#waitState === 'not_found') return 'not_found';
    if (this.#subscription.isFull && now - this.#pictureAt > RECONNECTING_DELAY) return 'full';
    if (this.#subscription.level === 'too_slow') return 'too_slow';
    if (!this.#subscription.isConnected && now - this.#pictureAt > RECONNECTING_DELAY) {
      if (this.#connectionCount > 0) return 'reconnecting';
      return (this.#ticketError || this.#subscription.lastError) && now - this.#startedAt > MAX_PICTURE_GAP ? 'unreachable' : 'connecting';
    }
    if (this.#waitState) return this.#waitState;
    if (now - this.#pictureAt < MAX_PICTURE_GAP) return 'playing';
    return now - this.#startedAt < MAX_PICTURE_GAP ? 'connecting' : 'waiting';
  }

  /** @param {'not_found' | 'scheduled' | 'interrupted' | undefined} state */
  #setWaitState(state) {
    if (state !== this.#waitState) this.#startedAt = readClock();
    this.#waitState = state;
  }

  /** Retries until it has a ticket, a connection or a final refusal. */
  async #fetchTicket() {
    if (this.#isFetchingTicket) return;
    this.#isFetchingTicket = true;
    for (let failureCount = 0; ; failureCount++) {
      try {
        const path = `${getMatchPath(this.#options.match)}/watch?wait=${this.#options.waits}`;
        const ticket = await this.#coordinators.fetchJSON('POST', path, await this.#tokens.refresh());
        this.#setWaitState(ticket.state);
        this.#relayURLs = ticket.relays.map((/** @type {Endpoint} */ { url }) => url);
        this.#driver.run((now) => this.#subscription.setTicket(now, ticket));
        break;
      } catch (cause) {
        const error = toTuvaloError(cause);
        if (this.#subscription.isConnected) break;
        if (error.code === 'unknown_match' && this.#options.waits) {
          this.#setWaitState('not_found');
          this.#ticketError = '';
          await sleep(getBackoff(MIN_POLL_INTERVAL + (readClock() - this.#startedAt) / POLL_BACKOFF_DIVISOR, MAX_POLL_INTERVAL, 0));
          continue;
        }
        if (!error.isRetryable) {
          this.#finish(error);
          return;
        }
        this.#ticketError = error.message;
      }
      await sleep(getBackoff(INITIAL_TICKET_BACKOFF, MAX_TICKET_BACKOFF, failureCount));
    }
    this.#ticketError = '';
    this.#isFetchingTicket = false;
  }

  /** @param {Chunk} chunk @param {(now: number) => void} markConsumed */
  #handleChunk(chunk, markConsumed) {
    const config = this.#config;
    if (config?.epoch !== chunk.epoch) throw new Error(`chunk of epoch ${chunk.epoch} precedes its StreamConfig`);
    const frame = this.#assembler.addChunk(chunk);
    this.#setWaitState(undefined);
    this.#output.countBytes(chunk.data.length);
    this.#decodeQueue = this.#decodeQueue.then(async () => {
      await this.#output.waitForPage();
      await this.#decoder.waitForCapacity();
      const now = readClock();
      markConsumed(now);
      this.#driver.run((tickAt) => this.#subscription.tick(tickAt));
      if (!frame) return;
      this.#pacer.addFrame(now, frame.capture_time, { frame, config });
      this.#decodeDueFrames(now);
    });
  }

  /** @param {number} now */
  #decodeDueFrames(now) {
    for (const { frame, config } of this.#pacer.takeDueFrames(now)) {
      if (this.#decoder.decodeFrame(frame, config) || now < this.#nextKeyframeRequestAt) continue;
      this.#nextKeyframeRequestAt = now + KEYFRAME_REQUEST_INTERVAL;
      this.#subscription.requestKeyframe();
    }
    clearTimeout(this.#pacerTimer);
    const waitMs = Math.ceil((this.#pacer.getDeadline() - now) / MILLISECOND);
    if (Number.isFinite(waitMs)) this.#pacerTimer = setTimeout(() => this.#decodeDueFrames(readClock()), waitMs);
  }

  /** @param {Message} message */
  #handleControl({ type, ...fields }) {
    if (type === 'StreamConfig') this.#config = /** @type {StreamConfig} */ (fields);
    if (type === 'End' && fields.interrupted && this.#options.waits) this.#setWaitState('interrupted');
  }

  /** @param {VideoFrame} picture @param {FrameHeader} header */
  #handlePicture(picture, header) {
    const now = readClock();
    if (now - header.capture_time < MAX_FRAME_AGE) this.#pictureAt = now;
    this.#output.presentPicture(picture, header);
  }

  /** @param {TuvaloError} [error] */
  async #finish(error) {
    this.#driver.stop();
    await this.#decodeQueue;
    this.#decodeDueFrames(Infinity);
    await this.#decoder.flush();
    this.#output.finish(error?.code === 'match_ended' ? undefined : error);
  }
}

// Publishes a canvas as a match. docs/browser.md lists the options and events.

import { CoordinatorClient, TokenRefresher, getMatchPath, resolveToken } from './lib/api.js';
import { openAudioEncoder } from './lib/audio-encoder.js';
import { openCanvasEncoder } from './lib/canvas-encoder.js';
import { readClock } from './lib/clock.js';
import { Driver, sleep } from './lib/driver.js';
import { DEFAULT_COORDINATORS } from './lib/hosting.js';
import { FrameKind, MILLISECOND, SECOND, TuvaloError, toTuvaloError } from './lib/protocol.js';
import { Publication } from './lib/publication.js';
import { TrackInterleaver } from './lib/track-interleaver.js';

export { startFrameTimer } from './lib/frame-timer.js';

/**
 * @import {TokenSource} from './lib/api.js'
 * @import {CanvasEncoder, EncoderHandler, EncoderSettings} from './lib/canvas-encoder.js'
 * @import {Grant, StreamConfig} from './lib/protocol.js'
 *
 * @typedef {{match: string, token?: TokenSource, coordinators?: string[], audio?: AudioNode | MediaStreamTrack,
 *   audioBitrateKbps?: number, delayMs?: number} & Partial<EncoderSettings>} PublisherOptions
 * @typedef {{saved: {first: number, last: number}, gap: {first: number, last: number}, connectionerror: {reason: string},
 *   saveerror: {reason: string}, audioerror: {reason: string}, origin: {node: string},
 *   bitrate: {targetKbps: number}, keyframerequest: {}, error: TuvaloError}} PublisherEvents
 */

/** Outlasts a cluster's start or the election of a coordinator. */
const GRANT_RETRY_DURATION = 5 * SECOND;
const GRANT_RETRY_INTERVAL = 250 * MILLISECOND;
const CONNECT_TIMEOUT_MS = 10_000;
const FINISH_TIMEOUT_MS = 30_000;
/** With more video than this waiting for the uplink, pictures are skipped before they are encoded. */
const MAX_UNSENT_MS = 250;

const BaseTarget = /** @type {new () => import('./lib/player-types.js').TypedEventTarget<PublisherEvents> & EventTarget} */ (EventTarget);

export class CanvasPublisher extends BaseTarget {
  /** Counters since `start`. A frame is a picture, an audio packet or a copy of an event. */
  statistics = { codec: '', origin: '', targetKbps: 0, pictureCount: 0, frameCount: 0, savedCount: 0 };

  #canvas;
  #options;
  #tokens;
  #driver = new Driver();
  /** Aborted once the publisher is closed. */
  #lifetime = new AbortController();
  /** @type {Publication | undefined} */
  #publication;
  /** @type {CanvasEncoder | undefined} */
  #encoder;
  /** @type {import('./lib/audio-encoder.js').PacketEncoder | undefined} */
  #audioEncoder;
  #interleaver = new TrackInterleaver({
    getNextTimestamp: (track) => (track === 'audio' ? this.#audioEncoder : this.#encoder)?.nextTimestamp ?? Infinity,
    writeFrame: (frame) => this.#writeFrame(frame),
    handleDrop: (track) => track === 'audio' ? this.#audioEncoder?.setDropping(true) : this.#encoder?.close(),
  });
  #hasEvent = false;
  /** @type {'new' | 'starting' | 'publishing' | 'finishing' | 'closed'} */
  #state = 'new';
  /** @type {(error?: TuvaloError) => void} */
  #resolveClosed = () => {};
  /** @type {Promise<TuvaloError | undefined>} */
  #closed = new Promise((resolve) => { this.#resolveClosed = resolve; });

  /** @param {HTMLCanvasElement | OffscreenCanvas} canvas @param {PublisherOptions} options */
  constructor(canvas, options) {
    super();
    this.#canvas = canvas;
    this.#options = options;
    this.#tokens = new TokenRefresher(() => resolveToken(options.token, options.match));
  }

  /** Creates the match or starts its next epoch, and resolves once an origin accepts frames. */
  async start() {
    if (this.#state !== 'new') throw new TuvaloError('bad_request', `start was called on a publisher that is ${this.#state}`);
    this.#state = 'starting';
    const {
      codec, bitrateKbps = 2500, minBitrateKbps, frameRate = 30, keyframeIntervalMs = 2000, temporalLayers = 2,
      audio, audioBitrateKbps = 48,
      // 4:2:0 video needs even dimensions.
      width = this.#canvas.width & ~1, height = this.#canvas.height & ~1,
    } = this.#options;
    const settings = { codec, width, height, bitrateKbps, minBitrateKbps, frameRate, keyframeIntervalMs, temporalLayers };
    try {
      const { encoder, format } = await openCanvasEncoder(settings, {
        handleFrame: (frame) => this.#interleaver.addFrame(frame),
        handleFailure: (error) => this.#stop(error),
      }, this.#lifetime.signal);
      this.#encoder = encoder;
      if (audio !== undefined) {
        this.#audioEncoder = await openAudioEncoder(audio, audioBitrateKbps, {
          handleFrame: (frame) => this.#interleaver.addFrame(frame),
          handleProblem: (reason) => this.#emitEvent('audioerror', { reason }),
        }, this.#lifetime.signal);
      }
      const streamConfig = {
        ...format, width, height, bitrate_kbps: bitrateKbps, keyframe_interval_ms: keyframeIntervalMs, audio: this.#audioEncoder?.track,
        min_bitrate_kbps: minBitrateKbps, ...(temporalLayers > 2 && { layer_count: temporalLayers }),
      };
      const grant = await this.#requestGrant();
      if ((grant.delay_ms ?? 0) < (this.#options.delayMs ?? 0)) {
        throw new TuvaloError('unsupported_version', `the cluster has ignored delayMs ${this.#options.delayMs}`);
      }
      if (this.#state === 'starting') this.#startPublication(grant, streamConfig);
    } catch (error) {
      this.#stop(toTuvaloError(error));
    }
    const activated = new Promise((resolve) => { this.addEventListener('origin', () => resolve(undefined), { once: true }); });
    try {
      const result = Promise.race([activated, this.#closed]);
      await this.#waitForResult(result, CONNECT_TIMEOUT_MS, 'no origin accepted the match');
    } catch (error) {
      this.#stop(toTuvaloError(error));
      throw error;
    }
    if (this.#state === 'starting') this.#state = 'publishing';
  }

  /**
   * Encodes the canvas if a frame is due, and returns whether it did. Call it after
   * each drawing and in the same task, while a WebGL canvas still holds the picture.
   */
  captureFrame() {
    // A hidden tab delays the driver's own timer by up to a minute.
    this.#driver.run((now, machine) => now >= machine.getDeadline() && machine.tick(now));
    if (this.#state !== 'publishing' || !this.#encoder || this.#canvas.width * this.#canvas.height === 0) return false;
    const unsentMs = (this.#publication?.backlogSize ?? 0) * 8 / this.statistics.targetKbps;
    const isCaptured = unsentMs <= MAX_UNSENT_MS && this.#encoder.captureFrame(readClock(), this.#canvas);
    if (this.#encoder.startedAt !== undefined) this.#audioEncoder?.advanceTime(readClock(), this.#encoder.startedAt);
    return isCaptured;
  }

  /**
   * Sends a timed event, which players emit with the next picture that is captured. It returns false unless the
   * publisher is publishing. An event beyond the limits throws a TuvaloError, and the match continues.
   * @param {string} key @param {string} data
   */
  sendEvent(key, data) {
    const publication = this.#publication;
    if (this.#state !== 'publishing' || !publication) return false;
    this.#driver.run((now) => publication.writeEvent(now, key, data, now - (this.#encoder?.startedAt ?? now)));
    this.statistics.frameCount = publication.frameCount;
    this.#hasEvent = true;
    return true;
  }

  /**
   * Ends the match. It resolves once every frame is saved, and rejects with the code "unsaved" after a gap.
   * After a timeout it rejects with "unavailable", but the publisher keeps its frames and keeps trying:
   * call it again to wait longer, or `close` to give them up.
   */
  async finish() {
    if (this.#state === 'new' || this.#state === 'starting') throw new TuvaloError('bad_request', 'finish was called before start resolved');
    if (this.#state === 'publishing') {
      if (this.#hasEvent && this.#encoder?.startedAt === undefined) this.captureFrame(); // events require a keyframe
      this.#state = 'finishing';
      await Promise.all([this.#encoder?.flush(), this.#audioEncoder?.finish()]);
      this.#interleaver.flush();
      this.#driver.run((now) => this.#publication?.endMatch(now));
    }
    await this.#waitForResult(this.#closed, FINISH_TIMEOUT_MS, 'the end of the match was not confirmed');
  }

  /** Disconnects without ending the match, which another encoder can continue. */
  close() {
    this.#stop(new TuvaloError('closed', 'the publisher was closed by the caller'));
  }

  #createCoordinatorClient() {
    return new CoordinatorClient(this.#options.coordinators ?? DEFAULT_COORDINATORS);
  }

  /** @param {Grant} grant @param {string[]} unreachable */
  async #refreshOrigins(grant, unreachable) {
    const query = new URLSearchParams([['grant_id', grant.id ?? ''], ...unreachable.map((node) => ['unreachable', node])]);
    const path = `${getMatchPath(this.#options.match)}/origins?${query}`;
    const list = await this.#createCoordinatorClient().fetchJSON('GET', path, this.#tokens.token);
    this.#driver.run((now) => this.#publication?.setOrigins(now, list));
  }

  /** Every attempt has the same request ID, so a retry after a lost response yields the same grant. @returns {Promise<Grant>} */
  async #requestGrant() {
    const coordinators = this.#createCoordinatorClient();
    const { match, delayMs = 0 } = this.#options;
    const query = new URLSearchParams({ request_id: crypto.randomUUID(), delay_ms: String(delayMs) });
    const path = `${getMatchPath(match)}/publish?${query}`;
    for (const deadline = readClock() + GRANT_RETRY_DURATION; ; await sleep(GRANT_RETRY_INTERVAL)) {
      try {
        return await coordinators.postWithRevision(path, await this.#tokens.refresh(), this.#lifetime.signal);
      } catch (error) {
        if (!toTuvaloError(error).isRetryable || readClock() > deadline || this.#state === 'closed') throw error;
      }
    }
  }

  /** @param {Grant} grant @param {Omit<StreamConfig, 'epoch'>} streamConfig */
  #startPublication(grant, streamConfig) {
    const publication = new Publication(grant, streamConfig, this.#driver, {
      getToken: () => this.#tokens.token,
      requestToken: () => this.#tokens.refresh().catch(() => {}),
      requestOrigins: (unreachable) => this.#refreshOrigins(grant, unreachable).catch(() => {}), // the publication asks again
      handleEvent: (type, detail) => this.#handleEvent(type, detail),
      handleFinish: (error) => this.#stop(error),
    });
    Object.assign(this.statistics, { codec: streamConfig.codec, targetKbps: streamConfig.bitrate_kbps });
    this.#publication = publication;
    this.#driver.start(publication);
  }

  /** @type {EncoderHandler['handleFrame']} */
  #writeFrame(frame) {
    const isAudio = frame.kind === FrameKind.AUDIO;
    if (isAudio) this.#audioEncoder?.setDropping(false);
    try {
      this.#driver.run((now) => this.#publication?.writeFrame(now, frame));
      this.statistics.frameCount = this.#publication?.frameCount ?? 0;
      if (!isAudio) this.statistics.pictureCount++;
    } catch (error) {
      this.#stop(toTuvaloError(error));
    }
  }

  /** @param {string} type @param {Record<string, any>} detail */
  #handleEvent(type, detail) {
    if (type === 'keyframerequest') this.#encoder?.requestKeyframe();
    if (type === 'origin') this.statistics.origin = detail.node;
    if (type === 'saved') this.statistics.savedCount += detail.last - detail.first + 1;
    this.statistics.frameCount = this.#publication?.frameCount ?? 0; // the publication repeats events by itself
    if (type === 'bitrate') {
      this.statistics.targetKbps = detail.targetKbps;
      this.#encoder?.setBitrate(detail.targetKbps);
    }
    this.#emitEvent(type, detail);
  }

  /** Listeners run after the state machine has returned, so they may call any method. @param {string} type @param {unknown} detail */
  #emitEvent(type, detail) {
    queueMicrotask(() => this.dispatchEvent(new CustomEvent(type, { detail })));
  }

  /**
   * Throws the error that `result` yields, or one with the code "unavailable" after `timeoutMs`.
   * @param {Promise<unknown>} result @param {number} timeoutMs @param {string} summary
   */
  async #waitForResult(result, timeoutMs, summary) {
    let timer = 0;
    const timeout = new Promise((resolve) => {
      timer = setTimeout(() => {
        const cause = this.#publication?.saveError || this.#publication?.lastError || 'no response';
        resolve(new TuvaloError('unavailable', `${summary} within ${timeoutMs} ms: ${cause}`));
      }, timeoutMs);
    });
    const error = await Promise.race([result, timeout]);
    clearTimeout(timer);
    if (error) throw error;
  }

  /** @param {TuvaloError} [error] */
  #stop(error) {
    if (error && error.code !== 'closed' && this.#state === 'publishing') this.#emitEvent('error', error);
    this.#state = 'closed';
    this.#lifetime.abort();
    this.#driver.stop();
    this.#tokens.stop();
    this.#encoder?.close();
    this.#audioEncoder?.close();
    this.#resolveClosed(error);
  }
}

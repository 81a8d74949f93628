// Defines <tuvalo-player>. docs/browser.md lists its attributes and events.

import { resolveToken } from './lib/api.js';
import { readClock } from './lib/clock.js';
import { getBackoff } from './lib/driver.js';
import { StatisticsCollector } from './lib/player-statistics.js';
import { PlayerView } from './lib/player-view.js';
import { FrameKind, MAX_FRAME_AGE, MILLISECOND, SECOND, TuvaloError, toTuvaloError } from './lib/protocol.js';
import { requireWebCodecs } from './lib/support.js';

/**
 * @typedef {import('./lib/api.js').TokenSource} TokenSource
 * @typedef {import('./lib/player-types.js').PlayerState} PlayerState
 * @typedef {import('./lib/player-types.js').PlayerStatistics} PlayerStatistics
 * @typedef {import('./lib/player-types.js').PresentedFrame} PresentedFrame
 */

/** A drawn picture takes up to three 60 Hz refreshes to reach the screen. */
const DISPLAY_LATENCY = 50 * MILLISECOND;
/** A change of these attributes does not restart playback. */
const CONTROL_ATTRIBUTES = ['paused', 'simulate-kbps'];
const INITIAL_WORKER_BACKOFF = SECOND;
const MAX_WORKER_BACKOFF = 8 * SECOND;
/** Finite, because a Content-Security-Policy causes the same error event as an overloaded coordinator. */
const MAX_WORKER_RETRY_COUNT = 5;

const workerModuleURL = new URL('./lib/player-worker.js', import.meta.url);
/** A worker's script must have the page's origin. A blob has it, and may import from any origin. */
const workerURL = workerModuleURL.origin === location.origin
  ? workerModuleURL
  : URL.createObjectURL(new Blob([`import ${JSON.stringify(workerModuleURL)};`], { type: 'text/javascript' }));

export class TuvaloPlayer extends HTMLElement {
  static observedAttributes = ['match', 'coordinators', 'replay', 'max-layer', ...CONTROL_ATTRIBUTES];

  /**
   * A token, or a function that returns a fresh one. It overrides the attribute. The
   * initializer keeps a value that the page assigned before this module loaded.
   * @type {TokenSource | undefined}
   */
  token = Reflect.get(this, 'token');
  /** The detail of the latest "statistics" event. @type {PlayerStatistics | undefined} */
  statistics;

  #view = new PlayerView(this);
  #collector = new StatisticsCollector();
  /** @type {Worker | undefined} */
  #worker;
  #workerRetryTimer = 0;
  /** The latest seek since `load`, which a restarted worker needs again. @type {number | undefined} */
  #seekTimestamp;
  /** @type {PlayerState} */
  #state = 'idle';
  #detail = '';
  #currentTime = 0;
  #isLoadScheduled = false;

  get state() {
    return this.#state;
  }

  /** The timestamp of the picture on screen, in seconds since the start of the match. */
  get currentTime() {
    return this.#currentTime;
  }

  play() {
    this.removeAttribute('paused');
  }

  pause() {
    this.setAttribute('paused', '');
  }

  /** Moves a replay to `seconds` since the start of the match. @param {number} seconds */
  seek(seconds) {
    if (!this.hasAttribute('replay')) throw new TuvaloError('bad_request', 'seek requires the replay attribute');
    if (!Number.isFinite(seconds)) throw new TuvaloError('bad_request', `seconds ${seconds} must be a finite number`);
    // The microtask runs after a load that is already scheduled.
    queueMicrotask(() => {
      this.#seekTimestamp = Math.round(Math.max(seconds, 0) * SECOND);
      this.#sendSeek();
    });
  }

  /** Restarts playback, for example after an error. Calls in one task are merged. */
  load() {
    if (this.#isLoadScheduled) return;
    this.#isLoadScheduled = true;
    queueMicrotask(() => {
      this.#isLoadScheduled = false;
      this.#stopWorker();
      this.#view.clearPicture();
      this.#collector = new StatisticsCollector();
      this.#currentTime = 0;
      this.#seekTimestamp = undefined;
      this.statistics = undefined;
      try {
        if (this.isConnected && this.hasAttribute('match')) this.#startWorker();
        else this.#setState('idle');
      } catch (error) {
        this.#finish(toTuvaloError(error));
      }
    });
  }

  connectedCallback() {
    document.addEventListener('visibilitychange', this.#sendControls);
    this.load();
  }

  disconnectedCallback() {
    document.removeEventListener('visibilitychange', this.#sendControls);
    this.load();
  }

  /** @param {string} name @param {string | null} oldValue @param {string | null} newValue */
  attributeChangedCallback(name, oldValue, newValue) {
    if (CONTROL_ATTRIBUTES.includes(name)) this.#sendControls();
    else if (oldValue !== newValue) this.load();
  }

  #startWorker(retryCount = 0) {
    requireWebCodecs('VideoDecoder');
    const maxLayer = this.getAttribute('max-layer') ?? '1';
    if (maxLayer !== '0' && maxLayer !== '1') throw new TuvaloError('bad_request', `max-layer "${maxLayer}" must be 0 or 1`);
    const options = {
      match: this.getAttribute('match'),
      coordinators: this.getAttribute('coordinators')?.match(/[^\s,]+/g) ?? [workerModuleURL.origin],
      replay: this.hasAttribute('replay'),
      baseLayerOnly: maxLayer === '0',
    };
    this.#worker = new Worker(workerURL, { type: 'module', name: 'tuvalo-player' });
    this.#worker.onmessage = (event) => this.#handleWorkerMessage(event);
    this.#worker.onerror = ({ message }) => this.#handleWorkerError(message, retryCount);
    this.#worker.postMessage({ type: 'start', options });
    this.#sendControls();
    this.#sendSeek();
    this.#setState('connecting');
  }

  /** @param {string | undefined} message is undefined if a module did not load. @param {number} retryCount */
  #handleWorkerError(message, retryCount) {
    if (message === undefined && retryCount < MAX_WORKER_RETRY_COUNT) {
      this.#stopWorker();
      const backoff = getBackoff(INITIAL_WORKER_BACKOFF, MAX_WORKER_BACKOFF, retryCount);
      this.#workerRetryTimer = setTimeout(() => this.#startWorker(retryCount + 1), backoff / MILLISECOND);
      return;
    }
    this.#finish(new TuvaloError('worker_failed', message ?? `${workerModuleURL} did not load; its server is unavailable, ` +
      `or a Content-Security-Policy needs "worker-src blob: ${workerModuleURL.origin}"`));
  }

  #sendSeek() {
    if (this.#seekTimestamp !== undefined) this.#worker?.postMessage({ type: 'seek', timestamp: this.#seekTimestamp });
  }

  #stopWorker() {
    clearTimeout(this.#workerRetryTimer);
    if (!this.#worker) return;
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.terminate();
    this.#worker = undefined;
  }

  #sendControls = () => {
    const paused = document.hidden || this.hasAttribute('paused');
    const linkKbps = Math.max(Number(this.getAttribute('simulate-kbps')) || 0, 0);
    this.#worker?.postMessage({ type: 'controls', controls: { paused, linkKbps } });
  };

  /** @param {MessageEvent} event */
  #handleWorkerMessage({ data, ports }) {
    if (data.type === 'finish') {
      this.#finish(data.code && new TuvaloError(data.code, data.message));
      return;
    }
    this.#worker?.postMessage({ type: 'ack', messageType: data.type, sentAt: data.sentAt, pageTime: readClock() });
    if (data.type === 'picture') {
      this.#presentPicture(data);
      data.picture.close();
    } else if (data.type === 'token') {
      this.#sendToken(ports[0]);
    } else {
      this.statistics = this.#collector.takeSample(data.status, data.byteCount);
      this.#setState(data.status.state, data.status.detail);
      this.#emitEvent('statistics', this.statistics);
    }
  }

  /** @param {{picture: VideoFrame, epoch: number, sequence: number, kind: number, capturedAt: number}} message */
  #presentPicture({ picture, epoch, sequence, kind, capturedAt }) {
    const isLive = !this.hasAttribute('replay');
    const age = readClock() - capturedAt;
    if (isLive && age > MAX_FRAME_AGE - DISPLAY_LATENCY) {
      this.#collector.staleCount++;
      return;
    }
    const delayMs = isLive ? age / MILLISECOND : undefined;
    this.#view.drawPicture(picture);
    this.#collector.recordPicture(picture, delayMs);
    this.#currentTime = picture.timestamp / SECOND;
    this.#emitEvent('frame', { picture, epoch, sequence, layer: kind === FrameKind.T1 ? 1 : 0, delayMs });
  }

  /** @param {MessagePort} port */
  async #sendToken(port) {
    try {
      port.postMessage({ token: await resolveToken(this.token ?? this.getAttribute('token') ?? '', this.getAttribute('match') ?? '') });
    } catch (cause) {
      const { code, message } = toTuvaloError(cause);
      port.postMessage({ code, message: `get token: ${message}` });
    }
  }

  /** @param {TuvaloError} [error] */
  #finish(error) {
    this.#stopWorker();
    this.#setState(error ? 'error' : 'ended', error?.message, error?.code);
    if (error) this.#emitEvent('error', error);
  }

  /** @param {PlayerState} state @param {string} [detail] @param {string} [code] */
  #setState(state, detail = '', code = '') {
    const isNewState = state !== this.#state;
    if (isNewState || detail !== this.#detail) this.#view.showState(state, detail, code);
    this.#state = state;
    this.#detail = detail;
    if (!isNewState) return;
    this.#emitEvent('statechange', { state });
    if (state === 'ended') this.#emitEvent('ended');
  }

  /** @param {string} type @param {unknown} [detail] */
  #emitEvent(type, detail) {
    this.dispatchEvent(new CustomEvent(type, { detail }));
  }
}

if (!customElements.get('tuvalo-player')) customElements.define('tuvalo-player', TuvaloPlayer);

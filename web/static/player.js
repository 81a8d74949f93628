// Defines <tuvalo-player>. docs/browser.md lists its attributes and events.

import { readClock } from './lib/clock.js';
import { TOKEN_ERROR_PREFIX, isTokenError } from './lib/messages.js';
import { PlayerAttributes, readSourceOptions } from './lib/player-attributes.js';
import { PlayerAudio } from './lib/player-audio.js';
import { StatisticsCollector } from './lib/player-statistics.js';
import { PlayerToken } from './lib/player-token.js';
import { PlayerView } from './lib/player-view.js';
import { FrameKind, MAX_FRAME_AGE, MILLISECOND, SECOND, TuvaloError, toTuvaloError } from './lib/protocol.js';
import { getRewindSeconds } from './lib/rewind.js';
import { createWorker, createWorkerError, requireWebCodecs } from './lib/support.js';

/**
 * @typedef {import('./lib/api.js').TokenSource} TokenSource
 * @typedef {import('./lib/player-types.js').PlayerState} PlayerState
 * @typedef {import('./lib/player-types.js').PlayerStatistics} PlayerStatistics
 * @typedef {import('./lib/player-types.js').PresentedFrame} PresentedFrame
 * @typedef {import('./lib/player-types.js').PlayerEvents} PlayerEvents
 */

/** A drawn picture takes up to three 60 Hz refreshes to reach the screen. */
const DISPLAY_LATENCY = 50 * MILLISECOND;
/** A change of these attributes does not restart playback. */
const CONTROL_ATTRIBUTES = ['paused', 'simulate-kbps', 'controls'];
/** In these states, the answer to the worker's token may be outstanding. */
const UNVERIFIED_TOKEN_STATES = ['connecting', 'reconnecting', 'unreachable', 'paused'];
const WRITABLE_PROPERTIES = ['match', 'coordinators', 'site', 'paused', 'token', 'muted', 'volume', 'playbackRate'];
const MIN_PLAYBACK_RATE = 0.25;
const MAX_PLAYBACK_RATE = 2;

export class TuvaloPlayer extends PlayerAttributes {
  static observedAttributes = [
    'match', 'coordinators', 'site', 'replay', 'max-layer', 'no-wait', 'token', ...CONTROL_ATTRIBUTES,
  ];

  /** The detail of the latest "statistics" event. @type {PlayerStatistics | undefined} */
  statistics;

  /** @type {TokenSource | undefined} */
  #token;
  #workerToken = new PlayerToken(this, {
    requestRenewal: () => this.#worker?.postMessage({ type: 'renewToken' }),
    restartPlayback: () => this.#reloadAtPosition(),
  });
  /** A token function has had its second call since a token was last accepted. */
  #hasRetriedToken = false;
  #collector = new StatisticsCollector();
  /** @type {Worker | undefined} */
  #worker;
  /** The latest seek since `load`. @type {number | undefined} */
  #seekTimestamp;
  /** Counts the seeks since `load`. Pictures and events carry the index of their seek. */
  #seekIndex = 0;
  #isSeeking = false;
  /** A worker that failed had passed lost frames, which the one that continues its replay must report. */
  #hasPassedLoss = false;
  /** The viewer has inverted the page's `replay` attribute, which lasts only for this match. */
  #isReplayOverridden = false;
  /** @type {PlayerState} */
  #state = 'idle';
  /** @type {TuvaloError | undefined} */
  #error;
  #currentTime = 0;
  #isLoadScheduled = false;
  /** `isConnected` at the latest load. */
  #wasConnected = false;
  /** Removes the listeners of the document that has the element. */
  #connection = new AbortController();
  #playbackRate = 1;
  /** The latest that the worker was sent. @type {number | undefined} */
  #audioLeadTime;
  #audio = new PlayerAudio(this, (isVolumeChange) => {
    this.#sendControls();
    if (isVolumeChange) this.#emitEvent('volumechange');
  });
  #view = new PlayerView(this, (action) => this.#runAction(action));

  constructor() {
    super();
    // A value that the page assigned before this module loaded hides the accessor.
    for (const name of WRITABLE_PROPERTIES.filter((property) => Object.hasOwn(this, property))) {
      const value = Reflect.get(this, name);
      Reflect.deleteProperty(this, name);
      Reflect.set(this, name, value);
    }
  }

  /** A token, or a function that returns a fresh one. It overrides the attribute. */
  get token() {
    return this.#token;
  }

  set token(source) {
    this.#token = source;
    this.#workerToken.applySource();
  }

  /** True at first, because a browser plays no sound before the first click or key. */
  get muted() {
    return this.#audio.muted;
  }

  set muted(isMuted) {
    this.#audio.muted = Boolean(isMuted);
  }

  /** The gain, from 0 to 1. */
  get volume() {
    return this.#audio.volume;
  }

  set volume(volume) {
    this.#audio.volume = volume;
  }

  /** Whether sound is heard, or why not. */
  get audioState() {
    return this.#audio.state;
  }

  /** The speed of a replay. Sound keeps its pitch. */
  get playbackRate() {
    return this.#playbackRate;
  }

  set playbackRate(rate) {
    if (typeof rate !== 'number' || !(rate >= MIN_PLAYBACK_RATE && rate <= MAX_PLAYBACK_RATE)) {
      throw new TuvaloError('bad_request', `playbackRate ${rate} must be between ${MIN_PLAYBACK_RATE} and ${MAX_PLAYBACK_RATE}`);
    }
    this.#playbackRate = rate;
    this.#sendControls();
  }

  /** The cause of the state "error". */
  get error() {
    return this.#error;
  }

  get state() {
    return this.#state;
  }

  /** The timestamp of the picture on screen, in seconds since the start of the match. */
  get currentTime() {
    return this.#currentTime;
  }

  /** The target of a seek that has no picture yet, and otherwise `currentTime`. */
  get position() {
    return this.#isSeeking ? (this.#seekTimestamp ?? 0) / SECOND : this.#currentTime;
  }

  /** Moves a replay to `seconds` since the start of the match. @param {number} seconds */
  seek(seconds) {
    if (!this.hasAttribute('replay')) throw new TuvaloError('bad_request', 'seek requires the replay attribute');
    if (!Number.isFinite(seconds)) throw new TuvaloError('bad_request', `seconds ${seconds} must be a finite number`);
    this.#sendSeek(seconds, false);
  }

  /** @param {number} seconds @param {boolean} hasPassedLoss */
  #sendSeek(seconds, hasPassedLoss) {
    // The microtask runs after a load that is already scheduled.
    queueMicrotask(() => {
      this.#seekTimestamp = Math.round(Math.max(seconds, 0) * SECOND);
      this.#seekIndex++;
      this.#isSeeking = true;
      this.#hasPassedLoss = hasPassedLoss;
      this.#worker?.postMessage({ type: 'seek', timestamp: this.#seekTimestamp, seekIndex: this.#seekIndex, hasPassedLoss });
      this.#updateView();
      this.#emitEvent('seek', { seconds: this.#seekTimestamp / SECOND });
    });
  }

  /** Restarts playback, for example after an error. Calls in one task are merged. */
  load() {
    if (this.#isLoadScheduled) return;
    this.#isLoadScheduled = true;
    queueMicrotask(() => {
      this.#isLoadScheduled = false;
      this.#wasConnected = this.isConnected;
      this.#stopWorker();
      this.#audio.setTrack(undefined);
      this.#view.clearPicture();
      this.#collector = new StatisticsCollector();
      this.#currentTime = 0;
      this.#seekTimestamp = undefined;
      this.#seekIndex = 0;
      this.#isSeeking = this.#hasPassedLoss = false;
      this.statistics = this.#error = undefined;
      try {
        if (this.isConnected && this.hasAttribute('match')) this.#startWorker();
        else this.#setState('idle');
      } catch (error) {
        this.#finish(toTuvaloError(error));
      }
    });
  }

  connectedCallback() {
    const { signal } = this.#connection = new AbortController();
    this.ownerDocument.addEventListener('visibilitychange', this.#sendControls, { signal });
    addEventListener('pagehide', this.#disconnectUntilShown, { signal }); // the worker belongs to this module's window
    this.#view.adoptStyleSheet();
    if (this.#wasConnected) this.#sendControls();
    else this.load();
  }

  /** Playback continues if the element is only moved, as into a picture-in-picture window. */
  disconnectedCallback() {
    this.#connection.abort();
    queueMicrotask(() => this.isConnected || this.load());
  }

  /** @param {string} name @param {string | null} oldValue @param {string | null} newValue */
  attributeChangedCallback(name, oldValue, newValue) {
    if (name === 'match' && oldValue !== newValue) this.#hasRetriedToken = false;
    if (name === 'replay') this.#isReplayOverridden = false;
    if (name === 'match' && oldValue !== newValue && this.#isReplayOverridden) this.#toggleReplay();
    if (CONTROL_ATTRIBUTES.includes(name)) this.#sendControls();
    else if (name === 'token') this.#workerToken.applySource();
    else if (oldValue !== newValue) this.load();
  }

  /** @param {import('./lib/messages.js').Action} action */
  #runAction(action) {
    const seconds = { retry: this.position, replay: getRewindSeconds(this), restart: 0, live: 0 }[action];
    if (!this.dispatchEvent(new CustomEvent('action', { detail: { action, seconds }, cancelable: true }))) return;
    this.play();
    if (action === 'replay' || action === 'live') this.#toggleReplay();
    else this.#reloadAtPosition(seconds);
    if (action === 'replay' && seconds > 0) this.seek(seconds);
  }

  #toggleReplay() {
    const isReplayOverridden = !this.#isReplayOverridden;
    this.toggleAttribute('replay');
    this.#isReplayOverridden = isReplayOverridden;
  }

  #reloadAtPosition(seconds = this.position) {
    const { match } = this;
    // The page may choose another match in the same task, which then starts at its beginning.
    queueMicrotask(() => {
      if (match !== this.match) return;
      this.load();
      if (this.hasAttribute('replay')) this.#sendSeek(seconds, seconds > 0 && this.#hasPassedLoss);
    });
  }

  #startWorker() {
    requireWebCodecs('VideoDecoder');
    const options = readSourceOptions(this);
    this.#worker = createWorker('player');
    this.#workerToken.reset();
    this.#worker.onmessage = (event) => this.#handleWorkerMessage(event);
    this.#worker.onerror = ({ message }) => this.#finish(createWorkerError(message));
    this.#worker.postMessage({ type: 'start', options });
    this.#sendControls();
    this.#setState('connecting');
  }

  #stopWorker() {
    if (!this.#worker) return;
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.terminate();
    this.#worker = undefined;
  }

  /** A page in the back/forward cache would keep its relay sessions, and count as a viewer. */
  #disconnectUntilShown = () => {
    if (!this.#worker || this.hasAttribute('replay')) return;
    this.#stopWorker();
    addEventListener('pageshow', () => this.load(), { once: true });
  };

  #sendControls = () => {
    const audioLeadTime = this.#audioLeadTime = this.#audio.leadTime;
    const awaitsTrack = !this.muted && !this.statistics?.presentedCount; // only frames show whether the match has sound
    const paused = this.paused || (this.ownerDocument.hidden && audioLeadTime === undefined && !awaitsTrack);
    const linkKbps = Math.max(Number(this.getAttribute('simulate-kbps')) || 0, 0);
    this.#worker?.postMessage({ type: 'controls', controls: { paused, linkKbps, audioLeadTime, playbackRate: this.#playbackRate } });
    this.#updateView();
  };

  /** @param {MessageEvent} event */
  #handleWorkerMessage({ data, ports }) {
    if (data.type === 'audio') this.#audio.playBlock(data.block, data.postedAt);
    if (data.type === 'discardAudio') this.#audio.discardBlocks();
    if (data.type === 'events') this.#emitTimedEvents(data);
    if (data.type === 'finish') {
      this.#hasPassedLoss = Boolean(data.hasPassedLoss);
      this.#finish(data.code && new TuvaloError(data.code, data.message));
    }
    if (data.sentAt === undefined) return;
    this.#worker?.postMessage({ type: 'ack', messageType: data.type, sentAt: data.sentAt, pageTime: readClock() });
    if (data.type === 'picture') {
      this.#presentPicture(data);
      data.picture.close();
      this.#emitTimedEvents(data);
    } else if (data.type === 'token') {
      this.#sendToken(ports[0]);
    } else {
      const isFirstPicture = !this.statistics?.presentedCount && this.#collector.presentedCount > 0;
      this.statistics = this.#collector.takeSample(data.status, data.byteCount);
      this.#audio.setTrack(data.status.audio);
      if (this.#audio.leadTime !== this.#audioLeadTime || isFirstPicture) this.#sendControls();
      this.#setState(data.status.state);
      this.#emitEvent('statistics', this.statistics);
    }
  }

  /**
   * @param {{picture: VideoFrame, epoch: number, sequence: number, kind: number,
   *   display?: import('./lib/protocol.js').Display, capturedAt: number, seekIndex: number}} message
   */
  #presentPicture({ picture, epoch, sequence, kind, display, capturedAt, seekIndex }) {
    const isLive = !this.hasAttribute('replay');
    const age = readClock() - capturedAt;
    if (isLive && age > MAX_FRAME_AGE - DISPLAY_LATENCY) {
      this.#collector.staleCount++;
      return;
    }
    const delayMs = isLive ? age / MILLISECOND : undefined;
    this.#view.drawPicture(picture, display);
    this.#collector.recordPicture(picture, delayMs);
    this.#currentTime = picture.timestamp / SECOND;
    if (seekIndex === this.#seekIndex) this.#isSeeking = false;
    this.#hasRetriedToken = false;
    this.#emitEvent('frame', { picture, epoch, sequence, layer: Math.max(kind - FrameKind.T0, 0), delayMs });
  }

  /** @param {{events: import('./lib/timed-event.js').TimedEvent[], seekIndex: number}} message */
  #emitTimedEvents({ events, seekIndex }) {
    if (seekIndex !== this.#seekIndex) return;
    for (const { key, data, time } of events) this.#emitEvent('timedevent', { key, data, seconds: time / SECOND });
  }

  /** @param {MessagePort} port */
  async #sendToken(port) {
    try {
      port.postMessage({ token: await this.#workerToken.fetchToken() });
    } catch (cause) {
      const { code, message } = toTuvaloError(cause);
      port.postMessage({ code, message: TOKEN_ERROR_PREFIX + message });
    }
  }

  /** @param {TuvaloError} [error] */
  #finish(error) {
    this.#stopWorker();
    if (isTokenError(error) && this.#workerToken.applySource(error)) return;
    if (isTokenError(error) && error?.code !== 'revoked' && typeof this.#token === 'function' && !this.#hasRetriedToken) {
      this.#hasRetriedToken = true;
      this.#reloadAtPosition();
      return;
    }
    this.#error = error;
    this.#setState(error ? 'error' : 'ended');
    if (!error) return;
    console.warn(`tuvalo-player: ${error.code}: ${error.message}`);
    this.#emitEvent('error', error);
  }

  #updateView() {
    this.#view.update(this.position);
  }

  /** @param {PlayerState} state */
  #setState(state) {
    const isNewState = state !== this.#state;
    this.#state = state;
    if (!UNVERIFIED_TOKEN_STATES.includes(state)) this.#hasRetriedToken = false;
    this.#updateView();
    if (!isNewState) return;
    this.#emitEvent('statechange', { state });
    if (state === 'ended') this.#emitEvent('ended');
  }

  /** @param {keyof PlayerEvents} type @param {unknown} [detail] */
  #emitEvent(type, detail) {
    this.dispatchEvent(new CustomEvent(type, { detail }));
  }
}

if (globalThis.customElements && !customElements.get('tuvalo-player')) customElements.define('tuvalo-player', TuvaloPlayer);

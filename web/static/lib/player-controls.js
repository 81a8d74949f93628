import { formatDuration } from './duration.js';
import { ACTION_LABELS, describeLiveness, describePlayer } from './messages.js';
import { createPart, setIcon } from './player-style.js';
import { VolumeControls } from './volume-controls.js';

/**
 * @import {TuvaloPlayer} from '../player.js'
 * @import {Action} from './messages.js'
 */

/** @type {Record<string, number>} */
const SEEK_SECONDS_BY_KEY = { arrowleft: -5, arrowright: 5, j: -10, l: 10, home: -Infinity, end: Infinity };
const INACTIVITY_TIMEOUT_MS = 3000;
/** A pause in these states would hide the explanation, and cancel the automatic start. */
const UNPAUSABLE_STATES = ['not_found', 'scheduled', 'delayed', 'interrupted', 'full', 'unreachable'];

/** The control bar, keys and pointer gestures of a player with the `controls` attribute. */
export class PlayerControls {
  #player;
  #frame;
  #runAction;
  #bar = createPart('div', 'controls');
  #playButton = createPart('button', 'play');
  #volume;
  #time = createPart('span', 'time');
  #timeline = createPart('div', 'timeline');
  #slider = createPart('input', 'position', { 'type': 'range', 'step': 'any', 'aria-label': 'Position' });
  #gaps = createPart('div', 'gaps');
  #liveButton = createPart('button', 'live');
  #fullscreenButton = createPart('button', 'fullscreen');
  #positionSeconds = 0;
  #isDragging = false;
  #activeAtMs = 0;

  /** @param {TuvaloPlayer} player @param {HTMLElement} frame @param {(action: Action) => void} runAction */
  constructor(player, frame, runAction) {
    this.#player = player;
    this.#frame = frame;
    this.#runAction = runAction;
    this.#volume = new VolumeControls(player, () => this.#markActive());
    this.#liveButton.textContent = ACTION_LABELS.live;
    this.#timeline.append(this.#slider, this.#gaps);
    this.#bar.append(this.#playButton, ...this.#volume.elements, this.#time, this.#timeline, this.#liveButton, this.#fullscreenButton);
    frame.append(this.#bar);

    this.#playButton.onclick = () => this.#togglePlayback();
    this.#liveButton.onclick = () => runAction('live');
    this.#fullscreenButton.onclick = () => this.#toggleFullscreen();
    this.#slider.oninput = () => {
      this.#isDragging = true;
      this.#markActive();
    };
    // A drag that is cancelled, or that ends where it began, has no change event.
    for (const type of ['pointerup', 'pointercancel', 'touchcancel', 'blur']) {
      this.#slider.addEventListener(type, () => setTimeout(() => { this.#isDragging = false; }));
    }
    this.#slider.onchange = () => {
      this.#isDragging = false;
      this.#seekTo(this.#slider.valueAsNumber);
    };
    frame.onkeydown = (event) => this.#handleKey(event);
    frame.onpointermove = ({ pointerType }) => {
      if (pointerType === 'mouse') this.#markActive();
    };
    this.#listenForClicks();
    player.addEventListener('fullscreenchange', () => this.#markActive());
  }

  update(positionSeconds = this.#positionSeconds) {
    this.#positionSeconds = positionSeconds;
    const player = this.#player;
    this.#bar.hidden = !player.hasAttribute('controls');
    if (this.#bar.hidden) {
      this.#frame.removeAttribute('tabindex');
      return;
    }
    this.#frame.tabIndex = 0;
    const isPlaying = player.state === 'playing' && !player.paused;
    if (!isPlaying || this.#isDragging) this.#activeAtMs = performance.now();
    this.#bar.classList.toggle('inactive', performance.now() > this.#activeAtMs + INACTIVITY_TIMEOUT_MS);
    setIcon(this.#playButton, player.paused || ['ended', 'error'].includes(player.state) ? 'Play' : 'Pause');
    this.#volume.update();
    this.#fullscreenButton.hidden = !player.ownerDocument.fullscreenEnabled;
    setIcon(this.#fullscreenButton, this.#isFullscreen() ? 'Exit full screen' : 'Full screen');
    const isReplay = player.hasAttribute('replay');
    this.#timeline.hidden = !isReplay;
    this.#liveButton.hidden = !player.statistics?.isLive;
    this.#time.classList.toggle('live', isPlaying && !isReplay && !player.statistics?.spectatorDelayMs);
    if (isReplay) this.#updateTimeline();
    else if (isPlaying) this.#time.textContent = describeLiveness(player.statistics);
    else this.#time.textContent = player.state === 'paused' ? 'Paused' : '';
  }

  #updateTimeline() {
    const { startSeconds = 0, endSeconds = 0, gaps = [] } = this.#player.statistics ?? {};
    const slider = this.#slider;
    Object.assign(slider, { min: startSeconds, max: endSeconds });
    if (!this.#isDragging) slider.valueAsNumber = this.#positionSeconds;
    const times = [slider.valueAsNumber, endSeconds].map(formatDuration);
    this.#time.textContent = times.join(' / ');
    slider.setAttribute('aria-valuetext', times.join(' of '));
    slider.title = gaps.map((gap) => `${gap.lost ? 'Lost' : 'Not recorded'}: ${formatDuration(gap.startSeconds)} to ${formatDuration(gap.endSeconds)}`).join('\n');
    const formatShare = (/** @type {number} */ seconds) => `${100 * seconds / (endSeconds - startSeconds)}%`;
    this.#gaps.replaceChildren(...gaps.map((gap) => {
      const mark = createPart('span', gap.lost ? 'gap lost' : 'gap');
      Object.assign(mark.style, { left: formatShare(gap.startSeconds - startSeconds), width: formatShare(gap.endSeconds - gap.startSeconds) });
      return mark;
    }));
  }

  #markActive() {
    this.#activeAtMs = performance.now();
    this.update();
  }

  #listenForClicks() {
    const player = this.#player;
    const isOnPicture = (/** @type {Event} */ { target }) =>
      !this.#bar.hidden && /** @type {Element} */ (target).matches('canvas, [part=message], [part=text]');
    let wasPausedBeforeClicks = false;
    this.#frame.onclick = (event) => {
      if (event.detail < 2) wasPausedBeforeClicks = player.paused;
      // A tap on hidden controls only shows them. A mouse has already done that by moving.
      const isRevealing = this.#bar.classList.contains('inactive') && event.pointerType !== 'mouse';
      // Without video there is nothing to pause, and a click must not cancel the automatic start.
      const startsSound = isOnPicture(event) && this.#volume.unmuteAtFirstClick();
      if (isOnPicture(event) && !isRevealing && !startsSound) player.paused = !player.paused && !describePlayer(player);
      this.#markActive();
    };
    this.#frame.ondblclick = (event) => {
      if (!isOnPicture(event)) return;
      player.paused = wasPausedBeforeClicks;
      this.#toggleFullscreen();
    };
    // Space would press a button that kept the focus. A click from the keyboard has a `detail` of 0.
    this.#bar.onclick = ({ detail }) => {
      if (detail > 0) this.#frame.focus({ preventScroll: true });
    };
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (this.#bar.hidden || event.ctrlKey || event.metaKey || event.altKey) return;
    if (this.#volume.handleKey(event)) return;
    const key = event.key.toLowerCase();
    const isPlaybackKey = key === 'k' || (key === ' ' && !(/** @type {Element} */ (event.target)).matches('button'));
    const targetSeconds = this.#getSeekTarget(key);
    if (targetSeconds !== undefined) this.#seekTo(targetSeconds);
    else if (!isPlaybackKey && key !== 'f') return;
    else if (isPlaybackKey && !event.repeat) this.#togglePlayback();
    else if (!event.repeat) this.#toggleFullscreen();
    event.preventDefault();
    this.#markActive();
  }

  /** @param {string} key */
  #getSeekTarget(key) {
    const { startSeconds = 0, endSeconds } = this.#player.statistics ?? {};
    if (!endSeconds) return undefined;
    if (/^\d$/.test(key)) return startSeconds + (endSeconds - startSeconds) * Number(key) / 10;
    return key in SEEK_SECONDS_BY_KEY ? Math.min(Math.max(this.#positionSeconds + SEEK_SECONDS_BY_KEY[key], startSeconds), endSeconds) : undefined;
  }

  /** @param {number} seconds */
  #seekTo(seconds) {
    if (this.#player.error) this.#player.load();
    this.#player.seek(seconds);
  }

  #togglePlayback() {
    const player = this.#player;
    const action = describePlayer(player)?.action;
    if (player.error) this.#runAction('retry');
    else if (player.state !== 'ended') player.paused = !player.paused && !UNPAUSABLE_STATES.includes(player.state);
    else if (action) this.#runAction(action);
  }

  #isFullscreen() {
    return this.#player.ownerDocument.fullscreenEnabled && this.#player.matches(':fullscreen');
  }

  #toggleFullscreen() {
    const { ownerDocument } = this.#player;
    if (this.#isFullscreen()) ownerDocument.exitFullscreen();
    else if (ownerDocument.fullscreenEnabled) this.#player.requestFullscreen();
  }
}

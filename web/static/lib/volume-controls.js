import { createPart, setIcon } from './player-style.js';

/** @type {Record<string, number | undefined>} */
const PERCENT_STEP_BY_KEY = { ArrowUp: 5, ArrowDown: -5 };

/** The mute button, the volume slider and their keys. They exist only for a match with sound. */
export class VolumeControls {
  #player;
  #markActive;
  #button = createPart('button', 'mute');
  #slider = createPart('input', 'volume', { 'type': 'range', 'step': '5', 'aria-label': 'Volume' });
  elements = [this.#button, this.#slider];
  /** The sound has been unmuted, so the viewer or the page has chosen any later muting. */
  #hasChosen = false;
  /** The state before the current gesture, which can itself end the state "blocked". */
  #wasBlocked = false;

  /** @param {import('../player.js').TuvaloPlayer} player @param {() => void} markActive */
  constructor(player, markActive) {
    this.#player = player;
    this.#markActive = markActive;
    this.#button.onclick = () => this.#toggleMuted();
    this.#slider.oninput = () => this.#setPercent(this.#slider.valueAsNumber);
    player.addEventListener('volumechange', () => { this.#hasChosen ||= !player.muted; });
    for (const type of ['pointerdown', 'keydown']) {
      player.addEventListener(/** @type {any} */ (type), () => { this.#wasBlocked = player.audioState === 'blocked'; }, true);
    }
  }

  update() {
    const state = this.#player.audioState;
    this.#button.hidden = state === 'none';
    this.#slider.hidden = !this.#isAvailable();
    this.#button.setAttribute('aria-disabled', String(state === 'unavailable'));
    if (state === 'unavailable') setIcon(this.#button, 'This browser cannot play the sound');
    else setIcon(this.#button, state === 'on' && this.#player.volume > 0 ? 'Mute' : 'Unmute');
    this.#slider.valueAsNumber = this.#getPercent();
    this.#slider.setAttribute('aria-valuetext', this.#player.muted ? 'Muted' : `${this.#getPercent()}%`);
  }

  /** Returns whether a click on the picture starts the sound, instead of pausing. */
  unmuteAtFirstClick() {
    const player = this.#player;
    if (player.state !== 'playing' || !(this.#wasBlocked || (player.audioState === 'muted' && !this.#hasChosen))) return false;
    player.muted = this.#wasBlocked = false;
    return true;
  }

  /** Returns whether the key is for the volume. @param {KeyboardEvent} event */
  handleKey(event) {
    if (!this.#isAvailable()) return false;
    if (event.target === this.#slider && /^(Arrow|Home|End|Page)/.test(event.key)) return true;
    const step = PERCENT_STEP_BY_KEY[event.key];
    if (step) this.#changePercent(step);
    else if (event.key.toLowerCase() !== 'm') return false;
    else if (!event.repeat) this.#toggleMuted();
    event.preventDefault();
    return true;
  }

  #isAvailable() {
    return !['none', 'unavailable'].includes(this.#player.audioState);
  }

  #getPercent() {
    return this.#player.muted ? 0 : Math.round(this.#player.volume * 100);
  }

  /** A step down leaves a muted player as it is, so that unmuting restores its volume. @param {number} step */
  #changePercent(step) {
    if (step > 0 || !this.#player.muted) this.#setPercent(this.#getPercent() + step);
  }

  /** @param {number} percent */
  #setPercent(percent) {
    this.#player.volume = Math.min(Math.max(percent, 0), 100) / 100;
    this.#player.muted = false;
    this.#markActive();
  }

  #toggleMuted() {
    if (!this.#isAvailable()) return;
    const player = this.#player;
    player.muted = !player.muted && !this.#wasBlocked && player.volume > 0;
    if (!player.muted) player.volume ||= 1;
    this.#wasBlocked = false;
    this.#markActive();
  }
}

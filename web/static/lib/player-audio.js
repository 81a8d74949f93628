import { AudioOutput } from './audio-output.js';
import { TuvaloError } from './protocol.js';

/** @import {AudioBlock, AudioState, SourceStatus} from './player-types.js' */

/** The player's volume. It holds an audio device only while a match with sound is unmuted. */
export class PlayerAudio {
  #muted = true;
  #volume = 1;
  /** @type {SourceStatus['audio']} */
  #track;
  /** @type {AudioOutput | undefined} */
  #output;
  /** The browser has refused a context with this sample rate. */
  #refusedSampleRate = 0;
  #player;
  #handleChange;

  /**
   * @param {HTMLElement} player
   * @param {(isVolumeChange: boolean) => void} handleChange follows a change of the state, the lead time or a setting.
   */
  constructor(player, handleChange) {
    this.#player = player;
    this.#handleChange = handleChange;
  }

  get muted() {
    return this.#muted;
  }

  set muted(isMuted) {
    if (this.#muted === isMuted) return;
    this.#muted = isMuted;
    this.#updateOutput();
    this.#handleChange(true);
  }

  get volume() {
    return this.#volume;
  }

  set volume(volume) {
    if (typeof volume !== 'number' || !(volume >= 0 && volume <= 1)) throw new TuvaloError('bad_request', `volume ${volume} must be between 0 and 1`);
    if (this.#volume === volume) return;
    this.#volume = volume;
    this.#output?.setVolume(volume);
    this.#handleChange(true);
  }

  /** Undefined while no sound can be heard. */
  get leadTime() {
    return this.#output?.leadTime;
  }

  /** @returns {AudioState} */
  get state() {
    if (!this.#track) return 'none';
    if (this.#track.hasFailed || this.#track.sampleRate === this.#refusedSampleRate) return 'unavailable';
    if (this.#muted) return 'muted';
    return this.leadTime === undefined ? 'blocked' : 'on';
  }

  /** @param {SourceStatus['audio']} track */
  setTrack(track) {
    this.#track = track;
    this.#updateOutput();
  }

  /** @param {AudioBlock} block @param {number} postedAt */
  playBlock(block, postedAt) {
    if (block.sampleRate === this.#output?.sampleRate) this.#output.playBlock(block, postedAt);
  }

  discardBlocks() {
    this.#output?.discardBlocks();
  }

  #updateOutput() {
    const sampleRate = ['blocked', 'on'].includes(this.state) ? this.#track?.sampleRate : undefined;
    if (sampleRate === this.#output?.sampleRate) return;
    this.#output?.close();
    this.#output = undefined;
    if (!sampleRate) return;
    try {
      this.#output = new AudioOutput(sampleRate, this.#volume, this.#player, () => this.#handleChange(false));
    } catch {
      this.#refusedSampleRate = sampleRate;
    }
  }
}

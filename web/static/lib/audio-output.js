// The page's end of the player's sound. It schedules buffer sources, because an AudioWorklet would
// need another entry in the page's Content-Security-Policy.

import { AudioClock, SampleAligner } from './audio-clock.js';
import { resumeOnGesture } from './autoplay.js';
import { readClock } from './clock.js';
import { MILLISECOND, SECOND } from './protocol.js';
import { SlidingMaximum } from './sliding-maximum.js';

/** @import {AudioBlock} from './player-types.js' */

/** Covers the decoding of a packet and one callback of the audio device. */
const SCHEDULING_MARGIN = 30 * MILLISECOND;
/** The margin grows by the longest wait of a block for the page in the last PAGE_DELAY_WINDOW, within these bounds. */
const MIN_PAGE_DELAY = 10 * MILLISECOND;
const MAX_PAGE_DELAY = 300 * MILLISECOND;
const PAGE_DELAY_WINDOW = 10 * SECOND;
/** A block that precedes the end of the scheduled ones by more replaces them. */
const MAX_OVERLAP_SECONDS = 0.2;
/** A change of the volume approaches its target with this time constant, in seconds, so that it does not click. */
const VOLUME_TIME_CONSTANT = 0.01;

/** Plays blocks of samples at given times of the page's clock, at one sample rate. */
export class AudioOutput {
  sampleRate;
  #context;
  #gain;
  #clock = new AudioClock();
  #aligner;
  /** @type {Set<AudioBufferSourceNode>} */
  #sources = new Set();
  #pageDelay = new SlidingMaximum();
  #lifetime = new AbortController();

  /** @param {number} sampleRate @param {number} volume @param {HTMLElement} player @param {() => void} handleStateChange */
  constructor(sampleRate, volume, player, handleStateChange) {
    this.sampleRate = sampleRate;
    // At any other rate, the browser would resample each block by itself, with a click between two.
    this.#context = new AudioContext({ sampleRate });
    this.#aligner = new SampleAligner(sampleRate);
    this.#gain = new GainNode(this.#context, { gain: volume });
    this.#gain.connect(this.#context.destination);
    this.#context.addEventListener('statechange', () => {
      this.#clock = new AudioClock();
      this.discardBlocks();
      handleStateChange();
    }, { signal: this.#lifetime.signal });
    resumeOnGesture(this.#context, this.#lifetime.signal, player);
  }

  /** How long before its time a block must be decoded. Undefined while the browser does not let the context run. */
  get leadTime() {
    if (this.#context.state !== 'running') return undefined;
    const pageDelay = Math.min(Math.max(this.#pageDelay.value, MIN_PAGE_DELAY), MAX_PAGE_DELAY);
    return Math.round(this.#getLatencySeconds() * SECOND) + SCHEDULING_MARGIN + pageDelay;
  }

  /** @param {number} volume */
  setVolume(volume) {
    this.#gain.gain.setTargetAtTime(volume, this.#context.currentTime, VOLUME_TIME_CONSTANT);
  }

  /** Drops a block that is late. @param {AudioBlock} block @param {number} postedAt is when the worker sent it. */
  playBlock({ channels, playAt }, postedAt) {
    const context = this.#context;
    if (context.state !== 'running') return;
    const now = readClock();
    this.#pageDelay.addValue(now, now - postedAt, PAGE_DELAY_WINDOW);
    const origin = this.#clock.estimateOrigin(now, context.currentTime);
    const targetIndex = ((playAt - origin) / SECOND - this.#getLatencySeconds()) * this.sampleRate;
    // The context's clock can stop without an event. The blocks that follow are scheduled too late, until the median has moved.
    if (this.#aligner.endIndex - targetIndex > MAX_OVERLAP_SECONDS * this.sampleRate) this.discardBlocks();
    const block = this.#aligner.alignBlock(channels, targetIndex);
    if (!block) return;
    const startSeconds = block.startIndex / this.sampleRate;
    if (startSeconds < context.currentTime) return;
    const buffer = context.createBuffer(block.channels.length, block.channels[0].length, this.sampleRate);
    block.channels.forEach((samples, channel) => buffer.copyToChannel(samples, channel));
    const source = new AudioBufferSourceNode(context, { buffer });
    source.onended = () => {
      this.#sources.delete(source);
      source.disconnect();
    };
    this.#sources.add(source);
    source.connect(this.#gain);
    source.start(startSeconds);
  }

  /** Silences the blocks that are scheduled. */
  discardBlocks() {
    for (const source of this.#sources) source.stop();
    this.#sources.clear();
    this.#aligner = new SampleAligner(this.sampleRate);
  }

  close() {
    this.#lifetime.abort();
    this.#context.close();
  }

  #getLatencySeconds() {
    return this.#context.outputLatency ?? this.#context.baseLatency;
  }
}

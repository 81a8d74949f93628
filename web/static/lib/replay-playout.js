import { PacketDecoder } from './audio-decoder.js';
import { readClock } from './clock.js';
import { DRAW_LEAD_TIME } from './playout-clock.js';
import { MILLISECOND, SECOND } from './protocol.js';

/**
 * @import {Frame, StreamConfig} from './protocol.js'
 * @import {Controls, SourceOutput} from './player-types.js'
 */

/** A longer time without a picture or sound is shortened to this. */
const MAX_FRAME_INTERVAL = SECOND;
/** After a longer stall, playback continues at normal speed instead of catching up. */
const MAX_LATENESS = SECOND / 10;
/** Sound is sent this far ahead of its lead time, so that it continues while the page is busy. */
const AUDIO_LOOKAHEAD = 500 * MILLISECOND;
const AUDIO_INTERVAL_MS = 100;
/** An Opus decoder converges within 80 ms, and an AAC decoder needs one packet. */
const AUDIO_PREROLL = 100 * MILLISECOND;

/** The clock of a replay. It tells when each picture is due, and plays the sound by the same clock. */
export class ReplayPlayout {
  audioDecoder;
  /** When a picture or sound was last output, or a pause ended. */
  activeAt = 0;

  #output;
  /** @type {Pick<Controls, 'paused' | 'playbackRate' | 'audioLeadTime'>} */
  #controls = { paused: false, playbackRate: 1 };
  /** `timestamp` is due at `dueAt`. Undefined until the first picture after a seek. @type {{timestamp: number, dueAt: number} | undefined} */
  #anchor;
  /** In the order of their timestamps, from shortly before the latest picture. @type {{frame: Frame, config: StreamConfig}[]} */
  #packets = [];
  #decodedTimestamp = -Infinity;
  #audioTimer = 0;
  #notifyChange = () => {};

  /** @param {SourceOutput} output */
  constructor(output) {
    this.#output = output;
    this.audioDecoder = new PacketDecoder((block) => {
      this.activeAt = readClock();
      output.playAudio(block);
    });
  }

  /** Whether a picture has been due since the latest `reset`. */
  get hasStarted() {
    return Boolean(this.#anchor);
  }

  get paused() {
    return this.#controls.paused;
  }

  /** @param {Controls} controls */
  setControls({ paused, playbackRate = 1, audioLeadTime }) {
    const previous = this.#controls;
    const timestamp = this.#getTimestamp();
    this.#controls = { paused, playbackRate, audioLeadTime };
    if (previous.paused && !paused) this.activeAt = readClock();
    const isSameAudio = (audioLeadTime === undefined) === (previous.audioLeadTime === undefined);
    if (this.#anchor && !(paused === previous.paused && playbackRate === previous.playbackRate && isSameAudio)) this.#moveTo(timestamp);
  }

  /** Stops the clock and forgets the sound, for a seek. */
  reset() {
    this.#anchor = undefined;
    this.#packets = [];
    this.#restartAudio();
  }

  /** Segments may be added in any order, and more than once. @param {Frame[]} frames @param {StreamConfig} config */
  addAudioFrames(frames, config) {
    if (frames.length === 0) return;
    if (!this.audioDecoder.status) this.audioDecoder.setConfig(config);
    const packets = [...this.#packets, ...frames.map((frame) => ({ frame, config }))]
      .sort((first, second) => first.frame.timestamp - second.frame.timestamp);
    this.#packets = packets.filter(({ frame }, index) => frame.timestamp !== packets[index - 1]?.frame.timestamp);
  }

  /** Resolves when the picture at `timestamp` is due. The first is due at once, also while paused. @param {number} timestamp @param {AbortSignal} signal */
  async waitUntilDue(timestamp, signal) {
    const isFirst = !this.#anchor;
    if (isFirst) this.#moveTo(timestamp);
    while (!isFirst && !signal.aborted) {
      const waitTime = this.paused ? Infinity : this.#adjustClock(timestamp);
      if (waitTime <= 0) break;
      if (!await this.#sleep(Math.min(waitTime, MAX_FRAME_INTERVAL), signal) && waitTime <= MAX_FRAME_INTERVAL) break;
    }
    if (signal.aborted) return;
    this.activeAt = readClock();
    this.#discardPackets(timestamp);
  }

  /**
   * Passes the time before `timestamp`, which has no picture. Returns whether its sound was played, and not skipped.
   * @param {number} timestamp @param {AbortSignal} signal
   */
  async playAudioUntil(timestamp, signal) {
    const isAudible = this.hasStarted && this.#getAudioLeadTime() !== undefined;
    if (isAudible && timestamp > this.#getTimestamp()) await this.waitUntilDue(timestamp, signal);
    if (!signal.aborted) this.#discardPackets(timestamp);
    return isAudible && !signal.aborted;
  }

  /** Resolves when the sound that follows the last picture has been played. @param {AbortSignal} signal */
  async drain(signal) {
    const packet = this.#packets.at(-1);
    if (packet) await this.playAudioUntil(packet.frame.timestamp, signal);
  }

  /** @param {number} timestamp */
  #discardPackets(timestamp) {
    this.#packets.splice(0, this.#findPacketIndex(timestamp - AUDIO_PREROLL));
  }

  /** Resolves to true if a change of the clock or `signal` ends it early. @param {number} duration @param {AbortSignal} signal */
  #sleep(duration, signal) {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, duration / MILLISECOND, false);
      this.#notifyChange = signal.onabort = () => {
        clearTimeout(timer);
        resolve(true);
      };
    });
  }

  /** Skips a gap or absorbs a stall, and returns the time until the picture at `timestamp` is due. @param {number} timestamp */
  #adjustClock(timestamp) {
    const position = this.#getTimestamp();
    const nextPacket = this.#getAudioLeadTime() === undefined ? undefined : this.#packets[this.#findPacketIndex(position)];
    const nextTimestamp = Math.min(timestamp, nextPacket?.frame.timestamp ?? Infinity);
    if (nextTimestamp > position + MAX_FRAME_INTERVAL) this.#moveTo(nextTimestamp - MAX_FRAME_INTERVAL);
    else if (this.#getDueTime(timestamp) < readClock() - MAX_LATENESS) this.#moveTo(timestamp);
    return this.#getDueTime(timestamp) - readClock();
  }

  #getAudioLeadTime() {
    return this.audioDecoder.status?.hasFailed ? undefined : this.#controls.audioLeadTime;
  }

  #getTimestamp() {
    const { timestamp = 0, dueAt = Infinity } = this.#anchor ?? {};
    return timestamp + (this.paused ? 0 : Math.max(readClock() - dueAt, 0) * this.#controls.playbackRate);
  }

  /** @param {number} timestamp */
  #getDueTime(timestamp) {
    return this.#anchor ? this.#anchor.dueAt + (timestamp - this.#anchor.timestamp) / this.#controls.playbackRate : Infinity;
  }

  /** Returns the index of the first packet after `timestamp`, or their count. @param {number} timestamp */
  #findPacketIndex(timestamp) {
    const index = this.#packets.findIndex(({ frame }) => frame.timestamp > timestamp);
    return index < 0 ? this.#packets.length : index;
  }

  /** Continues at `timestamp`, as soon as its sound can be heard. @param {number} timestamp */
  #moveTo(timestamp) {
    this.#anchor = { timestamp, dueAt: readClock() + (this.#getAudioLeadTime() ?? 0) };
    this.#restartAudio();
    this.#notifyChange();
  }

  #restartAudio() {
    if (this.#decodedTimestamp > -Infinity) this.#output.discardAudio();
    this.#decodedTimestamp = -Infinity;
    this.audioDecoder.reset();
    this.#decodeDuePackets();
  }

  #decodeDuePackets() {
    clearTimeout(this.#audioTimer);
    const leadTime = this.#getAudioLeadTime();
    if (!this.#anchor || this.paused || leadTime === undefined) return;
    const position = this.#getTimestamp();
    const horizon = readClock() + leadTime + AUDIO_LOOKAHEAD;
    for (let index = this.#findPacketIndex(Math.max(this.#decodedTimestamp, position - AUDIO_PREROLL)); index < this.#packets.length; index++) {
      const { frame, config } = this.#packets[index];
      const playAt = this.#getDueTime(frame.timestamp) + DRAW_LEAD_TIME;
      if (playAt > horizon) break;
      this.audioDecoder.setConfig(config);
      this.audioDecoder.decodeFrame(frame, frame.timestamp >= position ? playAt : undefined, this.#controls.playbackRate);
      this.#decodedTimestamp = frame.timestamp;
    }
    this.#audioTimer = setTimeout(() => this.#decodeDuePackets(), AUDIO_INTERVAL_MS);
  }
}

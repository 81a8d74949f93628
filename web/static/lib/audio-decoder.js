import { CodecSupervisor } from './codec-supervisor.js';
import { downmixChannels } from './downmix.js';
import { OPUS_SAMPLE_RATE } from './opus.js';
import { TimeStretcher } from './time-stretcher.js';

/**
 * @import {AudioBlock, SourceStatus} from './player-types.js'
 * @import {AudioConfig, Frame, StreamConfig} from './protocol.js'
 */

const OPUS_PRE_SKIP_OFFSET = 10;
/** Half a minute of packets. A decoder with more is too slow, and further packets are dropped. */
const MAX_PENDING_COUNT = 1500;

/** @param {AudioConfig} audio @returns {AudioDecoderConfig} */
function createDecoderConfig({ codec, sample_rate: sampleRate, channel_count: numberOfChannels, description: base64 }) {
  const description = base64 ? Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)) : undefined;
  if (codec !== 'opus') return { codec, sampleRate, numberOfChannels, description };
  // Timestamps already exclude the pre-skip, and a decoder would apply it to the packet at which it joins.
  description?.fill(0, OPUS_PRE_SKIP_OFFSET, OPUS_PRE_SKIP_OFFSET + 2);
  return { codec, sampleRate: OPUS_SAMPLE_RATE, numberOfChannels, description };
}

/** Decodes Opus or AAC packets. If the browser cannot, it drops those of the epoch and reports that in its status. */
export class PacketDecoder {
  /** The track of the latest configuration, if it has one. @type {SourceStatus['audio']} */
  status;

  /** @type {CodecSupervisor<AudioDecoder>} */
  #decoder;
  #handleBlock;
  /** @type {StreamConfig | undefined} */
  #config;
  /**
   * The times of the packets inside the decoder, which outputs one block for each. Its own timestamps are
   * no use, because Chromium counts them from the first packet and ignores gaps.
   * @type {{playAt?: number, rate: number}[]}
   */
  #playTimes = [];
  #stretcher = new TimeStretcher();

  /** @param {(block: AudioBlock) => void} handleBlock */
  constructor(handleBlock) {
    this.#handleBlock = handleBlock;
    this.#decoder = new CodecSupervisor('AudioDecoder', {
      handleOutput: (data) => this.#handleOutput(data),
      handleFault: () => this.reset(),
      handleFailure: () => this.status && Object.assign(this.status, { hasFailed: true }),
    });
  }

  /** @param {StreamConfig} config */
  setConfig(config) {
    if (config.epoch === this.#config?.epoch) return;
    const isSameTrack = JSON.stringify(config.audio) === JSON.stringify(this.#config?.audio);
    this.#config = config;
    if (isSameTrack && !this.status?.hasFailed) return;
    this.reset();
    const { audio } = config;
    this.status = audio && { codec: audio.codec, sampleRate: createDecoderConfig(audio).sampleRate, hasFailed: !globalThis.AudioDecoder };
  }

  /**
   * @param {Frame} frame @param {number} [playAt] is undefined for a packet that only primes the decoder.
   * @param {number} rate is the speed at which to play it.
   */
  decodeFrame({ timestamp, payload }, playAt, rate = 1) {
    const audio = this.#config?.audio;
    if (!audio || this.status?.hasFailed || this.#playTimes.length >= MAX_PENDING_COUNT) return;
    if (!this.#decoder.isRunning) this.#decoder.configure(createDecoderConfig(audio));
    this.#decoder.submitInput((decoder) => {
      this.#playTimes.push({ playAt, rate });
      decoder.decode(new EncodedAudioChunk({ type: 'key', timestamp, data: payload }));
    });
  }

  /** Discards the packets inside the decoder. */
  reset() {
    this.#decoder.close();
    this.#playTimes = [];
    this.#stretcher = new TimeStretcher();
  }

  /** @param {AudioData} data */
  #handleOutput(data) {
    const { playAt, rate = 1 } = this.#playTimes.shift() ?? {};
    const { sampleRate, numberOfChannels, numberOfFrames } = data;
    // HE-AAC may be declared with the rate of its core, which is half of the output's.
    if (this.status) this.status.sampleRate = sampleRate;
    if (playAt !== undefined && numberOfFrames > 0) {
      const channels = Array.from({ length: numberOfChannels }, () => new Float32Array(numberOfFrames));
      channels.forEach((samples, planeIndex) => data.copyTo(samples, { planeIndex, format: 'f32-planar' }));
      const block = { channels: downmixChannels(channels, this.status?.codec), sampleRate, playAt };
      for (const stretchedBlock of this.#stretcher.stretchBlock(block, rate)) this.#handleBlock(stretchedBlock);
    }
    data.close();
  }
}

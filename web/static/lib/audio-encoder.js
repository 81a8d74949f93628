import { startAudioCapture } from './audio-capture.js';
import { SampleAligner } from './audio-clock.js';
import { copyPayload } from './canvas-encoder.js';
import { CodecSupervisor } from './codec-supervisor.js';
import { OPUS_SAMPLE_RATE } from './opus.js';
import { FrameKind, MILLISECOND, SECOND, TuvaloError } from './protocol.js';
import { requireWebCodecs } from './support.js';

/**
 * @import {AudioCapture, AudioSource} from './audio-capture.js'
 * @import {Channels} from './audio-clock.js'
 *
 * @typedef {object} AudioEncoderHandler
 * @property {import('./canvas-encoder.js').EncoderHandler['handleFrame']} handleFrame
 * @property {(reason: string) => void} handleProblem Tells why the sound is missing, or "" when it continues.
 */

const CHANNEL_COUNT = 2;
const MIN_BITRATE_KBPS = 6;
const MAX_BITRATE_KBPS = 510;
const PACKET_DURATION = 20 * MILLISECOND;
/** The delay of libopus: a pre-skip of 312 samples. */
const PRIMING_DURATION = 6500;
/** A shorter gap in the capture is filled with silence. A longer one, as after a suspend, stays a gap. */
const MAX_FILLED_SECONDS = 1;
/** While the context does not run, silence is encoded up to this long ago. */
const SILENCE_DELAY = 50 * MILLISECOND;

/** @param {AudioSource} source @param {number} bitrateKbps @param {AudioEncoderHandler} handler @param {AbortSignal} signal ends the capture. */
export async function openAudioEncoder(source, bitrateKbps, handler, signal) {
  requireWebCodecs('AudioEncoder');
  if (!Number.isInteger(bitrateKbps) || bitrateKbps < MIN_BITRATE_KBPS || bitrateKbps > MAX_BITRATE_KBPS) {
    throw new TuvaloError('bad_request', `audioBitrateKbps ${bitrateKbps} must be an integer between ${MIN_BITRATE_KBPS} and ${MAX_BITRATE_KBPS}`);
  }
  const encoder = new PacketEncoder(await startAudioCapture(source, signal), bitrateKbps, handler);
  if ((await AudioEncoder.isConfigSupported(encoder.config)).supported) return encoder;
  throw new TuvaloError('unsupported_codec', `this browser cannot encode stereo Opus at ${encoder.config.sampleRate} Hz`);
}

/** Encodes captured sound as Opus, on the clock of the video's timestamps. */
export class PacketEncoder {
  /** The encoder resamples its input. @type {AudioEncoderConfig} */
  config;
  /** @type {import('./protocol.js').AudioConfig} */
  track;

  #capture;
  #handler;
  /** @type {CodecSupervisor<AudioEncoder>} */
  #encoder;
  #aligner;
  /** The local time of timestamp 0. Undefined until the first picture. @type {number | undefined} */
  #startedAt;
  /** That of the next packet. Browsers differ in whether their own subtract the priming, and they ignore gaps. */
  #timestamp = -Infinity;
  #problem = '';
  #isStopped = false;
  #isDropping = false;

  /** @param {AudioCapture} capture @param {number} bitrateKbps @param {AudioEncoderHandler} handler */
  constructor(capture, bitrateKbps, handler) {
    const { sampleRate } = capture.context;
    this.config = { codec: 'opus', sampleRate, numberOfChannels: CHANNEL_COUNT, bitrate: bitrateKbps * 1000, opus: { frameDuration: PACKET_DURATION } };
    this.track = { codec: 'opus', sample_rate: OPUS_SAMPLE_RATE, channel_count: CHANNEL_COUNT, bitrate_kbps: bitrateKbps };
    this.#capture = capture;
    this.#handler = handler;
    this.#aligner = new SampleAligner(sampleRate);
    this.#encoder = new CodecSupervisor('AudioEncoder', {
      handleOutput: (chunk) => this.#handleOutput(chunk),
      handleFault() {}, // the next block starts another encoder
      handleFailure: ({ message }) => {
        this.#isStopped = true;
        this.#reportProblem(message);
      },
    });
    capture.handleBlock = (channels, capturedAt) => this.#addBlock(channels, capturedAt);
  }

  /** The timestamp of the next packet, or Infinity if none will follow. */
  get nextTimestamp() {
    if (this.#encoder.isRunning) return this.#timestamp;
    return this.#isStopped ? Infinity : this.#aligner.endIndex * SECOND / this.config.sampleRate - PRIMING_DURATION;
  }

  /** @param {boolean} isDropping says whether the owner had to drop the latest packet. */
  setDropping(isDropping) {
    if (isDropping === this.#isDropping) return;
    this.#isDropping = isDropping;
    this.#reportProblem(this.#describeProblem());
  }

  #describeProblem() {
    if (this.#isDropping) return 'the sound is too far behind the pictures';
    const { context, track } = this.#capture;
    if (track?.readyState === 'ended') return 'the MediaStreamTrack has ended';
    if (track?.muted) return 'the MediaStreamTrack is muted';
    return context.state === 'running' ? '' : `the AudioContext is ${context.state}`;
  }

  /** Call it with each captured picture. @param {number} now @param {number} startedAt is the local time of timestamp 0. */
  advanceTime(now, startedAt) {
    this.#startedAt = startedAt;
    if (this.#isStopped) return;
    this.#reportProblem(this.#describeProblem());
    // Players of HLS and MP4 wait for every track.
    if (this.#capture.context.state === 'running') return;
    const endIndex = Math.round(this.#getIndex(now - SILENCE_DELAY));
    if (endIndex <= this.#aligner.endIndex) return;
    this.#fillGap(this.#aligner.endIndex, endIndex);
    this.#aligner.endIndex = endIndex;
  }

  /** Encodes the sound that was rendered so far, and resolves when every packet has been output or the encoder has failed. */
  async finish() {
    await this.#capture.finish(); // after a long task, its blocks wait in the port
    this.#isStopped = true;
    await this.#encoder.flush();
  }

  close() {
    this.#isStopped = true;
    this.#encoder.close();
  }

  /** @param {string} problem */
  #reportProblem(problem) {
    if (problem !== this.#problem) this.#handler.handleProblem(problem);
    this.#problem = problem;
  }

  /** @param {number} time */
  #getIndex(time) {
    return (time - (this.#startedAt ?? 0)) * this.config.sampleRate / SECOND;
  }

  /** @param {Channels} channels @param {number} capturedAt */
  #addBlock(channels, capturedAt) {
    if (this.#startedAt === undefined || this.#isStopped) return;
    this.#encoder.checkProgress();
    const { endIndex } = this.#aligner;
    const block = this.#aligner.alignBlock(channels, this.#getIndex(capturedAt));
    if (!block) return;
    if (block.startIndex > endIndex) this.#fillGap(endIndex, block.startIndex);
    this.#encodeSamples(block.startIndex, block.channels);
  }

  /** @param {number} startIndex @param {number} endIndex */
  #fillGap(startIndex, endIndex) {
    if (endIndex - startIndex > MAX_FILLED_SECONDS * this.config.sampleRate) this.#encoder.close();
    else this.#encodeSamples(startIndex, [new Float32Array(endIndex - startIndex)]);
  }

  /** @param {number} startIndex @param {Channels} channels Absent ones are silent. */
  #encodeSamples(startIndex, channels) {
    if (this.#isStopped) return;
    const { sampleRate } = this.config;
    const timestamp = Math.round(startIndex * SECOND / sampleRate);
    if (!this.#encoder.isRunning) {
      this.#timestamp = Math.max(this.#timestamp, timestamp - PRIMING_DURATION);
      this.#encoder.configure(this.config);
    }
    const numberOfFrames = channels[0].length;
    const data = new Float32Array(CHANNEL_COUNT * numberOfFrames);
    channels.forEach((samples, channel) => data.set(samples, channel * numberOfFrames));
    this.#encoder.submitInput((encoder) => {
      const input = new AudioData({ format: 'f32-planar', sampleRate, numberOfChannels: CHANNEL_COUNT, numberOfFrames, timestamp, data });
      encoder.encode(input);
      input.close();
    });
  }

  /** @param {EncodedAudioChunk} chunk */
  #handleOutput(chunk) {
    const timestamp = this.#timestamp;
    this.#timestamp += PACKET_DURATION;
    if (timestamp < 0) return;
    this.#handler.handleFrame({ kind: FrameKind.AUDIO, timestamp, capture_time: (this.#startedAt ?? 0) + timestamp, payload: copyPayload(chunk) });
  }
}

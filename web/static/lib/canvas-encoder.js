import { readClock } from './clock.js';
import { CodecSupervisor } from './codec-supervisor.js';
import { PROBE_COLOR, canReadImageData, measureMatrix } from './color-matrix.js';
import { readCodecString } from './h264.js';
import { BT601_COLOR_SPACE, LUMA_WEIGHTS, convertToI420 } from './i420.js';
import { MIN_KEYFRAME_SPACING } from './keyframe-limiter.js';
import { FrameKind, MAX_LAYER_COUNT, MILLISECOND, SECOND, TuvaloError } from './protocol.js';
import { ResolutionController } from './resolution-controller.js';
import { requireWebCodecs } from './support.js';

/**
 * @import {ColorSpace, Frame} from './protocol.js'
 *
 * @typedef {object} EncoderSettings
 * @property {string} [codec] A WebCodecs codec string. The default is H.264, or VP8 if that is unsupported.
 * @property {number} width
 * @property {number} height
 * @property {number} bitrateKbps
 * @property {number} [minBitrateKbps]
 * @property {number} frameRate
 * @property {number} keyframeIntervalMs
 * @property {number} temporalLayers
 *
 * @typedef {object} EncoderHandler
 * @property {(frame: Pick<Frame, 'kind' | 'timestamp' | 'capture_time' | 'payload'>) => void} handleFrame
 * @property {(error: TuvaloError) => void} handleFailure
 */

/** H.264 Constrained Baseline at levels 3.1 (720p30) and 4.2 (1080p60) comes first, because phones decode it in hardware. */
const DEFAULT_CODECS = ['avc1.42e01f', 'avc1.42e02a', 'vp8'];
/** The inclusive range of each numeric setting, within the limits of protocol/README.md. */
const SETTING_RANGES = {
  width: [2, 16384], height: [2, 16384], bitrateKbps: [1, 50_000], frameRate: [1, 240], keyframeIntervalMs: [500, 3_600_000],
  temporalLayers: [2, MAX_LAYER_COUNT],
};
/** A longer queue only adds delay, so pictures are skipped before they are encoded. */
const MAX_QUEUE_SIZE = 2;
/** Each fault in a row delays the next encoder by this much more, so that the attempts outlast a restart of the GPU process. */
const RESTART_DELAY_STEP = 250 * MILLISECOND;

/** Validates `settings` and returns the configurations that this browser supports, best first. @param {EncoderSettings} settings */
async function listEncoderConfigs(settings) {
  requireWebCodecs('VideoEncoder');
  for (const [name, [minimum, maximum]] of Object.entries(SETTING_RANGES)) {
    const value = Reflect.get(settings, name);
    if (!Number.isInteger(value) || value < minimum || value > maximum) {
      throw new TuvaloError('bad_request', `${name} ${value} must be an integer between ${minimum} and ${maximum}`);
    }
  }
  const { width, height, bitrateKbps, minBitrateKbps = bitrateKbps } = settings;
  if (!Number.isInteger(minBitrateKbps) || minBitrateKbps < 1 || minBitrateKbps > bitrateKbps) {
    throw new TuvaloError('bad_request', `minBitrateKbps ${minBitrateKbps} must be an integer between 1 and bitrateKbps ${bitrateKbps}`);
  }
  const scalabilityMode = `L1T${settings.temporalLayers}`;
  const codecs = settings.codec ? [settings.codec] : DEFAULT_CODECS;
  const configs = [];
  for (const codec of codecs) {
    /** @type {VideoEncoderConfig} */
    const config = {
      codec, width, height, bitrate: bitrateKbps * 1000, framerate: settings.frameRate,
      latencyMode: 'realtime', scalabilityMode, avc: codec.startsWith('avc') ? { format: 'annexb' } : undefined,
    };
    if ((await VideoEncoder.isConfigSupported(config)).supported) configs.push(config);
  }
  if (configs.length > 0) return configs;
  throw new TuvaloError('unsupported_codec', `this browser cannot encode ${codecs.join(' or ')} with ${scalabilityMode} at ${width}x${height}`);
}

/**
 * Returns the first encoder that produces a frame, and the format of its output.
 * @param {EncoderSettings} settings @param {EncoderHandler} handler @param {AbortSignal} signal
 */
export async function openCanvasEncoder(settings, handler, signal) {
  let lastError;
  for (const config of await listEncoderConfigs(settings)) {
    signal.throwIfAborted();
    const encoder = new CanvasEncoder(config, settings, handler);
    try {
      return { encoder, format: await encoder.probeFormat() };
    } catch (error) {
      lastError = error;
    }
  }
  throw lastError;
}

/** @param {EncodedVideoChunk | EncodedAudioChunk} chunk */
export function copyPayload(chunk) {
  const payload = new Uint8Array(chunk.byteLength);
  chunk.copyTo(payload);
  return payload;
}

/** Encodes a canvas into two or three temporal layers, at no more than the configured frame rate. */
export class CanvasEncoder {
  /** The local time of timestamp 0. Undefined until the first capture. @type {number | undefined} */
  startedAt;

  #config;
  #handler;
  /** Every picture is copied here, because an encoder's color space depends on the kind of canvas that it reads. */
  #context;
  /** The one that the match declares, if pictures can be converted to it. @type {ColorSpace | undefined} */
  #colorSpace;
  /** Whether pictures are converted to `#colorSpace` here, and not by the encoder. */
  #convertsColors = false;
  /** Whether the encoder is a replacement whose conversion has yet to be measured. */
  #needsColorCheck = false;
  #settings;
  #resolution;
  #frameInterval;
  #keyframeInterval;
  /** @type {CodecSupervisor<VideoEncoder>} */
  #encoder;
  /** Receives the encoder's results in place of the handler during `probeFormat`.
   * @type {{keyframe?: EncodedVideoChunk, decoderConfig?: VideoDecoderConfig, error?: TuvaloError} | undefined} */
  #probe;
  /** Those of the pictures inside the encoder. @type {number[]} */
  #pendingTimestamps = [];
  #nextFrameAt = 0;
  #nextKeyframeTimestamp = 0;
  #isKeyframeRequested = false;
  #hasNewBitrate = false;
  /**
   * The timestamp of the latest frame that a command made, or may have made, a keyframe.
   * Firefox emits one after each change of the bitrate, so both kinds of command wait for the spacing.
   */
  #extraKeyframeTimestamp = -Infinity;

  /** @param {VideoEncoderConfig} config @param {EncoderSettings} settings @param {EncoderHandler} handler */
  constructor(config, settings, handler) {
    this.#config = config;
    this.#handler = handler;
    this.#settings = settings;
    this.#resolution = new ResolutionController(settings);
    // VP8 and its IVF files cannot declare a color space. Without readable pixels, the browser converts them as for any codec.
    this.#convertsColors = config.codec === 'vp8' && canReadImageData();
    if (this.#convertsColors) this.#colorSpace = BT601_COLOR_SPACE;
    this.#context = this.#createContext();
    this.#encoder = new CodecSupervisor('VideoEncoder', {
      handleOutput: (chunk, metadata) => {
        if (this.#probe) Object.assign(this.#probe, { keyframe: chunk, decoderConfig: metadata?.decoderConfig });
        else this.#handleOutput(chunk, metadata);
      },
      // The next capture starts another encoder, with a keyframe. The context may have been lost with the GPU process.
      handleFault: () => {
        // The replacement may be another implementation, with another matrix.
        if (this.#colorSpace && config.codec !== 'vp8') this.#convertsColors = this.#needsColorCheck = true;
        this.#context = this.#createContext();
        if (!this.#probe) this.#nextFrameAt = readClock() + RESTART_DELAY_STEP * (this.#encoder.consecutiveFaultCount - 1);
      },
      handleFailure: (error) => {
        if (this.#probe) this.#probe.error = error;
        else handler.handleFailure(error);
      },
    });
    this.#frameInterval = SECOND / settings.frameRate;
    this.#keyframeInterval = settings.keyframeIntervalMs * MILLISECOND;
  }

  /** The timestamp of the oldest picture inside the encoder, or Infinity. */
  get nextTimestamp() {
    return this.#encoder.isRunning ? this.#pendingTimestamps[0] ?? Infinity : Infinity;
  }

  /** An encoder reports its codec string and color space only with a frame, so this encodes one and discards it. */
  async probeFormat() {
    this.#probe = {};
    const probe = this.#probe;
    while (!probe.error) {
      this.#context.fillStyle = `rgb(${PROBE_COLOR})`;
      this.#context.fillRect(0, 0, this.#config.width, this.#config.height);
      this.#encoder.configure(this.#config);
      this.#encodePicture(0, { keyFrame: true });
      if (await this.#encoder.flush()) break;
    }
    this.#encoder.close();
    this.#probe = undefined;
    const { error, keyframe, decoderConfig } = probe;
    if (error || !keyframe) throw error ?? new TuvaloError('encode_failed', `the ${this.#config.codec} encoder dropped its first frame`);
    // Browsers report the requested H.264 level, also when the SPS has a higher one.
    const reportedCodec = decoderConfig?.codec ?? this.#config.codec;
    const codec = (reportedCodec.startsWith('avc') && readCodecString(copyPayload(keyframe))) || reportedCodec;
    if (this.#convertsColors) return { codec, color_space: this.#colorSpace };
    const { primaries, transfer, matrix, fullRange } = decoderConfig?.colorSpace ?? {};
    if (!matrix) return { codec };
    const reported = { primaries, transfer, matrix, full_range: fullRange };
    const colorSpace = { ...reported, matrix: await measureMatrix(this.#encoder.applyAcceleration(this.#config), reported, keyframe) };
    if (`${colorSpace.matrix}` in LUMA_WEIGHTS && canReadImageData()) this.#colorSpace = colorSpace;
    return { codec, color_space: colorSpace };
  }

  /** Leaves the conversion to a replacement encoder again if that has the declared color space, because it is faster. */
  async #checkReplacementColors() {
    this.#needsColorCheck = false;
    const { faultCount } = this.#encoder;
    const probed = new CanvasEncoder(this.#encoder.applyAcceleration(this.#config), this.#settings, this.#handler);
    const format = await probed.probeFormat().catch(() => undefined);
    const isEqual = JSON.stringify(format?.color_space) === JSON.stringify(this.#colorSpace);
    if (!isEqual || probed.#encoder.faultCount > 0 || this.#encoder.faultCount > faultCount) return;
    this.#convertsColors = false;
    this.#context = this.#createContext();
  }

  /** Returns false if no frame is due or the encoder is busy. @param {number} now @param {HTMLCanvasElement | OffscreenCanvas} canvas */
  captureFrame(now, canvas) {
    this.#encoder.checkProgress();
    // The tolerance keeps a 60 Hz caller's jitter from turning every second call into every third.
    if (now < this.#nextFrameAt - this.#frameInterval / 4) return false;
    if (!this.#encoder.isRunning) {
      this.#pendingTimestamps = [];
      this.#encoder.configure(this.#config);
    }
    if (!this.#encoder.isRunning || this.#encoder.queueSize >= MAX_QUEUE_SIZE) return false;
    this.#nextFrameAt = Math.max(this.#nextFrameAt, now - this.#frameInterval / 2) + this.#frameInterval;
    const timestamp = now - (this.startedAt ??= now);
    const options = this.#applyCommands(timestamp);
    this.#context.drawImage(canvas, 0, 0, this.#config.width, this.#config.height);
    this.#pendingTimestamps.push(timestamp);
    if (!this.#encodePicture(timestamp, options)) return false;
    this.#nextKeyframeTimestamp = timestamp - timestamp % this.#keyframeInterval + this.#keyframeInterval;
    return true;
  }

  requestKeyframe() {
    this.#isKeyframeRequested = true;
  }

  /** @param {number} targetKbps */
  setBitrate(targetKbps) {
    this.#hasNewBitrate ||= this.#config.bitrate !== targetKbps * 1000;
    this.#config = { ...this.#config, bitrate: targetKbps * 1000 };
    this.#resolution.setTarget(targetKbps);
  }

  /** Resolves when every picture has been output, or the encoder has failed. */
  async flush() {
    await this.#encoder.flush();
  }

  /** Discards the pictures inside the encoder. A later capture starts another, with a keyframe. */
  close() {
    this.#encoder.close();
  }

  /** Applies the commands that are due, and returns the options of the next frame. @param {number} timestamp */
  #applyCommands(timestamp) {
    const isPeriodic = timestamp >= this.#nextKeyframeTimestamp;
    if (!isPeriodic && timestamp < this.#extraKeyframeTimestamp + MIN_KEYFRAME_SPACING) return { keyFrame: false };
    const keyFrame = isPeriodic || this.#isKeyframeRequested;
    const hasNewSize = keyFrame && this.#updateSize();
    if (this.#hasNewBitrate || hasNewSize) this.#encoder.configure(this.#config);
    if (!isPeriodic && (keyFrame || this.#hasNewBitrate)) this.#extraKeyframeTimestamp = timestamp;
    this.#isKeyframeRequested = this.#hasNewBitrate = false;
    return { keyFrame };
  }

  /** Returns whether the size has changed, which needs a keyframe. */
  #updateSize() {
    const size = this.#resolution.chooseSize();
    if (!size) return false;
    this.#config = { ...this.#config, ...size };
    this.#context = this.#createContext();
    return true;
  }

  /** @param {number} timestamp @param {VideoEncoderEncodeOptions} options */
  #encodePicture(timestamp, options) {
    return this.#encoder.submitInput((encoder) => {
      const picture = this.#convertsColors && this.#colorSpace
        ? convertToI420(this.#context.getImageData(0, 0, this.#config.width, this.#config.height), this.#colorSpace, timestamp)
        : new VideoFrame(this.#context.canvas, { timestamp, alpha: 'discard' });
      try {
        encoder.encode(picture, options);
      } finally {
        picture.close();
      }
    });
  }

  #createContext() {
    const canvas = new OffscreenCanvas(this.#config.width, this.#config.height);
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext('2d', { willReadFrequently: this.#convertsColors }));
    return Object.assign(context, { globalCompositeOperation: 'copy', imageSmoothingQuality: 'medium' });
  }

  /** @param {EncodedVideoChunk} chunk @param {EncodedVideoChunkMetadata & {svc?: {temporalLayerId?: number}}} [metadata] */
  #handleOutput(chunk, metadata) {
    this.#pendingTimestamps = this.#pendingTimestamps.filter((timestamp) => timestamp > chunk.timestamp);
    if (this.#needsColorCheck) void this.#checkReplacementColors();
    if (chunk.type !== 'key' && chunk.timestamp === this.#extraKeyframeTimestamp) this.#extraKeyframeTimestamp = -Infinity;
    this.#resolution.recordFrame(chunk.timestamp, chunk.byteLength);
    // A frame without a layer ID may be a reference, so it is T0.
    const deltaKind = [FrameKind.T0, FrameKind.T1, FrameKind.T2][metadata?.svc?.temporalLayerId ?? 0] ?? FrameKind.T0;
    this.#handler.handleFrame({
      kind: chunk.type === 'key' ? FrameKind.KEYFRAME : deltaKind,
      timestamp: chunk.timestamp, capture_time: (this.startedAt ?? 0) + chunk.timestamp, payload: copyPayload(chunk),
    });
  }
}

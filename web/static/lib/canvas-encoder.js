import { BT601_COLOR_SPACE, convertToBT601 } from './bt601.js';
import { PROBE_COLOR, canReadImageData, measureMatrix } from './color-matrix.js';
import { MIN_KEYFRAME_SPACING } from './keyframe-limiter.js';
import { FrameKind, MILLISECOND, SECOND, TuvaloError } from './protocol.js';
import { requireWebCodecs } from './support.js';

/**
 * @import {ColorSpace, Frame} from './protocol.js'
 *
 * @typedef {object} EncoderSettings
 * @property {string} [codec] A WebCodecs codec string. The default is H.264, or VP8 if that is unsupported.
 * @property {number} width
 * @property {number} height
 * @property {number} bitrateKbps
 * @property {number} frameRate
 * @property {number} keyframeIntervalMs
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
};
/** A longer queue only adds delay, so pictures are skipped before they are encoded. */
const MAX_QUEUE_SIZE = 2;
const MAX_CONSECUTIVE_ERROR_COUNT = 3;

/** Validates `settings` and returns a configuration that this browser supports. @param {EncoderSettings} settings */
export async function chooseEncoderConfig(settings) {
  requireWebCodecs('VideoEncoder');
  for (const [name, [minimum, maximum]] of Object.entries(SETTING_RANGES)) {
    const value = Reflect.get(settings, name);
    if (!Number.isInteger(value) || value < minimum || value > maximum) {
      throw new TuvaloError('bad_request', `${name} ${value} must be an integer between ${minimum} and ${maximum}`);
    }
  }
  const { width, height } = settings;
  const codecs = settings.codec ? [settings.codec] : DEFAULT_CODECS;
  for (const codec of codecs) {
    /** @type {VideoEncoderConfig} */
    const config = {
      codec, width, height, bitrate: settings.bitrateKbps * 1000, framerate: settings.frameRate,
      latencyMode: 'realtime', scalabilityMode: 'L1T2', avc: codec.startsWith('avc') ? { format: 'annexb' } : undefined,
    };
    if ((await VideoEncoder.isConfigSupported(config)).supported) return config;
  }
  throw new TuvaloError('unsupported_codec', `this browser cannot encode ${codecs.join(' or ')} with L1T2 at ${width}x${height}`);
}

/** Encodes a canvas into two temporal layers, at no more than the configured frame rate. */
export class CanvasEncoder {
  #config;
  #handler;
  /** Every picture is copied here, because an encoder's color space depends on the kind of canvas that it reads. */
  #context;
  /** VP8 and its IVF files cannot declare a color space. Without readable pixels, the browser converts them as for any codec. */
  #needsBT601;
  #frameInterval;
  #keyframeInterval;
  /** Undefined until a capture starts it. @type {VideoEncoder | undefined} */
  #encoder;
  #consecutiveErrorCount = 0;
  /** @type {number | undefined} */
  #startedAt;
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
    this.#needsBT601 = config.codec === 'vp8' && canReadImageData();
    const canvas = new OffscreenCanvas(config.width, config.height);
    this.#context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext('2d', { willReadFrequently: this.#needsBT601 }));
    Object.assign(this.#context, { globalCompositeOperation: 'copy', imageSmoothingQuality: 'medium' });
    this.#frameInterval = SECOND / settings.frameRate;
    this.#keyframeInterval = settings.keyframeIntervalMs * MILLISECOND;
  }

  /** An encoder reports its color space only with a frame, so this encodes one and discards it. */
  async probeColorSpace() {
    /** @type {ColorSpace | undefined} */
    let colorSpace;
    /** @type {EncodedVideoChunk | undefined} */
    let keyframe;
    const encoder = new VideoEncoder({
      output: (chunk, metadata) => {
        keyframe = chunk;
        const { primaries, transfer, matrix, fullRange } = metadata?.decoderConfig?.colorSpace ?? {};
        if (matrix) colorSpace = { primaries, transfer, matrix, full_range: fullRange };
      },
      error: () => {}, // flush rejects with the same error
    });
    encoder.configure(this.#config);
    this.#context.fillStyle = `rgb(${PROBE_COLOR})`;
    this.#context.fillRect(0, 0, this.#config.width, this.#config.height);
    this.#encodePicture(encoder, 0, { keyFrame: true });
    await encoder.flush().catch(({ message }) => { throw new TuvaloError('encode_failed', `the encoder failed at its first frame: ${message}`); });
    encoder.close();
    if (this.#needsBT601) return BT601_COLOR_SPACE;
    return colorSpace && keyframe && { ...colorSpace, matrix: await measureMatrix(this.#config, colorSpace, keyframe) };
  }

  /** Returns false if no frame is due or the encoder is busy. @param {number} now @param {HTMLCanvasElement | OffscreenCanvas} canvas */
  captureFrame(now, canvas) {
    // The tolerance keeps a 60 Hz caller's jitter from turning every second call into every third.
    if (now < this.#nextFrameAt - this.#frameInterval / 4) return false;
    const encoder = this.#encoder ??= this.#createEncoder();
    if (encoder.state === 'closed' || encoder.encodeQueueSize >= MAX_QUEUE_SIZE) return false;
    this.#nextFrameAt = Math.max(this.#nextFrameAt, now - this.#frameInterval / 2) + this.#frameInterval;
    const timestamp = now - (this.#startedAt ??= now);
    this.#context.drawImage(canvas, 0, 0, this.#config.width, this.#config.height);
    this.#encodePicture(encoder, timestamp, this.#applyCommands(encoder, timestamp));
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
  }

  /** Resolves when every picture has been output, or the encoder has failed. */
  async flush() {
    await this.#encoder?.flush().catch(() => {});
  }

  close() {
    if (this.#encoder?.state === 'configured') this.#encoder.close();
  }

  /** Applies the commands that are due, and returns the options of the next frame. @param {VideoEncoder} encoder @param {number} timestamp */
  #applyCommands(encoder, timestamp) {
    const isPeriodic = timestamp >= this.#nextKeyframeTimestamp;
    if (!isPeriodic && timestamp < this.#extraKeyframeTimestamp + MIN_KEYFRAME_SPACING) return { keyFrame: false };
    const keyFrame = isPeriodic || this.#isKeyframeRequested;
    if (this.#hasNewBitrate) encoder.configure(this.#config);
    if (!isPeriodic && (keyFrame || this.#hasNewBitrate)) this.#extraKeyframeTimestamp = timestamp;
    this.#isKeyframeRequested = this.#hasNewBitrate = false;
    return { keyFrame };
  }

  /** @param {VideoEncoder} encoder @param {number} timestamp @param {VideoEncoderEncodeOptions} options */
  #encodePicture(encoder, timestamp, options) {
    const picture = this.#needsBT601
      ? convertToBT601(this.#context.getImageData(0, 0, this.#config.width, this.#config.height), timestamp)
      : new VideoFrame(this.#context.canvas, { timestamp, alpha: 'discard' });
    encoder.encode(picture, options);
    picture.close();
  }

  #createEncoder() {
    const encoder = new VideoEncoder({
      output: (chunk, metadata) => this.#handleOutput(chunk, metadata),
      // A browser may reclaim the encoder of a hidden tab. The next capture starts another, with a keyframe.
      error: ({ message }) => {
        this.#encoder = undefined;
        if (++this.#consecutiveErrorCount < MAX_CONSECUTIVE_ERROR_COUNT) return;
        this.#handler.handleFailure(new TuvaloError('encode_failed', `${MAX_CONSECUTIVE_ERROR_COUNT} encoder errors in a row: ${message}`));
      },
    });
    encoder.configure(this.#config);
    return encoder;
  }

  /** @param {EncodedVideoChunk} chunk @param {EncodedVideoChunkMetadata & {svc?: {temporalLayerId?: number}}} [metadata] */
  #handleOutput(chunk, metadata) {
    this.#consecutiveErrorCount = 0;
    if (chunk.type !== 'key' && chunk.timestamp === this.#extraKeyframeTimestamp) this.#extraKeyframeTimestamp = -Infinity;
    const payload = new Uint8Array(chunk.byteLength);
    chunk.copyTo(payload);
    // A frame without a layer ID may be a reference, so it is T0.
    const deltaKind = metadata?.svc?.temporalLayerId === 1 ? FrameKind.T1 : FrameKind.T0;
    this.#handler.handleFrame({
      kind: chunk.type === 'key' ? FrameKind.KEYFRAME : deltaKind,
      timestamp: chunk.timestamp, capture_time: (this.#startedAt ?? 0) + chunk.timestamp, payload,
    });
  }
}

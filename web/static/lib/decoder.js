import { FrameKind, TuvaloError } from './protocol.js';

/**
 * @import {Frame, FrameHeader, StreamConfig} from './protocol.js'
 *
 * @typedef {object} DecoderHandler
 * @property {(picture: VideoFrame, header: FrameHeader) => void} handlePicture Takes ownership of `picture`.
 * @property {(error: TuvaloError) => void} handleFailure Reports that this browser cannot decode the stream.
 */

/** Keeps the decoder busy, yet hides little backlog from the relay. */
const MAX_QUEUE_SIZE = 2;
/** Errors without a picture between them, after which a software decoder is tried. */
const SOFTWARE_FALLBACK_ERROR_COUNT = 2;
const MAX_CONSECUTIVE_ERROR_COUNT = 5;

/** A VideoDecoder that follows configuration changes and restarts at the next keyframe after an error. */
export class FrameDecoder {
  errorCount = 0;

  #handler;
  /** Undefined until a keyframe starts it. @type {VideoDecoder | undefined} */
  #decoder;
  #epoch = 0;
  #consecutiveErrorCount = 0;
  /** The frames inside the decoder, oldest first. @type {FrameHeader[]} */
  #headers = [];
  #notifyCapacity = () => {};

  /** @param {DecoderHandler} handler */
  constructor(handler) {
    this.#handler = handler;
  }

  /** Resolves when the decoder can take a frame. Only one caller may wait at a time. */
  async waitForCapacity() {
    while (this.#decoder && this.#decoder.decodeQueueSize >= MAX_QUEUE_SIZE) {
      await new Promise((resolve) => { this.#notifyCapacity = () => resolve(undefined); });
    }
  }

  /**
   * Returns false if the frame was skipped because the decoder needs a keyframe.
   * @param {Frame} frame @param {StreamConfig} config
   */
  decodeFrame({ payload, ...header }, config) {
    const isKeyframe = header.kind === FrameKind.KEYFRAME;
    if (!this.#decoder && !isKeyframe) return false;
    const decoder = this.#decoder ??= this.#createDecoder();
    try {
      if (this.#epoch !== config.epoch) this.#configureDecoder(decoder, config);
      decoder.decode(new EncodedVideoChunk({ type: isKeyframe ? 'key' : 'delta', timestamp: header.timestamp, data: payload }));
      this.#headers.push(header);
      return true;
    } catch (error) {
      this.#handleError(/** @type {Error} */ (error));
      return false;
    }
  }

  /** Resolves when every frame has been output, or the decoder has failed. */
  async flush() {
    await this.#decoder?.flush().catch(() => {});
  }

  /** Discards the decoder's state. The next keyframe starts a new one. */
  reset() {
    if (this.#decoder?.state !== 'closed') this.#decoder?.close();
    this.#decoder = undefined;
    this.#epoch = 0;
    this.#headers = [];
    this.#notifyCapacity();
  }

  #createDecoder() {
    const decoder = new VideoDecoder({
      output: (picture) => this.#handleOutput(picture),
      error: (error) => {
        if (decoder === this.#decoder) this.#handleError(error);
      },
    });
    decoder.addEventListener('dequeue', () => this.#notifyCapacity());
    return decoder;
  }

  /** @param {VideoDecoder} decoder @param {StreamConfig} config */
  #configureDecoder(decoder, { epoch, codec, width, height }) {
    // Without optimizeForLatency, Chromium holds back one H.264 picture.
    const config = { codec, codedWidth: width, codedHeight: height, optimizeForLatency: true };
    const prefersSoftware = this.#consecutiveErrorCount === SOFTWARE_FALLBACK_ERROR_COUNT;
    decoder.configure({ ...config, hardwareAcceleration: prefersSoftware ? 'prefer-software' : 'no-preference' });
    this.#epoch = epoch;
    VideoDecoder.isConfigSupported(config).then(({ supported }) => {
      if (supported) return;
      this.#handler.handleFailure(new TuvaloError('unsupported_codec', `this browser has no decoder for ${codec} at ${width}x${height}`));
    });
  }

  /** @param {VideoFrame} picture */
  #handleOutput(picture) {
    this.#consecutiveErrorCount = 0;
    // A frame may produce no picture, so earlier headers are discarded.
    const index = this.#headers.findIndex(({ timestamp }) => timestamp === picture.timestamp);
    const header = this.#headers.splice(0, index + 1).pop();
    if (header) this.#handler.handlePicture(picture, header);
    else picture.close();
  }

  /** @param {Error} error */
  #handleError(error) {
    this.reset();
    this.errorCount++;
    if (++this.#consecutiveErrorCount < MAX_CONSECUTIVE_ERROR_COUNT) return;
    this.#handler.handleFailure(new TuvaloError('decode_failed', `${MAX_CONSECUTIVE_ERROR_COUNT} decoder errors in a row: ${error.message}`));
  }
}

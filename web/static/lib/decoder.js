import { CodecSupervisor } from './codec-supervisor.js';
import { declareNoReordering } from './h264.js';
import { FrameKind, MILLISECOND, TuvaloError, getPresentationTime } from './protocol.js';
import { ReorderBuffer } from './reorder-buffer.js';

/**
 * @import {Bytes, ColorSpace, FrameHeader, StreamConfig} from './protocol.js'
 *
 * @typedef {FrameHeader & {playout?: {clock: import('./playout-clock.js').PlayoutClock, decodeOrigin: number}}} PictureHeader
 *   A picture's `timestamp` is its presentation time. `decodeOrigin` is the time at which a live frame entered the
 *   decoder, minus its decode time.
 *
 * @typedef {object} DecoderHandler
 * @property {(picture: VideoFrame, header: PictureHeader) => void} handlePicture Takes ownership of `picture`.
 *   Pictures arrive in presentation order.
 * @property {(isReclaimed: boolean) => void} [handleFault] The frames inside the decoder are lost, and it needs a keyframe.
 * @property {(error: TuvaloError) => void} handleFailure Reports that this browser cannot decode the stream.
 */

/** Keeps the decoder busy, yet hides little backlog from the relay. */
const MAX_QUEUE_SIZE = 2;
/** Exceeds the interval of base frames, so that a steady stream is never flushed. */
const IDLE_TIMEOUT_MS = 100;
/** A longer interval is a pause, or the time before the first frame. */
const MAX_REORDER_INTERVAL_MS = 500;
/** A flush costs a second decode of the GOP's base frames, so each of them extends the idle timeout by this. */
const REDECODE_COST_MS = 10;
/** With more base frames than this, a held picture is stale before the idle timeout ends. */
const MAX_REFERENCE_COUNT = 200;

/**
 * A VideoDecoder that follows configuration changes and restarts at the next keyframe after a fault.
 * A picture may leave a VideoDecoder several frames after its own, and a hidden frame has none.
 */
export class FrameDecoder {
  #handler;
  /** @type {CodecSupervisor<VideoDecoder>} */
  #decoder;
  #epoch = 0;
  /** The frames inside the decoder, oldest first. @type {PictureHeader[]} */
  #headers = [];
  /** @type {ReorderBuffer<PictureHeader>} */
  #pictures = new ReorderBuffer();
  /** The GOP's base frames. After a flush, a VideoDecoder must start at a keyframe again. @type {EncodedVideoChunk[]} */
  #references = [];
  /** The frames that a T2 frame needs besides those. @type {EncodedVideoChunk[]} */
  #upperReferences = [];
  #isFlushed = false;
  #flushesWhenIdle;
  #idleTimer = 0;
  #decodeTimestamp = -Infinity;
  /** With B-frames, the time between the two latest frames. A flush before the next one would lose those that precede a held picture. */
  #reorderIntervalMs = 0;
  /** @type {((value: void) => void)[]} */
  #capacityWaiters = [];

  /**
   * @param {DecoderHandler} handler
   * @param {{flushesWhenIdle?: boolean}} [options] `flushesWhenIdle` outputs held pictures if no frame follows soon.
   */
  constructor(handler, { flushesWhenIdle = false } = {}) {
    this.#handler = handler;
    this.#flushesWhenIdle = flushesWhenIdle;
    this.#decoder = new CodecSupervisor('VideoDecoder', {
      handleOutput: (picture) => this.#handleOutput(picture),
      handleDequeue: () => {
        this.#restartIdleTimer();
        this.#notifyCapacity();
      },
      handleFault: (isReclaimed) => {
        this.reset();
        handler.handleFault?.(isReclaimed);
      },
      handleFailure: (error) => handler.handleFailure(error),
    });
  }

  get errorCount() {
    return this.#decoder.faultCount;
  }

  /** A hardware decoder stops while its pictures stay open, which is no fault. @param {boolean} isPaused */
  setPaused(isPaused) {
    this.#decoder.isSuspended = isPaused;
  }

  /** Resolves when the decoder can take a frame. */
  async waitForCapacity() {
    while (this.#decoder.queueSize >= MAX_QUEUE_SIZE) {
      await new Promise((resolve) => { this.#capacityWaiters.push(resolve); });
    }
  }

  /**
   * Returns false if the frame was skipped because the decoder needs a keyframe.
   * @param {PictureHeader & {payload: Bytes}} frame @param {StreamConfig} config
   */
  decodeFrame({ payload, ...header }, config) {
    const isKeyframe = header.kind === FrameKind.KEYFRAME;
    if (!this.#decoder.isRunning && !isKeyframe) return false;
    if (this.#epoch !== config.epoch) this.#configureDecoder(config);
    return this.#decoder.submitInput((decoder) => {
      const timestamp = getPresentationTime(header);
      const data = isKeyframe && config.codec.startsWith('avc') && !config.reorder_depth ? declareNoReordering(payload) : payload;
      const chunk = new EncodedVideoChunk({ type: isKeyframe ? 'key' : 'delta', timestamp, data });
      if (isKeyframe) this.#references = [];
      if (header.kind !== FrameKind.T2) this.#upperReferences = [];
      if (this.#isFlushed) for (const reference of [...this.#references, ...this.#upperReferences]) decoder.decode(reference);
      this.#isFlushed = false;
      decoder.decode(chunk);
      const references = header.kind > FrameKind.T0 ? this.#upperReferences : this.#references;
      if (references.length < MAX_REFERENCE_COUNT) references.push(chunk);
      this.#headers.push({ ...header, timestamp, display: config.display });
      const intervalMs = (header.timestamp - this.#decodeTimestamp) / MILLISECOND;
      this.#reorderIntervalMs = config.reorder_depth ? Math.min(intervalMs, MAX_REORDER_INTERVAL_MS) : 0;
      this.#decodeTimestamp = header.timestamp;
      this.#pictures.observeFrame(header.timestamp, timestamp, config.reorder_depth ?? 0);
      this.#restartIdleTimer();
    });
  }

  /** Resolves when every frame has been output, or the decoder has failed. The next frame must be a keyframe. */
  async flush() {
    if (await this.#decoder.flush()) this.#releasePictures(true);
  }

  /** Discards the decoder's state. The next keyframe starts a new one. */
  reset() {
    this.#decoder.close();
    this.#epoch = 0;
    this.#headers = [];
    this.#pictures.close();
    this.#pictures = new ReorderBuffer();
    this.#notifyCapacity();
  }

  #notifyCapacity() {
    for (const resolve of this.#capacityWaiters.splice(0)) resolve();
  }

  #restartIdleTimer() {
    clearTimeout(this.#idleTimer);
    const hasAllReferences = Math.max(this.#references.length, this.#upperReferences.length) < MAX_REFERENCE_COUNT;
    if (!this.#flushesWhenIdle || this.#isFlushed || this.#headers.length + this.#pictures.size === 0 || !hasAllReferences) return;
    this.#idleTimer = setTimeout(() => {
      this.#isFlushed = this.#decoder.isRunning && this.#decoder.queueSize === 0; // with a queue, the decoder is slow rather than idle
      if (this.#isFlushed) this.flush();
    }, IDLE_TIMEOUT_MS + this.#reorderIntervalMs + REDECODE_COST_MS * this.#references.length);
  }

  /** @param {StreamConfig} config */
  #configureDecoder({ epoch, codec, width, height, color_space: colorSpace }) {
    // Without optimizeForLatency, Chromium holds back one H.264 picture.
    const config = { codec, codedWidth: width, codedHeight: height, colorSpace: convertColorSpace(colorSpace), optimizeForLatency: true };
    this.#epoch = epoch;
    this.#decoder.flush(); // Firefox's `configure` discards the pictures that wait for their B-frames
    this.#decoder.configure(config);
    VideoDecoder.isConfigSupported(config).then(({ supported }) => {
      if (supported) return;
      this.#handler.handleFailure(new TuvaloError('unsupported_codec', `this browser has no decoder for ${codec} at ${width}x${height}`));
    });
  }

  /** @param {VideoFrame} picture */
  #handleOutput(picture) {
    // A reference that was decoded again has no header.
    const index = this.#headers.findIndex(({ timestamp }) => timestamp === picture.timestamp);
    if (index < 0) picture.close();
    else this.#pictures.addPicture(picture, this.#headers.splice(index, 1)[0]);
    this.#releasePictures(false);
    this.#restartIdleTimer();
  }

  /** @param {boolean} isFlushed */
  #releasePictures(isFlushed) {
    for (let entry; (entry = this.#pictures.takePicture(this.#headers, isFlushed));) {
      const { picture, header } = entry;
      // A frame may produce no picture, so earlier headers are discarded.
      this.#headers = this.#headers.filter(({ timestamp }) => timestamp > header.timestamp);
      this.#handler.handlePicture(picture, header);
    }
  }
}

/** Returns undefined if this browser does not know a value, so that the stream still plays. @param {ColorSpace} [colorSpace] */
function convertColorSpace(colorSpace) {
  try {
    return colorSpace && new VideoColorSpace({ ...colorSpace, fullRange: colorSpace.full_range }).toJSON();
  } catch {
    return undefined;
  }
}

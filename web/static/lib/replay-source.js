import { CoordinatorClient, getMatchPath } from './api.js';
import { readClock } from './clock.js';
import { FrameDecoder } from './decoder.js';
import { getBackoff, sleep } from './driver.js';
import { FrameAssembler, SECOND, toTuvaloError } from './protocol.js';
import { readReplayMessages } from './replay-stream.js';

/**
 * @import {Bytes, Chunk, FrameHeader, StreamConfig} from './protocol.js'
 * @import {Controls, PlayerState, SourceOptions, SourceOutput, SourceStatus} from './player-types.js'
 */

const INITIAL_BACKOFF = SECOND / 4;
const MAX_BACKOFF = 8 * SECOND;
/** A longer gap in the recording is shortened to this. */
const MAX_FRAME_INTERVAL = SECOND;
/** After a longer stall, playback continues at normal speed instead of catching up. */
const MAX_LATENESS = SECOND / 10;
/** How long playback waits for more frames at the end of a match that is still live. */
const LIVE_POLL_INTERVAL = 2 * SECOND;

/** Plays a match from the archive at the pace of its timestamps. It implements Source. */
export class ReplaySource {
  #output;
  #coordinators;
  #path;
  #decoder;
  /** Aborted by the next seek. */
  #playback = new AbortController();
  /** @type {PlayerState} */
  #state = 'connecting';
  #detail = '';
  #codec = '';
  /** The first and last stored timestamps, as of the latest response. */
  #extent = { start: 0, end: 0 };
  #paused = false;
  #notifyControls = () => {};
  /** Earlier frames are decoded as references, and not presented. */
  #position = 0;
  /** Resolves when every decoded picture has been presented or discarded. */
  #presentation = Promise.resolve();
  /** The latest picture that was presented since the seek. @type {{timestamp: number, dueAt: number} | undefined} */
  #previous;

  /** @param {SourceOptions} options @param {SourceOutput} output */
  constructor(options, output) {
    this.#output = output;
    this.#coordinators = new CoordinatorClient(options.coordinators);
    this.#path = `${getMatchPath(options.match)}/replay`;
    this.#decoder = new FrameDecoder({
      handlePicture: (picture, header) => {
        const { signal } = this.#playback;
        this.#presentation = this.#presentation.then(() => this.#presentWhenDue(picture, header, signal));
      },
      handleFailure: output.finish,
    });
    this.seek(0);
  }

  /** @param {Controls} controls */
  setControls({ paused }) {
    this.#paused = paused;
    this.#notifyControls();
  }

  /** @returns {SourceStatus} */
  getStatus() {
    return {
      state: this.#paused && this.#state === 'playing' ? 'paused' : this.#state, detail: this.#detail,
      codec: this.#codec, decoderErrorCount: this.#decoder.errorCount,
      startSeconds: this.#extent.start / SECOND, endSeconds: this.#extent.end / SECOND,
    };
  }

  /** Continues at the first frame at or after `timestamp`, which is shown even while paused. @param {number} timestamp */
  seek(timestamp) {
    this.#playback.abort();
    this.#playback = new AbortController();
    this.#decoder.reset();
    this.#notifyControls();
    this.#position = timestamp;
    this.#previous = undefined;
    this.#presentation = Promise.resolve();
    this.#state = 'connecting';
    this.#playToEnd(this.#playback.signal);
  }

  /** @param {AbortSignal} signal */
  async #playToEnd(signal) {
    for (let failureCount = 0; !signal.aborted;) {
      const startPosition = this.#position;
      try {
        const isLive = await this.#playResponse(signal);
        this.#state = isLive ? 'waiting' : 'ended';
        if (!isLive) return;
        await sleep(LIVE_POLL_INTERVAL);
      } catch (cause) {
        await this.#presentation;
        if (signal.aborted) return;
        const error = toTuvaloError(cause);
        if (!error.isRetryable) {
          this.#output.finish(error);
          return;
        }
        this.#decoder.reset();
        this.#state = 'reconnecting';
        this.#detail = error.message;
        failureCount = this.#position === startPosition ? failureCount + 1 : 0;
        await sleep(getBackoff(INITIAL_BACKOFF, MAX_BACKOFF, failureCount));
      }
    }
  }

  /**
   * Plays one response from the current position, and returns whether the match was live.
   * @param {AbortSignal} signal @returns {Promise<boolean>}
   */
  async #playResponse(signal) {
    const token = await this.#output.fetchToken();
    signal.throwIfAborted();
    // The archive refuses a start beyond its end.
    const from = Math.min(this.#position, this.#extent.end);
    const { body } = await this.#coordinators.sendRequest('GET', `${this.#path}?from=${from}us`, token);
    const assembler = new FrameAssembler();
    let config;
    let isLive = false;
    for await (const { type, ...fields } of readReplayMessages(/** @type {ReadableStream<Bytes>} */ (body))) {
      signal.throwIfAborted();
      if (type === 'ReplayInfo') {
        isLive = fields.state === 'live';
        this.#extent = { start: fields.start_us, end: fields.end_us };
        this.#detail = '';
        if (this.#previous) continue;
        // A seek can precede the first response, or exceed the end that was known.
        this.#position = Math.min(this.#position, fields.end_us);
        if (this.#position > from) return this.#playResponse(signal);
      } else if (type === 'StreamConfig') {
        config = /** @type {StreamConfig} */ (fields);
        this.#codec = config.codec;
      }
      const frame = type === 'Chunk' && assembler.addChunk(/** @type {Chunk} */ (fields));
      if (!frame || !config) continue;
      await this.#presentation;
      await this.#decoder.waitForCapacity();
      signal.throwIfAborted();
      this.#output.countBytes(frame.payload.length);
      this.#decoder.decodeFrame(frame, config);
    }
    signal.throwIfAborted();
    await this.#decoder.flush();
    await this.#presentation;
    signal.throwIfAborted();
    return isLive;
  }

  /**
   * Pictures are paced, not frames, because a decoder may need several later frames before it outputs one.
   * @param {VideoFrame} picture @param {FrameHeader} header @param {AbortSignal} signal
   */
  async #presentWhenDue(picture, header, signal) {
    const isReferenceOnly = header.timestamp < this.#position;
    if (!isReferenceOnly && !signal.aborted) await this.#waitUntilDue(header.timestamp, signal);
    if (isReferenceOnly || signal.aborted) {
      picture.close();
      return;
    }
    this.#position = header.timestamp + 1;
    this.#state = 'playing';
    this.#output.presentPicture(picture, header);
  }

  /** @param {number} timestamp @param {AbortSignal} signal */
  async #waitUntilDue(timestamp, signal) {
    let dueAt = readClock();
    if (this.#previous) {
      const interval = Math.min(timestamp - this.#previous.timestamp, MAX_FRAME_INTERVAL);
      dueAt = Math.max(this.#previous.dueAt + interval, dueAt - MAX_LATENESS);
      await sleep(dueAt - readClock());
      while (this.#paused && !signal.aborted) {
        await new Promise((resolve) => { this.#notifyControls = () => resolve(undefined); });
        dueAt = readClock();
      }
    }
    if (!signal.aborted) this.#previous = { timestamp, dueAt };
  }
}

// Supervises one WebCodecs encoder or decoder, of video or audio. WebCodecs sets no time limit for
// an output or a flush, and a codec can stop without an error, as after a restart of the GPU process.

import { TuvaloError } from './protocol.js';

/**
 * @typedef {VideoDecoder | VideoEncoder | AudioDecoder | AudioEncoder} Codec
 *
 * @typedef {object} CodecHandler
 * @property {(output: any, metadata?: any) => void} handleOutput
 * @property {(isReclaimed: boolean) => void} handleFault The instance is closed, and its pending inputs are lost.
 *   The next `configure` creates another. `isReclaimed` means that the browser closed an idle, working instance.
 * @property {(error: TuvaloError) => void} handleFailure Follows `handleFault` once replacements do not help.
 * @property {() => void} [handleDequeue]
 */

/** A stall is counted in checks, so that a blocked or suspended thread counts as one interval. */
const CHECK_INTERVAL_MS = 250;
const STALL_CHECK_COUNT = 8;
/** A new instance may first have to start a process or load a driver. */
const STARTUP_STALL_CHECK_COUNT = 20;
/** H.264 lets a decoder hold 16 pictures. A codec that has taken more inputs than this owes an output. */
const MAX_HELD_INPUT_COUNT = 24;
/** After two faults within this time, replacements prefer software. */
const SOFTWARE_FALLBACK_WINDOW_MS = 60_000;
const MAX_CONSECUTIVE_FAULT_COUNT = 5;

/** @template {Codec} Instance */
export class CodecSupervisor {
  faultCount = 0;
  /** Faults with no output between them. */
  consecutiveFaultCount = 0;
  /** Suspends stall detection, while the owner holds outputs that the codec may be waiting for. */
  isSuspended = false;

  #className;
  #handler;
  /** @type {Instance | undefined} */
  #codec;
  #hasOutput = false;
  #heldInputCount = 0;
  /** Each resolves a pending flush. @type {Set<(hasSucceeded: boolean) => void>} */
  #flushResolvers = new Set();
  #idleCheckCount = 0;
  #checkedAtMs = 0;
  #checkTimer = 0;
  #faultAtMs = -Infinity;
  /** @type {'unused' | 'preferred' | 'unsupported'} */
  #softwareState = 'unused';

  /** @param {'VideoDecoder' | 'VideoEncoder' | 'AudioDecoder' | 'AudioEncoder'} className @param {CodecHandler} handler */
  constructor(className, handler) {
    this.#className = className;
    this.#handler = handler;
  }

  /** Whether an instance exists. */
  get isRunning() {
    return Boolean(this.#codec);
  }

  get queueSize() {
    const codec = this.#codec;
    return codec ? ('decodeQueueSize' in codec ? codec.decodeQueueSize : codec.encodeQueueSize) ?? 0 : 0;
  }

  /** Returns `config` with the acceleration that earlier faults call for. @template {object} Config @param {Config} config */
  applyAcceleration(config) {
    return this.#softwareState === 'preferred' ? { ...config, hardwareAcceleration: 'prefer-software' } : config;
  }

  /** Creates an instance if there is none. @param {Parameters<Instance['configure']>[0]} config */
  configure(config) {
    try {
      this.#codec ??= this.#createCodec();
      this.#codec.configure(/** @type {any} */ (this.applyAcceleration(config)));
    } catch (error) {
      this.#handleFault(/** @type {Error} */ (error));
    }
  }

  /** Passes one input to the instance. Returns false if there is none, or it has failed. @param {(codec: Instance) => void} writeInput */
  submitInput(writeInput) {
    if (!this.#codec) return false;
    try {
      this.#heldInputCount++;
      writeInput(this.#codec);
    } catch (error) {
      this.#handleFault(/** @type {Error} */ (error));
      return false;
    }
    this.#scheduleCheck();
    return true;
  }

  /** Resolves to true once every input has been output, or to false if the instance is closed first. @returns {Promise<boolean>} */
  flush() {
    const codec = this.#codec;
    if (!codec) return Promise.resolve(false);
    return new Promise((resolve) => {
      this.#flushResolvers.add(resolve);
      this.#scheduleCheck();
      codec.flush().then(() => {
        this.#flushResolvers.delete(resolve);
        if (codec === this.#codec) this.#heldInputCount = 0;
        resolve(true);
      }, (error) => codec === this.#codec && this.#handleFault(error));
    });
  }

  /** Closes the instance, without a call of the handler. */
  close() {
    if (this.#codec?.state !== 'closed') this.#codec?.close();
    this.#codec = undefined;
    this.#hasOutput = false;
    this.#heldInputCount = this.#idleCheckCount = 0;
    for (const resolve of this.#flushResolvers) resolve(false);
    this.#flushResolvers.clear();
  }

  /** A timer calls this. An owner in a hidden page, whose timers can be a minute late, calls it too. */
  checkProgress() {
    if (performance.now() < this.#checkedAtMs + CHECK_INTERVAL_MS) return;
    this.#checkedAtMs = performance.now();
    this.#idleCheckCount = this.#hasPendingWork() && !this.isSuspended ? this.#idleCheckCount + 1 : 0;
    const checkCount = this.#hasOutput ? STALL_CHECK_COUNT : STARTUP_STALL_CHECK_COUNT;
    if (this.#idleCheckCount >= checkCount) this.#handleFault(new Error(`no progress for ${checkCount * CHECK_INTERVAL_MS} ms`));
  }

  #hasPendingWork() {
    return this.queueSize > 0 || this.#flushResolvers.size > 0 || this.#heldInputCount > MAX_HELD_INPUT_COUNT;
  }

  #scheduleCheck() {
    if (this.#checkTimer) return;
    this.#checkTimer = setTimeout(() => {
      this.#checkTimer = 0;
      this.checkProgress();
      if (this.#hasPendingWork()) this.#scheduleCheck();
    }, CHECK_INTERVAL_MS + 1); // a timer can fire a fraction of a millisecond early
  }

  #createCodec() {
    const codec = /** @type {Instance} */ (new globalThis[this.#className]({
      output: (/** @type {any} */ output, /** @type {unknown} */ metadata = undefined) => {
        if (codec !== this.#codec) return output.close?.();
        this.#hasOutput = true;
        this.#idleCheckCount = this.consecutiveFaultCount = 0;
        this.#heldInputCount = this.queueSize;
        return this.#handler.handleOutput(output, metadata);
      },
      error: (error) => codec === this.#codec && this.#handleFault(error),
    }));
    codec.addEventListener('dequeue', () => {
      if (this.#heldInputCount <= MAX_HELD_INPUT_COUNT) this.#idleCheckCount = 0;
      this.#handler.handleDequeue?.();
    });
    return codec;
  }

  /** @param {Error} error */
  #handleFault({ name, message }) {
    const isReclaimed = name === 'QuotaExceededError' && this.#hasOutput;
    this.close();
    this.faultCount++;
    if (!isReclaimed) this.#chooseAcceleration(name);
    const hasFailed = ++this.consecutiveFaultCount >= MAX_CONSECUTIVE_FAULT_COUNT;
    this.#handler.handleFault(isReclaimed);
    if (!hasFailed) return;
    const code = this.#className.endsWith('Decoder') ? 'decode_failed' : 'encode_failed';
    this.#handler.handleFailure(new TuvaloError(code, `${this.#className} failed ${this.consecutiveFaultCount} times in a row: ${message}`));
  }

  /** @param {string} errorName */
  #chooseAcceleration(errorName) {
    const isRepeated = performance.now() < this.#faultAtMs + SOFTWARE_FALLBACK_WINDOW_MS;
    this.#faultAtMs = performance.now();
    if (this.#softwareState === 'preferred' && errorName === 'NotSupportedError') this.#softwareState = 'unsupported';
    if (this.#softwareState === 'unused' && isRepeated && this.#className.startsWith('Video')) this.#softwareState = 'preferred';
  }
}

import { PacketDecoder } from './audio-decoder.js';
import { readClock } from './clock.js';
import { FrameDecoder } from './decoder.js';
import { DueQueue } from './due-queue.js';
import { DRAW_LEAD_TIME, FramePacer } from './pacer.js';
import { PlayoutClock } from './playout-clock.js';
import { MILLISECOND } from './protocol.js';

/**
 * @import {Frame, FrameHeader, StreamConfig, TuvaloError} from './protocol.js'
 * @import {Controls, SourceOutput} from './player-types.js'
 *
 * @typedef {object} PlayoutHandler
 * @property {(picture: VideoFrame, header: FrameHeader) => void} handlePicture Takes ownership of a picture that is due.
 * @property {() => void} requestKeyframe
 */

/** A frame enters the decoder this long before its timestamp is due. A hardware decoder has few pictures to lend. */
const DECODE_LEAD_TIME = 45 * MILLISECOND;
/** Without the frames that a weak viewer lacks, a reordering decoder outputs a picture one frame interval later. */
const REORDER_LEAD_TIME = 40 * MILLISECOND;

/**
 * Decodes the frames of a live match, and outputs them on time. Video that is silent and in presentation order is only
 * paced, for the lowest delay. Otherwise one PlayoutClock schedules both tracks.
 */
export class LivePlayout {
  videoDecoder;
  audioDecoder;

  #output;
  #handler;
  /** @type {FramePacer<() => void>} */
  #pacer = new FramePacer();
  #pacerTimer = 0;
  #clock = new PlayoutClock();
  #frames = new DueQueue();
  #pictures = new DueQueue();
  /** Undefined while no sound can be heard. @type {number | undefined} */
  #audioLeadTime;
  #paused = false;
  /** A frame that was captured earlier is a relay's backlog, and says nothing about the link. */
  #joinedAt = readClock();

  /** @param {SourceOutput} output @param {PlayoutHandler} handler */
  constructor(output, handler) {
    this.#output = output;
    this.#handler = handler;
    this.videoDecoder = new FrameDecoder({
      handlePicture: (picture, header) => {
        const dueAt = header.timestamp + (header.playoutOffset ?? -Infinity) - DRAW_LEAD_TIME;
        this.#pictures.addTask(dueAt, () => this.#paused && header.playoutOffset !== undefined ? picture.close() : handler.handlePicture(picture, header));
      },
      handleFailure: output.finish,
    }, { flushesWhenIdle: true });
    this.audioDecoder = new PacketDecoder((block) => output.playAudio(block));
  }

  /** @param {Controls} controls */
  setControls({ paused, audioLeadTime }) {
    if (this.#paused && !paused) this.#joinedAt = readClock();
    if (!this.#paused && paused && this.#audioLeadTime !== undefined) this.#output.discardAudio();
    this.#paused = paused;
    this.#audioLeadTime = paused ? undefined : audioLeadTime;
    if (paused) this.#frames.flush();
    if (this.#audioLeadTime === undefined) this.audioDecoder.reset();
  }

  /** @param {number} now @param {Frame} frame @param {StreamConfig} config */
  addAudioFrame(now, frame, config) {
    this.audioDecoder.setConfig(config);
    const leadTime = this.#getAudioLeadTime();
    if (leadTime === undefined) return;
    const playAt = frame.timestamp + this.#updateOffset(now, frame, leadTime);
    this.audioDecoder.decodeFrame(frame, playAt > now ? playAt : undefined);
  }

  /**
   * Takes a video frame at its arrival, and returns the function that plays it once the decoder has capacity.
   * @param {number} arrivedAt @param {Frame} frame @param {StreamConfig} config
   */
  scheduleVideoFrame(arrivedAt, frame, config) {
    this.audioDecoder.setConfig(config);
    const leadTime = DECODE_LEAD_TIME + (config.reorder_depth ? REORDER_LEAD_TIME : 0);
    const usesClock = config.reorder_depth || this.#getAudioLeadTime() !== undefined;
    const playoutOffset = usesClock ? this.#updateOffset(arrivedAt, frame, leadTime) : undefined;
    const decodeFrame = () => this.videoDecoder.decodeFrame({ ...frame, playoutOffset }, config) || this.#handler.requestKeyframe();
    return (/** @type {number} */ now) => {
      if (playoutOffset === undefined) this.#pacer.addFrame(now, frame.capture_time, decodeFrame);
      this.#releasePacedFrames(playoutOffset === undefined ? now : Infinity);
      if (playoutOffset !== undefined) this.#frames.addTask(frame.timestamp + playoutOffset - leadTime, decodeFrame);
    };
  }

  /** Resolves when every picture has been output. */
  async drain() {
    this.#releasePacedFrames(Infinity);
    await this.#frames.waitUntilDrained();
    await this.videoDecoder.flush();
    await this.#pictures.waitUntilDrained();
  }

  #getAudioLeadTime() {
    return this.audioDecoder.status?.hasFailed === false ? this.#audioLeadTime : undefined;
  }

  /** Returns what to add to the frame's timestamp for its local time. @param {number} now @param {Frame} frame @param {number} leadTime */
  #updateOffset(now, frame, leadTime) {
    if (frame.capture_time >= this.#joinedAt) this.#clock.observeFrame(now, frame, leadTime);
    return this.#clock.getOffset(frame.epoch);
  }

  /** @param {number} now */
  #releasePacedFrames(now) {
    for (const decodeFrame of this.#pacer.takeDueFrames(now)) this.#frames.addTask(-Infinity, decodeFrame);
    clearTimeout(this.#pacerTimer);
    const waitMs = Math.ceil((this.#pacer.getDeadline() - now) / MILLISECOND);
    if (Number.isFinite(waitMs)) this.#pacerTimer = setTimeout(() => this.#releasePacedFrames(readClock()), waitMs);
  }
}

import { PacketDecoder } from './audio-decoder.js';
import { readClock } from './clock.js';
import { FrameDecoder } from './decoder.js';
import { DueQueue } from './due-queue.js';
import { DRAW_LEAD_TIME, MAX_DELAY, PlayoutClock, WINDOW_DURATION } from './playout-clock.js';
import { FrameKind, MILLISECOND, getPresentationTime } from './protocol.js';
import { SlidingMaximum } from './sliding-maximum.js';
import { STRETCH_LEAD_TIME } from './time-stretcher.js';

/**
 * @import {PictureHeader} from './decoder.js'
 * @import {Frame, FrameHeader, StreamConfig} from './protocol.js'
 * @import {Controls, SourceOutput} from './player-types.js'
 *
 * @typedef {object} PlayoutHandler
 * @property {(picture: VideoFrame, header: FrameHeader) => void} handlePicture Takes ownership of a picture that is due.
 * @property {() => void} requestKeyframe
 */

/** A frame enters the decoder this much earlier than the measured decoding time requires. */
const DECODE_MARGIN = 30 * MILLISECOND;
/** A decoder that takes longer has a backlog. */
const MAX_STEADY_DECODE_TIME = 200 * MILLISECOND;
/** No frame is decoded while this many pictures wait for their time. A hardware decoder has few pictures to lend. */
const MAX_WAITING_PICTURE_COUNT = 4;
/** A picture that is ready more than this after its sound is not drawn. */
const MAX_PICTURE_LAG = 20 * MILLISECOND;
/** Without sound, a picture is still drawn after a stall of the page of up to this. */
const MAX_SILENT_WAIT_MS = 1000;
/**
 * Without sound, a link that carries every frame is buffered for this much jitter. A later picture follows an outage, and is
 * drawn when it arrives. A higher delay would leave too little time for a stall of the device.
 */
const MAX_FAST_LINK_JITTER = 500 * MILLISECOND;
/** Of a longer gap between two pictures, a silent player skips the rest. */
const MAX_PICTURE_INTERVAL = 200 * MILLISECOND;
/** A GOP's pictures are expected to span this share of the previous one's. An underestimate leaves no freeze. */
const SPREAD_DURATION_RATIO = 0.8;
/** Sound leaves for the page this long before its lead time, if it has arrived. The clock cannot change within it. */
const AUDIO_LOOKAHEAD = 100 * MILLISECOND;
/** A longer interval of two packets is taken for a gap in the track. */
const MAX_PACKET_DURATION = 130 * MILLISECOND;
/** Containers round a packet's timestamp by less than this. */
const TIMESTAMP_TOLERANCE = 2 * MILLISECOND;

/** Buffers and decodes the frames of a live match, and outputs both tracks by one PlayoutClock. */
export class LivePlayout {
  videoDecoder;
  audioDecoder;

  #output;
  #handler;
  #epoch = 0;
  #clock = new PlayoutClock();
  #packets = new DueQueue();
  #frames = new DueQueue();
  #pictures = new DueQueue();
  #decodeTime = new SlidingMaximum();
  #previousDecodeTime = 0;
  /** Undefined while no sound can be heard. @type {number | undefined} */
  #audioLeadTime;
  #paused = false;
  /** The first arrival. A frame that was captured earlier is a relay's backlog, and says nothing about the link. */
  #joinedAt = Infinity;
  #hasPicture = false;
  #packetTimestamp = -Infinity;
  /** The timestamps of the latest keyframe and of the latest video frame. */
  #run = { start: 0, end: Infinity };
  /** Sound before this is not played, because `#spreadRun` has skipped its time. */
  #skippedTimestamp = -Infinity;
  /** The end of the sound that has been output. */
  #soundEnd = { timestamp: -Infinity, time: -Infinity };

  /** @param {SourceOutput} output @param {PlayoutHandler} handler */
  constructor(output, handler) {
    this.#output = output;
    this.#handler = handler;
    this.videoDecoder = new FrameDecoder({
      handlePicture: (picture, header) => this.#schedulePicture(picture, header),
      handleFailure: output.finish,
    }, { flushesWhenIdle: true });
    this.audioDecoder = new PacketDecoder((block) => output.playAudio(block));
  }

  /** How long a picture may wait for a busy page. Undefined with sound, from which a late picture would part. */
  get maxPictureWaitMs() {
    return this.#getAudioLeadTime() === undefined ? MAX_SILENT_WAIT_MS : undefined;
  }

  /** @param {Controls} controls */
  setControls({ paused, audioLeadTime }) {
    if (!this.#paused && paused && this.#audioLeadTime !== undefined) this.#output.discardAudio();
    if (this.#paused && !paused) [this.#clock, this.#joinedAt] = [new PlayoutClock(), Infinity];
    this.#paused = paused;
    this.#audioLeadTime = paused ? undefined : audioLeadTime;
    if (paused) for (const queue of [this.#packets, this.#pictures, this.#frames]) queue.flush();
    if (this.#audioLeadTime !== undefined) return;
    this.audioDecoder.reset();
    this.#soundEnd = { timestamp: -Infinity, time: -Infinity };
  }

  /** Gives the next frame a new clock, because its stream has another spectator delay. */
  restartClock() {
    this.#epoch = 0;
    this.#joinedAt = Infinity;
  }

  /** @param {number} now @param {Frame} frame @param {StreamConfig} config */
  addAudioFrame(now, frame, config) {
    const { timestamp } = frame;
    const clock = this.#acceptFrame(now, config);
    const duration = timestamp - this.#packetTimestamp <= MAX_PACKET_DURATION ? timestamp - this.#packetTimestamp : 0;
    this.#packetTimestamp = timestamp;
    // The pictures of a backlog are drawn as they arrive, so it has no sound.
    if (this.#paused || frame.capture_time < this.#joinedAt) return;
    const leadTime = this.#getAudioLeadTime();
    if (leadTime !== undefined) {
      const neededTime = now + leadTime + STRETCH_LEAD_TIME;
      clock.observeFrame(now, timestamp, { neededTime, latestTime: frame.capture_time + MAX_DELAY });
      clock.stopSpreading();
      if (clock.getTime(timestamp) < now + leadTime) {
        // On a link that has slowed down, the next packets are later still.
        if (this.#soundEnd.time > -Infinity) clock.startRecovery(timestamp);
        clock.postponeTimestamp(timestamp, neededTime);
      }
    }
    const getDueTime = () => timestamp < this.#skippedTimestamp
      ? -Infinity : clock.getTime(timestamp) - (this.#getAudioLeadTime() ?? 0) - STRETCH_LEAD_TIME - AUDIO_LOOKAHEAD;
    this.#packets.addTask(getDueTime, () => this.#decodePacket(clock, frame, config, duration));
    this.#runDueTasks();
  }

  /**
   * Takes a video frame at its arrival, and returns the function that queues it once the decoder has capacity.
   * @param {number} now @param {Frame} frame @param {StreamConfig} config
   * @param {boolean} isLinkSlow says whether the relay is dropping frames.
   */
  scheduleVideoFrame(now, frame, config, isLinkSlow) {
    const { timestamp } = frame;
    const clock = this.#acceptFrame(now, config);
    if (frame.capture_time >= this.#joinedAt) this.#observeVideoFrame(now, frame, isLinkSlow);
    this.#run = { start: frame.kind === FrameKind.KEYFRAME ? timestamp : this.#run.start, end: timestamp };
    const getDueTime = () => {
      if (this.#paused) return -Infinity;
      if (this.#pictures.size >= MAX_WAITING_PICTURE_COUNT) return Infinity;
      return this.#hasPicture ? clock.getTime(timestamp) - this.#getVideoLeadTime() - DECODE_MARGIN : -Infinity;
    };
    return () => {
      this.#frames.addTask(getDueTime, () => {
        const playout = { clock, decodeOrigin: readClock() - timestamp };
        if (!this.videoDecoder.decodeFrame({ ...frame, playout }, config)) this.#handler.requestKeyframe();
      });
      this.#runDueTasks();
    };
  }

  /** Resolves when every picture and all sound have been output. */
  async drain() {
    await this.#frames.waitUntilDrained();
    await this.videoDecoder.flush();
    await this.#pictures.waitUntilDrained();
    if (this.#getAudioLeadTime() !== undefined) await this.#packets.waitUntilDrained();
  }

  /** Returns the clock of the frame's epoch. @param {number} now @param {StreamConfig} config */
  #acceptFrame(now, config) {
    this.#joinedAt = Math.min(this.#joinedAt, now);
    if (config.epoch !== this.#epoch) [this.#epoch, this.#clock] = [config.epoch, new PlayoutClock(this.#clock.endTime)];
    if (this.#packets.size === 0) this.audioDecoder.setConfig(config);
    return this.#clock;
  }

  /** @param {number} now @param {Frame} frame @param {boolean} isLinkSlow */
  #observeVideoFrame(now, frame, isLinkSlow) {
    const isSoundPlaying = this.#soundEnd.time > now;
    // A slow decoder needs time for the frames that the buffer has hidden from the relay.
    const backlogTime = isSoundPlaying ? 0 : Math.max(this.#decodeTime.value - MAX_STEADY_DECODE_TIME, 0);
    const latestTime = frame.capture_time + MAX_DELAY - backlogTime - (getPresentationTime(frame) - frame.timestamp);
    const maxJitter = isLinkSlow || this.#getAudioLeadTime() !== undefined ? Infinity : MAX_FAST_LINK_JITTER;
    const neededTime = this.#clock.observeFrame(now, frame.timestamp, { neededTime: now + this.#getVideoLeadTime(), latestTime, maxJitter });
    if (frame.kind === FrameKind.KEYFRAME) {
      this.#clock.stopSpreading();
      if (isLinkSlow && this.#getAudioLeadTime() === undefined) this.#spreadRun(frame.timestamp, neededTime);
    }
    if (!isSoundPlaying) this.#clock.postponeTimestamp(frame.timestamp, neededTime);
  }

  /**
   * A slow link carries only the start of each GOP. Without sound, the player skips the missing time before a
   * keyframe, and shows the following pictures in slow motion, so that they last until the next keyframe.
   * @param {number} timestamp @param {number} neededTime
   */
  #spreadRun(timestamp, neededTime) {
    const { start, end } = this.#run;
    const gap = timestamp - end - MAX_PICTURE_INTERVAL;
    if (gap <= 0) return;
    const time = Math.max(neededTime, this.#clock.getTime(end) + MAX_PICTURE_INTERVAL);
    this.#clock.startSpreading(timestamp, time, { duration: SPREAD_DURATION_RATIO * (end - start), gap });
    this.#skippedTimestamp = timestamp;
  }

  #runDueTasks() {
    for (const queue of [this.#packets, this.#pictures, this.#frames]) queue.runDueTasks();
  }

  #getAudioLeadTime() {
    return this.audioDecoder.status?.hasFailed === false ? this.#audioLeadTime : undefined;
  }

  #getVideoLeadTime() {
    return Math.max(this.#decodeTime.value, 0) + DRAW_LEAD_TIME;
  }

  /** @param {PlayoutClock} clock @param {Frame} frame @param {StreamConfig} config @param {number} duration is 0 if unknown. */
  #decodePacket(clock, frame, config, duration) {
    this.audioDecoder.setConfig(config);
    if (this.#getAudioLeadTime() === undefined) return;
    const playAt = clock.getTime(frame.timestamp);
    if (playAt <= readClock() || frame.timestamp < this.#skippedTimestamp) {
      this.audioDecoder.decodeFrame(frame);
      return;
    }
    const length = Math.max(duration - TIMESTAMP_TOLERANCE, 1);
    this.#soundEnd = { timestamp: frame.timestamp + length, time: clock.getTime(frame.timestamp + length) };
    clock.commitTimestamp(this.#soundEnd.timestamp);
    this.audioDecoder.decodeFrame(frame, playAt, length / (this.#soundEnd.time - playAt));
  }

  /** One slow picture does not count, so that a stall of the host does not raise the delay. @param {number} decodeTime */
  #recordDecodeTime(decodeTime) {
    this.#decodeTime.addValue(readClock(), Math.min(decodeTime, this.#previousDecodeTime), WINDOW_DURATION);
    this.#previousDecodeTime = decodeTime;
  }

  /** @param {VideoFrame} picture @param {PictureHeader} header */
  #schedulePicture(picture, header) {
    const { clock, decodeOrigin } = /** @type {NonNullable<PictureHeader['playout']>} */ (header.playout);
    const { timestamp } = header;
    // The first picture fills an empty screen at once, and has waited for the decoder's start.
    const isFirst = !this.#hasPicture;
    this.#hasPicture = true;
    if (!isFirst) this.#recordDecodeTime(readClock() - decodeOrigin - timestamp);
    this.#pictures.addTask(() => isFirst || this.#paused ? -Infinity : clock.getTime(timestamp) - DRAW_LEAD_TIME, () => {
      const hasMissedSound = timestamp <= this.#soundEnd.timestamp && readClock() > clock.getTime(timestamp) + MAX_PICTURE_LAG;
      if (!isFirst && (this.#paused || hasMissedSound)) picture.close();
      else this.#handler.handlePicture(picture, header);
      if (!isFirst) clock.commitTimestamp(timestamp);
      this.#frames.runDueTasks();
    });
  }
}

import { TokenRefresher } from './api.js';
import { readClock } from './clock.js';
import { FrameDecoder } from './decoder.js';
import { getBackoff, sleep } from './driver.js';
import { parseFragment } from './fragment.js';
import { isTokenError } from './messages.js';
import { MAX_PICTURE_GAP } from './playback-monitor.js';
import { SECOND, TuvaloError, getPresentationTime, toTuvaloError } from './protocol.js';
import { RecordingClient } from './recording.js';
import { ReplayPlayout } from './replay-playout.js';
import { ReplayTimeline } from './replay-timeline.js';

/**
 * @import {Frame, FrameHeader, StreamConfig} from './protocol.js'
 * @import {Controls, PlayerState, SourceOptions, SourceOutput, SourceStatus} from './player-types.js'
 *
 * @typedef {{frames: Frame[], events: import('./timed-event.js').TimedEvent[]}} SegmentContent
 */

const INITIAL_BACKOFF = SECOND / 4;
const MAX_BACKOFF = 8 * SECOND;
/** How often the timeline of a match that is still live is extended. */
const LIVE_POLL_INTERVAL = SECOND;
/** How far ahead segments are fetched. It outlasts the move to another relay. */
const PREFETCH_DURATION = 4 * SECOND;
/** How often a GOP is decoded again after a decoder's fault, before its rest is skipped. The second retry is in software. */
const MAX_DECODE_RETRY_COUNT = 2;

/** Plays a match from the archive at the pace of its timestamps. It implements Source. */
export class ReplaySource {
  /** Playback has passed lost frames since the latest seek, so it ends with `data_loss`. */
  hasPassedLoss = false;

  #output;
  #waits;
  #recording;
  #tokens = new TokenRefresher(() => this.#renewTicket());
  #timeline = new ReplayTimeline();
  /** Resolves when the timeline is next extended. @type {Promise<void>} */
  #timelineUpdate;
  #hasTimeline = false;
  /** An update of the timeline is running or scheduled. */
  #isPolling = false;
  #decoder;
  /** Aborted by the next seek. */
  #playback = new AbortController();
  /** @type {PlayerState} */
  #state = 'connecting';
  #detail = '';
  #codec = '';
  #playout;
  /** Earlier frames are decoded as references, and not presented. */
  #position = 0;
  /** Resolves when every decoded picture has been presented or discarded. */
  #presentation = Promise.resolve();
  /** The decoder's faults at one position. */
  #faults = { position: -1, count: 0 };
  /** The latest picture before the position, until one is presented. @type {{picture: VideoFrame, header: FrameHeader} | undefined} */
  #precedingPicture;
  /** The highest presentation time that has entered the decoder since it was restarted. */
  #decodedTimestamp = 0;
  /** Since the latest seek. */
  #skippedGOPCount = 0;

  /** @param {SourceOptions} options @param {SourceOutput} output */
  constructor(options, output) {
    this.#output = output;
    this.#waits = options.waits;
    this.#playout = new ReplayPlayout(output);
    const fetchToken = async () => this.#tokens.setToken(await output.fetchToken());
    this.#recording = new RecordingClient(options.coordinators, options.match, fetchToken, options.site);
    this.#timelineUpdate = this.#updateTimeline();
    this.#decoder = new FrameDecoder({
      handlePicture: (picture, header) => {
        const { signal } = this.#playback;
        this.#presentation = this.#presentation.then(() => this.#presentWhenDue(picture, header, signal));
      },
      handleFault: (isReclaimed) => this.#handleDecoderFault(isReclaimed),
      handleFailure: output.finish,
    });
    this.seek(0);
  }

  /** @param {Controls} controls */
  setControls(controls) {
    this.#playout.setControls(controls);
    this.#decoder.setPaused(controls.paused && this.#playout.hasStarted);
  }

  renewToken() {
    return this.#tokens.refreshFromNewSource();
  }

  /** Returns a new token, once the ticket has its access. Only a refusal of that token ends the playback. */
  async #renewTicket() {
    const token = await this.#output.fetchToken();
    await this.#recording.followToken(token).catch((error) => {
      if (isTokenError(error)) this.#output.finish(error);
      throw error;
    });
    return token;
  }

  /** @returns {SourceStatus} */
  getStatus() {
    return {
      state: this.#getState(), detail: this.#detail,
      codec: this.#codec, decoderErrorCount: this.#decoder.errorCount, matchState: this.#recording.matchState,
      startSeconds: this.#timeline.start / SECOND, endSeconds: this.#timeline.end / SECOND,
      gaps: this.#timeline.gaps, isLive: this.#hasTimeline && !this.#timeline.isComplete, audio: this.#playout.audioDecoder.status,
    };
  }

  /** @returns {PlayerState} */
  #getState() {
    if (this.#state !== 'playing') return this.#state;
    if (this.#playout.paused) return 'paused';
    return readClock() - this.#playout.activeAt < MAX_PICTURE_GAP ? 'playing' : 'waiting';
  }

  /**
   * Continues at the first frame at or after `timestamp`, which is shown even while paused.
   * @param {number} timestamp @param {boolean} hasPassedLoss is that of a failed playback which this one continues.
   */
  seek(timestamp, hasPassedLoss = false) {
    this.hasPassedLoss = hasPassedLoss;
    this.#position = timestamp > this.#timeline.end ? timestamp : this.#timeline.resolveSeek(this.#position, timestamp);
    this.#playout.reset();
    this.#skippedGOPCount = this.#faults.count = 0;
    this.#state = 'connecting';
    this.#decoder.setPaused(false);
    this.#restartPlayback();
  }

  /** Discards the pictures that wait, and decodes again from the keyframe before the current position. */
  #restartPlayback() {
    this.#playback.abort();
    this.#playback = new AbortController();
    this.#decoder.reset();
    this.#decodedTimestamp = 0;
    this.#setPrecedingPicture(undefined);
    this.#presentation = Promise.resolve();
    const { signal } = this.#playback;
    this.#repeatUntilDone(() => this.#playToEnd(signal), signal);
  }

  /** @param {boolean} isReclaimed */
  #handleDecoderFault(isReclaimed) {
    if (this.#state === 'ended') return;
    if (this.#faults.position !== this.#position) this.#faults = { position: this.#position, count: 0 };
    if (isReclaimed || ++this.#faults.count <= MAX_DECODE_RETRY_COUNT) this.#restartPlayback();
    else this.#skippedGOPCount++;
  }

  /** Repeats `task` after temporary errors, and returns whether it succeeded. @param {() => Promise<void>} task @param {AbortSignal} signal */
  async #repeatUntilDone(task, signal) {
    for (let failureCount = 0; !signal.aborted;) {
      const startPosition = this.#position;
      try {
        await task();
        return true;
      } catch (cause) {
        const error = toTuvaloError(cause);
        if (signal.aborted) break;
        const isWaiting = this.#waits && error.code === 'unknown_match' && this.#recording.matchState === 'scheduled';
        if (!error.isRetryable && !isWaiting) {
          this.#output.finish(error);
          break;
        }
        if (this.#state !== 'playing') this.#state = isWaiting ? 'scheduled' : 'reconnecting';
        this.#detail = error.message;
        const hasAdvanced = signal === this.#playback.signal && this.#position !== startPosition;
        failureCount = hasAdvanced ? 0 : failureCount + 1;
        await sleep(getBackoff(INITIAL_BACKOFF, MAX_BACKOFF, failureCount));
      }
    }
    return false;
  }

  /** Extends the timeline, and schedules the next update. That continues while playback is paused. */
  async #updateTimeline() {
    this.#isPolling = true;
    const { signal } = new AbortController();
    const hasSucceeded = await this.#repeatUntilDone(async () => {
      const timeline = this.#timeline;
      const index = await this.#recording.fetchIndex({ after: timeline.segments.at(-1)?.name ?? '' }, signal);
      if (index.error && index.segments.length === 0) throw new TuvaloError(index.error.code, index.error.message);
      timeline.extend(index);
    }, signal);
    if (!hasSucceeded) this.#playback.abort();
    this.#hasTimeline = true;
    this.#isPolling = hasSucceeded && !this.#timeline.isComplete;
    if (this.#isPolling) this.#timelineUpdate = sleep(LIVE_POLL_INTERVAL).then(() => this.#updateTimeline());
  }

  /**
   * Follows a repair that has filled a gap, or an encoder that has returned. Either replaces a segment.
   * @param {AbortSignal} signal
   */
  async #reloadTimeline(signal) {
    const index = await this.#recording.fetchCurrentIndex(signal);
    signal.throwIfAborted();
    this.#timeline.error = index.error;
    if (index.error) return;
    const wasComplete = this.#timeline.isComplete;
    this.#timeline = new ReplayTimeline();
    this.#timeline.extend(index);
    if (wasComplete && !this.#timeline.isComplete && !this.#isPolling) this.#timelineUpdate = this.#updateTimeline();
  }

  /** Throws a temporary error if frames may exist beyond the timeline's end. */
  #checkTimelineEnd() {
    const { error, isFinal } = this.#timeline;
    if (error && !isFinal) throw new TuvaloError(error.code, error.message);
  }

  /** Returns whether an interrupted match has continued since the timeline was loaded. @param {AbortSignal} signal */
  async #fetchContinuation(signal) {
    const { isFinal, segments } = this.#timeline;
    if (isFinal) return false;
    await this.#reloadTimeline(signal);
    this.#checkTimelineEnd();
    return !this.#timeline.isComplete || this.#timeline.segments.at(-1)?.name !== segments.at(-1)?.name;
  }

  /** @param {AbortSignal} signal */
  async #playToEnd(signal) {
    const isSeekBeyondEnd = () => !this.#playout.hasStarted && this.#position > this.#timeline.end;
    if (!this.#hasTimeline) await this.#timelineUpdate;
    else if (this.#state === 'reconnecting' || (isSeekBeyondEnd() && !this.#timeline.isFinal)) await this.#reloadTimeline(signal);
    signal.throwIfAborted();
    if (isSeekBeyondEnd()) {
      this.#checkTimelineEnd();
      this.#position = this.#timeline.end;
    }
    try {
      do {
        await this.#playSegments(signal);
        await this.#decoder.flush();
        await this.#presentation;
        await this.#presentPrecedingPicture(signal);
        await this.#playout.drain(signal);
        signal.throwIfAborted();
      } while (await this.#fetchContinuation(signal));
      signal.throwIfAborted();
      if (this.hasPassedLoss) throw new TuvaloError('data_loss', 'the archive has lost saved frames of this match');
      if (this.#skippedGOPCount > 0) throw new TuvaloError('decode_failed', `this browser could not decode ${this.#skippedGOPCount} GOPs of the recording`);
      this.#state = 'ended';
    } catch (error) {
      await this.#presentation;
      signal.throwIfAborted();
      this.#decoder.reset();
      this.#state = 'reconnecting';
      throw error;
    }
  }

  /** Decodes from the current position on. @param {AbortSignal} signal */
  async #playSegments(signal) {
    const timeline = this.#timeline;
    const { segments } = timeline;
    // `downloads` has those of the segments from the current one on.
    const { startIndex, downloads } = await this.#findFirstSegment(timeline, signal);
    for (let index = startIndex; ; index++) {
      while (index >= segments.length && !timeline.isComplete && !signal.aborted) {
        await this.#presentation;
        if (!signal.aborted && index >= segments.length) this.#state = 'waiting';
        if (index >= segments.length) await this.#timelineUpdate;
      }
      signal.throwIfAborted();
      if (index >= segments.length) return;
      if (segments[index].lost) this.hasPassedLoss = true;
      // After a seek, the first segment has the link to itself.
      const { frames, events } = await (downloads.shift() ?? this.#fetchFrames(segments[index], signal));
      signal.throwIfAborted();
      this.#output.addEvents(events);
      while (segments[index + 1 + downloads.length]?.start_us < segments[index + 1]?.start_us + PREFETCH_DURATION) {
        downloads.push(this.#fetchFrames(segments[index + 1 + downloads.length], signal));
        downloads.at(-1)?.catch(() => {}); // it fails again in its turn
      }
      // A seek shows the last frame before a gap or the end, rather than nothing.
      if (!this.#playout.hasStarted && frames.length > 0 && timeline.endsRun(index)) {
        this.#position = Math.min(this.#position, Math.max(...frames.map(getPresentationTime)));
      }
      if (frames.length > 0) await this.#decodeFrames(frames, signal);
      else if (!segments[index].lost) await this.#playAudioUntil(segments[index].start_us, signal);
    }
  }

  /**
   * With B-frames, the position can precede the first picture of the segment that has its decode time.
   * @param {ReplayTimeline} timeline @param {AbortSignal} signal
   * @returns {Promise<{startIndex: number, downloads: Promise<SegmentContent>[]}>}
   */
  async #findFirstSegment(timeline, signal) {
    const startIndex = timeline.findStart(this.#position);
    if (!timeline.followsReorderedGOP(startIndex)) return { startIndex, downloads: [] };
    const segment = timeline.segments[startIndex];
    const content = await this.#downloadSegment(segment, signal);
    signal.throwIfAborted();
    const [keyframe] = content.video;
    if (keyframe && getPresentationTime(keyframe) > this.#position) return { startIndex: timeline.findStart(segment.start_us - 1), downloads: [] };
    return { startIndex, downloads: [this.#fetchFrames(segment, signal, content)] };
  }

  /** Paces the segments that have only sound, so that they are not all downloaded at once. @param {number} timestamp @param {AbortSignal} signal */
  async #playAudioUntil(timestamp, signal) {
    await this.#presentation;
    signal.throwIfAborted();
    if (!await this.#playout.playAudioUntil(timestamp, signal)) return;
    this.#position = Math.max(this.#position, timestamp);
    this.#state = 'playing';
  }

  /**
   * Returns a segment's video and events, and passes its sound on at once, because that is played ahead.
   * @param {import('./replay-timeline.js').Segment} segment @param {AbortSignal} signal
   * @param {ReturnType<typeof parseFragment>} [content] if the segment has been downloaded.
   */
  async #fetchFrames(segment, signal, content) {
    if (segment.lost) return { frames: [], events: [] };
    const { video, audio, events } = content ?? await this.#downloadSegment(segment, signal);
    signal.throwIfAborted();
    this.#playout.addAudioFrames(audio, this.#getConfig(segment.epoch));
    return { frames: video, events };
  }

  /** @param {import('./replay-timeline.js').Segment} segment @param {AbortSignal} signal */
  #downloadSegment({ name, epoch }, signal) {
    const config = this.#getConfig(epoch);
    return this.#recording.fetchResource(`${name}?tracks=events`, (body) => parseFragment(body, config), signal);
  }

  /** @param {number} epoch */
  #getConfig(epoch) {
    return /** @type {StreamConfig} */ (this.#timeline.configs.get(epoch));
  }

  /** @param {Frame[]} frames @param {AbortSignal} signal */
  async #decodeFrames(frames, signal) {
    for (const frame of frames) {
      await this.#presentation;
      signal.throwIfAborted();
      await this.#decoder.waitForCapacity();
      signal.throwIfAborted();
      const config = this.#getConfig(frame.epoch);
      this.#codec = config.codec;
      this.#detail = '';
      this.#output.countBytes(frame.payload.length);
      this.#decodedTimestamp = Math.max(this.#decodedTimestamp, getPresentationTime(frame));
      this.#decoder.decodeFrame(frame, config);
    }
  }

  /** @param {{picture: VideoFrame, header: FrameHeader} | undefined} entry */
  #setPrecedingPicture(entry) {
    this.#precedingPicture?.picture.close();
    this.#precedingPicture = entry;
  }

  /** A seek into the sound that follows the last picture shows that picture. @param {AbortSignal} signal */
  async #presentPrecedingPicture(signal) {
    const entry = this.#precedingPicture;
    if (!entry || signal.aborted || this.#playout.hasStarted || this.#decodedTimestamp >= this.#position) return;
    this.#precedingPicture = undefined;
    await this.#playout.waitUntilDue(this.#position, signal);
    this.#output.presentPicture(entry.picture, entry.header);
  }

  /**
   * Pictures are paced, not frames, because a decoder may need several later frames before it outputs one.
   * @param {VideoFrame} picture @param {FrameHeader} header @param {AbortSignal} signal
   */
  async #presentWhenDue(picture, header, signal) {
    if (!signal.aborted && header.timestamp < this.#position) {
      this.#setPrecedingPicture({ picture, header });
      return;
    }
    if (!signal.aborted) await this.#playout.waitUntilDue(header.timestamp, signal);
    if (signal.aborted) {
      picture.close();
      return;
    }
    this.#setPrecedingPicture(undefined);
    this.#position = header.timestamp + 1;
    this.#state = 'playing';
    this.#decoder.setPaused(this.#playout.paused);
    this.#output.presentPicture(picture, header);
  }
}

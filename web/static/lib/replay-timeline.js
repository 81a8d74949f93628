import { SECOND } from './protocol.js';

/**
 * @import {StreamConfig} from './protocol.js'
 * @import {ReplayGap} from './player-types.js'
 *
 * @typedef {{name: string, epoch: number, first: number, last: number, start_us: number, end_us: number,
 *   dependent?: boolean, lost?: boolean}} Segment
 * @typedef {{complete: boolean, interrupted?: boolean, last_timestamp_us: number, configs: StreamConfig[],
 *   segments: Segment[], backfilling?: boolean, stalled?: boolean, error?: {code: string, message: string}}} RecordingIndex
 */

/** A backward seek into a gap ends up to this far before the gap, so that playback does not return at once. */
const MAX_GAP_LEAD = 5 * SECOND;

/** The segments of a recording, as far as they are known. It does no I/O. */
export class ReplayTimeline {
  /** @type {Segment[]} */
  segments = [];
  /** @type {Map<number, StreamConfig>} */
  configs = new Map();
  /** @type {ReplayGap[]} */
  gaps = [];
  /** An interrupted match counts as complete, because its encoder may never return. */
  isComplete = false;
  /** The match has ended for good, so no segment will follow. */
  isFinal = false;
  /** Why segments that may exist are not listed. @type {RecordingIndex['error']} */
  error;
  start = 0;
  end = 0;

  /** @param {RecordingIndex} index lists the segments after the known ones. */
  extend(index) {
    for (const config of index.configs) this.configs.set(config.epoch, config);
    for (const segment of index.segments) {
      const previous = this.segments.at(-1);
      const openGap = previous?.lost && this.gaps.at(-1);
      if (openGap) {
        openGap.endSeconds = Math.max(openGap.endSeconds, segment.start_us / SECOND);
      } else if (segment.lost || (previous && segment.start_us > previous.end_us)) {
        this.gaps.push({ startSeconds: (previous?.end_us ?? 0) / SECOND, endSeconds: segment.start_us / SECOND, lost: Boolean(segment.lost) });
      }
      this.segments.push(segment);
    }
    this.isFinal = index.complete;
    this.isComplete = index.complete || Boolean(index.interrupted && !index.error);
    this.error = index.error;
    this.start = this.segments[0]?.start_us ?? 0;
    this.end = Math.min(this.segments.at(-1)?.end_us ?? 0, index.last_timestamp_us);
  }

  /** Returns the timestamp at which a seek from `origin` to `target` continues. @param {number} origin @param {number} target */
  resolveSeek(origin, target) {
    const gap = this.gaps.find(({ startSeconds, endSeconds }) => startSeconds * SECOND <= target && target < endSeconds * SECOND);
    if (!gap || target >= origin) return Math.min(target, this.end);
    return Math.round(gap.startSeconds * SECOND - Math.min(gap.endSeconds * SECOND - target, MAX_GAP_LEAD));
  }

  /** Whether the end or a gap follows the segment at `index`. A pause within a GOP does not count. @param {number} index */
  endsRun(index) {
    const next = this.segments[index + 1];
    return next?.start_us !== this.segments[index].end_us && !next?.dependent;
  }

  /** Returns the index of the segment with the keyframe that precedes `timestamp`, or follows its gap. @param {number} timestamp */
  findStart(timestamp) {
    let index = this.segments.findIndex((segment, segmentIndex) => {
      // The end of an epoch's last segment is an estimate, which can follow the start of the next epoch.
      const next = this.segments[segmentIndex + 1];
      const end = next && !next.lost ? Math.min(segment.end_us, next.start_us) : segment.end_us;
      return end > timestamp || segment.start_us >= timestamp;
    });
    if (index < 0) index = Math.max(this.segments.length - 1, 0);
    while (this.segments[index]?.dependent) index--;
    return index;
  }

  /** Whether pictures of the GOP before the segment at `index` can be presented after its start, which is a decode time. @param {number} index */
  followsReorderedGOP(index) {
    const previous = this.segments[index - 1];
    return Boolean(previous && !previous.lost && !this.segments[index].lost && !this.endsRun(index - 1) && this.configs.get(previous.epoch)?.reorder_depth);
  }
}

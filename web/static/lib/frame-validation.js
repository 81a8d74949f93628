import { FrameKind, MAX_AUDIO_FRAME_SIZE, MAX_FRAME_SIZE, MAX_TRACK_SKEW, TuvaloError, canFollowCursor } from './protocol.js';

/** @import {Cursor, Frame, Grant, StreamConfig} from './protocol.js' */

/**
 * Throws `bad_frame` if an origin would refuse `frame` after the frames up to `cursor`.
 * @param {Frame} frame @param {Cursor} cursor @param {StreamConfig} config @param {Grant} grant
 */
export function validateFrame(frame, cursor, config, grant) {
  const { kind, sequence, timestamp, payload } = frame;
  const maxSize = kind === FrameKind.AUDIO ? MAX_AUDIO_FRAME_SIZE : MAX_FRAME_SIZE;
  const highest = Math.max(cursor.timestamp_us, cursor.audio?.timestamp_us ?? 0);
  /** @param {string} problem */
  const createError = (problem) => new TuvaloError('bad_frame', `frame ${sequence} ${problem}`);
  if (payload.length === 0 || payload.length > maxSize) throw createError(`has ${payload.length} bytes; expected 1 to ${maxSize}`);
  if (sequence === 1 && kind !== FrameKind.KEYFRAME) throw createError('has no reference; the first frame must be a keyframe');
  if (kind === FrameKind.AUDIO && !config.audio) throw createError('is audio, but the config has no audio track');
  if (timestamp < grant.timestamp_base_us) throw createError('has a negative timestamp');
  if (!canFollowCursor(cursor, frame)) throw createError(`has timestamp ${timestamp}, which does not increase`);
  if (timestamp < highest - MAX_TRACK_SKEW) {
    throw createError(`has timestamp ${timestamp}, which is over ${MAX_TRACK_SKEW} before the other track's ${highest}`);
  }
}

// Restores frames from the MP4 fragments that relays serve. protocol/README.md gives their layout.

import { OPUS_SAMPLE_RATE } from './opus.js';
import { FrameKind, MAX_LAYER_COUNT, SECOND, TuvaloError } from './protocol.js';
import { parseEvent } from './timed-event.js';

/** @import {Bytes, Frame, StreamConfig} from './protocol.js' */

const BOX_HEADER_SIZE = 8;
/** The trun box has a data offset, and four fields for each sample. */
const RUN_FLAGS = 0xf01;
const SAMPLE_ENTRY_SIZE = 16;
const NON_SYNC_FLAG = 1 << 16;
const REFERENCED_FLAG = 1 << 22;
const DISPOSABLE_FLAG = 2 << 22;
const VIDEO_TRACK_ID = 1;
const AUDIO_TRACK_ID = 2;
const AV1_TEMPORAL_DELIMITER = [0x12, 0];

/** Yields the content of each box of `type`. @param {DataView} parent @param {string} type */
function* listBoxes(parent, type) {
  for (let offset = 0; offset < parent.byteLength; offset += Math.max(parent.getUint32(offset), BOX_HEADER_SIZE)) {
    if (String.fromCharCode(...[4, 5, 6, 7].map((index) => parent.getUint8(offset + index))) !== type) continue;
    yield new DataView(parent.buffer, parent.byteOffset + offset + BOX_HEADER_SIZE, parent.getUint32(offset) - BOX_HEADER_SIZE);
  }
}

/** @param {DataView} parent @param {string} type */
function findBox(parent, type) {
  const [content] = listBoxes(parent, type);
  if (!content) throw new RangeError(`no ${type} box`);
  return content;
}

/**
 * Returns the samples of a track, with times in its timescale, or none if the fragment lacks the track.
 * @param {DataView} fragment @param {number} trackID
 */
function readSamples(fragment, trackID) {
  const track = [...listBoxes(fragment, 'traf')].find((box) => findBox(box, 'tfhd').getUint32(4) === trackID);
  if (!track) return [];
  const [decodeTime, run] = ['tfdt', 'trun'].map((type) => findBox(track, type));
  if ((run.getUint32(0) & 0xffffff) !== RUN_FLAGS) throw new RangeError('unexpected trun box');
  let time = decodeTime.getUint8(0) === 0 ? decodeTime.getUint32(4) : Number(decodeTime.getBigUint64(4));
  let dataOffset = run.getUint32(8);
  const samples = [];
  for (let entry = 12; samples.length < run.getUint32(4); entry += SAMPLE_ENTRY_SIZE) {
    const [duration, size, flags] = [0, 4, 8].map((field) => run.getUint32(entry + field));
    const data = new Uint8Array(/** @type {ArrayBuffer} */ (fragment.buffer), dataOffset, size);
    samples.push({ time, flags, offset: run.getInt32(entry + 12), data });
    time += duration;
    dataOffset += size;
  }
  return samples;
}

/** @param {number} flags of a picture @param {number} [layerCount] */
function restoreKind(flags, layerCount) {
  if (!(flags & NON_SYNC_FLAG)) return FrameKind.KEYFRAME;
  if (flags & DISPOSABLE_FLAG) return layerCount === MAX_LAYER_COUNT ? FrameKind.T2 : FrameKind.T1;
  return flags & REFERENCED_FLAG ? FrameKind.T1 : FrameKind.T0;
}

/** Returns a sample in the framing of the live protocol. @param {Bytes} sample @param {string} codec */
function restorePayload(sample, codec) {
  const prefix = codec.startsWith('av01') ? AV1_TEMPORAL_DELIMITER : [];
  const payload = new Uint8Array(prefix.length + sample.length);
  payload.set(prefix);
  payload.set(sample, prefix.length);
  const view = new DataView(payload.buffer);
  for (let offset = 0; codec.startsWith('avc') && offset < payload.length;) {
    const unitSize = view.getUint32(offset);
    view.setUint32(offset, 1); // the start code
    offset += 4 + unitSize;
  }
  return payload;
}

/**
 * With sound, the sequences of each track increase but are not the archive's.
 * @param {ArrayBuffer} buffer @param {StreamConfig} config
 * @returns {{video: Frame[], audio: Frame[], events: import('./timed-event.js').TimedEvent[]}}
 */
export function parseFragment(buffer, { epoch, codec, audio: track, layer_count: layerCount }) {
  try {
    const fragment = findBox(new DataView(buffer), 'moof');
    const firstSequence = findBox(fragment, 'mfhd').getUint32(4);
    const header = { epoch, reference: 0, capture_time: 0 };
    const video = readSamples(fragment, VIDEO_TRACK_ID).map(({ time, flags, offset, data }, index) => {
      return {
        ...header, sequence: firstSequence + index, kind: restoreKind(flags, layerCount),
        timestamp: time, ...offset && { presentation_offset: offset }, payload: restorePayload(data, codec),
      };
    });
    const timescale = track && track.codec !== 'opus' ? track.sample_rate : OPUS_SAMPLE_RATE;
    const audio = readSamples(fragment, AUDIO_TRACK_ID).map(({ time, data }, index) => (
      { ...header, sequence: firstSequence + index, kind: FrameKind.AUDIO, timestamp: Math.round(time * SECOND / timescale), payload: data.slice() }));
    const events = [...listBoxes(new DataView(buffer), 'tvev')].map((box) => parseEvent(
      { epoch, timestamp: Number(box.getBigInt64(0)), payload: new Uint8Array(buffer, box.byteOffset + 8, box.byteLength - 8) }));
    if (video.length + audio.length + events.length === 0) throw new RangeError('no samples');
    return { video, audio, events };
  } catch (cause) {
    throw new TuvaloError('unavailable', `a segment of ${buffer.byteLength} bytes is not a valid fragment: ${cause}`);
  }
}

// Restores frames from the MP4 fragments that relays serve. protocol/README.md gives their layout.

import { FrameKind, TuvaloError } from './protocol.js';

/** @import {Bytes, Frame, StreamConfig} from './protocol.js' */

const BOX_HEADER_SIZE = 8;
/** The trun box has a data offset, and four fields for each sample. */
const RUN_FLAGS = 0xf01;
const SAMPLE_ENTRY_SIZE = 16;
const NON_SYNC_FLAG = 1 << 16;
const DISPOSABLE_FLAG = 2 << 22;
const AV1_TEMPORAL_DELIMITER = [0x12, 0];

/** Returns the content of the box at `path`. @param {DataView} parent @param {string[]} path @returns {DataView} */
function findBox(parent, ...path) {
  if (path.length === 0) return parent;
  for (let offset = 0; ; offset += Math.max(parent.getUint32(offset), BOX_HEADER_SIZE)) {
    if (String.fromCharCode(...[4, 5, 6, 7].map((index) => parent.getUint8(offset + index))) !== path[0]) continue;
    const content = new DataView(parent.buffer, parent.byteOffset + offset + BOX_HEADER_SIZE, parent.getUint32(offset) - BOX_HEADER_SIZE);
    return findBox(content, ...path.slice(1));
  }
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

/** @param {ArrayBuffer} buffer @param {StreamConfig} config @returns {Frame[]} */
export function parseFragment(buffer, { epoch, codec }) {
  try {
    const fragment = findBox(new DataView(buffer), 'moof');
    const firstSequence = findBox(fragment, 'mfhd').getUint32(4);
    const [decodeTime, run] = ['tfdt', 'trun'].map((type) => findBox(fragment, 'traf', type));
    if ((run.getUint32(0) & 0xffffff) !== RUN_FLAGS || run.getUint32(4) === 0) throw new RangeError('unexpected trun box');
    let timestamp = decodeTime.getUint8(0) === 0 ? decodeTime.getUint32(4) : Number(decodeTime.getBigUint64(4));
    let dataOffset = run.getUint32(8);
    const frames = [];
    for (let entry = 12; frames.length < run.getUint32(4); entry += SAMPLE_ENTRY_SIZE) {
      const [duration, size, flags] = [0, 4, 8].map((field) => run.getUint32(entry + field));
      const deltaKind = flags & DISPOSABLE_FLAG ? FrameKind.T1 : FrameKind.T0;
      frames.push({
        epoch, sequence: firstSequence + frames.length, kind: flags & NON_SYNC_FLAG ? deltaKind : FrameKind.KEYFRAME,
        reference: 0, timestamp, capture_time: 0, payload: restorePayload(new Uint8Array(buffer, dataOffset, size), codec),
      });
      timestamp += duration;
      dataOffset += size;
    }
    return frames;
  } catch (cause) {
    throw new TuvaloError('unavailable', `a segment of ${buffer.byteLength} bytes is not a valid fragment: ${cause}`);
  }
}

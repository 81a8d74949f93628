// Frames arrive in presentation order. An H.264 decoder knows that only if the SPS says so, and
// otherwise holds pictures back in case an earlier one follows. Sections are those of ITU-T H.264.

/** @import {Bytes} from './protocol.js' */

const TYPE_IDR_SLICE = 5;
const TYPE_SPS = 7;
/** The values of profile_idc whose SPS gives a chroma format. */
const HIGH_PROFILES = [44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244];
/** Real ones have under 1 kB. */
const MAX_SPS_SIZE = 8192;

/**
 * Returns an Annex B keyframe in which each SPS declares max_num_reorder_frames 0.
 * A corrupt SPS is left for the decoder to judge.
 * @param {Bytes} keyframe @returns {Bytes}
 */
export function declareNoReordering(keyframe) {
  const parts = [];
  let copiedSize = 0;
  for (let start = findStartCode(keyframe, 0) + 3, end; start < keyframe.length; start = end + 3) {
    const type = keyframe[start] & 0x1f;
    if (type === TYPE_IDR_SLICE) break;
    end = findStartCode(keyframe, start);
    const unitEnd = keyframe[end - 1] === 0 ? end - 1 : end; // a start code may have four bytes
    const unit = type === TYPE_SPS && end - start <= MAX_SPS_SIZE && rewriteSPS(keyframe.subarray(start, unitEnd));
    if (!unit) continue;
    parts.push(keyframe.subarray(copiedSize, start), unit);
    copiedSize = unitEnd;
  }
  if (parts.length === 0) return keyframe;
  parts.push(keyframe.subarray(copiedSize));
  const result = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    result.set(part, offset);
    offset += part.length;
  }
  return result;
}

/** Returns the codec string that the SPS of an Annex B keyframe declares, if it has one. @param {Bytes} keyframe */
export function readCodecString(keyframe) {
  for (let start = findStartCode(keyframe, 0) + 3; start + 4 <= keyframe.length; start = findStartCode(keyframe, start) + 3) {
    if ((keyframe[start] & 0x1f) !== TYPE_SPS) continue;
    return `avc1.${Array.from(keyframe.subarray(start + 1, start + 4), (byte) => byte.toString(16).padStart(2, '0')).join('')}`;
  }
  return undefined;
}

/** Returns the offset of the next 00 00 01, or the length. @param {Bytes} bytes @param {number} offset */
function findStartCode(bytes, offset) {
  for (let index = bytes.indexOf(1, offset + 2); index >= 0; index = bytes.indexOf(1, index + 1)) {
    if (bytes[index - 1] === 0 && bytes[index - 2] === 0) return index - 2;
  }
  return bytes.length;
}

/** Returns undefined if `unit` is corrupt or needs no change. @param {Bytes} unit */
function rewriteSPS(unit) {
  const reader = new BitReader(unit);
  const referenceCount = readUntilVUI(reader);
  let bits = `${reader.getConsumedBits()}100000000`; // a VUI without optional fields
  if (reader.readBits(1)) {
    readUntilRestriction(reader);
    bits = reader.getConsumedBits();
    if (reader.readBits(1)) {
      reader.readBits(1);
      reader.skipCodes(4);
      if (reader.readCode() === 0) return undefined;
    }
  }
  if (reader.hasFailed) return undefined;
  // No restriction of motion vectors or sizes, max_num_reorder_frames, max_dec_frame_buffering, and the stop bit.
  bits += `11${[0, 0, 15, 15, 0, Math.max(referenceCount, 1)].map(formatCode).join('')}1`;
  const bytes = [];
  for (let offset = 0; offset < bits.length; offset += 8) {
    const byte = parseInt(bits.slice(offset, offset + 8).padEnd(8, '0'), 2);
    if (byte <= 3 && bytes.at(-1) === 0 && bytes.at(-2) === 0) bytes.push(3); // emulation prevention
    bytes.push(byte);
  }
  return bytes;
}

/** Follows section 7.3.2.1.1, and returns max_num_ref_frames. @param {BitReader} reader */
function readUntilVUI(reader) {
  const profile = reader.readBits(16) & 0xff;
  reader.readBits(16); // constraints and level
  reader.skipCodes(1); // seq_parameter_set_id
  if (HIGH_PROFILES.includes(profile)) {
    const is444 = reader.readCode() === 3;
    if (is444) reader.readBits(1);
    reader.skipCodes(2); // bit depths
    if (reader.readBits(2) & 1) skipScalingLists(reader, is444 ? 12 : 8);
  }
  reader.skipCodes(1); // log2_max_frame_num_minus4
  const orderType = reader.readCode();
  if (orderType === 0) reader.skipCodes(1);
  if (orderType === 1) {
    reader.readBits(1);
    reader.skipCodes(2);
    reader.skipCodes(reader.readCode());
  }
  const referenceCount = reader.readCode();
  reader.readBits(1); // gaps_in_frame_num_value_allowed_flag
  reader.skipCodes(2); // size
  reader.readBits(reader.readBits(1) ? 1 : 2); // frame_mbs_only_flag to direct_8x8_inference_flag
  if (reader.readBits(1)) reader.skipCodes(4); // cropping
  return referenceCount;
}

/** @param {BitReader} reader @param {number} listCount */
function skipScalingLists(reader, listCount) {
  for (let list = 0; list < listCount; list++) {
    const size = reader.readBits(1) * (list < 6 ? 16 : 64);
    for (let index = 0, scale = 8; index < size && scale !== 0; index++) {
      const code = reader.readCode();
      scale = scale + (code % 2 ? (code + 1) / 2 : -code / 2) & 0xff;
    }
  }
}

/** Follows section E.1.1 as far as bitstream_restriction_flag. @param {BitReader} reader */
function readUntilRestriction(reader) {
  if (reader.readBits(1) && reader.readBits(8) === 255) reader.readBits(32); // aspect ratio
  if (reader.readBits(1)) reader.readBits(1); // overscan
  if (reader.readBits(1) && reader.readBits(5) & 1) reader.readBits(24); // video signal type
  if (reader.readBits(1)) reader.skipCodes(2); // chroma location
  if (reader.readBits(1)) reader.readBits(65); // timing
  if ([skipHRD(reader), skipHRD(reader)].includes(true)) reader.readBits(1);
  reader.readBits(1); // pic_struct_present_flag
}

/** Returns whether the optional parameters of section E.1.2 were present. @param {BitReader} reader */
function skipHRD(reader) {
  if (!reader.readBits(1)) return false;
  const bufferCount = reader.readCode() + 1;
  reader.readBits(8);
  for (let index = 0; index < bufferCount && !reader.hasFailed; index++) {
    reader.skipCodes(2);
    reader.readBits(1);
  }
  reader.readBits(20);
  return true;
}

/** Returns the Exp-Golomb code of `value` as binary digits. @param {number} value */
function formatCode(value) {
  const digits = (value + 1).toString(2);
  return digits.padStart(2 * digits.length - 1, '0');
}

/** Reads one NAL unit, which it holds as binary digits. */
class BitReader {
  hasFailed = false;
  #bits;
  #offset = 0;

  /** @param {Bytes} unit */
  constructor(unit) {
    const unescaped = unit.filter((byte, index) => byte !== 3 || unit[index - 1] !== 0 || unit[index - 2] !== 0);
    this.#bits = Array.from(unescaped, (byte) => byte.toString(2).padStart(8, '0')).join('');
  }

  getConsumedBits() {
    return this.#bits.slice(0, this.#offset);
  }

  /** @param {number} count */
  readBits(count) {
    this.hasFailed ||= this.#offset + count > this.#bits.length;
    return this.hasFailed ? 0 : parseInt(`0${this.#bits.slice(this.#offset, this.#offset += count)}`, 2);
  }

  /** Reads an Exp-Golomb code. */
  readCode() {
    let zeroCount = 0;
    while (!this.readBits(1) && !this.hasFailed) this.hasFailed = ++zeroCount > 32;
    return this.hasFailed ? 0 : 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }

  /** @param {number} count */
  skipCodes(count) {
    for (let index = 0; index < count && !this.hasFailed; index++) this.readCode();
  }
}

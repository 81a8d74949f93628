import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { declareNoReordering } from '../static/lib/h264.js';

/**
 * SPS units of x264 (defaults; 4:4:4 with a color description; interlaced with HRD), and the same with max_num_reorder_frames 0.
 * By ffmpeg's trace_headers, each pair differs only in its bitstream restriction.
 */
const SPS_PAIRS = [
  ['6764000cacd941419f9f011000000300100000030320f1429960', '6764000cacd941419f9f011000000300100000030320f0804258'],
  ['67f4000c919b282833f1bff80038002db810100a000003000200000300641e28532c', '67f4000c919b282833f1bff80038002db810100a000003000200000300641e10084b'],
  ['67640015acd941433f26022000000300200000064c04003d08000f427261807c50a658', '67640015acd941433f26022000000300200000064c04003d08000f427261807c201096'],
];

const buildKeyframe = (sps) => Uint8Array.from(Buffer.from(`00000001091000000001${sps}0000000168ce388000000165888401`, 'hex'));

test('only the bitstream restriction of a keyframe changes, and only once', () => {
  for (const [original, expected] of SPS_PAIRS.map((pair) => pair.map(buildKeyframe))) {
    assert.deepEqual(declareNoReordering(original), expected);
    assert.equal(declareNoReordering(expected), expected);
  }
});

test('a truncated SPS is unchanged, and a corrupt one costs no other unit', () => {
  for (const [sps] of SPS_PAIRS) {
    const truncated = buildKeyframe(sps.slice(0, 16));
    assert.equal(declareNoReordering(truncated), truncated);
    for (let mutation = 0; mutation < sps.length / 2 * 256; mutation++) {
      const corrupt = buildKeyframe(sps).with(10 + (mutation >> 8), mutation);
      assert.deepEqual(declareNoReordering(corrupt).slice(-15), corrupt.slice(-15));
    }
  }
});

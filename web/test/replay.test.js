import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { parseFragment } from '../static/lib/fragment.js';
import { SECOND } from '../static/lib/protocol.js';
import { ReplayTimeline } from '../static/lib/replay-timeline.js';
import { parseTime } from '../static/lib/duration.js';
import { encodeBox, encodeIntegers } from './boxes.js';

const encodeTrack = (trackID, decodeTime, ...run) => encodeBox('traf',
  encodeBox('tfhd', encodeIntegers(0, trackID)), encodeBox('tfdt', encodeIntegers(...decodeTime)), encodeBox('trun', encodeIntegers(0xf01, ...run)));
const fragment = Uint8Array.from(Buffer.concat([
  encodeBox('moof', encodeBox('mfhd', encodeIntegers(0, 61)),
    encodeTrack(1, [1 << 24, 1, 0], 2, 220, 40, 8, 0x2000000, 80, 50, 8, 0x1810000, 2 ** 32 - 40),
    encodeTrack(2, [0, 44_100], 2, 236, 1024, 2, 0, 0, 1024, 2, 0, 0)),
  encodeBox('mdat', encodeIntegers(4, 5, 4, 6, 0x01020304)),
]));
const config = { epoch: 2, codec: 'avc1.42c01f', audio: { codec: 'mp4a.40.2', sample_rate: 44_100 } };

test('a fragment gives its frames in Annex B form', () => {
  const { video } = parseFragment(fragment.buffer, config);
  const frames = video.map(({ sequence, kind, timestamp, payload }) => [sequence, kind, timestamp, payload.join('')]);
  assert.deepEqual(frames, [[61, 0, 2 ** 32, '00010005'], [62, 2, 2 ** 32 + 40, '00010006']]);
  assert.deepEqual(video.map((frame) => frame.presentation_offset), [80, -40]);
});

test('a fragment gives its sound in microseconds', () => {
  const packets = parseFragment(fragment.buffer, config).audio.map(({ timestamp, payload }) => [timestamp, payload.join('')]);
  assert.deepEqual(packets, [[SECOND, '12'], [1_023_220, '34']]);
});

test('any truncation or change of a byte gives frames or a temporary error', () => {
  for (let offset = 0; offset < fragment.length; offset++) {
    assert.throws(() => parseFragment(fragment.slice(0, offset).buffer, config), { code: 'unavailable' });
    for (const value of [0, 1, 8, 128, 255]) {
      try {
        assert.ok(Object.values(parseFragment(fragment.with(offset, value).buffer, config)).flat().length > 0);
      } catch (error) {
        assert.equal(error.code, 'unavailable');
      }
    }
  }
});

test('the timeline grows, marks gaps, and lets a seek cross them in its direction', () => {
  const createSegment = (start, end, fields) => ({ start_us: start * SECOND, end_us: end * SECOND, ...fields });
  const timeline = new ReplayTimeline();
  const extend = (...segments) => timeline.extend({ configs: [], last_timestamp_us: 131 * SECOND, segments });
  extend(createSegment(0, 8), createSegment(8, 10, { dependent: true }), createSegment(100, 102));
  assert.equal(timeline.end, 102 * SECOND);
  extend(createSegment(102, 102, { lost: true }), createSegment(130, 132));
  assert.deepEqual(timeline.gaps, [{ startSeconds: 10, endSeconds: 100, lost: false }, { startSeconds: 102, endSeconds: 130, lost: true }]);
  for (const [origin, target, expected, expectedIndex] of [[0, 50, 50, 2], [101, 99, 9, 0], [101, 50, 5, 0], [0, 999, 131, 4]]) {
    const position = timeline.resolveSeek(origin * SECOND, target * SECOND);
    assert.deepEqual([position / SECOND, timeline.findStart(position)], [expected, expectedIndex]);
  }
});

test('a link names a moment in seconds, with colons or with units', () => {
  assert.deepEqual(['90', '90.5', '1:30', '1:01:30', '1h1m30s', '2m', '', '-1', 'x'].map(parseTime), [90, 90.5, 90, 3690, 3690, 120, 0, NaN, NaN]);
});

test('a seek into an epoch that an estimated end overlaps starts in that epoch', () => {
  const timeline = new ReplayTimeline();
  timeline.segments = [
    { name: 'a', epoch: 1, start_us: 0, end_us: 9 * SECOND },
    { name: 'b', epoch: 2, start_us: 6 * SECOND, end_us: 8 * SECOND },
    { name: 'c', epoch: 2, start_us: 8 * SECOND, end_us: 10 * SECOND },
  ];
  assert.deepEqual([5, 6, 7, 8.5].map((seconds) => timeline.findStart(seconds * SECOND)), [0, 1, 1, 2]);
});

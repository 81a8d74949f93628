import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FrameKind, MAX_TRACK_SKEW, MILLISECOND, SECOND } from '../static/lib/protocol.js';
import { TrackInterleaver } from '../static/lib/track-interleaver.js';
import { installFakeClock } from './fake-clock.js';

const KINDS = { video: FrameKind.KEYFRAME, audio: FrameKind.AUDIO };

/** `pending` has the timestamps inside each encoder. `outputFrame` passes the oldest of a track to the interleaver. */
function startInterleaver(pending) {
  const fixture = { written: [], dropped: [] };
  const interleaver = new TrackInterleaver({
    getNextTimestamp: (track) => pending[track][0] ?? Infinity,
    writeFrame: (frame) => fixture.written.push(frame),
    handleDrop: (track) => fixture.dropped.push(track),
  });
  return { ...fixture, interleaver, outputFrame: (track) => interleaver.addFrame({ kind: KINDS[track], timestamp: pending[track].shift() }) };
}

test('no frame is lost or refused, in whatever order the encoders catch up', (t) => {
  installFakeClock(t);
  for (let seed = 1; seed <= 100; seed++) {
    let state = seed;
    const drawInteger = (limit) => (state = state * 48_271 % 2_147_483_647) % limit;
    const pending = { video: [0], audio: Array.from({ length: 1000 }, (_, index) => index * 20 * MILLISECOND) };
    const frameInterval = Math.round(SECOND / (1 + drawInteger(240)));
    while (pending.video.at(-1) < 20 * SECOND) pending.video.push(pending.video.at(-1) + (drawInteger(50) ? frameInterval : drawInteger(6 * SECOND) + 1));
    const expected = structuredClone(pending);
    const { interleaver, outputFrame, written, dropped } = startInterleaver(pending);
    while (pending.video.length + pending.audio.length > 0) {
      const track = drawInteger(2) ? 'video' : 'audio';
      for (let count = drawInteger(400); count > 0 && pending[track].length > 0; count--) outputFrame(track);
    }
    interleaver.flush();
    const listTimestamps = (track) => written.filter(({ kind }) => kind === KINDS[track]).map(({ timestamp }) => timestamp);
    assert.deepEqual({ video: listTimestamps('video'), audio: listTimestamps('audio'), dropped }, { ...expected, dropped: [] }, `seed ${seed}`);
    assert.equal(written[0].kind, FrameKind.KEYFRAME);
    written.reduce((newest, { timestamp }) => assert.ok(timestamp >= newest - MAX_TRACK_SKEW, `seed ${seed}`) ?? Math.max(newest, timestamp), 0);
  }
});

test('a track that makes no progress delays the other once, and its late frames are reported', async (t) => {
  const { advanceTime } = installFakeClock(t);
  const { outputFrame, written, dropped } = startInterleaver({ video: [0, 5 * SECOND, 6 * SECOND], audio: [0] });
  outputFrame('video');
  outputFrame('video');
  t.mock.timers.setTime(Date.now() + 60_000); // another long task
  await advanceTime(100);
  assert.equal(written.length, 1);
  await advanceTime(1000);
  outputFrame('video');
  assert.equal(written.length, 3);
  outputFrame('audio');
  assert.deepEqual(dropped, ['audio']);
});

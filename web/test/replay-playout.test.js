import assert from 'node:assert/strict';
import { test } from 'node:test';
import { readClock } from '../static/lib/clock.js';
import { MILLISECOND, SECOND } from '../static/lib/protocol.js';
import { ReplayPlayout } from '../static/lib/replay-playout.js';
import { convertAudioChunk, createDecoderClass } from './codec-mocks.js';
import { installFakeClock } from './fake-clock.js';

const CONFIG = { epoch: 1, codec: 'vp8', audio: { codec: 'opus', sample_rate: 48_000, channel_count: 1 } };
const CONTROLS = { paused: false, playbackRate: 1, audioLeadTime: 200 * MILLISECOND };
const PACKET_DURATION = 20 * MILLISECOND;

/** The result's `drawn` and `heard` map timestamps to local times. */
function createRecorder(t) {
  const recorder = { ...installFakeClock(t), drawn: new Map(), heard: new Map(), audioConfigs: [] };
  globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => ({ timestamp }));
  globalThis.AudioDecoder = createDecoderClass(convertAudioChunk, recorder.audioConfigs);
  recorder.output = {
    playAudio: ({ channels, playAt }) => recorder.heard.set(channels[0][0], playAt),
    discardAudio: () => recorder.heard.forEach((playAt, timestamp) => playAt > readClock() && recorder.heard.delete(timestamp)),
  };
  recorder.checkSync = (timestamps) => {
    for (const timestamp of timestamps) {
      const error = recorder.heard.get(timestamp) - recorder.drawn.get(timestamp);
      assert.ok(Math.abs(error) < 30 * MILLISECOND, `the sound of ${timestamp} follows its picture by ${error}`);
    }
  };
  return recorder;
}

/** Plays the pictures at `seconds` with 6 s of sound. */
function startReplay(recorder, seconds, controls = CONTROLS) {
  const playout = new ReplayPlayout(recorder.output);
  const packets = Array.from({ length: 300 }, (_, index) => ({ timestamp: index * PACKET_DURATION }));
  playout.setControls(controls);
  for (const segment of [packets.slice(100), packets.slice(0, 200)]) playout.addAudioFrames(segment, CONFIG);
  const { signal } = new AbortController();
  (async () => {
    for (const second of seconds) await playout.waitUntilDue(second * SECOND, signal).then(() => recorder.drawn.set(second * SECOND, readClock()));
    await playout.drain(signal);
    recorder.hasEnded = true;
  })();
  return playout;
}

test('the sound of a replay starts at the seek, pauses, and spans a time without pictures', async (t) => {
  const recorder = createRecorder(t);
  const playout = startReplay(recorder, [1, 1.5, 2, 5]);
  await recorder.waitUntil(() => recorder.drawn.has(1.5 * SECOND));
  playout.setControls({ ...CONTROLS, paused: true });
  await recorder.advanceTime(3000);
  assert.ok(Math.max(...recorder.heard.keys()) <= 1.5 * SECOND);
  playout.setControls(CONTROLS);
  await recorder.waitUntil(() => recorder.hasEnded);
  recorder.checkSync([2 * SECOND, 5 * SECOND]);
  assert.equal(Math.min(...recorder.heard.keys()), SECOND);
  assert.ok(recorder.heard.size >= 249 && Math.max(...recorder.heard.values()) < readClock() + PACKET_DURATION);
});

test('a muted replay at rate 2 shortens a time without pictures, and decodes no sound', async (t) => {
  const recorder = createRecorder(t);
  startReplay(recorder, [0, 1, 5], { paused: false, playbackRate: 2 });
  await recorder.waitUntil(() => recorder.hasEnded);
  assert.deepEqual([...recorder.drawn.values()].map((time) => Math.round(time / (SECOND / 10))), [0, 5, 10]);
  assert.equal(recorder.audioConfigs.length, 0);
});

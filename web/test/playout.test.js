import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { readClock } from '../static/lib/clock.js';
import { LivePlayout } from '../static/lib/live-playout.js';
import { FrameKind, MILLISECOND, SECOND } from '../static/lib/protocol.js';
import { ReplayPlayout } from '../static/lib/replay-playout.js';
import { convertAudioChunk, createDecoderClass } from './codec-mocks.js';
import { installFakeClock } from './fake-clock.js';

const OPUS_HEAD = Buffer.from('OpusHead\x01\x01\x38\x01\x44\xac\0\0\0\0\0', 'latin1');
const CONFIG = { epoch: 1, codec: 'vp8', audio: { codec: 'opus', sample_rate: 44_100, channel_count: 1, description: OPUS_HEAD.toString('base64') } };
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

/** Delivers 4 s of both tracks at 50 fps. `getVideoDelay` returns undefined for a dropped frame. */
async function playLive(recorder, getVideoDelay) {
  const playout = new LivePlayout(recorder.output, { handlePicture: ({ timestamp }) => recorder.drawn.set(timestamp, readClock()) });
  playout.setControls(CONTROLS);
  for (let timestamp = 0; timestamp < 4 * SECOND; timestamp += PACKET_DURATION) {
    const frame = { epoch: 1, timestamp, capture_time: readClock(), kind: FrameKind.KEYFRAME };
    playout.addAudioFrame(readClock(), { ...frame, kind: FrameKind.AUDIO }, CONFIG);
    const delayMs = getVideoDelay(timestamp);
    if (delayMs !== undefined) setTimeout(() => playout.scheduleVideoFrame(readClock(), frame, CONFIG)(readClock()), delayMs);
    await recorder.advanceTime(PACKET_DURATION / MILLISECOND);
  }
  await recorder.advanceTime(2000);
  return playout;
}

for (const videoDelayMs of [0, 700]) {
  test(`live sound and video that arrives ${videoDelayMs} ms later coincide`, async (t) => {
    const recorder = createRecorder(t);
    await playLive(recorder, () => videoDelayMs);
    assert.deepEqual([recorder.drawn.size, recorder.heard.size], [200, 200]);
    recorder.checkSync([SECOND, 2 * SECOND, 3 * SECOND]);
    const [{ sampleRate, description }] = recorder.audioConfigs;
    assert.deepEqual([sampleRate, [...description.subarray(9, 13)]], [48_000, [1, 0, 0, 0x44]]);
  });
}

test('live sound continues evenly while video is dropped', async (t) => {
  const recorder = createRecorder(t);
  await playLive(recorder, (timestamp) => timestamp < SECOND ? 0 : undefined);
  assert.equal(recorder.heard.size, 200);
  assert.equal(new Set([...recorder.heard].map(([timestamp, playAt]) => playAt - timestamp)).size, 1);
});

for (const [fault, decoderClass] of [['is absent', undefined], ['fails', createDecoderClass(() => { throw new Error('corrupt'); })]]) {
  test(`live video continues if the audio decoder ${fault}`, async (t) => {
    const recorder = createRecorder(t);
    globalThis.AudioDecoder = decoderClass;
    const playout = await playLive(recorder, () => 0);
    assert.deepEqual([recorder.drawn.size, recorder.heard.size, playout.audioDecoder.status.hasFailed], [200, 0, true]);
  });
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

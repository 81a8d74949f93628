import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { readClock } from '../static/lib/clock.js';
import { LivePlayout } from '../static/lib/live-playout.js';
import { FrameKind, MILLISECOND } from '../static/lib/protocol.js';
import { convertAudioChunk, createDecoderClass } from './codec-mocks.js';
import { installFakeClock } from './fake-clock.js';

const OPUS_HEAD = Buffer.from('OpusHead\x01\x01\x38\x01\x44\xac\0\0\0\0\0', 'latin1');
const CONFIG = { epoch: 1, codec: 'vp8', audio: { codec: 'opus', sample_rate: 44_100, channel_count: 1, description: OPUS_HEAD.toString('base64') } };
const SOUND_ON = { paused: false, audioLeadTime: 80 * MILLISECOND };
const MUTED = { paused: false };
const [PACKET_MS, PICTURE_MS, GOP_MS] = [20, 40, 2000];

/** The result's `pictures` and `blocks` have the `timeMs` and `timestampMs` of each output. */
function createViewer(t, controls) {
  const viewer = { ...installFakeClock(t), pictures: [], blocks: [], audioConfigs: [] };
  globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => ({ timestamp }));
  globalThis.AudioDecoder = createDecoderClass(convertAudioChunk, viewer.audioConfigs);
  viewer.playout = new LivePlayout({
    playAudio: ({ channels, playAt }) => viewer.blocks.push({ timeMs: playAt / MILLISECOND, timestampMs: channels[0][0] / MILLISECOND }),
    discardAudio: () => { viewer.blocks = viewer.blocks.filter(({ timeMs }) => timeMs <= Date.now()); },
  }, { handlePicture: ({ timestamp }) => viewer.pictures.push({ timeMs: Date.now(), timestampMs: timestamp / MILLISECOND }) });
  viewer.playout.setControls(controls);
  return viewer;
}

/**
 * Captures both tracks from time 0 on. Each `getDelay` function maps a timestamp to the time until the frame's arrival, or
 * to undefined if it is dropped. A track's frames arrive in order.
 */
async function playMatch(viewer, { seconds, getVideoDelay = () => 10, getAudioDelay = () => 10, getHeader = () => ({}), isLinkSlow = false }) {
  const arrivalsMs = new Map();
  const sendFrame = (timestampMs, kind, getDelay, receiveFrame) => {
    const delayMs = getDelay(timestampMs);
    if (delayMs === undefined) return;
    arrivalsMs.set(receiveFrame, Math.max(arrivalsMs.get(receiveFrame) ?? 0, timestampMs + delayMs + 0.001, (arrivalsMs.get(receiveFrame) ?? 0) + 0.001));
    const frame = { epoch: 1, kind, timestamp: timestampMs * MILLISECOND, capture_time: timestampMs * MILLISECOND, ...getHeader(timestampMs) };
    setTimeout(() => receiveFrame(frame, { ...CONFIG, epoch: frame.epoch }), arrivalsMs.get(receiveFrame) - timestampMs - 1);
  };
  const receiveAudio = (frame, config) => viewer.playout.addAudioFrame(readClock(), frame, config);
  const receiveVideo = (frame, config) => viewer.playout.scheduleVideoFrame(readClock(), frame, config, isLinkSlow)();
  for (let timestampMs = 0; timestampMs < seconds * 1000; timestampMs += PACKET_MS) {
    sendFrame(timestampMs, FrameKind.AUDIO, getAudioDelay, receiveAudio);
    if (timestampMs % PICTURE_MS === 0) sendFrame(timestampMs, timestampMs % GOP_MS ? FrameKind.T0 : FrameKind.KEYFRAME, getVideoDelay, receiveVideo);
    await viewer.advanceTime(PACKET_MS);
  }
  await viewer.advanceTime(3000);
}

const listPairs = (items) => items.slice(1).map((item, index) => [items[index], item]);
const selectSeconds = (items, from, to = Infinity) => items.filter(({ timestampMs }) => timestampMs >= from * 1000 && timestampMs < to * 1000);
const listDelays = (items) => items.map(({ timeMs, timestampMs }) => timeMs - timestampMs);
const getSilenceMs = (blocks) => listPairs(blocks).reduce((sum, [first, second]) => sum + Math.max(second.timeMs - first.timeMs - PACKET_MS - 0.01, 0), 0);
const listUnevenness = (pictures) => listPairs(listDelays(pictures)).map(([first, second]) => Math.abs(second - first));

function checkAtMost(values, limit, name) {
  assert.ok(values.length > 0 && Math.max(...values) <= limit, `the highest ${name} of ${values.length} is ${Math.max(...values)}; expected at most ${limit}`);
}

/** Checks every picture but the first whose sound was heard, and the age of all output. */
function checkSync({ pictures, blocks }) {
  const errorsMs = pictures.slice(1).flatMap(({ timeMs, timestampMs }) => {
    const block = blocks.findLast((candidate) => candidate.timestampMs <= timestampMs);
    return timestampMs - block?.timestampMs <= PACKET_MS ? [Math.abs(block.timeMs + timestampMs - block.timestampMs - timeMs)] : [];
  });
  checkAtMost(errorsMs, 45, 'time between a picture and its sound');
  checkAtMost(listDelays([...pictures, ...blocks]), 1950, 'delay');
}

function createRandom(seed) {
  return () => (seed = (seed * 48_271 + 11) % 0x7fffffff) / 0x7fffffff;
}

/** Returns a `getDelay` function of a link that delivers in bursts, up to `jitterMs` apart. */
function createJitter(jitterMs, seed) {
  const getRandom = createRandom(seed);
  let burstMs = 0;
  return (timestampMs) => {
    if (timestampMs > burstMs) burstMs = timestampMs + getRandom() * jitterMs;
    return burstMs - timestampMs + 10;
  };
}

test('a clean link has even motion and little delay, also right after a backlog', async (t) => {
  const viewer = createViewer(t, MUTED);
  await playMatch(viewer, { seconds: 6, getVideoDelay: (timestampMs) => Math.max(1000 - timestampMs, 10), getAudioDelay: () => undefined });
  assert.deepEqual([viewer.pictures.length, viewer.pictures[0].timeMs], [150, 1000]);
  checkAtMost(listDelays(selectSeconds(viewer.pictures, 1)), 30, 'delay');
  checkAtMost(listUnevenness(selectSeconds(viewer.pictures, 1)), 0, 'unevenness');
});

for (const [name, getVideoDelay, maxDelayMs, isLinkSlow] of [
  ['batches of three frames', (timestampMs) => 90 - timestampMs % 120, 120],
  ['300 ms of jitter', createJitter(300, 1), 400],
  ['keyframes that take 900 ms', (timestampMs) => Math.max(900 - timestampMs % GOP_MS / 2, 10), 1140, true],
]) {
  test(`motion is even with ${name}`, async (t) => {
    const viewer = createViewer(t, MUTED);
    await playMatch(viewer, { seconds: 30, getVideoDelay, isLinkSlow });
    assert.equal(viewer.pictures.length, 750);
    checkAtMost(listUnevenness(selectSeconds(viewer.pictures, 8)), 10, 'unevenness');
    checkAtMost(listDelays(viewer.pictures), maxDelayMs, 'delay');
  });
}

for (const videoDelayMs of [10, 700, 1850]) {
  test(`sound stays unbroken and with its picture while the video's delay goes to ${videoDelayMs} ms and back`, async (t) => {
    const viewer = createViewer(t, SOUND_ON);
    await playMatch(viewer, { seconds: 64, getVideoDelay: (timestampMs) => timestampMs >= 4000 && timestampMs < 14_000 ? videoDelayMs : 10 });
    checkSync(viewer);
    assert.equal(getSilenceMs(viewer.blocks), 0);
    assert.ok(viewer.blocks[0].timestampMs <= PACKET_MS && viewer.blocks.at(-1).timestampMs >= 63_940);
    assert.equal(selectSeconds(viewer.pictures, 11).length, 53 * 25);
    checkAtMost(listUnevenness(selectSeconds(viewer.pictures, 11)), 10, 'unevenness');
    checkAtMost(listDelays(selectSeconds(viewer.blocks, 63)), 150, 'final delay');
    const [{ sampleRate, description }] = viewer.audioConfigs;
    assert.deepEqual([sampleRate, [...description.subarray(9, 13)]], [48_000, [1, 0, 0, 0x44]]);
  });
}

/** The first 800 ms of each GOP, as on a link that needs 900 ms for a keyframe. */
const getTruncatedGOPDelay = (timestampMs) => timestampMs % GOP_MS < 800 ? 900 + timestampMs % GOP_MS / 2 : undefined;
const listGaps = (pictures) => listPairs(pictures).map(([first, second]) => second.timeMs - first.timeMs);

test('a muted player spreads the starts of GOPs, and returns to normal speed', async (t) => {
  const viewer = createViewer(t, MUTED);
  const getVideoDelay = (timestampMs) => timestampMs < 12_000 ? getTruncatedGOPDelay(timestampMs) : 900;
  await playMatch(viewer, { seconds: 18, getVideoDelay, isLinkSlow: true });
  assert.equal(viewer.pictures.length, 6 * 20 + 6 * 25);
  checkAtMost(listGaps(selectSeconds(viewer.pictures, 2)), 300, 'gap');
  checkAtMost(listDelays(viewer.pictures), 1900, 'delay');
  checkAtMost(listUnevenness(selectSeconds(viewer.pictures, 14)), 10, 'unevenness');
});

for (const [name, controls, isLinkSlow] of [['with sound', SOUND_ON, true], ['of a source that pauses', MUTED, false]]) {
  test(`the starts of GOPs ${name} keep their speed`, async (t) => {
    const viewer = createViewer(t, controls);
    await playMatch(viewer, { seconds: 16, getVideoDelay: getTruncatedGOPDelay, isLinkSlow });
    assert.equal(selectSeconds(viewer.pictures, 12).length, 2 * 20);
    checkAtMost(listUnevenness(selectSeconds(viewer.pictures, 12)), 10, 'unevenness');
  });
}

test('sound continues evenly while video is dropped', async (t) => {
  const viewer = createViewer(t, SOUND_ON);
  await playMatch(viewer, { seconds: 4, getVideoDelay: (timestampMs) => timestampMs < 1000 ? 10 : undefined });
  assert.deepEqual([viewer.blocks[0].timestampMs, getSilenceMs(viewer.blocks)], [PACKET_MS, 0]);
  assert.ok(viewer.blocks.at(-1).timestampMs >= 3940);
  checkAtMost(listUnevenness(viewer.blocks), 10, 'change of the delay');
});

test('a stall of both tracks, as in a failover, pauses them together and loses nothing', async (t) => {
  const viewer = createViewer(t, SOUND_ON);
  const getDelay = (timestampMs) => timestampMs < 3000 ? 10 : Math.max(3500 - timestampMs, 10);
  await playMatch(viewer, { seconds: 6, getVideoDelay: getDelay, getAudioDelay: getDelay });
  checkSync(viewer);
  assert.equal(viewer.pictures.length, 150);
  checkAtMost([getSilenceMs(viewer.blocks)], 500, 'silence');
  checkAtMost(listPairs(viewer.blocks).map(([first, second]) => second.timestampMs - first.timestampMs), 35, 'step of the sound');
});

test('a muted player on a fast link keeps a reserve of time after an outage', async (t) => {
  const viewer = createViewer(t, MUTED);
  await playMatch(viewer, { seconds: 12, getVideoDelay: (timestampMs) => timestampMs < 6000 ? 10 : Math.max(7900 - timestampMs, 10) });
  assert.equal(viewer.pictures.length, 300);
  checkAtMost(listDelays(selectSeconds(viewer.pictures, 7.4)), 650, 'delay');
});

test('no picture leaves its sound on random links, through muting and pausing', async (t) => {
  for (let seed = 1; seed <= 6; seed++) {
    await t.test(`seed ${seed}`, async (subtest) => {
      const viewer = createViewer(subtest, SOUND_ON);
      const getRandom = createRandom(seed * 7919);
      const createLink = (maxDelayMs) => {
        const delaysMs = Array.from({ length: 20 }, () => getRandom() ** 3 * maxDelayMs);
        const getJitter = createJitter(getRandom() * 200, seed);
        return (timestampMs) => delaysMs[Math.floor(timestampMs / 1500)] + getJitter(timestampMs);
      };
      const controlTimeMs = 3000 + getRandom() * 10_000;
      setTimeout(() => viewer.playout.setControls(seed % 2 ? MUTED : { ...SOUND_ON, paused: true }), controlTimeMs);
      setTimeout(() => viewer.playout.setControls(SOUND_ON), controlTimeMs + 2500);
      const [getDelay, runMs] = [createLink(1700), 1000 + getRandom() * 1500];
      const getVideoDelay = (timestampMs) => timestampMs % GOP_MS < runMs ? getDelay(timestampMs) : undefined;
      await playMatch(viewer, { seconds: 30, getVideoDelay, getAudioDelay: createLink(1000), isLinkSlow: true });
      checkSync({ ...viewer, pictures: viewer.pictures.filter(({ timeMs }) => timeMs < controlTimeMs || timeMs > controlTimeMs + 2500) });
      assert.ok(viewer.pictures.length > 200, `${viewer.pictures.length} pictures`);
    });
  }
});

// The viewer's clock gains or loses 360 ms on the publisher's, as it does in an hour at 100 ppm.
for (const driftPPM of [-1000, 1000]) {
  test(`sound stays unbroken and with its picture through a drift of ${driftPPM} ppm`, async (t) => {
    const [viewer, seconds] = [createViewer(t, SOUND_ON), 360];
    const getHeader = (timestampMs) => ({ timestamp: Math.round(timestampMs * MILLISECOND * (1 + driftPPM / 1e6)) });
    await playMatch(viewer, { seconds, getHeader });
    const [pictures, blocks] = [viewer.pictures, viewer.blocks].map((items) => selectSeconds(items, seconds - 10));
    checkSync({ pictures, blocks });
    checkAtMost(listPairs(viewer.blocks).map(([first, second]) => second.timeMs - first.timeMs), 1.5 * PACKET_MS, 'interval of the sound');
    assert.equal(viewer.pictures.length, seconds * 25);
  });
}

test('the next epoch follows the buffered end of the previous one', async (t) => {
  const viewer = createViewer(t, SOUND_ON);
  const getDelay = (timestampMs) => timestampMs < 2000 ? 10 : Math.max(3000 - timestampMs, 10);
  const getHeader = (timestampMs) => timestampMs < 6000 ? {} : { epoch: 2, timestamp: (timestampMs + 5000) * MILLISECOND };
  await playMatch(viewer, { seconds: 9, getVideoDelay: getDelay, getAudioDelay: getDelay, getHeader });
  checkSync(viewer);
  assert.equal(viewer.pictures.length, 225);
  checkAtMost(listPairs(viewer.blocks).map(([first, second]) => first.timeMs - second.timeMs), -PACKET_MS + 0.01, 'overlap');
});

test('pictures are on time for their sound with a decoder that takes 150 ms', async (t) => {
  const viewer = createViewer(t, SOUND_ON);
  globalThis.VideoDecoder = class extends globalThis.VideoDecoder {
    constructor({ output }) {
      super({ output: (picture) => setTimeout(output, 150, picture) });
    }
  };
  await playMatch(viewer, { seconds: 6 });
  checkSync(viewer);
  assert.equal(selectSeconds(viewer.pictures, 2).length, 100);
});

for (const [fault, decoderClass] of [['is absent', undefined], ['fails', createDecoderClass(() => { throw new Error('corrupt'); })]]) {
  test(`video continues if the audio decoder ${fault}`, async (t) => {
    const viewer = createViewer(t, SOUND_ON);
    globalThis.AudioDecoder = decoderClass;
    await playMatch(viewer, { seconds: 4 });
    assert.deepEqual([viewer.pictures.length, viewer.blocks.length, viewer.playout.audioDecoder.status.hasFailed], [100, 0, true]);
  });
}

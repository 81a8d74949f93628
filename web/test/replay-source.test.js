import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { parseClaims } from '../static/lib/api.js';
import { SECOND } from '../static/lib/protocol.js';
import { RecordingClient } from '../static/lib/recording.js';
import { ReplaySource } from '../static/lib/replay-source.js';
import { encodeBox, encodeIntegers } from './boxes.js';
import { convertAudioChunk, createDecoderClass } from './codec-mocks.js';
import { installFakeClock } from './fake-clock.js';

const QUORUM_ERROR = { code: 'unavailable', message: 'too few archive nodes answered' };

globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => ({ timestamp }));

/** Returns an index whose segments each have one frame, and last one second. */
function createIndex(segmentCount, fields, lostSecond) {
  const segments = Array.from({ length: segmentCount }, (_, second) => {
    const lost = second === lostSecond;
    return { name: String(second), epoch: 1, start_us: second * SECOND, end_us: (lost ? second : second + 1) * SECOND, lost };
  });
  return { complete: false, configs: [{ epoch: 1, codec: 'vp09.00.10.08' }], last_timestamp_us: (segmentCount - 1) * SECOND, segments, ...fields };
}

function encodeSegment(second, trackID, presentationOffset = 0) {
  return encodeBox('moof', encodeBox('mfhd', encodeIntegers(0, second + 1)), encodeBox('traf',
    encodeBox('tfhd', encodeIntegers(0, trackID)), encodeBox('tfdt', encodeIntegers(0, second * (trackID === 1 ? SECOND : 48_000))), encodeBox('trun', encodeIntegers(0xf01, 1, 0, SECOND, 1, 0, presentationOffset))));
}

/** Each key of `indexes` is the host of a relay. The test may set the result's `indexes`, `downHosts`, `truncatingHost` and `foreignHost`. */
function startReplay(t, indexes) {
  const replay = { ...installFakeClock(t), indexes, downHosts: [], requestedHosts: new Set(), seconds: [], audioSeconds: [], error: undefined };
  t.mock.method(globalThis, 'fetch', async (url) => {
    const { host, pathname, searchParams } = new URL(url);
    replay.requestedHosts.add(host);
    if (replay.downHosts.includes(host)) throw new TypeError('Failed to fetch');
    if (host === 'coordinator') return Response.json({ incarnation: 'a', urls: Object.keys(indexes).map((relay) => `http://${relay}/`) });
    if (host === replay.foreignHost) return Response.json({});
    const index = replay.indexes[host];
    const second = Number(pathname.slice(1));
    const segments = index.segments.slice(Number(searchParams.get('after') || -1) + 1);
    const response = pathname === '/index.json' ? Response.json({ ...index, segments }) : new Response(
      host === replay.truncatingHost ? new Uint8Array(8) : encodeSegment(second, index.segments.find(({ name }) => name === String(second))?.hasOnlyAudio ? 2 : 1,
        index.configs[0].presentationOffset));
    return Object.defineProperty(response, 'url', { value: url });
  });
  replay.source = new ReplaySource({ coordinators: ['http://coordinator'], match: 'final' }, {
    fetchToken: async () => '',
    countBytes() {},
    addEvents() {},
    discardAudio() {},
    playAudio: ({ channels }) => replay.audioSeconds.push(channels[0][0] / SECOND),
    presentPicture: ({ timestamp }) => replay.seconds.push(timestamp / SECOND),
    finish: (error) => { replay.error = error; },
  });
  replay.waitForEnd = () => replay.waitUntil(() => replay.error || replay.source.getStatus().state === 'ended');
  return replay;
}

test('a loss is reported after a retry that starts beyond it', async (t) => {
  const replay = startReplay(t, { relay: createIndex(16, { complete: true }, 1) });
  await replay.waitUntil(() => replay.seconds.includes(3));
  replay.downHosts = ['relay'];
  await replay.waitUntil(() => replay.source.getStatus().state === 'reconnecting');
  replay.downHosts = [];
  await replay.waitForEnd();
  assert.deepEqual([replay.error?.code, replay.seconds.length], ['data_loss', 15]);
});

for (const hasPassedLoss of [false, true]) {
  test(`a seek beyond a loss with hasPassedLoss=${hasPassedLoss}`, async (t) => {
    const replay = startReplay(t, { relay: createIndex(8, { complete: true }, 1) });
    await replay.waitUntil(() => replay.seconds.includes(3));
    replay.source.seek(6 * SECOND, hasPassedLoss);
    await replay.waitForEnd();
    assert.equal(replay.error?.code, hasPassedLoss ? 'data_loss' : undefined);
  });
}

test('a replay is waiting while a segment downloads slowly, but not after a pause', async (t) => {
  const replay = startReplay(t, { relay: createIndex(16, { complete: true }) });
  await replay.waitUntil(() => replay.seconds.includes(1));
  replay.source.setControls({ paused: true });
  await replay.advanceTime(5000);
  replay.source.setControls({ paused: false });
  assert.equal(replay.source.getStatus().state, 'playing');

  let finishDownloads;
  const delay = new Promise((resolve) => { finishDownloads = resolve; });
  const { fetchResource } = RecordingClient.prototype;
  t.mock.method(RecordingClient.prototype, 'fetchResource', function (...parameters) { return delay.then(() => fetchResource.apply(this, parameters)); });
  await replay.waitUntil(() => replay.source.getStatus().state === 'waiting');
  const pictureCount = replay.seconds.length;
  finishDownloads();
  await replay.waitUntil(() => replay.seconds.length > pictureCount);
  assert.equal(replay.source.getStatus().state, 'playing');
});

test('only the first URL of the ticket is asked while it works', async (t) => {
  t.mock.method(Math, 'random', () => 0.9);
  const index = createIndex(2, { complete: true });
  const replay = startReplay(t, { cdn: index, relay: index });
  await replay.waitForEnd();
  assert.deepEqual([...replay.requestedHosts], ['coordinator', 'cdn']);
});

test('a relay whose index has an error is left', async (t) => {
  t.mock.method(Math, 'random', () => 0);
  const replay = startReplay(t, { isolated: createIndex(2, { error: QUORUM_ERROR }), healthy: createIndex(6, { complete: true }) });
  replay.source.seek(4 * SECOND);
  await replay.waitForEnd();
  assert.deepEqual(replay.seconds, [4, 5]);
});

for (const delayMs of [0, 500]) {
  test(`a seek after ${delayMs} ms waits beyond an index that has an error`, async (t) => {
    const replay = startReplay(t, { relay: createIndex(3, { error: QUORUM_ERROR }) });
    await replay.advanceTime(delayMs);
    replay.source.seek(4 * SECOND);
    replay.seconds.length = 0;
    await replay.advanceTime(5000);
    replay.indexes.relay = createIndex(6, { complete: true });
    await replay.waitForEnd();
    assert.deepEqual(replay.seconds, [4, 5]);
  });
}

test('a seek passes a pause within a GOP', async (t) => {
  const index = createIndex(6, { complete: true });
  index.segments.splice(1, 3);
  index.segments[1].dependent = true;
  const replay = startReplay(t, { relay: index });
  replay.source.seek(4 * SECOND);
  await replay.waitForEnd();
  assert.deepEqual(replay.seconds, [4, 5]);
});

test('a download is limited to the saved frames only while its match is unfinished', async (t) => {
  const replay = startReplay(t, { relay: createIndex(3, { interrupted: true }) });
  await replay.waitForEnd();
  const recording = new RecordingClient(['http://coordinator'], 'final', async () => '');
  assert.equal(await recording.findDownloadURL(), 'http://relay/recording.mp4?to=2000000us');
  replay.indexes.relay = createIndex(6, { error: QUORUM_ERROR });
  await assert.rejects(recording.findDownloadURL(), { code: 'unavailable' });
  replay.indexes.relay = createIndex(6, { last_timestamp_us: 7 * SECOND });
  assert.equal(await recording.findDownloadURL(), 'http://relay/recording.mp4?to=7000000us');
  replay.indexes.relay = createIndex(6, { backfilling: true });
  await assert.rejects(recording.findDownloadURL(), { code: 'unavailable' });
  replay.indexes.relay = createIndex(6, { complete: true });
  assert.equal(await recording.findDownloadURL(), 'http://relay/recording.mp4');
});

test('a recording has one part for each run of epochs with one format', async (t) => {
  const index = createIndex(4, { complete: true });
  index.configs = ['avc1.42c01f', 'avc1.64001f', 'vp8', 'vp09.00.10.08'].map((codec, second) => ({ epoch: second + 1, codec }));
  index.segments.forEach((segment, second) => { segment.epoch = second + 1; });
  await startReplay(t, { relay: index }).waitUntil(() => true);
  const parts = await new RecordingClient(['http://coordinator'], 'final', async () => '').listParts();
  assert.deepEqual(parts.map(({ name }) => name), [
    'recording.mp4?from=0us&to=1999999us', 'recording.webm?from=2000000us&to=2999999us', 'recording.mp4?from=3000000us&to=3000000us',
  ]);
});

test('a seek beyond a live match shows its last frame', async (t) => {
  const replay = startReplay(t, { relay: createIndex(3) });
  replay.source.seek(9 * SECOND);
  await replay.waitUntil(() => replay.seconds.length > 0);
  replay.indexes.relay = createIndex(4, { complete: true });
  await replay.waitForEnd();
  assert.deepEqual(replay.seconds, [2, 3]);
});

for (const [seekSecond, expected] of [[undefined, [0, 1, 2, 3, 4, 5]], [4, [0, 4, 5]]]) {
  test(`an interrupted match continues with its next encoder, after a seek to ${seekSecond}`, async (t) => {
    const replay = startReplay(t, { relay: createIndex(3, { interrupted: true }) });
    await replay.waitUntil(() => replay.seconds.length > 0);
    replay.indexes.relay = createIndex(6, { interrupted: true });
    if (seekSecond) replay.source.seek(seekSecond * SECOND);
    await replay.waitForEnd();
    assert.deepEqual(replay.seconds, expected);
  });
}

test('a replay continues without coordinators after its relay has restarted', async (t) => {
  const replay = startReplay(t, { relay: createIndex(10, { complete: true }) });
  await replay.waitUntil(() => replay.seconds.length > 0);
  replay.downHosts = ['relay', 'coordinator'];
  await replay.waitUntil(() => replay.source.getStatus().state === 'reconnecting');
  replay.downHosts = ['coordinator'];
  await replay.waitForEnd();
  assert.deepEqual([replay.error, replay.seconds.length], [undefined, 10]);
});

test('an encoder that fails and returns between two polls starts no second poller', async (t) => {
  const replay = startReplay(t, { relay: createIndex(3) });
  await replay.waitUntil(() => replay.seconds.length > 0);
  for (const interrupted of [true, false]) {
    replay.indexes.relay = createIndex(3, { interrupted });
    replay.source.setControls({ paused: true });
    replay.source.seek(9 * SECOND);
    await replay.advanceTime(100);
  }
  const initialCount = fetch.mock.callCount();
  await replay.advanceTime(10_000);
  assert.equal(fetch.mock.calls.slice(initialCount).filter((call) => String(call.arguments[0]).includes('index.json')).length, 10);
});

test('a CDN that truncates segments is left', async (t) => {
  const index = createIndex(3, { complete: true });
  const replay = startReplay(t, { cdn: index, relay: index });
  replay.truncatingHost = 'cdn';
  await replay.waitForEnd();
  assert.deepEqual(replay.seconds, [0, 1, 2]);
});

test('a CDN that answers with other JSON is left', async (t) => {
  const index = createIndex(3, { complete: true });
  const replay = startReplay(t, { cdn: index, relay: index });
  replay.foreignHost = 'cdn';
  await replay.waitForEnd();
  assert.deepEqual(replay.seconds, [0, 1, 2]);
});

for (const failingSeconds of [[0], [2, 3], [2]]) {
  test(`a replay whose decoder always fails at seconds ${failingSeconds} skips them, and ends with decode_failed`, async (t) => {
    t.mock.method(globalThis, 'EncodedVideoChunk', class {
      constructor({ timestamp }) {
        if (failingSeconds.includes(timestamp / SECOND)) throw new Error('unsupported bit depth');
        this.timestamp = timestamp;
      }
    });
    const replay = startReplay(t, { relay: createIndex(5, { complete: true }) });
    await replay.waitForEnd();
    assert.deepEqual([replay.error?.code, replay.seconds.length], ['decode_failed', 5 - failingSeconds.length]);
  });
}

for (const [fault, faultCount] of [['stall', 1], ['EncodingError', 2], ['QuotaExceededError', 4]]) {
  test(`a replay shows every picture once after ${faultCount} decoder faults of type ${fault}`, async (t) => {
    let remainingCount = faultCount;
    t.mock.method(globalThis, 'VideoDecoder', class extends VideoDecoder {
      decodeQueueSize = 0;
      flush = () => new Promise((resolve) => { setTimeout(() => this.decodeQueueSize || resolve()); });
      constructor({ output, error }) {
        super({ output: (picture) => {
          if (this.decodeQueueSize === 0 && (picture.timestamp !== 3 * SECOND || remainingCount-- <= 0)) output(picture);
          else if (fault === 'stall') this.decodeQueueSize++;
          else error({ name: fault });
        } });
      }
    });
    const index = createIndex(5, { complete: true });
    index.segments[3].dependent = true;
    const replay = startReplay(t, { relay: index });
    await replay.waitForEnd();
    assert.deepEqual([replay.error, replay.seconds, replay.source.getStatus().decoderErrorCount], [undefined, [0, 1, 2, 3, 4], faultCount]);
  });
}

/** Only the first two of its 30 segments have a picture. */
function startReplayWithTrailingSound(t) {
  globalThis.AudioDecoder = createDecoderClass(convertAudioChunk);
  const index = createIndex(30, { complete: true });
  index.configs[0].audio = { codec: 'opus', sample_rate: 48_000, channel_count: 1 };
  for (const segment of index.segments.slice(2)) Object.assign(segment, { dependent: true, hasOnlyAudio: true });
  return startReplay(t, { relay: index });
}

test('segments with only sound are played, and downloaded as they are needed', async (t) => {
  const replay = startReplayWithTrailingSound(t);
  replay.source.setControls({ paused: false, audioLeadTime: 0 });
  await replay.waitUntil(() => replay.audioSeconds.includes(10));
  assert.ok(fetch.mock.callCount() < 20);
  assert.equal(replay.source.getStatus().state, 'playing');
  await replay.waitForEnd();
  assert.deepEqual([replay.error, replay.seconds, replay.audioSeconds.length], [undefined, [0, 1], 28]);
});

test('a seek into the sound after the last picture shows that picture', async (t) => {
  const replay = startReplayWithTrailingSound(t);
  replay.source.seek(20 * SECOND);
  await replay.waitForEnd();
  assert.deepEqual([replay.error, replay.seconds], [undefined, [1]]);
});

test('a seek finds a picture that is presented after the decode time of the next keyframe', async (t) => {
  const index = createIndex(8, { complete: true });
  Object.assign(index.configs[0], { reorder_depth: 2, presentationOffset: SECOND });
  const replay = startReplay(t, { relay: index });
  for (const seconds of [3, 6]) {
    replay.seconds.length = 0;
    replay.source.seek(seconds * SECOND);
    await replay.waitUntil(() => replay.seconds.length > 0);
    assert.equal(replay.seconds[0], seconds);
  }
});

/** Replays a live match. Each ticket's relay is named after its token's subject, and tokens last for 6 s. */
function startTokenReplay(t) {
  const replay = { ...installFakeClock(t), subject: 'first', isCoordinatorDown: false, ticketCount: 0, relayHost: '', error: undefined };
  t.mock.method(globalThis, 'fetch', async (url, { headers }) => {
    const { host } = new URL(url);
    if (host !== 'coordinator') {
      replay.relayHost = host;
      return Response.json(createIndex(0));
    }
    if (replay.isCoordinatorDown) throw new TypeError('Failed to fetch');
    replay.ticketCount++;
    const { sub } = parseClaims(headers.get('Authorization'));
    return sub === 'removed' ? Response.json({ code: 'revoked' }, { status: 403 }) : Response.json({ incarnation: 'a', urls: [`http://${sub}/`] });
  });
  replay.source = new ReplaySource({ coordinators: ['http://coordinator'], match: 'final' }, {
    fetchToken: async () => `a.${Buffer.from(JSON.stringify({ sub: replay.subject, exp: Date.now() / 1000 + 6 })).toString('base64url')}.c`,
    finish: (error) => { replay.error = error; },
  });
  return replay;
}

test('a replay renews its token, and its ticket only for another access', async (t) => {
  const replay = startTokenReplay(t);
  await replay.advanceTime(10_000);
  assert.equal(replay.ticketCount, 1);
  replay.subject = 'second';
  await replay.waitUntil(() => replay.relayHost === 'second', 5000);
  replay.subject = 'removed';
  await replay.waitUntil(() => replay.error, 5000);
  assert.deepEqual([replay.error.code, replay.ticketCount], ['revoked', 3]);
});

test('a replay keeps its ticket until a coordinator has one for its new token', async (t) => {
  const replay = startTokenReplay(t);
  await replay.waitUntil(() => replay.relayHost === 'first');
  Object.assign(replay, { subject: 'second', isCoordinatorDown: true });
  await assert.rejects(replay.source.renewToken());
  replay.relayHost = '';
  await replay.advanceTime(2000);
  assert.deepEqual([replay.relayHost, replay.error], ['first', undefined]);
  replay.isCoordinatorDown = false;
  await replay.waitUntil(() => replay.relayHost === 'second', 5000);
});

import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { FrameDecoder } from '../static/lib/decoder.js';
import { FrameKind } from '../static/lib/protocol.js';
import { createDecoderClass } from './codec-mocks.js';
import { installFakeClock } from './fake-clock.js';

// After a seek, the replaced playback may wait for the decoder while the new one does.
test('every caller of waitForCapacity resumes', async () => {
  let videoDecoder;
  globalThis.VideoDecoder = class extends EventTarget {
    static isConfigSupported = async () => ({ supported: true });
    decodeQueueSize = 2;
    configure() { videoDecoder = this; }
    decode() {}
  };
  const decoder = new FrameDecoder({});
  decoder.decodeFrame({ kind: FrameKind.KEYFRAME, timestamp: 0 }, { epoch: 1, codec: 'vp8' });
  const resumed = [];
  for (const caller of ['new', 'replaced']) decoder.waitForCapacity().then(() => resumed.push(caller));
  videoDecoder.decodeQueueSize = 0;
  videoDecoder.dispatchEvent(new Event('dequeue'));
  await setImmediate();
  assert.deepEqual(resumed, ['new', 'replaced']);
});

/** Presentation indexes in decode order: x264's pyramid. Those from 1 to 3 and from 5 to 7 are B-frames. */
const PYRAMID = [0, 4, 2, 1, 3, 8, 6, 5, 7, 9];

for (const [name, droppedIndexes, lostIndex] of [['every frame', []], ['only references', [1, 3, 5, 7]], ['a frame without a picture', [], 3]]) {
  for (const shift of [2, 0]) {
    test(`a decoder that outputs in decode order gives increasing timestamps with ${name} and shift ${shift}`, async () => {
      globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => ({ timestamp: timestamp === lostIndex + shift ? -1 : timestamp }));
      const indexes = [];
      const decoder = new FrameDecoder({ handlePicture: ({ timestamp }) => indexes.push(timestamp - shift) });
      for (const [timestamp, index] of PYRAMID.entries()) {
        if (droppedIndexes.includes(index)) continue;
        const frame = { kind: index === 0 ? FrameKind.KEYFRAME : FrameKind.T0, timestamp, presentation_offset: index + shift - timestamp };
        await decoder.decodeFrame(frame, { epoch: 1, codec: 'vp8', reorder_depth: 2 });
        assert.ok(indexes.length >= timestamp - droppedIndexes.length - (lostIndex ? 3 : 2));
      }
      await decoder.flush();
      assert.deepEqual(indexes, PYRAMID.filter((index) => !droppedIndexes.includes(index) && index !== lostIndex).sort());
    });
  }
}

for (const [kind, expectedTimestamps] of [[FrameKind.T2, [0, 2, 3]], [FrameKind.T0, [0, 3]]]) {
  test(`after an idle flush, a frame of kind ${kind} gets its references again`, async (t) => {
    const { advanceTime } = installFakeClock(t);
    const timestamps = [];
    globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => timestamps.push(timestamp) && { timestamp: -1 });
    const decoder = new FrameDecoder({}, { flushesWhenIdle: true });
    const config = { epoch: 1, codec: 'vp8' };
    [FrameKind.KEYFRAME, FrameKind.T2, FrameKind.T1].forEach((earlierKind, timestamp) => decoder.decodeFrame({ kind: earlierKind, timestamp }, config));
    await advanceTime(500);
    decoder.decodeFrame({ kind, timestamp: 3 }, config);
    assert.deepEqual(timestamps.slice(3), expectedTimestamps);
  });
}

test('the SPS of a reordered stream is not rewritten', () => {
  const payload = Uint8Array.from(Buffer.from('000000016764000cacd941419f9f011000000300100000030320f14299600000000165888401', 'hex'));
  const areUnchanged = [0, 2].map((depth) => {
    let input;
    globalThis.VideoDecoder = createDecoderClass(({ data }) => { input = data; });
    new FrameDecoder({}).decodeFrame({ kind: FrameKind.KEYFRAME, timestamp: 0, payload }, { epoch: 1, codec: 'avc1.64000c', reorder_depth: depth });
    return input === payload;
  });
  assert.deepEqual(areUnchanged, [false, true]);
});

test('the pictures that a decoder holds at the end of an epoch are output', async () => {
  globalThis.VideoDecoder = class extends EventTarget {
    static isConfigSupported = async () => ({ supported: true });
    constructor({ output }) {
      super();
      const heldPictures = [];
      this.configure = () => heldPictures.splice(0);
      this.decode = ({ timestamp }) => heldPictures.push({ timestamp, close() {} });
      this.flush = async () => heldPictures.splice(0).forEach((picture) => queueMicrotask(() => output(picture)));
    }
  };
  const timestamps = [];
  const decoder = new FrameDecoder({ handlePicture: ({ timestamp }) => timestamps.push(timestamp) });
  for (const epoch of [1, 2]) {
    decoder.decodeFrame({ kind: FrameKind.KEYFRAME, timestamp: 10 * epoch, presentation_offset: 2 }, { epoch, codec: 'vp8', reorder_depth: 2 });
  }
  await decoder.flush();
  assert.deepEqual(timestamps, [12, 22]);
});

for (const frameRate of [2, 5, 8, 30]) {
  test(`an idle flush loses no B-frame at ${frameRate} frames per second`, async (t) => {
    const { advanceTime } = installFakeClock(t);
    globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => ({ timestamp }));
    globalThis.VideoDecoder.prototype.decodeQueueSize = 0;
    const [interval, indexes] = [Math.round(1e6 / frameRate), []];
    const decoder = new FrameDecoder({ handlePicture: ({ timestamp }) => indexes.push(timestamp / interval - 2) }, { flushesWhenIdle: true });
    for (const [decodeIndex, index] of PYRAMID.entries()) {
      const frame = { kind: index === 0 ? FrameKind.KEYFRAME : FrameKind.T0, timestamp: decodeIndex * interval, presentation_offset: (index + 2 - decodeIndex) * interval };
      decoder.decodeFrame(frame, { epoch: 1, codec: 'vp8', reorder_depth: 2 });
      await advanceTime(interval / 1000);
    }
    await advanceTime(1000);
    assert.deepEqual(indexes, PYRAMID.toSorted());
  });
}

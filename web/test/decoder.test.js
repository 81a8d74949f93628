import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { FrameDecoder } from '../static/lib/decoder.js';
import { FrameKind } from '../static/lib/protocol.js';

// After a seek, the replaced playback may wait for the decoder while the new one does.
test('every caller of waitForCapacity resumes', async () => {
  let videoDecoder;
  globalThis.EncodedVideoChunk = class {};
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

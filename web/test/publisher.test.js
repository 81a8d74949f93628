import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CanvasEncoder } from '../static/lib/canvas-encoder.js';
import { FrameKind, MILLISECOND } from '../static/lib/protocol.js';
import { CanvasPublisher } from '../static/publisher.js';
import { installFakeClock } from './fake-clock.js';

globalThis.OffscreenCanvas = class {
  getContext = () => ({ fillRect() {}, drawImage() {} });
};
globalThis.VideoFrame = class {
  constructor(_canvas, { timestamp }) { this.timestamp = timestamp; }
  close() {}
};

/** Returns the encoders that are created from now on. Firefox's emits a keyframe after each `configure`. */
function installVideoEncoder({ restartsAtConfigure = false } = {}) {
  const encoders = [];
  globalThis.VideoEncoder = class {
    static isConfigSupported = async () => ({ supported: true });
    needsKeyframe = true;
    constructor({ output }) {
      this.output = output;
      encoders.push(this);
    }

    configure({ bitrate }) {
      Object.assign(this, { state: 'configured', bitrate });
      this.needsKeyframe ||= restartsAtConfigure;
    }

    encode({ timestamp }, { keyFrame }) {
      const type = keyFrame || this.needsKeyframe ? 'key' : 'delta';
      this.needsKeyframe = false;
      queueMicrotask(() => this.output({ type, timestamp, byteLength: 1, copyTo() {} }));
    }

    async flush() {}
    close() { this.state = 'closed'; }
  };
  return encoders;
}

for (const [moment, expectedRequestCount] of [['start', 0], ['token', 0], ['request', 1]]) {
  test(`a publisher that is closed during its ${moment} sends no further request`, async (t) => {
    const { advanceTime } = installFakeClock(t);
    const encoders = installVideoEncoder();
    const closeAt = (current) => current === moment && publisher.close();
    const { mock } = t.mock.method(globalThis, 'fetch', async () => {
      closeAt('request');
      throw new TypeError('Failed to fetch');
    });
    const publisher = new CanvasPublisher({ width: 2, height: 2 }, {
      match: 'final', coordinators: ['http://a', 'http://b'], token: () => closeAt('token') || 'a.b.c',
    });
    const rejection = assert.rejects(publisher.start(), { code: 'closed' });
    closeAt('start');
    await advanceTime(2000);
    await rejection;
    assert.equal(mock.callCount(), expectedRequestCount);
    assert.ok(encoders.every(({ state }) => state === 'closed'));
  });
}

for (const [restartsAtConfigure, expectedMs] of [[true, [0, 1000, 1500, 3000, 3500]], [false, [0, 1000, 3100]]]) {
  test(`extra keyframes are 500 ms apart with restartsAtConfigure=${restartsAtConfigure}`, async () => {
    const encoders = installVideoEncoder({ restartsAtConfigure });
    const keyframeTimesMs = [];
    const encoder = new CanvasEncoder({}, { frameRate: 20, keyframeIntervalMs: 60_000 }, {
      handleFrame: ({ kind, timestamp }) => kind === FrameKind.KEYFRAME && keyframeTimesMs.push(timestamp / MILLISECOND),
    });
    for (let nowMs = 0; nowMs < 5000; nowMs += 50) {
      if (nowMs === 1000 || nowMs === 3100) encoder.requestKeyframe();
      if (nowMs === 1100 || nowMs === 3000) encoder.setBitrate(nowMs);
      assert.ok(await encoder.captureFrame(nowMs * MILLISECOND, {}));
    }
    assert.deepEqual([keyframeTimesMs, encoders[0].bitrate], [expectedMs, 3_000_000]);
  });
}

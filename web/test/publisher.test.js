import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CanvasEncoder, openCanvasEncoder } from '../static/lib/canvas-encoder.js';
import { readClock } from '../static/lib/clock.js';
import { PROBE_COLOR } from '../static/lib/color-matrix.js';
import { FrameKind, MILLISECOND } from '../static/lib/protocol.js';
import { CanvasPublisher } from '../static/publisher.js';
import { installFakeClock } from './fake-clock.js';

const LEVEL_32_SPS = [0, 0, 0, 1, 0x09, 0x10, 0, 0, 1, 0x67, 0x42, 0xc0, 0x20];
const SETTINGS = { width: 2, height: 2, bitrateKbps: 100, frameRate: 10, keyframeIntervalMs: 60_000, temporalLayers: 2 };

globalThis.OffscreenCanvas = class {
  getContext = () => ({ fillRect() {}, drawImage() {}, getImageData: () => ({ data: [0, 0, 0, 0] }) });
};
globalThis.VideoFrame = class {
  constructor(_source, options) { Object.assign(this, options); }
  close() {}
};

/** Returns the encoders that are created from now on. Firefox's emits a keyframe after each `configure`. */
function installVideoEncoder({ restartsAtConfigure = false, isBroken = () => false, getMetadata = () => undefined } = {}) {
  const encoders = [];
  globalThis.VideoEncoder = class extends EventTarget {
    static isConfigSupported = async () => ({ supported: true });
    needsKeyframe = true;
    constructor({ output }) {
      super();
      this.output = output;
      encoders.push(this);
    }

    configure(config) {
      Object.assign(this, { state: 'configured', ...config });
      this.needsKeyframe ||= restartsAtConfigure;
    }

    encode({ timestamp, colorSpace }, { keyFrame }) {
      this.inputMatrix = colorSpace?.matrix;
      if (isBroken(this)) throw new Error('the hardware encoder is in use');
      if (this.encodeQueueSize) return;
      const type = keyFrame || this.needsKeyframe ? 'key' : 'delta';
      this.needsKeyframe = false;
      const chunk = { type, timestamp, byteLength: LEVEL_32_SPS.length, copyTo: (target) => target.set(LEVEL_32_SPS) };
      queueMicrotask(() => this.output(chunk, getMetadata(this)));
    }

    flush() { return this.encodeQueueSize ? new Promise(() => {}) : Promise.resolve(); }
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

for (const [name, isBroken, expected] of [
  ['no encoder', () => false, ['avc1.42c020', undefined]],
  ['the hardware encoder', (config) => !config.hardwareAcceleration, ['avc1.42c020', 'prefer-software']],
  ['every H.264 encoder', (config) => config.codec !== 'vp8', ['vp8', undefined]],
]) {
  test(`the published codec is that of the output when ${name} is broken`, async () => {
    const encoders = installVideoEncoder({ isBroken });
    const { encoder, format } = await openCanvasEncoder(SETTINGS, { handleFrame() {} }, new AbortController().signal);
    assert.ok(encoder.captureFrame(0, {}));
    assert.deepEqual([format.codec, encoders.at(-1).hardwareAcceleration], expected);
  });
}

test('a stalled encoder is replaced at a keyframe, and its flush ends', async (t) => {
  const { advanceTime, waitUntil } = installFakeClock(t);
  const encoders = installVideoEncoder();
  const kinds = [];
  const encoder = new CanvasEncoder({}, SETTINGS, { handleFrame: ({ kind }) => kinds.push(kind) });
  const captureFrames = async (count) => {
    for (let index = 0; index < count; index++) await advanceTime(100).then(() => encoder.captureFrame(Date.now() * MILLISECOND, {}));
  };
  await captureFrames(2);
  encoders[0].encodeQueueSize = 2;
  await captureFrames(30);
  assert.deepEqual(kinds.slice(0, 4), [FrameKind.KEYFRAME, FrameKind.T0, FrameKind.KEYFRAME, FrameKind.T0]);
  encoders[1].encodeQueueSize = 2;
  let isFlushed = false;
  encoder.flush().then(() => { isFlushed = true; });
  await waitUntil(() => isFlushed, 3000);
});

for (const [replacementMatrix, expected] of [['bt470bg', 'smpte170m'], ['smpte170m', undefined]]) {
  test(`a replacement encoder that converts with ${replacementMatrix} keeps the declared matrix`, async (t) => {
    const { advanceTime } = installFakeClock(t);
    const context = { fillRect() {}, drawImage() {}, getImageData: () => ({ data: Uint8ClampedArray.of(...PROBE_COLOR, 255), width: 1, height: 1 }) };
    const { OffscreenCanvas } = globalThis;
    globalThis.OffscreenCanvas = class { getContext = () => context; };
    t.after(() => Object.assign(globalThis, { OffscreenCanvas }));
    const encoders = installVideoEncoder({
      isBroken: (instance) => instance === encoders[1], // the one after the probe's
      getMetadata: (instance) => ({ decoderConfig: { colorSpace: { matrix: instance === encoders[0] ? 'smpte170m' : replacementMatrix } } }),
    });
    const { encoder } = await openCanvasEncoder(SETTINGS, { handleFrame() {} }, new AbortController().signal);
    const inputMatrices = [];
    for (let step = 0; step < 3; step++) {
      encoder.captureFrame(readClock(), {});
      inputMatrices.push(encoders[2]?.inputMatrix);
      await advanceTime(100);
    }
    encoder.close();
    assert.deepEqual(inputMatrices, [undefined, 'smpte170m', expected]);
  });
}

test('an encoder that exceeds a lowered target gets a smaller size at a periodic keyframe', async () => {
  const encoders = installVideoEncoder({ restartsAtConfigure: true });
  const settings = { width: 1280, height: 720, bitrateKbps: 100, frameRate: 20, keyframeIntervalMs: 2000 };
  const keyframes = [];
  const encoder = new CanvasEncoder({ width: 1280, height: 720 }, settings, {
    handleFrame: ({ kind, timestamp }) => kind === FrameKind.KEYFRAME && keyframes.push(`${timestamp / MILLISECOND}: ${encoders[0].width}`),
  });
  for (let nowMs = 0; nowMs < 9000; nowMs += 50) {
    if (nowMs === 0 || nowMs === 6000) encoder.setBitrate(nowMs ? 100 : 1);
    assert.ok(await encoder.captureFrame(nowMs * MILLISECOND, {}));
  }
  assert.deepEqual(keyframes, ['0: 1280', '2000: 1280', '4000: 896', '6000: 1280', '8000: 1280']);
});

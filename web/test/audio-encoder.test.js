import assert from 'node:assert/strict';
import { test } from 'node:test';
import { startAudioCapture } from '../static/lib/audio-capture.js';
import { PacketEncoder } from '../static/lib/audio-encoder.js';
import { MILLISECOND, SECOND } from '../static/lib/protocol.js';
import { installFakeClock } from './fake-clock.js';

globalThis.AudioData = class {
  constructor(fields) { Object.assign(this, fields); }
  close() {}
};

/** Its packets hold their last sample. As in browsers, their timestamps are of no use. */
class MockEncoder extends EventTarget {
  static isBroken = false;
  samples = [];
  constructor(callbacks) { Object.assign(super(), callbacks); }
  configure() {}
  async flush() {}
  close() {}
  encode({ data, numberOfFrames }) {
    if (MockEncoder.isBroken) throw new Error('no memory');
    for (this.samples.push(...data.subarray(0, numberOfFrames)); this.samples.length >= 960;) {
      const sample = this.samples.splice(0, 960).pop();
      this.output({ byteLength: 1, copyTo: (payload) => payload.fill(sample) });
    }
  }
}
globalThis.AudioEncoder = MockEncoder;

/** The class that capture-worklet.js registers, and the port of its next instance. */
let Processor;
let processorPort;
globalThis.registerProcessor = (_name, processorClass) => { Processor = processorClass; };
globalThis.AudioWorkletProcessor = class { port = processorPort; };

function startEncoder(state) {
  const result = { capture: { context: { sampleRate: 48_000, state } }, frames: [], problems: [] };
  MockEncoder.isBroken = false;
  result.encoder = new PacketEncoder(result.capture, 48, {
    handleFrame: (frame) => result.frames.push(frame), handleProblem: (reason) => result.problems.push(reason),
  });
  result.encoder.advanceTime(0, 0);
  result.captureBlocks = (startMs, count, sample) => {
    for (let index = 0; index < count; index++) result.capture.handleBlock([new Float32Array(960).fill(sample)], (startMs + 20 * index) * MILLISECOND);
  };
  result.findTimestamp = (sample) => result.frames.find(({ payload }) => payload[0] === sample).timestamp;
  return result;
}

test('packets keep their capture time, less the priming, across gaps and a replaced encoder', () => {
  const { captureBlocks, findTimestamp, frames } = startEncoder('running');
  captureBlocks(0, 10, 1);
  captureBlocks(500, 10, 2);
  assert.equal(frames.length, 34); // the gap is filled, and the first packet precedes timestamp 0
  captureBlocks(60_000, 10, 3);
  MockEncoder.isBroken = true;
  captureBlocks(60_200, 1, 4);
  MockEncoder.isBroken = false;
  captureBlocks(60_220, 10, 5);
  assert.deepEqual([1, 2, 3, 5].map(findTimestamp), [13_500, 493_500, 59_993_500, 60_213_500]);
});

test('a suspended context gives silence, and is reported', () => {
  const { encoder, capture, captureBlocks, findTimestamp, frames, problems } = startEncoder('suspended');
  for (let now = 0; now <= 3 * SECOND; now += 50 * MILLISECOND) encoder.advanceTime(now, 0);
  assert.equal(frames.length, 146);
  capture.context.state = 'running';
  encoder.advanceTime(3 * SECOND, 0);
  captureBlocks(3000, 2, 1);
  assert.deepEqual([findTimestamp(1), problems], [2_993_500, ['the AudioContext is suspended', '']]);
});

test('an encoder that keeps failing is reported once', () => {
  const { captureBlocks, problems } = startEncoder('running');
  MockEncoder.isBroken = true;
  captureBlocks(0, 10, 1);
  assert.deepEqual(problems, ['AudioEncoder failed 5 times in a row: no memory']);
});

for (const [change, expectedProblem] of [[{ readyState: 'ended' }, 'the MediaStreamTrack has ended'], [{ muted: true }, 'the MediaStreamTrack is muted']]) {
  test(`it is reported that ${expectedProblem}`, async (t) => {
    const { capture, track } = await startTrackCapture(t);
    const problems = [];
    const encoder = new PacketEncoder(capture, 48, { handleProblem: (reason) => problems.push(reason) });
    encoder.advanceTime(0, 0);
    Object.assign(track, change);
    encoder.advanceTime(SECOND, 0);
    assert.deepEqual(problems, [expectedProblem]);
  });
}

/** Captures a track with the real worklet. The messages of both directions wait until `deliverMessages`, as during a long task. */
async function startTrackCapture(t) {
  const clock = installFakeClock(t);
  const messages = [];
  const createPort = (getPeer) => ({ postMessage: (data) => messages.push({ getPeer, data: structuredClone(data) }) });
  const ports = { node: createPort(() => ports.processor), processor: createPort(() => ports.node) };
  const context = Object.assign(new EventTarget(), {
    state: 'running', sampleRate: 48_000, baseLatency: 0, currentTime: 0, audioWorklet: { addModule: () => import('../static/lib/capture-worklet.js') },
    createMediaStreamSource: () => ({ context, connect() {} }),
  });
  Object.assign(globalThis, {
    document: new EventTarget(), addEventListener() {}, MediaStream: Object, MediaStreamTrack: class { kind = 'audio'; },
    AudioContext: function createContext() { return Object.assign(context, { close() {} }); },
    AudioWorkletNode: class { port = ports.node; },
  });
  processorPort = ports.processor;
  const track = new MediaStreamTrack();
  const controller = new AbortController();
  const capture = await startAudioCapture(track, controller.signal);
  const processor = new Processor();
  const renderSeconds = async (seconds) => {
    for (globalThis.currentFrame = 0; globalThis.currentFrame < seconds * 48_000; globalThis.currentFrame += 128) processor.process([[new Float32Array(128)]]);
    await clock.advanceTime(seconds * 1000);
    context.currentTime = seconds;
  };
  const deliverMessages = () => {
    for (const { getPeer, data } of messages) getPeer().onmessage({ data });
  };
  return { ...clock, capture, controller, track, renderSeconds, deliverMessages };
}

test('finish encodes the sound that waits in the port after a long task', async (t) => {
  const { capture, renderSeconds, deliverMessages } = await startTrackCapture(t);
  let packetCount = 0;
  MockEncoder.isBroken = false;
  const encoder = new PacketEncoder(capture, 48, { handleFrame: () => packetCount++, handleProblem: assert.fail });
  encoder.advanceTime(0, 0);
  await renderSeconds(5);
  const finished = encoder.finish();
  deliverMessages();
  await finished;
  assert.equal(packetCount, 248); // of 234 whole blocks, less the packet that precedes timestamp 0
});

test('finish does not wait long for a worklet that does not answer', async (t) => {
  const { capture, waitUntil } = await startTrackCapture(t);
  let hasFinished = false;
  void capture.finish().then(() => { hasFinished = true; });
  await waitUntil(() => hasFinished, 1000);
});

for (const [name, closeCapture] of [
  ['a closed context', ({ capture }) => { capture.context.state = 'closed'; }],
  ['an aborted capture', ({ controller }) => controller.abort()],
]) {
  test(`finish does not wait for the worklet of ${name}`, async (t) => {
    const fixture = await startTrackCapture(t);
    let hasFinished = false;
    closeCapture(fixture);
    void fixture.capture.finish().then(() => { hasFinished = true; });
    await fixture.waitUntil(() => hasFinished, 200);
  });
}

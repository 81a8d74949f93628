import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CodecSupervisor } from '../static/lib/codec-supervisor.js';
import { installFakeClock } from './fake-clock.js';

/** Supervises mock encoders that do nothing by themselves. `restart` returns the next one. */
function startSupervisor(t) {
  const result = { ...installFakeClock(t), failure: undefined };
  let codec;
  globalThis.VideoEncoder = class extends EventTarget {
    encodeQueueSize = 0;
    constructor(callbacks) { codec = Object.assign(super(), callbacks); }
    configure(config) { this.acceleration = config.hardwareAcceleration; }
    flush() { return new Promise(() => {}); }
    close() { this.state = 'closed'; }
  };
  const supervisor = new CodecSupervisor('VideoEncoder', { handleOutput() {}, handleFault() {}, handleFailure: (error) => { result.failure = error; } });
  const restart = () => {
    supervisor.configure({});
    return codec;
  };
  return Object.assign(result, { supervisor, restart });
}

const STALLS = {
  'a queue': (supervisor) => supervisor.submitInput((codec) => codec.encodeQueueSize++),
  'a flush': (supervisor) => supervisor.flush(),
  'dequeued inputs': (supervisor) => Array.from({ length: 30 }, () => supervisor.submitInput((codec) => codec.dispatchEvent(new Event('dequeue')))),
};
for (const [name, startStall] of Object.entries(STALLS)) {
  test(`a codec is closed after 2 s with ${name} and no output`, async (t) => {
    const { supervisor, restart, advanceTime } = startSupervisor(t);
    const codec = restart();
    codec.output({});
    const result = startStall(supervisor);
    await advanceTime(1500);
    assert.ok(supervisor.isRunning);
    await advanceTime(1000);
    await result;
    assert.deepEqual([supervisor.isRunning, codec.state, supervisor.faultCount], [false, 'closed', 1]);
  });
}

test('an idle, slow or suspended codec and a blocked thread are no stalls', async (t) => {
  const { supervisor, restart, advanceTime } = startSupervisor(t);
  const codec = restart();
  supervisor.submitInput(() => {});
  await advanceTime(6000);
  STALLS['a queue'](supervisor);
  for (let second = 0; second < 6; second++) await advanceTime(1000).then(() => codec.output({}));
  const blockedUntilMs = performance.now() + 60_000;
  const { mock } = t.mock.method(performance, 'now', () => blockedUntilMs);
  supervisor.checkProgress();
  mock.restore();
  supervisor.isSuspended = true;
  await advanceTime(70_000);
  assert.equal(supervisor.faultCount, 0);
});

test('a codec that fails again after outputs is replaced in software, unless that is unsupported', (t) => {
  const { restart } = startSupervisor(t);
  const accelerations = ['QuotaExceededError', 'QuotaExceededError', 'EncodingError', 'EncodingError', 'EncodingError', 'NotSupportedError', '']
    .map((name) => {
      const codec = restart();
      codec.output({});
      codec.error({ name });
      return codec.acceleration;
    });
  assert.deepEqual(accelerations, [undefined, undefined, undefined, undefined, 'prefer-software', 'prefer-software', undefined]);
});

test('the fifth fault without an output is a failure', (t) => {
  const result = startSupervisor(t);
  for (let count = 0; count < 5; count++) {
    assert.equal(result.failure, undefined);
    result.restart().error({ name: 'EncodingError', message: 'no memory' });
  }
  assert.deepEqual([result.failure.code, result.failure.message], ['encode_failed', 'VideoEncoder failed 5 times in a row: no memory']);
});

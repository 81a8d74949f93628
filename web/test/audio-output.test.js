import assert from 'node:assert/strict';
import { test } from 'node:test';
import './dom-mocks.js';
import { AudioOutput } from '../static/lib/audio-output.js';
import { readClock } from '../static/lib/clock.js';
import { MILLISECOND } from '../static/lib/protocol.js';
import { installFakeClock } from './fake-clock.js';

test('sound continues after the clock of the context has stopped without an event', (t) => {
  installFakeClock(t);
  const context = Object.assign(new EventTarget(), { state: 'running', currentTime: 0, outputLatency: 0, createBuffer: () => ({ copyToChannel() {} }) });
  /** The start time of each source that has not been stopped. */
  const startSeconds = new Map();
  globalThis.AudioContext = function AudioContext() { return context; };
  globalThis.GainNode = globalThis.AudioBufferSourceNode = class {
    connect() {}
    start(seconds) { startSeconds.set(this, seconds); }
    stop() { startSeconds.delete(this); }
  };
  const output = new AudioOutput(48_000, 1, new globalThis.HTMLElement(), () => {});
  const playForOneSecond = () => {
    for (let count = 0; count < 50; count++, context.currentTime += 0.02) {
      output.playBlock({ channels: [new Float32Array(960)], playAt: readClock() + 100 * MILLISECOND }, readClock());
      t.mock.timers.tick(20);
    }
  };
  playForOneSecond();
  t.mock.timers.tick(10_000);
  playForOneSecond();
  const laterSeconds = [...startSeconds.values()].filter((seconds) => seconds > 1.5);
  assert.ok(laterSeconds.length >= 25 && Math.max(...laterSeconds) < 2.2, `blocks start at ${laterSeconds}`);
});

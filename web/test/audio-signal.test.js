import assert from 'node:assert/strict';
import { test } from 'node:test';
import { AudioClock, SampleAligner } from '../static/lib/audio-clock.js';
import { MILLISECOND, SECOND } from '../static/lib/protocol.js';
import { STRETCH_LEAD_TIME, TimeStretcher } from '../static/lib/time-stretcher.js';

const TONE_HZ = 440;

function createTone(startIndex, length, sampleRate) {
  return Float32Array.from({ length }, (_, index) => Math.sin(2 * Math.PI * TONE_HZ * (startIndex + index) / sampleRate));
}

/** A click is a step between two samples that the tone cannot have. */
function checkTone(samples, sampleRate) {
  const maxStep = samples.reduce((step, sample, index) => Math.max(step, Math.abs(sample - (samples[index - 1] ?? sample))), 0);
  assert.ok(maxStep < 1.05 * 2 * Math.PI * TONE_HZ / sampleRate, `step of ${maxStep}`);
  const frequency = samples.filter((sample, index) => sample >= 0 && samples[index - 1] < 0).length * sampleRate / samples.length;
  assert.ok(Math.abs(frequency / TONE_HZ - 1) < 0.01, `${frequency} Hz`);
}

for (const driftPPM of [-1000, -100, 100, 1000]) {
  test(`sound stays within 10 ms for an hour on a device that drifts by ${driftPPM} ppm`, () => {
    const [sampleRate, callbackSeconds, speed] = [8000, 0.01, 1 + driftPPM / 1e6];
    const [clock, aligner, channels] = [new AudioClock(), new SampleAligner(sampleRate), [new Float32Array(1024)]];
    let maxError = 0;
    for (let seconds = 1; seconds < 3600; seconds += 1024 / sampleRate) {
      const origin = clock.estimateOrigin(seconds * SECOND, Math.round(seconds * speed / callbackSeconds) * callbackSeconds);
      const { endIndex } = aligner;
      const { startIndex } = aligner.alignBlock(channels, (seconds + 0.1 - origin / SECOND) * sampleRate);
      if (endIndex > 0) assert.equal(startIndex, endIndex);
      maxError = Math.max(maxError, Math.abs(startIndex / sampleRate / speed - seconds - 0.1));
    }
    assert.ok(maxError < 0.01, `${maxError} s`);
  });
}

for (const speed of [1, 0.997, 1.003]) {
  test(`a 44.1 kHz tone with millisecond timestamps has no click at speed ${speed}`, () => {
    const aligner = new SampleAligner(44_100);
    const samples = [];
    for (let index = 0; index < 10 * 44_100; index += 1024) {
      const block = aligner.alignBlock([createTone(index, 1024, 44_100)], Math.round(index / 44.1 / speed) * 44.1);
      assert.equal(block.startIndex, samples.length);
      if (speed === 1) assert.equal(block.channels[0].length, 1024);
      samples.push(...block.channels[0]);
    }
    checkTone(samples, 44_100);
  });
}

test('a late target leaves a gap, and an early one drops the block', () => {
  const aligner = new SampleAligner(1000);
  const starts = [0, 500, 400, 520].map((target) => aligner.alignBlock([new Float32Array(20)], target)?.startIndex);
  assert.deepEqual(starts, [0, 500, undefined, 520]);
});

for (const rate of [0.25, 0.75, 1.5, 2]) {
  test(`rate ${rate} keeps the pitch, and gives contiguous blocks`, () => {
    const stretcher = new TimeStretcher();
    const blocks = Array.from({ length: 100 }, (_, index) => stretcher.stretchBlock({
      channels: [createTone(index * 960, 960, 48_000)], sampleRate: 48_000, playAt: index * 20 * MILLISECOND / rate,
    }, rate)).flat();
    blocks.forEach(({ playAt }, index) => assert.equal(Math.round(playAt), index * 20 * MILLISECOND));
    assert.ok(blocks.length >= 97 / rate);
    checkTone(blocks.flatMap(({ channels }) => [...channels[0]]), 48_000);
  });
}

test('a rate that changes with every block gives contiguous blocks without a click, and on time', () => {
  const stretcher = new TimeStretcher();
  const blocks = [];
  for (let [index, playAt] = [0, 0]; index < 300; index++) {
    const rate = [1, 0.67, 0.9, 1, 1.18, 1.003][Math.floor(index / 7) % 6];
    blocks.push(...stretcher.stretchBlock({ channels: [createTone(index * 1024, 1024, 48_000)], sampleRate: 48_000, playAt }, rate));
    playAt += 1024 * SECOND / 48_000 / rate;
    assert.ok(Math.abs(playAt - blocks.length * 20 * MILLISECOND) < 2 * STRETCH_LEAD_TIME);
  }
  blocks.forEach(({ playAt }, index) => assert.equal(playAt, index * 20 * MILLISECOND));
  checkTone(blocks.flatMap(({ channels }) => [...channels[0]]), 48_000);
});

test('rate 1 changes no sample, also with timestamps in whole milliseconds', () => {
  const stretcher = new TimeStretcher();
  const samples = Array.from({ length: 100 }, (_, index) => stretcher.stretchBlock({
    channels: [createTone(index * 1024, 1024, 44_100)], sampleRate: 44_100, playAt: Math.round(index * 1024 / 44.1) * MILLISECOND,
  }, 1)).flat().flatMap(({ channels }) => [...channels[0]]);
  assert.deepEqual(samples, [...createTone(0, 116 * 882, 44_100)]);
});

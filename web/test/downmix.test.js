import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PacketDecoder } from '../static/lib/audio-decoder.js';
import { createDecoderClass } from './codec-mocks.js';

/** Returns the sides, such as "LR", on which the player outputs the decoder's channel at `channelIndex`. */
function findAudibleSides(codec, numberOfChannels, channelIndex) {
  const copyTo = (samples, { planeIndex }) => samples.fill(Number(planeIndex === channelIndex));
  globalThis.AudioDecoder = createDecoderClass(() => ({ sampleRate: 48_000, numberOfChannels, numberOfFrames: 960, copyTo }));
  return new Promise((resolve) => {
    const decoder = new PacketDecoder(({ channels }) => {
      decoder.reset();
      resolve(channels.map((samples, side) => samples[1] >= 0.5 ? 'LR'[side] : '').join(''));
    });
    decoder.setConfig({ epoch: 1, audio: { codec, sample_rate: 48_000, channel_count: numberOfChannels } });
    decoder.decodeFrame({ timestamp: 0 }, 0);
  });
}

for (const [codec, expectedSides] of [
  ['opus', ['L', 'R']],
  ['opus', ['L', 'R', 'LR']],
  ['opus', ['L', 'R', 'L', 'R']],
  ['mp4a.40.2', ['L', 'R', 'LR', 'LR']],
  ['mp4a.40.2', ['L', 'R', 'LR', 'L', 'R']],
  ['mp4a.40.2', ['L', 'R', 'LR', '', 'L', 'R']],
  ['opus', ['L', 'R', 'LR', '', 'LR', 'L', 'R']],
  ['mp4a.40.2', ['L', 'R', 'LR', '', 'L', 'R', 'L', 'R']],
]) {
  test(`each of ${expectedSides.length} channels of ${codec} is heard on its side`, async () => {
    for (const [index, expected] of expectedSides.entries()) {
      assert.equal(await findAudibleSides(codec, expectedSides.length, index), expected, `channel ${index}`);
    }
  });
}

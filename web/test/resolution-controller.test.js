import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SECOND } from '../static/lib/protocol.js';
import { ResolutionController } from '../static/lib/resolution-controller.js';

const SETTINGS = { width: 1280, height: 720, bitrateKbps: 2500 };

/**
 * Encodes 20 s for each step, with a keyframe every 2 s, and returns each size that was chosen. At the full size,
 * the encoder cannot go below `minKbps` and has no use for more than `maxKbps`. Both are proportional to the pixels.
 */
function listSizes(steps) {
  const controller = new ResolutionController(SETTINGS);
  const sizes = [];
  let [index, pixelRatio] = [0, 1];
  for (const { targetKbps, minKbps, maxKbps = Infinity } of steps) {
    controller.setTarget(targetKbps);
    for (const endIndex = index + 600; index < endIndex; index++) {
      const size = index % 60 === 0 && controller.chooseSize();
      if (size) sizes.push(`${size.width}x${size.height}`);
      if (size) pixelRatio = size.width * size.height / SETTINGS.width / SETTINGS.height;
      controller.recordFrame(index * SECOND / 30, Math.min(Math.max(targetKbps, minKbps * pixelRatio), maxKbps * pixelRatio) * 125 / 30);
    }
  }
  return sizes;
}

for (const [name, steps, expected] of [
  ['an encoder that meets its target keeps its size', [{ targetKbps: 1250, minKbps: 1000 }], []],
  ['the configured bitrate has the configured size', [{ targetKbps: 2500, minKbps: 4000 }], []],
  ['the size falls until the target is met, and stays', [{ targetKbps: 1250, minKbps: 2000 }, { targetKbps: 1350, minKbps: 2000 }], ['896x504']],
  ['the size falls to half at most', [{ targetKbps: 200, minKbps: 2000 }], ['896x504', '640x360']],
  ['the size follows a rising target', [500, 1100, 2100].map((targetKbps) => ({ targetKbps, minKbps: 2000 })), ['896x504', '640x360', '896x504', '1280x720']],
  ['the configured bitrate restores the size at once', [{ targetKbps: 500, minKbps: 4000 }, { targetKbps: 2500, minKbps: 4000 }], ['896x504', '640x360', '1280x720']],
  ['a simple picture restores the size', [{ targetKbps: 1250, minKbps: 2000 }, { targetKbps: 1250, minKbps: 100, maxKbps: 800 }], ['896x504', '1280x720']],
]) {
  test(name, () => assert.deepEqual(listSizes(steps), expected));
}

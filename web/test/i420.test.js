import assert from 'node:assert/strict';
import { test } from 'node:test';

import { BT601_COLOR_SPACE, convertToI420 } from '../static/lib/i420.js';

globalThis.VideoFrame = class { constructor(planes) { this.planes = [...planes]; } };

function convertPixel(colorSpace, ...pixel) {
  return convertToI420({ data: new Uint8ClampedArray(pixel), width: 1, height: 1 }, colorSpace, 0).planes;
}

test('a translucent pixel is converted as if it were drawn over black', () => {
  assert.deepEqual(convertPixel(BT601_COLOR_SPACE, 255, 255, 255, 255), [235, 128, 128]);
  assert.deepEqual(convertPixel(BT601_COLOR_SPACE, 255, 100, 0, 51), convertPixel(BT601_COLOR_SPACE, 51, 20, 0, 255));
});

test('red has the values of each matrix and range', () => {
  assert.deepEqual(convertPixel(BT601_COLOR_SPACE, 255, 0, 0, 255), [81, 90, 240]);
  assert.deepEqual(convertPixel({ matrix: 'bt709', full_range: false }, 255, 0, 0, 255), [63, 102, 240]);
  assert.deepEqual(convertPixel({ matrix: 'bt709', full_range: true }, 255, 0, 0, 255), [54, 99, 255]);
});

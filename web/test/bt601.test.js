import assert from 'node:assert/strict';
import { test } from 'node:test';

import { convertToBT601 } from '../static/lib/bt601.js';

test('a translucent pixel is converted as if it were drawn over black', (t) => {
  globalThis.VideoFrame = class { constructor(planes) { this.planes = [...planes]; } };
  t.after(() => { delete globalThis.VideoFrame; });
  const convertPixel = (...pixel) => convertToBT601({ data: new Uint8ClampedArray(pixel), width: 1, height: 1 }, 0).planes;
  assert.deepEqual(convertPixel(255, 255, 255, 255), [235, 128, 128]);
  assert.deepEqual(convertPixel(255, 100, 0, 51), convertPixel(51, 20, 0, 255));
});

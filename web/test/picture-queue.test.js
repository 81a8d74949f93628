import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PictureQueue } from '../static/lib/picture-queue.js';
import { installFakeClock } from './fake-clock.js';

/** Adds a picture with one event every 50 ms while the page takes none. Returns the events of each picture that it then gets. */
async function blockPage(t, pictureCount, maxWaitMs) {
  const { advanceTime } = installFakeClock(t);
  const received = [];
  const queue = new PictureQueue(({ events }) => received.push(events));
  let [closedCount, isWaiting] = [0, false];
  for (let index = 0; index < pictureCount; index++) {
    queue.addEntry({ picture: { close: () => closedCount++ }, events: [index] }, maxWaitMs);
    if (index === 2) {
      isWaiting = true;
      queue.waitForPage().then(() => { isWaiting = false; });
    }
    await advanceTime(50);
    if (index > 2) assert.equal(isWaiting, index < 6, `the wait for the page after picture ${index}`);
  }
  while (queue.entries.length > 0) queue.handleAck();
  assert.equal(received.length + closedCount, pictureCount);
  return received;
}

test('a page that stalls for less than the limit gets every picture', async (t) => {
  assert.deepEqual(await blockPage(t, 15, 1000), Array.from({ length: 15 }, (_, index) => [index]));
});

test('a blocked page gets the newest picture, with all events', async (t) => {
  assert.deepEqual(await blockPage(t, 10), [[0], [1], [2, 3, 4, 5, 6, 7, 8, 9]]);
});

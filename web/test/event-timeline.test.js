import assert from 'node:assert/strict';
import { test } from 'node:test';
import { EventTimeline } from '../static/lib/event-timeline.js';
import { SECOND } from '../static/lib/protocol.js';

const LIVE = { isLive: true, hasEnded: false };

/** Returns an event whose time in seconds is its sequence. */
const createEvent = (sequence, key = 'score') => ({ epoch: 1, sequence, key, data: '', time: sequence * SECOND });
const listSequences = (events) => events.map(({ sequence }) => sequence);

test('the first picture gets the latest event of each key that is not after it', () => {
  const timeline = new EventTimeline();
  timeline.addEvents(0, [createEvent(1), createEvent(2, 'teams'), createEvent(3), createEvent(4)]);
  assert.deepEqual(timeline.takeOverdue(0, LIVE), []);
  assert.deepEqual(listSequences(timeline.takeForPicture(0, 4 * SECOND - 1)), [2, 3]);
  assert.deepEqual(listSequences(timeline.takeForPicture(0, 4 * SECOND)), [4]);
});

test('a live event precedes its picture only after 2 s of waiting without any picture', () => {
  for (const [addedAt, presentedAt] of [[0, SECOND], [SECOND, 0]]) {
    const timeline = new EventTimeline();
    timeline.addEvents(addedAt, [createEvent(9)]);
    assert.deepEqual(timeline.takeForPicture(presentedAt, 0), []);
    assert.deepEqual(timeline.takeOverdue(3 * SECOND - 1, LIVE), []);
    assert.deepEqual(listSequences(timeline.takeOverdue(3 * SECOND + 1, LIVE)), [9]);
  }
});

test('an event of a replay precedes its picture only at the end', () => {
  const timeline = new EventTimeline();
  timeline.addEvents(0, [createEvent(9)]);
  assert.deepEqual(timeline.takeOverdue(60 * SECOND, { isLive: false, hasEnded: false }), []);
  assert.deepEqual(listSequences(timeline.takeOverdue(60 * SECOND, { isLive: false, hasEnded: true })), [9]);
});

test('an event of an earlier epoch is due at the first picture of a later one', () => {
  const timeline = new EventTimeline();
  timeline.takeForPicture(0, 0, 1);
  timeline.addEvents(0, [createEvent(12), { ...createEvent(2), epoch: 2 }]);
  assert.deepEqual(listSequences(timeline.takeForPicture(0, 2 * SECOND, 2)), [12, 2]);
});

test('a full timeline drops only events that a later one replaces', () => {
  const timeline = new EventTimeline();
  timeline.takeForPicture(0, 0, 1);
  timeline.addEvents(0, [createEvent(1), ...Array.from({ length: 41_000 }, (_, index) => createEvent(index + 2, 'clock'))]);
  const sequences = listSequences(timeline.takeForPicture(0, Infinity, 1));
  assert.deepEqual([sequences[0], sequences.at(-1), sequences.length], [1, 41_001, 40_000]);
});

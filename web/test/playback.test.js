// Behaviour that the Go client does not have: pausing and deferred acknowledgements.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SECOND, encodeMessage } from '../static/lib/protocol.js';
import { Subscription } from '../static/lib/subscription.js';

const KEYFRAME = { type: 'Chunk', kind: 0, epoch: 1, sequence: 1, reference: 0, timestamp: 5, capture_time: 0, frame_size: 2, offset: 0, data: [1, 2] };
const CURSOR = { epoch: 1, sequence: 1, base_sequence: 1, timestamp_us: 5 };

/** Returns a subscription to relay "a", without a standby, that has received KEYFRAME and not consumed it. */
function startSubscription() {
  const effects = [];
  const consumers = [];
  const subscription = new Subscription({
    dial: ({ node }) => effects.push(`dial ${node}`) && node,
    send: (_id, message) => message.type !== 'Ping' && effects.push(message),
    close: (id) => effects.push(`close ${id}`),
  }, { getToken: () => '', handleConnect() {}, handleControl() {}, handleChunk: (_chunk, markConsumed) => consumers.push(markConsumed) });
  subscription.setTicket(0, { relays: ['a', 'b'].map((node) => ({ node, url: node })) });
  subscription.handleOpen(0, 'a');
  for (const message of [{ type: 'Accept' }, KEYFRAME]) subscription.handleMessage(0, 'a', encodeMessage(message));
  assert.deepEqual(effects.splice(0).map((effect) => effect.type ?? effect), ['dial a', 'Subscribe', 'dial b']);
  subscription.handleClose(0, 'b', 'reset');
  effects.length = 0;
  return { subscription, effects, consumers };
}

test('a chunk is acknowledged with the time at which the decoder took it', () => {
  const { subscription, effects, consumers } = startSubscription();
  consumers[0](70);
  subscription.tick(90);
  assert.deepEqual(effects, [{ type: 'Ack', byte_count: 40, receive_time: 70, delay: 20 }]);
});

test('a paused subscription tolerates silence and resumes from its cursor', () => {
  const { subscription, effects } = startSubscription();
  subscription.setPaused(0, true);
  assert.equal(subscription.getDeadline(), Infinity);
  subscription.setPaused(60 * SECOND, false);
  assert.deepEqual(effects.splice(0), [{ type: 'Pause' }, { type: 'Resume', cursor: CURSOR, link_kbps: 0 }]);
  assert.ok(subscription.getDeadline() < 61 * SECOND);
  subscription.tick(subscription.getDeadline());
  assert.deepEqual(effects, ['dial b']);
});

test('a connection lost during a pause is replaced only on resume', () => {
  const { subscription, effects } = startSubscription();
  subscription.setPaused(0, true);
  subscription.handleClose(0, 'a', 'reset');
  subscription.tick(SECOND);
  assert.deepEqual(effects.splice(0), [{ type: 'Pause' }, 'close a']);
  subscription.setPaused(SECOND, false);
  subscription.handleOpen(SECOND, 'a');
  assert.deepEqual([effects[0], effects[1].cursor], ['dial a', CURSOR]);
});

test('a repeated or undecodable frame fails the connection and never reaches the decoder', () => {
  for (const chunk of [KEYFRAME, { ...KEYFRAME, sequence: 2 }, { ...KEYFRAME, kind: 1, sequence: 5, reference: 3, timestamp: 9 }]) {
    const { subscription, effects, consumers } = startSubscription();
    subscription.handleMessage(0, 'a', encodeMessage(chunk));
    assert.deepEqual([effects, consumers.length], [['close a'], 1]);
  }
});

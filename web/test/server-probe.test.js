import assert from 'node:assert/strict';
import { test } from 'node:test';

const RELAY_URL = 'wss://relay.example:8082/v1/subscribe';

let reportViolation;
globalThis.addEventListener = (_type, listener) => { reportViolation = listener; };
const { needsProbe, recordHandshake, recordOpen } = await import('../static/lib/server-probe.js');

test('a URL needs a probe from its second failed handshake until one completes', () => {
  recordHandshake(RELAY_URL);
  assert.equal(needsProbe(RELAY_URL), false);
  recordHandshake(RELAY_URL);
  assert.deepEqual([needsProbe(RELAY_URL), needsProbe('wss://other.example/v1/subscribe')], [true, false]);
  recordOpen(RELAY_URL);
  assert.equal(needsProbe(RELAY_URL), false);
});

test('one WebSocket in 65 s needs no probe', (t) => {
  const clock = t.mock.method(globalThis.performance, 'now', () => 0);
  recordHandshake(RELAY_URL);
  recordHandshake(RELAY_URL);
  clock.mock.mockImplementation(() => 65_000);
  assert.equal(needsProbe(RELAY_URL), false);
  recordHandshake(RELAY_URL);
  assert.equal(needsProbe(RELAY_URL), true);
});

test('probing stops when the page\'s policy forbids it', () => {
  recordHandshake(RELAY_URL);
  recordHandshake(RELAY_URL);
  reportViolation({ disposition: 'enforce', blockedURI: 'https://tracker.example/pixel' });
  reportViolation({ disposition: 'report', blockedURI: 'https://relay.example:8082/v1/subscribe' });
  assert.equal(needsProbe(RELAY_URL), true);
  reportViolation({ disposition: 'enforce', blockedURI: 'https://relay.example:8082/v1/subscribe' });
  assert.equal(needsProbe(RELAY_URL), false);
});

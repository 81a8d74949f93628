import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { TokenRefresher, resolveToken } from '../static/lib/api.js';
import { LiveSource } from '../static/lib/live-source.js';
import { encodeMessage } from '../static/lib/protocol.js';
import { installFakeClock } from './fake-clock.js';

/** Replaces WebSocket, and returns every socket but those of joins. It refuses these, as a proxy without WebSockets does. */
function installSockets() {
  const sockets = [];
  globalThis.WebSocket = class {
    constructor(_url, [subprotocol]) {
      if (subprotocol.endsWith('.join')) throw new Error('refused');
      sockets.push(this);
    }

    send() {}
    close() {}
  };
  return sockets;
}

/** Starts a viewer whose token function returns `tokens` in turn, and hangs for an undefined one. It polls for its match. */
function startViewer(t, tokens) {
  const viewer = { ...installFakeClock(t), usedTokens: [], refusedToken: '', callCount: 0, error: undefined };
  installSockets();
  t.mock.method(globalThis, 'fetch', async (_url, { headers }) => {
    const token = headers.get('Authorization').replace('Bearer ', '');
    viewer.usedTokens.push(token);
    return Response.json({ code: token === viewer.refusedToken ? 'unauthorized' : 'unknown_match', message: '' }, { status: 400 });
  });
  viewer.source = new LiveSource({ coordinators: ['http://coordinator'], match: 'final', waits: true }, {
    fetchToken: () => resolveToken(() => tokens[viewer.callCount++] ?? new Promise(() => {}), 'final'),
    finish: (error) => { viewer.error = error; },
  });
  return viewer;
}

test('a ticket request does not wait for a token function that hangs', async (t) => {
  const viewer = startViewer(t, ['first']);
  await viewer.waitUntil(() => viewer.callCount === 2);
  await viewer.advanceTime(500);
  assert.deepEqual(viewer.usedTokens, ['first', 'first']);
});

test('the refusal of a token that could not be renewed is temporary', async (t) => {
  const viewer = startViewer(t, ['first', undefined, 'second']);
  await viewer.waitUntil(() => viewer.usedTokens.length > 0);
  viewer.refusedToken = 'first';
  await viewer.waitUntil(() => viewer.error || viewer.usedTokens.includes('second'));
  assert.equal(viewer.error, undefined);
});

test('a refresh that fails after the token has expired is repeated soon', async (t) => {
  const { waitUntil } = installFakeClock(t);
  const results = [`a.${Buffer.from('{"exp":6}').toString('base64url')}.c`, new Promise(() => {}), 'second'];
  const refresher = new TokenRefresher(() => resolveToken(() => results.shift(), 'final'));
  await refresher.refresh();
  await waitUntil(() => refresher.token === 'second', 10_000);
});

/** Starts a viewer of one relay, and opens its first socket. `sockets` has every socket that it has dialed. */
async function connectViewer(t, options = {}) {
  const clock = installFakeClock(t);
  const sockets = installSockets();
  t.mock.method(globalThis, 'fetch', async () => Response.json({ match: 'final', relays: [{ node: 'relay-0', url: 'ws://relay' }] }));
  const source = new LiveSource({ coordinators: ['http://coordinator'], match: 'final', ...options }, { fetchToken: async () => '' });
  await clock.waitUntil(() => sockets.length > 0);
  sockets[0].onopen();
  return { ...clock, sockets, source };
}

test('a link stays too slow for the duration of a redial', async (t) => {
  const { advanceTime, sockets, source } = await connectViewer(t);
  for (const message of [{ type: 'Accept' }, { type: 'Delivery', level: 'too_slow' }]) {
    sockets[0].onmessage({ data: encodeMessage(message).buffer });
  }
  assert.equal(source.getStatus().state, 'too_slow');
  sockets[0].onclose({ code: 1006 });
  await advanceTime(4000);
  assert.equal(source.getStatus().state, 'too_slow');
  await advanceTime(1500);
  assert.equal(source.getStatus().state, 'reconnecting');
});

test('the backlog of a closed connection does not occupy the simulated link', async (t) => {
  const { advanceTime, waitUntil, sockets, source } = await connectViewer(t);
  const backlogByteCount = 250_000; // 40 s at linkKbps
  sockets[0].onmessage({ data: encodeMessage({ type: 'Accept' }).buffer });
  source.setControls({ paused: false, linkKbps: 50 });
  sockets[0].onmessage({ data: encodeMessage({ type: 'Deadline', time: 0 }).buffer });
  sockets[0].onmessage({ data: new ArrayBuffer(backlogByteCount) });
  await waitUntil(() => sockets.length > 1);
  assert.match(source.getStatus().detail, /deadline/);
  sockets[1].onopen();
  sockets[1].onmessage({ data: encodeMessage({ type: 'Accept' }).buffer });
  await advanceTime(100);
  assert.equal(source.getStatus().connectionCount, 2);
});

test('a slow link does not hide an interruption', async (t) => {
  const { sockets, source } = await connectViewer(t, { waits: true });
  const receiveMessage = (message) => sockets[0].onmessage({ data: encodeMessage(message).buffer });
  receiveMessage({ type: 'Accept' });
  receiveMessage({ type: 'Delivery', level: 'too_slow' });
  assert.equal(source.getStatus().state, 'too_slow');
  receiveMessage({ type: 'End', last: { epoch: 1, sequence: 1 }, interrupted: true });
  assert.equal(source.getStatus().state, 'interrupted');
});

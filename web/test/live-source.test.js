import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { TokenRefresher, resolveToken } from '../static/lib/api.js';
import { LiveSource } from '../static/lib/live-source.js';
import { describeLiveness, describePlayer } from '../static/lib/messages.js';
import { FrameKind, encodeMessage, parseMessage, splitFrame } from '../static/lib/protocol.js';
import { createDecoderClass } from './codec-mocks.js';
import { installFakeClock } from './fake-clock.js';

/** Replaces WebSocket, and returns every socket but those of joins. It refuses these, as a proxy without WebSockets does. */
function installSockets() {
  const sockets = [];
  globalThis.WebSocket = class {
    constructor(_url, [subprotocol]) {
      if (subprotocol.endsWith('.join')) throw new Error('refused');
      sockets.push(this);
    }

    static OPEN = 1;
    readyState = 1;
    messages = [];
    send(bytes) { this.messages.push(parseMessage(bytes)); }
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
async function connectViewer(t, options = {}, setup = {}) {
  const { ticket, output } = setup;
  const clock = installFakeClock(t);
  const sockets = installSockets();
  t.mock.method(globalThis, 'fetch', async () => Response.json({ match: 'final', relays: [{ node: 'relay-0', url: 'ws://relay' }], ...ticket }));
  const source = new LiveSource({ coordinators: ['http://coordinator'], match: 'final', ...options }, { fetchToken: async () => setup.token ?? '', ...output });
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

test('a slow link is not reported while the match has no new frame', async (t) => {
  const { advanceTime, sockets, source } = await connectViewer(t);
  const receiveMessage = (message) => sockets[0].onmessage({ data: encodeMessage(message).buffer });
  const receiveHeartbeats = async (getSequence) => {
    for (let index = 0; index < 40; index++, await advanceTime(100)) receiveMessage({ type: 'Heartbeat', state: 0, epoch: 1, sequence: getSequence(index) });
    return source.getStatus().state;
  };
  receiveMessage({ type: 'Accept' });
  receiveMessage({ type: 'Delivery', level: 'too_slow' });
  assert.equal(await receiveHeartbeats((index) => index), 'too_slow');
  assert.equal(await receiveHeartbeats(() => 40), 'waiting');
});

const createToken = (scope, sub) => `a.${Buffer.from(JSON.stringify({ scope, sub })).toString('base64url')}.c`;
const describeSource = (source) => describePlayer({ ...source.getStatus(), statistics: source.getStatus(), hasAttribute: () => false });

for (const [name, setup, expected] of [
  ['without credentials', {}, 'replay'],
  ['with the scope replay', { token: createToken('watch replay') }, 'replay'],
  ['with the scope admin', { token: createToken('admin') }, 'replay'],
  ['with only the scope watch', { token: createToken('watch') }, undefined],
  ['without a recording', { ticket: { unrecorded: true } }, undefined],
]) {
  test(`the action of an interrupted match ${name} is ${expected}`, async (t) => {
    const { sockets, source } = await connectViewer(t, { waits: true }, setup);
    for (const message of [{ type: 'Accept' }, { type: 'End', last: { epoch: 1, sequence: 1 }, interrupted: true }]) {
      sockets[0].onmessage({ data: encodeMessage(message).buffer });
    }
    assert.equal(describeSource(source).action, expected);
  });
}

for (const segments of [[], [{ name: 'first' }]]) {
  test(`a match that has ended with ${segments.length} segments has a replay only if there is one`, async (t) => {
    const { waitUntil } = installFakeClock(t);
    installSockets();
    t.mock.method(globalThis, 'fetch', async (url) => {
      const body = {
        'final': { state: 'ended' }, 'replay-ticket': { urls: ['http://relay/'] }, 'index.json': { complete: true, configs: [], segments },
      }[new URL(url).pathname.split('/').pop()];
      return body ? Response.json(body) : Response.json({ code: 'match_ended', message: '' }, { status: 410 });
    });
    let hasFinished = false;
    const source = new LiveSource({ coordinators: ['http://coordinator'], match: 'final' }, { fetchToken: async () => '', finish() { hasFinished = true; } });
    await waitUntil(() => hasFinished);
    assert.equal(source.getStatus().hasReplay, segments.length > 0);
  });
}

test('a waiting viewer of a delayed match is not told that it has yet to start', async (t) => {
  const { sockets, source } = await connectViewer(t, { waits: true }, { ticket: { state: 'scheduled', delay_ms: 120_000 } });
  sockets[0].onmessage({ data: encodeMessage({ type: 'Accept' }).buffer });
  assert.match(describeSource(source).text, /with a delay/);
});

test('a viewer renews its ticket at its relay while the coordinators are unreachable', async (t) => {
  const relays = ['first', 'second'].map((node) => ({ node, url: `ws://${node}/v1/subscribe` }));
  const { advanceTime, sockets, source } = await connectViewer(t, {}, { ticket: { relays: relays.slice(0, 1) } });
  t.mock.method(globalThis, 'fetch', async (url) => {
    if (!url.startsWith('http://first/v1/matches/final/watch?')) throw new TypeError('unreachable');
    return Response.json({ match: 'final', relays });
  });
  const receiveMessage = (message) => sockets[0].onmessage({ data: encodeMessage(message).buffer });
  receiveMessage({ type: 'Accept' });
  receiveMessage({ type: 'PeerAvailable' });
  for (let index = 0; index < 150 && source.getStatus().relayURLs.length === 1; index++, await advanceTime(100)) {
    receiveMessage({ type: 'Heartbeat', state: 0, epoch: 1, sequence: 0 });
  }
  assert.deepEqual(source.getStatus().relayURLs, relays.map(({ url }) => url));
});

test('a token for another subject replaces the connection', async (t) => {
  const setup = { token: 'a.e30.c' };
  const { advanceTime, sockets, source } = await connectViewer(t, {}, setup);
  sockets[0].onmessage({ data: encodeMessage({ type: 'Accept' }).buffer });
  for (const [claims, expectedSocketCount] of [[{ exp: 2 ** 31 }, 1], [{ sub: 'second' }, 2]]) {
    setup.token = `a.${Buffer.from(JSON.stringify(claims)).toString('base64url')}.c`;
    await source.renewToken();
    await advanceTime(50);
    assert.deepEqual([sockets.length, sockets[0].onmessage === null], [expectedSocketCount, expectedSocketCount === 2]);
  }
});

for (const [scope, expectedDelayMs] of [['watch', 20_000], ['watch undelayed', 0]]) {
  test(`a token with the scope ${scope} is told of a delay of ${expectedDelayMs} ms`, async (t) => {
    const { sockets, source } = await connectViewer(t, { waits: true }, { ticket: { state: 'scheduled', delay_ms: 20_000 }, token: createToken(scope) });
    sockets[0].onmessage({ data: encodeMessage({ type: 'Accept' }).buffer });
    assert.deepEqual([describeLiveness(source.getStatus()), /delay/.test(describeSource(source).text)], expectedDelayMs ? ['Delayed 20 s', true] : ['Live', false]);
  });
}

test('a delayed match stays delayed between its StreamConfig and its first picture', async (t) => {
  const { advanceTime, sockets, source } = await connectViewer(t, {}, { ticket: { delay_ms: 20_000 } });
  const receiveMessage = (message) => sockets[0].onmessage({ data: encodeMessage(message).buffer });
  receiveMessage({ type: 'Accept' });
  for (let index = 0; index < 40; index++, await advanceTime(100)) receiveMessage({ type: 'Heartbeat', state: 0, epoch: 0, sequence: 0 });
  receiveMessage({ type: 'StreamConfig', epoch: 1, codec: 'vp8' });
  assert.equal(source.getStatus().state, 'delayed');
});

test('an exception before a frame is decoded ends the playback with an error', async (t) => {
  const errors = [];
  const output = { countBytes() {}, waitForPage: () => Promise.reject(new Error('broken')), finish: (error) => errors.push(error.message) };
  const { advanceTime, sockets } = await connectViewer(t, {}, { output });
  const [chunk] = splitFrame({ epoch: 1, sequence: 1, reference: 0, kind: FrameKind.KEYFRAME, timestamp: 1, capture_time: 0, payload: new Uint8Array(1) });
  for (const message of [{ type: 'Accept' }, { type: 'StreamConfig', epoch: 1, codec: 'vp8' }, chunk]) sockets[0].onmessage({ data: encodeMessage(message).buffer });
  await advanceTime(10);
  assert.deepEqual(errors, ['broken']);
});

/** Starts a viewer with an accepted connection. `changeToken` assigns a token, and accepts the connection that this dials. */
async function startTokenViewer(t, setup) {
  const viewer = await connectViewer(t, {}, setup);
  const receiveMessage = (message) => viewer.sockets.at(-1).onmessage({ data: encodeMessage(message).buffer });
  receiveMessage({ type: 'Accept' });
  const changeToken = async (token) => {
    const previous = viewer.sockets.at(-1);
    setup.token = token;
    await viewer.source.renewToken();
    viewer.source.setControls({ paused: viewer.source.getStatus().state === 'paused', linkKbps: 0 }); // a page repeats its controls
    assert.equal(previous.onmessage, null, 'the connection of the previous token is open');
    assert.notEqual(viewer.sockets.at(-1), previous, 'no connection was dialed at once');
    viewer.sockets.at(-1).onopen();
    receiveMessage({ type: 'Accept' });
    return viewer.sockets.at(-1).messages;
  };
  return { ...viewer, receiveMessage, changeToken };
}

test('other scopes and subjects need neither a coordinator nor a backoff', async (t) => {
  const { changeToken, advanceTime } = await startTokenViewer(t, { token: createToken('watch'), ticket: { route: 'route' } });
  const fetchMock = t.mock.method(globalThis, 'fetch', () => Promise.reject(new TypeError('unreachable')));
  for (let index = 0; index < 20; index++, await advanceTime(100)) {
    const token = createToken(index % 2 ? 'watch' : 'watch replay', `visitor-${index >> 1}`);
    assert.equal((await changeToken(token))[0].token, token);
  }
  assert.equal(fetchMock.mock.callCount(), 0);
});

test('a paused viewer keeps a paused connection through changes of its subject', async (t) => {
  const { changeToken, source } = await startTokenViewer(t, { token: createToken('watch') });
  source.setControls({ paused: true, linkKbps: 0 });
  await changeToken(createToken('watch', 'second'));
  const messages = await changeToken(createToken('watch', 'third'));
  assert.deepEqual([messages[0].paused, Boolean(messages[0].standby), messages.some(({ type }) => type === 'Resume')], [true, false, false]);
  source.setControls({ paused: false, linkKbps: 0 });
  assert.ok(messages.some(({ type }) => type === 'Resume'));
});

test('a token source that was replaced is called again soon if it fails', async (t) => {
  const setup = { token: createToken('watch undelayed') };
  const { source, sockets, advanceTime } = await startTokenViewer(t, setup);
  source.setControls({ paused: true, linkKbps: 0 }); // so that no ticket request calls the source
  setup.token = Promise.reject(new Error('HTTP 503'));
  await assert.rejects(source.renewToken());
  setup.token = createToken('watch');
  await advanceTime(1100);
  assert.equal(sockets[0].onmessage, null);
});

test('a viewer that loses undelayed is delayed until its next picture', async (t) => {
  t.after(() => { delete globalThis.VideoDecoder; });
  globalThis.VideoDecoder = createDecoderClass(({ timestamp }) => ({ timestamp }));
  const timestamps = [];
  const output = { countBytes() {}, waitForPage: async () => {}, presentPicture: ({ timestamp }) => timestamps.push(timestamp) };
  const { changeToken, receiveMessage, advanceTime, source } = await startTokenViewer(t, { token: createToken('watch undelayed'), ticket: { delay_ms: 20_000 }, output });
  const receiveHeartbeats = async (count) => {
    for (let index = 0; index < count; index++, await advanceTime(100)) receiveMessage({ type: 'Heartbeat', state: 0, epoch: 1, sequence: 0 });
  };
  const receiveKeyframe = async (sequence) => {
    receiveMessage({ type: 'StreamConfig', epoch: 1, codec: 'vp8' });
    const frame = { epoch: 1, sequence, reference: 0, kind: FrameKind.KEYFRAME, timestamp: sequence, capture_time: 0, payload: new Uint8Array(1) };
    for (const chunk of splitFrame(frame)) receiveMessage(chunk);
    await receiveHeartbeats(2);
  };
  await receiveKeyframe(1);
  await changeToken(createToken('watch'));
  await receiveHeartbeats(40);
  const waitState = source.getStatus().state;
  await receiveKeyframe(2);
  await receiveHeartbeats(40);
  assert.deepEqual([waitState, timestamps, source.getStatus().state], ['delayed', [1, 2], 'waiting']);
});

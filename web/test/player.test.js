import assert from 'node:assert/strict';
import { test } from 'node:test';
import { createToken, recordWorkers } from './dom-mocks.js';
import { describePlayer } from '../static/lib/messages.js';
import { VolumeControls } from '../static/lib/volume-controls.js';
import { TuvaloPlayer } from '../static/player.js';
import { installFakeClock } from './fake-clock.js';

const FIRST_CLAIMS = { sub: 'first', scope: 'watch replay undelayed' };

/** Starts a player whose worker has asked for a token. `answerRenewals` asks again if the page has told it to. */
async function startPlayer(t, { token = createToken(FIRST_CLAIMS), isReplay = false } = {}) {
  t.mock.method(console, 'warn', () => {});
  const fixture = { ...installFakeClock(t), ...recordWorkers(), player: new TuvaloPlayer(), sentTokens: [] };
  Object.assign(fixture.player, { token, match: 'final' });
  if (isReplay) fixture.player.setAttribute('replay', '');
  fixture.requestToken = () => fixture.sendToPage({ type: 'token', sentAt: 0 }, [{ postMessage: (answer) => fixture.sentTokens.push(answer.token) }]);
  fixture.answerRenewals = async () => {
    await fixture.advanceTime(20);
    if (fixture.workers.at(-1).messages.splice(0).some(({ type }) => type === 'renewToken')) await fixture.requestToken();
  };
  await fixture.advanceTime(10);
  await fixture.requestToken();
  return fixture;
}

for (const [name, claims, isReplay, expectedWorkerCount] of [
  ['the same access', { scope: 'undelayed watch replay' }, false, 1],
  ['fewer scopes', { scope: 'watch replay' }, false, 1],
  ['no undelayed in a replay', { scope: 'watch replay' }, true, 2],
  ['no watch in a replay', { scope: 'replay undelayed' }, true, 1],
  ['another subject', { sub: 'second' }, false, 1],
  ['another subject in a replay', { sub: 'second' }, true, 1],
]) {
  const token = createToken({ ...FIRST_CLAIMS, ...claims, exp: 1 });
  test(`an assigned token with ${name} takes effect`, async (t) => {
    const { player, workers, sentTokens, answerRenewals } = await startPlayer(t, { isReplay });
    player.token = token;
    await answerRenewals();
    assert.deepEqual([sentTokens.at(-1), workers.length], [token, expectedWorkerCount]);
  });

  test(`a renewed token with ${name} takes effect`, async (t) => {
    const tokens = [createToken(FIRST_CLAIMS), token];
    const { workers, sentTokens, requestToken } = await startPlayer(t, { isReplay, token: () => tokens.shift() });
    await requestToken();
    assert.deepEqual([sentTokens.at(-1), workers.length], [token, expectedWorkerCount]);
  });
}

for (const result of [undefined, null]) {
  test(`a renewal that returns ${result} does not remove the token`, async (t) => {
    const results = [createToken(FIRST_CLAIMS), result];
    const { workers, sentTokens, requestToken } = await startPlayer(t, { isReplay: true, token: () => results.shift() });
    await requestToken();
    assert.deepEqual([sentTokens.includes(''), workers.length], [false, 1]);
  });
}

test('a token function that is replaced at each render is called every 3 s', async (t) => {
  const { player, sentTokens, answerRenewals } = await startPlayer(t);
  for (let renderCount = 0; renderCount < 200; renderCount++) {
    player.token = () => createToken(FIRST_CLAIMS);
    await answerRenewals();
  }
  assert.equal(sentTokens.length, 3);
});

test('a slow token function does not replace the token that was assigned since', async (t) => {
  const slowCall = {};
  const results = [createToken(FIRST_CLAIMS), new Promise((resolve) => { slowCall.resolve = resolve; })];
  const { player, sentTokens, requestToken, answerRenewals } = await startPlayer(t, { token: () => results.shift() });
  await requestToken();
  player.token = createToken({ ...FIRST_CLAIMS, sub: 'second' });
  await answerRenewals();
  slowCall.resolve(createToken(FIRST_CLAIMS));
  await answerRenewals();
  assert.deepEqual(sentTokens.slice(1), [player.token, player.token]);
});

test('a revoked player restarts only with another token', async (t) => {
  const { player, workers, sendToPage, advanceTime } = await startPlayer(t, { token: () => createToken(FIRST_CLAIMS) });
  await sendToPage({ type: 'finish', code: 'revoked', message: '' });
  assert.deepEqual([player.state, workers.length], ['error', 1]);
  player.token = createToken({ sub: 'second' });
  await advanceTime(10);
  assert.deepEqual([player.state, workers.length], ['connecting', 2]);
});

test('a hidden player that is unmuted receives frames until a picture shows that the match has no sound', async (t) => {
  const { player, workers, sendToPage } = await startPlayer(t);
  const isPaused = () => workers[0].messages.findLast(({ type }) => type === 'controls').controls.paused;
  player.ownerDocument.hidden = true;
  player.muted = false;
  assert.equal(isPaused(), false);
  await sendToPage({ type: 'picture', sentAt: 0, capturedAt: Infinity, events: [], picture: { close() {} } });
  await sendToPage({ type: 'status', sentAt: 0, status: { state: 'playing' } });
  assert.equal(isPaused(), true);
});

test('a failing token function is not blamed on the service', () => {
  const player = { state: 'unreachable', statistics: { detail: 'get token: HTTP 500' }, hasAttribute: () => false };
  assert.match(describePlayer(player).text, /^This site/);
});

test('the down arrow keeps the volume of a muted player', () => {
  const player = Object.assign(new EventTarget(), { audioState: 'on', muted: false, volume: 0.4 });
  const controls = new VolumeControls(player, () => {});
  for (const key of ['m', 'ArrowDown', 'm']) controls.handleKey({ key, preventDefault() {} });
  assert.deepEqual([player.muted, player.volume], [false, 0.4]);
});

for (const [code, maxCallCount, maxWorkerCount] of [['revoked', 4, 1], ['forbidden', 8, 9]]) {
  test(`a function that is replaced at each render does not make a ${code} player reload in a loop`, async (t) => {
    const { player, workers, sendToPage, requestToken, advanceTime } = await startPlayer(t);
    let callCount = 0;
    await sendToPage({ type: 'finish', code, message: '' });
    for (let renderCount = 0; renderCount < 100; renderCount++) {
      player.token = () => createToken({ ...FIRST_CLAIMS, jti: callCount++ });
      await advanceTime(100);
      if (player.state !== 'connecting') continue;
      await requestToken();
      await sendToPage({ type: 'finish', code, message: '' });
    }
    assert.ok(callCount >= 4 && callCount <= maxCallCount && workers.length <= maxWorkerCount, `${callCount} calls and ${workers.length} workers in 10 s`);
  });
}

test('a revoked player calls a new function again if that throws', async (t) => {
  const { player, sendToPage, waitUntil } = await startPlayer(t);
  await sendToPage({ type: 'finish', code: 'revoked', message: '' });
  let callCount = 0;
  player.token = () => (callCount++ === 0 ? Promise.reject(new Error('HTTP 503')) : createToken({ sub: 'second' }));
  await waitUntil(() => player.state === 'connecting', 4000);
  assert.equal(callCount, 2);
});

test('a renewal that returns a word instead of a JWT fails', async (t) => {
  const tokens = [createToken(FIRST_CLAIMS), 'Unauthorized', ''];
  const { sentTokens, requestToken } = await startPlayer(t, { token: () => tokens.shift() });
  await requestToken();
  await requestToken();
  assert.deepEqual(sentTokens.slice(1), [undefined, '']);
});

test('the events of a seek are not emitted after another seek to the same time', async (t) => {
  const { player, workers, sendToPage, advanceTime } = await startPlayer(t, { isReplay: true });
  const scores = [];
  player.addEventListener('timedevent', ({ detail }) => scores.push(detail.data));
  player.seek(0);
  player.seek(0);
  await advanceTime(10);
  for (const [index, { seekIndex }] of workers[0].messages.filter(({ type }) => type === 'seek').entries()) {
    await sendToPage({ type: 'events', seekIndex, events: [{ key: 'score', data: `seek ${index}`, time: 0 }] });
  }
  assert.deepEqual(scores, ['seek 1']);
});

import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { TokenRefresher, resolveToken } from '../static/lib/api.js';
import { LiveSource } from '../static/lib/live-source.js';
import { installFakeClock } from './fake-clock.js';

/** Starts a viewer whose token function returns `tokens` in turn, and hangs for an undefined one. It polls for its match. */
function startViewer(t, tokens) {
  const viewer = { ...installFakeClock(t), usedTokens: [], refusedToken: '', callCount: 0, error: undefined };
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

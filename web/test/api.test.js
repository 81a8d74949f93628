import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { test } from 'node:test';
import { CoordinatorClient, getMatchPath, getRefreshInterval, resolveToken } from '../static/lib/api.js';
import { installFakeClock } from './fake-clock.js';

test('requests move to the next coordinator until one gives a final answer', async (t) => {
  const hosts = [];
  t.mock.method(Math, 'random', () => 0);
  t.mock.method(globalThis, 'fetch', async (url, { headers }) => {
    const { host, pathname } = new URL(url);
    hosts.push(host);
    if (host === 'down') throw new TypeError('Failed to fetch');
    if (host === 'proxy') return new Response('<h1>Bad gateway</h1>', { status: 502 });
    if (pathname === '/missing') return Response.json({ code: 'unknown_match', message: '' }, { status: 404 });
    return Response.json(headers.get('Authorization'));
  });
  const client = new CoordinatorClient(['http://down', 'http://proxy', 'http://up/']);
  assert.equal(await client.fetchJSON('GET', '/found', 'a.b.c'), 'Bearer a.b.c');
  await assert.rejects(client.fetchJSON('GET', '/missing', ''), { code: 'unknown_match' });
  assert.deepEqual(hosts, ['down', 'proxy', 'up', 'up']);
});

test('the request after a stale answer goes to another coordinator', async (t) => {
  t.mock.method(Math, 'random', () => 0);
  t.mock.method(globalThis, 'fetch', async (url) => {
    const { host } = new URL(url);
    return Response.json(host, { headers: host === 'stale' ? { 'Tuvalo-Stale': 'true' } : {} });
  });
  const client = new CoordinatorClient(['http://stale', 'http://current']);
  for (const expected of ['stale', 'current', 'current']) assert.equal(await client.fetchJSON('GET', '/', ''), expected);
});

test('a second coordinator is asked while the first is silent', async (t) => {
  const pendingResponses = [];
  t.mock.method(globalThis, 'fetch', () => new Promise((resolve) => {
    if (pendingResponses.push(resolve) === 2) resolve(Response.json('second'));
  }));
  assert.equal(await new CoordinatorClient(['http://a', 'http://b', 'http://c']).fetchJSON('GET', '/', ''), 'second');
  pendingResponses[0](Response.json('first'));
  assert.equal(pendingResponses.length, 2);
});

test('invalid match IDs, coordinator URLs and tokens are refused', async () => {
  for (const match of ['', '..', 'a/b', 'a?b', '_a', 'a'.repeat(129), undefined]) {
    assert.throws(() => getMatchPath(match), { code: 'bad_request' });
  }
  for (const urls of [[], ['localhost:8080']]) assert.throws(() => new CoordinatorClient(urls), { code: 'bad_request' });
  for (const token of ['<html>', { token: 'a.b.c' }]) {
    await assert.rejects(resolveToken(token, 'final'), { code: 'unauthorized' });
    await assert.rejects(resolveToken(() => token, 'final'), { code: 'unavailable' });
  }
  for (const token of ['Bearer a.b.c', 'authorization: bearer  a.b.c', '"a.b.c"']) assert.equal(await resolveToken(token, 'final'), 'a.b.c');
  assert.equal(await resolveToken(async (match) => `\uFEFF${match}.b.c\r\n`, 'final'), 'final.b.c');
});

test('a token is refreshed at half of its remaining lifetime', (t) => {
  t.mock.method(Date, 'now', () => 1000_000);
  for (const [exp, expected] of [[1060, 30_000], [1001, 1000], [99_999, 600_000], [5, 30_000], [undefined, 600_000]]) {
    assert.equal(getRefreshInterval(`a.${Buffer.from(JSON.stringify({ exp, sub: '???>>>' })).toString('base64url')}.c`), expected);
  }
  assert.equal(getRefreshInterval(''), 600_000);
});

test('a refused ticket request reaches few servers, and the next one moves on', async (t) => {
  t.mock.method(Math, 'random', () => 0);
  for (const [code, expected] of [['overloaded', 'abc'], ['unavailable', 'abcdefg']]) {
    let hosts = '';
    t.mock.method(globalThis, 'fetch', async (url) => {
      hosts += new URL(url).host;
      if (hosts === 'a') throw new TypeError('Failed to fetch');
      return Response.json({ code, message: '' }, { status: 503 });
    });
    const client = new CoordinatorClient([...'abcdefghij'].map((host) => `http://${host}`));
    for (let count = 0; count < 2; count++) {
      await assert.rejects(client.fetchJSON('POST', '/v1/matches/final/watch?wait=true', ''), { code });
    }
    assert.equal(hosts, expected);
  }
});

test('a response that stalls after its headers counts as a failure of its server', async (t) => {
  const { waitUntil } = installFakeClock(t);
  t.mock.method(Math, 'random', () => 0);
  t.mock.method(globalThis, 'fetch', async (url) => (url.includes('stalled') ? new Response(new ReadableStream()) : Response.json('ticket')));
  for (const [urls, expected] of [[['http://stalled', 'http://up'], 'ticket'], [['http://stalled'], 'unavailable']]) {
    let result;
    new CoordinatorClient(urls).fetchJSON('GET', '/', '').catch(({ code }) => code).then((value) => { result = value; });
    await waitUntil(() => result);
    assert.equal(result, expected);
  }
});

test('a conditional request is repeated with the current revision', async (t) => {
  const revisions = [];
  t.mock.method(globalThis, 'fetch', async (url) => {
    const { pathname, searchParams } = new URL(url);
    revisions.push(searchParams.get('if_revision'));
    if (pathname === '/stable' && revisions.at(-1) === 'current') return Response.json('granted');
    return Response.json({ code: 'stale_revision', message: '', revision: 'current' }, { status: 412 });
  });
  const client = new CoordinatorClient(['http://a', 'http://b']);
  assert.equal(await client.postWithRevision('/stable?request_id=1', ''), 'granted');
  assert.deepEqual(revisions, ['unknown', 'current']);
  await assert.rejects(client.postWithRevision('/changing?request_id=1', ''), { code: 'unavailable' });
});

test('a proxy\'s own error code is not final', async (t) => {
  t.mock.method(globalThis, 'fetch', async (url) => (
    new URL(url).host === 'cdn' ? Response.json({ code: 'ServiceUnavailable', message: '' }, { status: 503 }) : Response.json('found')));
  assert.equal(await new CoordinatorClient(['http://cdn', 'http://relay'], 'relay').fetchJSON('GET', '/', ''), 'found');
});

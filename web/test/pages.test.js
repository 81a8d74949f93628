import assert from 'node:assert/strict';
import { test } from 'node:test';
import './dom-mocks.js';
import { installFakeClock } from './fake-clock.js';

const storage = new Map();
globalThis.sessionStorage = { getItem: (key) => storage.get(key) ?? null, setItem: (key, value) => storage.set(key, value) };
const { TuvaloPlayer } = await import('../static/player.js');
const { document } = globalThis;
/** Passes any `instanceof` check but that for the player. */
globalThis.HTMLDialogElement = globalThis.HTMLInputElement = Function;
Object.defineProperty(globalThis.HTMLElement, Symbol.hasInstance, { value: () => true });
document.getElementById = (id) => id === 'player' ? new TuvaloPlayer() : document.createElement();
(await import('../static/lib/hosting.js')).DEFAULT_COORDINATORS.splice(0, Infinity, 'http://coordinator');
const { createMatchChooser, setUpPlayer } = await import('../static/pages/playback.js');
const { groupByMatch } = await import('../static/pages/relay-tree.js');

test('a match whose delay has not passed is not featured', (t) => {
  installFakeClock(t);
  const player = Object.assign(new EventTarget(), { match: 'delayed', state: 'delayed' });
  const chooseMatch = createMatchChooser(player);
  player.dispatchEvent(new Event('statechange'));
  assert.equal(chooseMatch([{ match: 'delayed' }, { match: 'other' }]), 'other');
});

test('the next page has the same volume', () => {
  setUpPlayer().volume = 0.4;
  assert.equal(setUpPlayer().volume, 0.4);
});

test("a relay that also carries the casters' stream is in the tree once", () => {
  const relay = { id: 'relay-0', live: true, load: { matches: [{ match: 'final' }, { match: 'final', viewer_count: 3 }] } };
  const [{ members }] = groupByMatch([relay], new Map(), new Map());
  assert.deepEqual(members.map((member) => member.viewer_count), [3]);
});

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { searchMatches } from '../static/pages/search.js';

const searchTitles = (titles, query) => searchMatches(titles.map((title) => ({ match: 'id', title })), query).map(({ title }) => title);

test('a whole word precedes a part of one', () => {
  assert.deepEqual(searchTitles(['Round 11: red v blue', 'Cup 1, last round', 'Round 1: red v blue', 'Round 2'], 'Round 1'),
    ['Round 1: red v blue', 'Cup 1, last round', 'Round 11: red v blue']);
  assert.deepEqual(searchTitles(['round11 final', 'round1 final'], 'round 1'), ['round1 final', 'round11 final']);
  assert.deepEqual(searchTitles(['Round 1.1', 'Round 11'], 'round11'), ['Round 11', 'Round 1.1']);
});

test('the exact ID precedes an equal title', () => {
  const matches = [{ match: 'other', title: 'final' }, { match: 'final' }];
  assert.deepEqual(searchMatches(matches, 'final'), matches.toReversed());
});

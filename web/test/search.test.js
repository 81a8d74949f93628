import assert from 'node:assert/strict';
import { test } from 'node:test';
import { containsNumbers, filterByEndTime, searchMatches } from '../static/pages/search.js';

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

test('a number is contained only as a whole', () => {
  const titles = ['Round 1', 'Round 01', 'Round 11', 'Round 2 of 10'];
  assert.deepEqual(titles.map((title) => containsNumbers({ match: 'cup', title }, 'round 1')), [true, true, false, false]);
});

test('a time range keeps only the matches that ended in it', () => {
  const items = [{}, ...[1, 2, 3].map((day) => ({ ended_at: `2027-01-0${day}T00:00:00Z` }))];
  assert.deepEqual(filterByEndTime(items, {}), items);
  assert.deepEqual(filterByEndTime(items, { ended_since: items[2].ended_at, ended_before: items[3].ended_at }), [items[2]]);
});

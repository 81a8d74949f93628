// The grid of match cards. A card keeps its element and its relative order across refreshes.

import { hasScope } from '../lib/api.js';
import { formatDuration } from '../lib/duration.js';
import { createElement, getElement, updateChildren } from './dom.js';
import { formatCount, formatTime } from './format.js';
import { getMatchURL } from './site.js';
import { getToken } from './token.js';

/** @import {MatchInfo} from './site.js' */

const grid = getElement('matches');
/** @type {Map<string, HTMLElement>} */
const cardsByMatch = new Map();
/** The cards that were appended while the grid was in use. @type {WeakSet<HTMLElement>} */
const appendedCards = new WeakSet();

/** @param {MatchInfo} info */
function offersReplay({ state, abandoned, unrecorded }) {
  return state === 'ended' && !abandoned && !unrecorded && hasScope(getToken(), 'replay');
}

/** @param {MatchInfo} info */
export function getPlaybackURL(info) {
  return getMatchURL(offersReplay(info) ? 'replay' : 'watch', info.match);
}

/** @param {MatchInfo} info */
function createBadge(info) {
  const { state, stalled, abandoned } = info;
  if (stalled) return createElement('span', 'badge warning', 'Stalled');
  if (state === 'live') return createElement('span', 'badge live', 'Live');
  return createElement('span', 'badge', state === 'scheduled' ? 'Upcoming' : abandoned ? 'Interrupted' : offersReplay(info) ? 'Replay' : 'Ended');
}

/** @param {HTMLElement} card @param {MatchInfo} info */
function updateCard(card, info) {
  const { match, title, state, starts_at: startsAt, started_at: startedAt, duration_us: duration, viewer_count: viewerCount } = info;
  const isLive = state === 'live';
  const time = startedAt ?? startsAt;
  const timeText = time ? `${startedAt ? 'Started' : 'Starts'} ${formatTime(time)}` : 'Not started yet';
  const badge = createBadge(info);
  const length = duration ? formatDuration(duration / 1e6) : '';
  card.setAttribute('href', getPlaybackURL(info));
  updateChildren(card, [
    createElement('div', 'toolbar', badge, createElement('span', 'muted', isLive ? formatCount(viewerCount, 'viewer') : length)),
    createElement('h2', '', title ?? match),
    createElement('span', 'muted', timeText),
  ]);
}

/** Makes the next `showCards` use the order of its argument. */
export function clearCards() {
  cardsByMatch.clear();
  grid.replaceChildren();
}

/**
 * Shows the first `limit` of `matches`. While the grid has the pointer or the focus,
 * no card moves: new cards are appended until it is left, and those of unlisted matches are dimmed.
 * @param {MatchInfo[]} matches @param {number} limit
 */
export function showCards(matches, limit) {
  const isInUse = grid.matches(':hover, :focus-within');
  const indexesByMatch = new Map(matches.map(({ match }, index) => [match, index]));
  for (const [match, card] of cardsByMatch) {
    card.classList.toggle('unlisted', !indexesByMatch.has(match));
    if (isInUse || ((indexesByMatch.get(match) ?? limit) < limit && !appendedCards.has(card))) continue;
    card.remove();
    cardsByMatch.delete(match);
  }
  matches.slice(0, limit).forEach((info, index) => {
    const card = cardsByMatch.get(info.match) ?? grid.insertBefore(createElement('a', 'card'), isInUse ? null : grid.children.item(index));
    if (isInUse && !cardsByMatch.has(info.match)) appendedCards.add(card);
    cardsByMatch.set(info.match, card);
    updateCard(card, info);
  });
}

import { createElement, getElement, updateChildren } from './dom.js';
import { formatCount, formatDuration, formatNumber } from './format.js';
import { setUpPlayer } from './playback.js';
import { getMatchURL, listMatches, setMatchLinks, showError, startPolling } from './site.js';

/** @import {MatchInfo} from './site.js' */

const CARDS_PER_PAGE = 24;
const MIN_POLL_INTERVAL_MS = 3000;
/** A long list is polled less often, which bounds a visitor's traffic at about 10 kB/s. */
const POLL_INTERVAL_PER_MATCH_MS = 10;

const player = setUpPlayer();
const search = getElement('search', HTMLInputElement);
const timeFormat = new Intl.DateTimeFormat(undefined, { month: 'short', day: 'numeric', hour: 'numeric', minute: '2-digit' });
/** @type {Record<string, {matches: MatchInfo[], isComplete: boolean} | undefined>} */
const listsByState = {};
let shownState = 'live';
let cardLimit = CARDS_PER_PAGE;

/** @param {MatchInfo} info */
function createCard({ match, state, started_at: startedAt, duration_us: duration, viewer_count: viewerCount }) {
  const isLive = state === 'live';
  const badge = isLive ? createElement('span', 'badge live', 'Live') : createElement('span', 'badge', 'Replay');
  const length = duration ? formatDuration(duration / 1e6) : '';
  const summary = isLive ? formatCount(viewerCount, 'viewer') : length;
  const card = createElement('a', 'card',
    createElement('div', 'toolbar', badge, createElement('span', 'muted', summary)),
    createElement('h2', '', match),
    createElement('span', 'muted', `Started ${timeFormat.format(new Date(startedAt))}`));
  return Object.assign(card, { href: getMatchURL(isLive ? '/watch' : '/replay', match) });
}

function showList() {
  const { matches = [], isComplete = true } = listsByState[shownState] ?? {};
  const query = search.value.trim().toLowerCase();
  const results = matches.filter(({ match }) => match.toLowerCase().includes(query));
  const cards = results.slice(0, cardLimit).map(createCard);
  updateChildren(getElement('matches'), cards);
  let summary = `Showing ${formatNumber(cards.length)} of ${formatCount(results.length, 'match', 'matches')}.`;
  if (results.length === 0) summary = `No ${shownState === 'live' ? 'live' : 'finished'} matches${query && ' with this ID'}.`;
  if (!isComplete) summary += ' The list is incomplete: type a whole match ID and press Enter to open it.';
  getElement('summary').textContent = listsByState[shownState] ? summary : '';
  getElement('show-more').hidden = cards.length === results.length;
}

/** @param {string} state */
async function refreshList(state) {
  try {
    listsByState[state] = await listMatches(state);
  } finally {
    showList();
  }
}

/** Features the most watched match, and keeps it until it ends. */
function updateFeaturedMatch() {
  const matches = listsByState.live?.matches ?? [];
  getElement('featured').hidden = matches.length === 0;
  if (matches.length === 0) {
    player.removeAttribute('match');
  } else if (!matches.some(({ match }) => match === player.getAttribute('match'))) {
    const [{ match }] = matches;
    player.setAttribute('match', match);
    getElement('featured-title').textContent = match;
    setMatchLinks(match);
  }
}

for (const state of ['live', 'ended']) {
  getElement(`show-${state}`).onclick = () => {
    getElement(`show-${shownState}`).setAttribute('aria-pressed', 'false');
    getElement(`show-${state}`).setAttribute('aria-pressed', 'true');
    shownState = state;
    cardLimit = CARDS_PER_PAGE;
    showList();
    refreshList(state).catch(showError);
  };
}
getElement('show-more').onclick = () => {
  cardLimit *= 2;
  showList();
};
search.oninput = showList;
search.onkeydown = ({ key }) => {
  if (key === 'Enter' && search.value && listsByState[shownState]?.isComplete === false) {
    location.assign(getMatchURL(shownState === 'live' ? '/watch' : '/replay', search.value.trim()));
  }
};
startPolling(
  () => refreshList('live').then(updateFeaturedMatch),
  () => Math.max(MIN_POLL_INTERVAL_MS, (listsByState.live?.matches.length ?? 0) * POLL_INTERVAL_PER_MATCH_MS));

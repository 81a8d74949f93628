import { getMatchPath } from '../lib/api.js';
import { getElement } from './dom.js';
import { formatCount, formatNumber } from './format.js';
import { clearCards, getPlaybackURL, showCards } from './match-cards.js';
import { createMatchChooser, setUpPlayer } from './playback.js';
import { searchMatches } from './search.js';
import { fetchJSON, listMatches, setMatchLinks, setQueryParameters, startPolling } from './site.js';

/** @import {MatchInfo} from './site.js' */

const STATES = ['live', 'scheduled', 'ended'];
const CARDS_PER_PAGE = 24;
const MIN_POLL_INTERVAL_MS = 3000;
/** A long list is polled less often, which bounds a visitor's traffic at about 10 kB/s. */
const POLL_INTERVAL_PER_MATCH_MS = 10;
const POSITION_KEY = 'tuvalo-list-position';

const player = setUpPlayer();
const chooseMatch = createMatchChooser(player);
const search = getElement('search', HTMLInputElement);
const parameters = new URLSearchParams(location.search);
/** @type {Record<string, {matches: MatchInfo[], isComplete: boolean} | undefined>} */
const listsByState = {};
let selectedState = STATES.find((state) => state === parameters.get('state')) ?? 'live';
/** Applied once the lists have loaded. */
let savedPosition = loadPosition();
let cardLimit = savedPosition?.cardLimit ?? CARDS_PER_PAGE;

/** @returns {{cardLimit: number, scrollY: number} | undefined} */
function loadPosition() {
  const [entry] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType('navigation'));
  return entry?.type === 'navigate' ? undefined : JSON.parse(sessionStorage.getItem(POSITION_KEY) ?? 'null');
}

function getQuery() {
  return search.value.trim();
}

/** A search covers every state. */
function getShownStates() {
  return getQuery() ? STATES : [selectedState];
}

function isLoaded() {
  return getShownStates().every((state) => listsByState[state]);
}

function findResults() {
  return searchMatches(getShownStates().flatMap((state) => listsByState[state]?.matches ?? []), getQuery());
}

/** @param {number} resultCount */
function summarizeResults(resultCount) {
  if (!isLoaded()) return '';
  const isComplete = getShownStates().every((state) => listsByState[state]?.isComplete);
  const suffix = isComplete ? '' : ' The list is incomplete: type a whole match ID and press Enter to open it.';
  if (resultCount > 0) return `Showing ${formatNumber(Math.min(resultCount, cardLimit))} of ${formatCount(resultCount, 'match', 'matches')}.${suffix}`;
  if (getQuery()) return `No match was found.${suffix}`;
  if (selectedState === 'scheduled') return 'No match is scheduled.';
  return selectedState === 'live' ? 'No match is live. New ones appear here as they start.' : 'No match has finished yet.';
}

function showFeaturedMatch() {
  const isShown = !getQuery() && selectedState === 'live';
  const match = isShown ? chooseMatch(listsByState.live?.matches ?? []) : undefined;
  // Showing or hiding the section moves the cards.
  if (!isShown || !getElement('matches').matches(':hover')) getElement('featured').hidden = !match;
  if (!match) {
    if (getElement('featured').hidden) player.match = null;
    return;
  }
  player.match = match;
  getElement('featured-title').textContent = listsByState.live?.matches.find((info) => info.match === match)?.title ?? match;
  setMatchLinks(match);
}

function showPage() {
  for (const state of STATES) getElement(`show-${state}`).setAttribute('aria-pressed', String(!getQuery() && state === selectedState));
  showFeaturedMatch();
  const results = findResults();
  showCards(results, cardLimit);
  getElement('summary').textContent = summarizeResults(results.length);
  getElement('show-more').hidden = results.length <= cardLimit;
  if (savedPosition && isLoaded()) {
    scrollTo(0, savedPosition.scrollY);
    savedPosition = undefined;
  }
}

function changeFilter() {
  setQueryParameters({ state: selectedState === 'live' ? '' : selectedState, q: getQuery() });
  cardLimit = CARDS_PER_PAGE;
  clearCards();
  showPage();
}

async function openFirstResult() {
  if (!isLoaded()) await refreshLists();
  // An incomplete or outdated list can lack the exact ID.
  const fetchExactMatch = async () => fetchJSON(getMatchPath(getQuery()));
  const info = await fetchExactMatch().catch(() => findResults()[0]);
  if (info) location.assign(getPlaybackURL(info));
}

const refreshLists = startPolling(
  () => Promise.all(getShownStates().map(async (state) => { listsByState[state] = await listMatches(state); })).finally(showPage),
  () => getShownStates().reduce((total, state) => total + (listsByState[state]?.matches.length ?? 0) * POLL_INTERVAL_PER_MATCH_MS, MIN_POLL_INTERVAL_MS));

for (const state of STATES) {
  getElement(`show-${state}`).onclick = () => {
    selectedState = state;
    search.value = '';
    changeFilter();
    refreshLists();
  };
}
getElement('show-more').onclick = () => {
  cardLimit *= 2;
  showPage();
};
search.value = parameters.get('q') ?? '';
search.oninput = () => {
  if (!new URLSearchParams(location.search).has('q')) refreshLists();
  changeFilter();
};
search.onkeydown = ({ key, isComposing }) => {
  if (key === 'Enter' && !isComposing && getQuery()) openFirstResult();
};
player.addEventListener('statechange', showFeaturedMatch);
addEventListener('pagehide', () => sessionStorage.setItem(POSITION_KEY, JSON.stringify({ cardLimit, scrollY })));

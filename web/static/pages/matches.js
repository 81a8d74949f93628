import { getMatchPath } from '../lib/api.js';
import { getElement } from './dom.js';
import { formatCount, formatNumber } from './format.js';
import { clearCards, getPlaybackURL, showCards } from './match-cards.js';
import { createMatchChooser, setUpPlayer } from './playback.js';
import { containsNumbers, filterByEndTime, searchMatches } from './search.js';
import {
  MAX_LIST_LENGTH, fetchJSON, fetchMatches, listMatches, restorePageState, setMatchLinks, setQueryParameters, showError, startPolling,
} from './site.js';
import { getToken } from './token.js';

/** @import {MatchInfo} from './site.js' */

const STATES = ['live', 'scheduled', 'ended'];
const CARDS_PER_PAGE = 24;
const MIN_POLL_INTERVAL_MS = 3000;
/** A long list is polled less often, which bounds a visitor's traffic at about 10 kB/s. */
const POLL_INTERVAL_PER_MATCH_MS = 10;
/** A search covers the titles of this many finished matches. The others are found by the start of their IDs. */
const SEARCHED_RECORDING_COUNT = 1000;
const ID_SEARCH_LIMIT = 100;
const ID_SEARCH_DELAY_MS = 150;
const ID_PATTERN = /^[A-Za-z0-9][\w.-]{0,127}$/;

const player = setUpPlayer();
const chooseMatch = createMatchChooser(player);
const search = getElement('search', HTMLInputElement);
const rangeInputs = { ended_since: getElement('ended-since', HTMLInputElement), ended_before: getElement('ended-before', HTMLInputElement) };
const parameters = new URLSearchParams(location.search);
/** @type {Record<string, {matches: MatchInfo[], isComplete: boolean} | undefined>} */
const listsByState = {};
/** The matches whose IDs start with `prefix`. @type {{prefix: string, matches: MatchInfo[], isComplete: boolean}} */
let idSearch = { prefix: '', matches: [], isComplete: true };
let idSearchTimer = 0;
let listedToken = getToken();
let selectedState = STATES.find((state) => state === parameters.get('state')) ?? 'live';
let cardLimit = CARDS_PER_PAGE;
/** Applied once the lists have loaded. */
let savedPosition = restorePageState(() => ({ cardLimit, scrollY }));
cardLimit = savedPosition?.cardLimit ?? cardLimit;

function getQuery() {
  return search.value.trim();
}

/** A search covers every state. */
function getShownStates() {
  return getQuery() ? STATES : [selectedState];
}

function isLoaded() {
  return getShownStates().every((state) => listsByState[state]) && idSearch.prefix === getQuery();
}

function findResults() {
  const listed = getShownStates().flatMap((state) => listsByState[state]?.matches ?? []);
  const listedIDs = new Set(listed.map(({ match }) => match));
  const found = idSearch.prefix === getQuery() ? idSearch.matches.filter(({ match }) => !listedIDs.has(match)) : [];
  return searchMatches(filterByEndTime([...listed, ...found], getRange()), getQuery());
}

/** Returns the bounds of the time range that is on the screen. @returns {Record<string, string>} */
function getRange() {
  const bounds = selectedState === 'ended' ? Object.entries(rangeInputs).filter(([, input]) => input.value && input.validity.valid) : [];
  return Object.fromEntries(bounds.map(([name, input]) => [name, new Date(input.value).toISOString()]));
}

/** Says what a search has left out. */
function describeSearchLimits() {
  const recordings = listsByState.ended;
  const titles = recordings?.isComplete ? '' : ` Of the finished matches, the latest ${formatNumber(recordings?.matches.length ?? 0)} were searched. Earlier ones are found by the start of their ID, or in a time range under Finished.`;
  return titles + (idSearch.isComplete ? '' : ' More IDs may start with this text.');
}

/** @param {number} resultCount */
function summarizeResults(resultCount) {
  if (!isLoaded()) return '';
  const suffix = getQuery() ? describeSearchLimits() : '';
  const shownCount = formatNumber(Math.min(resultCount, cardLimit));
  if (!getQuery() && !listsByState[selectedState]?.isComplete) return `Showing the first ${shownCount} matches.`;
  if (resultCount > 0) return `Showing ${shownCount} of ${formatCount(resultCount, 'match', 'matches')}.${suffix}`;
  if (getQuery()) return `No match was found.${suffix}`;
  if (selectedState === 'ended' && Object.values(rangeInputs).some(({ value }) => value)) return 'No match finished in this time range.';
  if (selectedState === 'scheduled') return 'No match is scheduled.';
  return selectedState === 'live' ? 'No match is live. New ones appear here as they start.' : 'No match has finished yet.';
}

function showFeaturedMatch() {
  // In full screen only the player's own message is visible, so the viewer would not notice another match.
  if (document.fullscreenElement === player) return;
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
  getElement('range').hidden = selectedState !== 'ended';
  if (savedPosition && isLoaded()) {
    scrollTo(0, savedPosition.scrollY);
    savedPosition = undefined;
  }
}

function changeFilter() {
  setQueryParameters({ state: selectedState === 'live' ? '' : selectedState, q: getQuery() });
  cardLimit = CARDS_PER_PAGE;
  clearTimeout(idSearchTimer);
  idSearchTimer = setTimeout(searchIDs, getQuery() ? ID_SEARCH_DELAY_MS : 0);
  clearCards();
  showPage();
}

async function openFirstResult() {
  if (!isLoaded()) await Promise.all([refreshLists(), searchIDs()]);
  // An incomplete or outdated list can lack the exact ID.
  const fetchExactMatch = async () => fetchJSON(getMatchPath(getQuery()));
  const info = await fetchExactMatch().catch(() => findResults().find((result) => containsNumbers(result, getQuery())));
  if (info) location.assign(getPlaybackURL(info));
}

/** Lists one more than the cards can show, the latest end first. */
function listRecordings() {
  const maxCount = getQuery() ? SEARCHED_RECORDING_COUNT : Math.min(cardLimit + 1, MAX_LIST_LENGTH);
  return fetchMatches({ state: 'ended', order: 'newest', ...getRange() }, maxCount);
}

async function searchIDs() {
  const prefix = getQuery();
  const reportError = (/** @type {unknown} */ cause) => {
    showError(cause);
    return { matches: [], isComplete: false };
  };
  // The API compares the exact case, and most IDs are in lower case.
  const variants = ID_PATTERN.test(prefix) ? [...new Set([prefix, prefix.toLowerCase()])] : [];
  const results = await Promise.all(variants.map((variant) => fetchMatches({ state: 'all', prefix: variant }, ID_SEARCH_LIMIT).catch(reportError)));
  if (prefix !== getQuery() || (!prefix && !idSearch.prefix)) return;
  const matches = results.flatMap((result) => result.matches).sort((first, second) => Date.parse(second.ended_at ?? '') - Date.parse(first.ended_at ?? '') || 0);
  idSearch = { prefix, matches, isComplete: results.every(({ isComplete }) => isComplete) };
  showPage();
}

const refreshLists = startPolling(
  () => Promise.all(getShownStates().map(async (state) => { listsByState[state] = await (state === 'ended' ? listRecordings() : listMatches(state)); })).finally(showPage),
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
  if (selectedState === 'ended') refreshLists();
};
search.value = parameters.get('q') ?? '';
searchIDs();
for (const [name, input] of Object.entries(rangeInputs)) {
  input.value = parameters.get(name) ?? '';
  input.onblur = () => getElement('range-error').toggleAttribute('hidden', Object.values(rangeInputs).every(({ validity }) => validity.valid));
  input.onchange = () => {
    setQueryParameters({ [name]: input.value });
    listsByState.ended = undefined;
    changeFilter();
    // The new cards move the fields.
    refreshLists().then(() => getElement('range').matches(':focus-within') && getElement('range').scrollIntoView({ block: 'nearest' }));
  };
}
// The lists of a removed token must not stay on the screen.
addEventListener('tokenchange', () => {
  const wasRemoved = listedToken && !getToken();
  listedToken = getToken();
  if (!wasRemoved) return;
  for (const state of STATES) listsByState[state] = undefined;
  idSearch = { prefix: '', matches: [], isComplete: true };
  changeFilter();
});
search.oninput = () => {
  if (!new URLSearchParams(location.search).has('q')) refreshLists();
  changeFilter();
};
search.onkeydown = ({ key, isComposing }) => {
  if (key === 'Enter' && !isComposing && getQuery()) openFirstResult();
};
player.addEventListener('statechange', showFeaturedMatch);
player.addEventListener('fullscreenchange', showFeaturedMatch);

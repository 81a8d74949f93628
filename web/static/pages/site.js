// What every page shares: the token, API requests, polling and the error banner.

import { CoordinatorClient, resolveToken } from '../lib/api.js';
import { toTuvaloError } from '../lib/protocol.js';
import { getElement } from './dom.js';

/** @typedef {{match: string, state: string, started_at: string, ended_at?: string, duration_us?: number, viewer_count: number}} MatchInfo */

const TOKEN_KEY = 'tuvalo-token';
const LIST_PAGE_SIZE = 1000;
/** Covers ten times the peak number of live matches. */
const MAX_LIST_PAGE_COUNT = 20;

const coordinator = new CoordinatorClient([location.origin]);

/** The match that the page's URL names, or "". */
export const requestedMatch = new URLSearchParams(location.search).get('match') ?? '';

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? '';
}

/** @param {string} path */
export async function fetchJSON(path) {
  return coordinator.fetchJSON('GET', path, await resolveToken(getToken, '*'));
}

/** Returns the matches in `state`, the most watched and then the newest first. @param {string} state */
export async function listMatches(state) {
  /** @type {MatchInfo[]} */
  const matches = [];
  let after = '';
  for (let pageCount = 0; pageCount === 0 || (after && pageCount < MAX_LIST_PAGE_COUNT); pageCount++) {
    const page = await fetchJSON(`/v1/matches?limit=${LIST_PAGE_SIZE}&${new URLSearchParams({ state, after })}`);
    matches.push(...page.matches);
    after = page.next ?? '';
  }
  matches.sort((first, second) => second.viewer_count - first.viewer_count || Date.parse(second.started_at) - Date.parse(first.started_at));
  return { matches, isComplete: !after };
}

/** Shows `cause` in the banner, or hides the banner. @param {unknown} [cause] */
export function showError(cause) {
  const banner = getElement('error');
  banner.hidden = !cause;
  const { code, message } = toTuvaloError(cause);
  const text = ['unauthorized', 'forbidden'].includes(code) ? `Access denied: ${message}. Choose Token to enter one.` : `Error: ${message}.`;
  if (cause && banner.textContent !== text) banner.textContent = text;
}

/** Calls `refresh` repeatedly while the page is visible. @param {() => Promise<void>} refresh @param {() => number} getIntervalMs */
export async function startPolling(refresh, getIntervalMs) {
  await refresh().then(() => showError(), showError);
  const pollAgain = () => startPolling(refresh, getIntervalMs);
  setTimeout(() => {
    if (document.hidden) document.addEventListener('visibilitychange', pollAgain, { once: true });
    else pollAgain();
  }, getIntervalMs());
}

/** @param {string} path @param {string} match */
export function getMatchURL(path, match) {
  return `${path}?${new URLSearchParams({ match })}`;
}

/** Points each link with a data-match-path attribute at `match`. @param {string} match */
export function setMatchLinks(match) {
  for (const link of document.querySelectorAll('a')) {
    if (link.dataset.matchPath) link.href = getMatchURL(link.dataset.matchPath, match);
  }
}

/** Stores the token of a #token= fragment, which browsers send to no server, and returns whether there was one. */
function importFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (!token) return false;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, '', location.pathname + location.search);
  return true;
}

importFragmentToken();
addEventListener('hashchange', () => importFragmentToken() && location.reload());

const tokenDialog = getElement('token-dialog', HTMLDialogElement);
getElement('open-token').onclick = () => tokenDialog.showModal();
tokenDialog.onclose = () => {
  if (tokenDialog.returnValue !== 'save') return;
  sessionStorage.setItem(TOKEN_KEY, getElement('token', HTMLInputElement).value);
  location.reload();
};

// What every page shares: API requests, polling, links and the error banner.
// Every URL is relative, so the pages work behind a proxy's path prefix.

import { CoordinatorClient, resolveToken } from '../lib/api.js';
import { DEFAULT_COORDINATORS } from '../lib/hosting.js';
import { describeError, isTokenError } from '../lib/messages.js';
import { toTuvaloError } from '../lib/protocol.js';
import { createElement, getElement, updateChildren } from './dom.js';
import { createTokenButton, getToken, recordTokenVerdict } from './token.js';

/**
 * @typedef {{match: string, title?: string, state: string, stalled?: boolean, abandoned?: boolean, starts_at?: string,
 *   started_at?: string, ended_at?: string, duration_us?: number, unrecorded?: boolean, viewer_count: number}} MatchInfo
 */

const LIST_PAGE_SIZE = 1000;
/** Covers ten times the peak number of live matches. */
export const MAX_LIST_LENGTH = 20_000;

const RECOVERY_CHECK_INTERVAL_MS = 3000;

const coordinator = new CoordinatorClient(DEFAULT_COORDINATORS);

/** Counts the calls of `showBanner`. */
let bannerVersion = 0;

/** The match that the page's URL names, or "". */
export const requestedMatch = new URLSearchParams(location.search).get('match') ?? '';

/** @param {string} path */
export async function fetchJSON(path) {
  const token = getToken();
  const body = await coordinator.fetchJSON('GET', path, await resolveToken(token, '*'));
  recordTokenVerdict(token, true);
  return body;
}

/**
 * Returns the first `maxCount` matches of a list, in the order of the API.
 * @param {Record<string, string>} parameters @param {number} maxCount
 */
export async function fetchMatches(parameters, maxCount = MAX_LIST_LENGTH) {
  /** @type {MatchInfo[]} */
  const matches = [];
  let after = '';
  do {
    const limit = String(Math.min(LIST_PAGE_SIZE, maxCount - matches.length));
    const page = await fetchJSON(`/v1/matches?${new URLSearchParams({ limit, ...parameters, after })}`);
    matches.push(...page.matches);
    after = page.next ?? '';
  } while (after && matches.length < maxCount);
  return { matches, isComplete: !after };
}

/** Returns the live or scheduled matches, the most watched and then the newest first. @param {string} state */
export async function listMatches(state) {
  const { matches, isComplete } = await fetchMatches({ state });
  // The latest of the started matches comes first, and the earliest of the scheduled ones.
  const getTimeOrder = (/** @type {MatchInfo} */ info) => -Date.parse(info.started_at ?? '') || Date.parse(info.starts_at ?? '') || Number.MAX_SAFE_INTEGER;
  matches.sort((first, second) => second.viewer_count - first.viewer_count || getTimeOrder(first) - getTimeOrder(second));
  return { matches, isComplete };
}

/** Shows `text` and `actions` in the banner, or hides it if `text` is empty. @param {string} text @param {Element[]} actions */
export function showBanner(text, ...actions) {
  bannerVersion++;
  getElement('error').hidden = !text;
  updateChildren(getElement('error'), [createElement('span', '', text), ...actions]);
}

/**
 * Shows `cause` in a spectator's words, and logs its technical message.
 * @param {unknown} cause @param {string} [tokenHint] replaces the text if the token was refused.
 */
export function showError(cause, tokenHint) {
  const error = toTuvaloError(cause);
  const { text } = describeError(error);
  console.warn(cause);
  if (isTokenError(error)) {
    recordTokenVerdict(getToken(), false);
    showBanner(tokenHint ?? text, createTokenButton());
  } else {
    showBanner(text);
  }
}

/**
 * Shows `cause`. If it is temporary, the banner is hidden once `repeatRequest` succeeds.
 * @param {unknown} cause @param {() => Promise<unknown>} repeatRequest must have no side effect.
 */
export async function showErrorUntilRecovery(cause, repeatRequest) {
  showError(cause);
  for (const version = bannerVersion; toTuvaloError(cause).isRetryable && version === bannerVersion;) {
    await new Promise((resolve) => { setTimeout(resolve, RECOVERY_CHECK_INTERVAL_MS); });
    const hasRecovered = !document.hidden && await repeatRequest().then(() => true, () => false);
    if (hasRecovered && version === bannerVersion) showBanner('');
  }
}

/**
 * Calls `refresh` repeatedly while the page is visible, and after a token change. Calls never overlap.
 * Returns a function that requests a call now and resolves after it.
 * @param {() => Promise<unknown>} refresh @param {() => number} getIntervalMs
 * @param {string} [tokenHint] is passed to `showError`.
 */
export function startPolling(refresh, getIntervalMs, tokenHint) {
  let timer = 0;
  let latestPoll = Promise.resolve();
  let isQueued = false;
  const runPoll = async () => {
    isQueued = false;
    clearTimeout(timer);
    await refresh().then(() => showBanner(''), (cause) => showError(cause, tokenHint));
    timer = setTimeout(() => {
      if (document.hidden) document.addEventListener('visibilitychange', requestPoll, { once: true });
      else requestPoll();
    }, getIntervalMs());
  };
  const requestPoll = () => {
    if (!isQueued) latestPoll = latestPoll.then(runPoll);
    isQueued = true;
    return latestPoll;
  };
  addEventListener('tokenchange', requestPoll);
  requestPoll();
  return requestPoll;
}

/** Edits the address without a new history entry. An empty value removes its parameter. @param {Record<string, string>} parameters */
export function setQueryParameters(parameters) {
  const url = new URL(location.href);
  for (const [name, value] of Object.entries(parameters)) {
    if (value) url.searchParams.set(name, value);
    else url.searchParams.delete(name);
  }
  if (url.href !== location.href) history.replaceState(null, '', url);
}

/**
 * Saves `getState()` when the page is left. Returns the state that was saved for this address, after a reload or a step in the history.
 * @template State @param {() => State} getState @returns {State | undefined}
 */
export function restorePageState(getState) {
  const key = `tuvalo-page-${location.pathname}-${requestedMatch}`;
  addEventListener('pagehide', () => sessionStorage.setItem(key, JSON.stringify(getState())));
  const [entry] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType('navigation'));
  return entry?.type === 'navigate' ? undefined : JSON.parse(sessionStorage.getItem(key) ?? 'null') ?? undefined;
}

/** @param {string} page such as "watch" @param {string} match */
export function getMatchURL(page, match) {
  return `${page}?${new URLSearchParams({ match })}`;
}

/** Points each link with a data-match-path attribute at `match`. @param {string} match */
export function setMatchLinks(match) {
  for (const link of document.querySelectorAll('a')) {
    if (link.dataset.matchPath) link.href = getMatchURL(link.dataset.matchPath, match);
  }
}

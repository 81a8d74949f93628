// What the pages with a player share.

import { getMatchPath } from '../lib/api.js';
import { isTokenError } from '../lib/messages.js';
import { TuvaloPlayer } from '../player.js';
import { createElement, getElement, showMetrics } from './dom.js';
import { formatBitrate, formatNumber, formatTime } from './format.js';
import { fetchJSON, getMatchURL, requestedMatch, setMatchLinks } from './site.js';
import { createTokenButton, getToken, recordTokenVerdict } from './token.js';

/** In these states the match has no video for this token, whatever the link. */
const STATES_WITHOUT_VIDEO = ['waiting', 'delayed', 'interrupted', 'ended'];
/** How long a match without video is not chosen again. */
const EXCLUSION_DURATION_MS = 60_000;

const VOLUME_KEY = 'tuvalo-volume';

/** The mean time between two requests for the title and start of a scheduled match. */
const SCHEDULE_POLL_INTERVAL_MS = 30_000;

/** @type {Record<string, string>} */
const LEVEL_LABELS = {
  full: 'All layers',
  some_t1: 'Partial upper',
  base_layer: 'Base layer',
  gop_start: 'Partial base',
  keyframes: 'Keyframes',
  some_keyframes: 'Some keyframes',
  too_slow: 'None',
};

/** @param {TuvaloPlayer} player */
function describePlayback(player) {
  const statistics = ['ended', 'error'].includes(player.state) ? undefined : player.statistics;
  const liveMetrics = {
    Layers: LEVEL_LABELS[statistics?.level ?? ''],
    Delay: statistics?.delayMs ? `${formatNumber(statistics.delayMs + (statistics.spectatorDelayMs ?? 0))} ms` : '',
    Relay: statistics?.relay,
  };
  return {
    'Frame rate': statistics && `${formatNumber(statistics.frameRate)} fps`,
    ...(player.hasAttribute('replay') ? {} : liveMetrics),
    'Bitrate': statistics && formatBitrate(statistics.bitrateKbps),
    'Resolution': statistics?.width ? `${statistics.width} × ${statistics.height}` : '',
  };
}

/** Returns the relative URL of the replay page at `seconds`. @param {string} match @param {number} seconds */
export function getReplayURL(match, seconds) {
  return getMatchURL('replay', match) + (seconds >= 1 ? `&t=${Math.floor(seconds)}` : '');
}

/** Returns the next step that these pages offer in place of the player's own, if any. @param {TuvaloPlayer} player */
function createAction({ error, state, statistics }) {
  if (isTokenError(error)) return createTokenButton();
  if (error?.code === 'unknown_match' || error?.code === 'bad_request' || statistics?.matchState === 'deleted') {
    return Object.assign(createElement('a', 'button primary', 'See all matches'), { href: './' });
  }
  const [relayURL = ''] = statistics?.relayURLs ?? [];
  if (state !== 'unreachable' || !relayURL.startsWith('wss:')) return undefined;
  // A browser explains a certificate error, and offers an exception, only in a navigation.
  const href = relayURL.replace('wss:', 'https:');
  return Object.assign(createElement('a', 'button primary', 'Check the certificate'), { href, target: '_blank' });
}

/** Keeps the volume through the tab's navigations. @param {TuvaloPlayer} player */
function restoreVolume(player) {
  player.volume = Number(sessionStorage.getItem(VOLUME_KEY) ?? 1);
  player.addEventListener('volumechange', () => sessionStorage.setItem(VOLUME_KEY, String(player.volume)));
}

/** Connects a player to the page's token, links and list of metrics. */
export function setUpPlayer(idPrefix = '') {
  const player = getElement(`${idPrefix}player`, TuvaloPlayer);
  const updateMetrics = () => showMetrics(getElement(`${idPrefix}metrics`), describePlayback(player));
  player.site = new URLSearchParams(location.search).get('site');
  restoreVolume(player);
  player.token = getToken();
  addEventListener('tokenchange', () => { player.token = getToken(); });
  player.addEventListener('statechange', () => {
    if (player.state === 'playing' || isTokenError(player.error)) recordTokenVerdict(player.token, !player.error);
    const action = createAction(player);
    player.replaceChildren(...action ? [Object.assign(action, { slot: 'action' })] : []);
  });
  player.addEventListener('action', (event) => {
    const { action, seconds } = event.detail;
    if (action !== 'replay' && action !== 'live') return;
    event.preventDefault();
    const match = player.match ?? '';
    location.assign(action === 'live' ? getMatchURL('watch', match) : getReplayURL(match, seconds));
  });
  player.addEventListener('statistics', updateMetrics);
  player.addEventListener('statechange', updateMetrics);
  updateMetrics();
  return player;
}

/** Sets up a page whose subject is the match in its URL. */
export function playRequestedMatch() {
  const player = setUpPlayer();
  player.match = requestedMatch;
  setMatchLinks(requestedMatch);
  const pageTitle = document.title;
  const showTitle = (title = requestedMatch) => {
    document.title = `${title} · ${pageTitle}`;
    getElement('title').textContent = title;
  };
  const showInfo = (/** @type {import('./site.js').MatchInfo} */ { title, starts_at: startsAt }) => {
    showTitle(title);
    getElement('start-time').textContent = startsAt ? `Starts ${formatTime(startsAt)}` : '';
  };
  showTitle();
  let needsInfo = true;
  // One more request follows the start. The random interval keeps a waiting audience's requests apart.
  const refreshInfo = async () => {
    const isScheduled = player.state === 'scheduled';
    const info = await fetchJSON(getMatchPath(requestedMatch)).catch(() => undefined);
    if (info) showInfo(info);
    if (isScheduled || info?.state === 'scheduled') setTimeout(refreshInfo, SCHEDULE_POLL_INTERVAL_MS * (0.5 + Math.random()));
    else needsInfo = !info;
  };
  // In these states the match exists and the token is valid.
  player.addEventListener('statechange', () => {
    getElement('start-time').hidden = player.state !== 'scheduled';
    if (!needsInfo || !['scheduled', 'playing', ...STATES_WITHOUT_VIDEO].includes(player.state)) return;
    needsInfo = false;
    refreshInfo();
  });
  player.focus({ preventScroll: true, focusVisible: false });
  return player;
}

/**
 * Returns a function that chooses a match for `player`: its current one while that
 * has video, or else the first that is not stalled and has not recently been without video.
 * @param {TuvaloPlayer} player
 */
export function createMatchChooser(player) {
  /** @type {Set<string | null>} */
  const excludedMatches = new Set();
  player.addEventListener('statechange', () => {
    if (!STATES_WITHOUT_VIDEO.includes(player.state)) return;
    const { match } = player;
    excludedMatches.add(match);
    setTimeout(() => excludedMatches.delete(match), EXCLUSION_DURATION_MS);
  });
  return (/** @type {import('./site.js').MatchInfo[]} */ matches) => {
    const candidates = matches.filter(({ match, stalled }) => !stalled && !excludedMatches.has(match))
      .map(({ match }) => match);
    return candidates.find((match) => match === player.match) ?? candidates.at(0);
  };
}

// What the pages with a player share.

import { TuvaloPlayer } from '../player.js';
import { getElement, showMetrics } from './dom.js';
import { formatBitrate, formatNumber } from './format.js';
import { getToken, requestedMatch, setMatchLinks } from './site.js';

/** @type {Record<string, string>} */
const LEVEL_LABELS = {
  full: 'Both layers',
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
    Delay: statistics?.delayMs ? `${formatNumber(statistics.delayMs)} ms` : '',
    Relay: statistics?.relay,
  };
  return {
    'Frame rate': statistics && `${formatNumber(statistics.frameRate)} fps`,
    ...(player.hasAttribute('replay') ? {} : liveMetrics),
    'Bitrate': statistics && formatBitrate(statistics.bitrateKbps),
    'Resolution': statistics?.width ? `${statistics.width} × ${statistics.height}` : '',
  };
}

/** Connects a player to the page's token and to its list of metrics. */
export function setUpPlayer(idPrefix = '') {
  const player = getElement(`${idPrefix}player`, TuvaloPlayer);
  const updateMetrics = () => showMetrics(getElement(`${idPrefix}metrics`), describePlayback(player));
  player.token = getToken;
  player.addEventListener('statistics', updateMetrics);
  player.addEventListener('statechange', updateMetrics);
  updateMetrics();
  return player;
}

/** Sets up a page whose subject is the match in its URL. */
export function playRequestedMatch() {
  const player = setUpPlayer();
  player.setAttribute('match', requestedMatch);
  setMatchLinks(requestedMatch);
  document.title = `${requestedMatch} · ${document.title}`;
  getElement('title').textContent = requestedMatch;
  Object.assign(getElement('fullscreen'), { hidden: !document.fullscreenEnabled, onclick: () => player.requestFullscreen() });
  return player;
}

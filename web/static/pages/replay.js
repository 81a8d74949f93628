import { parseTime } from '../lib/duration.js';
import { playRequestedMatch } from './playback.js';
import { setQueryParameters, showBanner } from './site.js';

const player = playRequestedMatch();

/** Makes the address a link to this moment. @param {number} seconds */
function updateAddress(seconds) {
  setQueryParameters({ t: String(Math.floor(seconds) || '') });
}

const requestedTime = new URLSearchParams(location.search).get('t') ?? '';
if (Number.isFinite(parseTime(requestedTime))) player.seek(parseTime(requestedTime));
else showBanner(`The link's time "${requestedTime.slice(0, 40)}" must be like 90, 1:30 or 1m30s.`);
player.addEventListener('seek', ({ detail }) => updateAddress(detail.seconds));
player.addEventListener('statechange', () => player.state === 'paused' && updateAddress(player.currentTime));
// After two quick seeks, the state "paused" can arrive with the first one's picture.
player.addEventListener('frame', () => player.state === 'paused' && updateAddress(player.currentTime));

import { describeLiveness } from '../lib/messages.js';
import { getRewindSeconds } from '../lib/rewind.js';
import { getElement } from './dom.js';
import { getReplayURL, playRequestedMatch } from './playback.js';
import { requestedMatch } from './site.js';

/** @type {Record<string, string | undefined>} */
const STATE_LABELS = { waiting: 'Stalled', scheduled: 'Upcoming' };

const player = playRequestedMatch();

player.addEventListener('statechange', () => {
  const { state, statistics } = player;
  getElement('state').textContent = state === 'playing' ? describeLiveness(statistics) : STATE_LABELS[state] ?? state.replace('_', ' ');
  getElement('state').classList.toggle('live', state === 'playing' && !statistics?.spectatorDelayMs);
});

function updateReplayLink() {
  const link = getElement('replay-link', HTMLAnchorElement);
  const { state, statistics } = player;
  const hasNoRecording = ['not_found', 'scheduled'].includes(state) || player.error?.code === 'unknown_match' ||
    statistics?.hasReplay === false;
  // The first answer decides, so that the link does not appear and vanish again.
  if (state !== 'connecting') link.hidden = hasNoRecording;
  const url = getReplayURL(requestedMatch, getRewindSeconds(player));
  if (link.getAttribute('href') !== url) link.href = url;
}
player.addEventListener('statechange', updateReplayLink);
player.addEventListener('statistics', updateReplayLink);
// currentTime can jump between two "statistics" events, for example at a new epoch.
player.addEventListener('frame', updateReplayLink);

// Encoding leaves a legal match ID unchanged, and keeps any other text from becoming markup where it is pasted.
getElement('embed').textContent = `<script type="module" src="${new URL('player.js', location.href)}"></script>
<tuvalo-player match="${encodeURIComponent(requestedMatch)}" controls></tuvalo-player>`;

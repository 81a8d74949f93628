import { getElement } from './dom.js';
import { playRequestedMatch } from './playback.js';
import { requestedMatch } from './site.js';

const player = playRequestedMatch();

player.addEventListener('statechange', () => {
  const isPlaying = player.state === 'playing';
  getElement('state').textContent = isPlaying ? 'Live' : player.state.replace('_', ' ');
  getElement('state').classList.toggle('live', isPlaying);
});

// Encoding leaves a legal match ID unchanged, and keeps any other text from becoming markup where it is pasted.
getElement('embed').textContent = `<script type="module" src="${new URL('../player.js', import.meta.url)}"></script>
<tuvalo-player match="${encodeURIComponent(requestedMatch)}" controls></tuvalo-player>`;

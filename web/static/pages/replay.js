import { createElement, getElement } from './dom.js';
import { formatDuration, parseTime } from './format.js';
import { playRequestedMatch } from './playback.js';
import { showError } from './site.js';

const player = playRequestedMatch();
const slider = getElement('position', HTMLInputElement);
const toggle = getElement('toggle');
let isDragging = false;

function showGaps() {
  const { startSeconds = 0, endSeconds = 0, gaps = [] } = player.statistics ?? {};
  const formatShare = (/** @type {number} */ seconds) => `${100 * seconds / (endSeconds - startSeconds)}%`;
  getElement('gaps').replaceChildren(...gaps.map((gap) => {
    const mark = createElement('span', gap.lost ? 'lost' : '');
    Object.assign(mark.style, { left: formatShare(gap.startSeconds - startSeconds), width: formatShare(gap.endSeconds - gap.startSeconds) });
    return mark;
  }));
  slider.title = gaps.map((gap) => `${gap.lost ? 'Lost' : 'Not recorded'}: ${formatDuration(gap.startSeconds)} to ${formatDuration(gap.endSeconds)}`).join('\n');
}

/** Makes the address a link to this moment. @param {number} seconds */
function updateAddress(seconds) {
  const url = new URL(location.href);
  url.searchParams.set('t', String(Math.floor(seconds)));
  history.replaceState(null, '', url);
}

function showPosition() {
  const { startSeconds = 0, endSeconds = 0, isLive = false } = player.statistics ?? {};
  Object.assign(slider, { min: startSeconds, max: endSeconds });
  // During a seek, the picture on screen is still the one from before it.
  if (!isDragging && player.state !== 'connecting') slider.valueAsNumber = player.state === 'ended' ? endSeconds : player.currentTime;
  getElement('time').textContent = `${formatDuration(slider.valueAsNumber)} / ${formatDuration(endSeconds)}`;
  toggle.textContent = player.hasAttribute('paused') || player.state === 'ended' ? 'Play' : 'Pause';
  getElement('live').hidden = !isLive;
}

const requestedTime = new URLSearchParams(location.search).get('t') ?? '';
if (Number.isFinite(parseTime(requestedTime))) player.seek(parseTime(requestedTime));
else showError(new Error(`The link's time "${requestedTime.slice(0, 40)}" must be like 90, 1:30 or 1m30s.`));
player.addEventListener('statistics', showGaps);
player.addEventListener('statistics', showPosition);
slider.oninput = () => {
  isDragging = true;
  showPosition();
};
slider.onchange = () => {
  isDragging = false;
  if (player.state === 'error') player.load();
  player.seek(slider.valueAsNumber);
  updateAddress(slider.valueAsNumber);
};
toggle.onclick = () => {
  if (player.state === 'ended') {
    player.seek(0);
    player.play();
  } else {
    player.toggleAttribute('paused');
    updateAddress(player.currentTime);
  }
};

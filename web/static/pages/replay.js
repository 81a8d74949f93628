import { getElement } from './dom.js';
import { formatDuration } from './format.js';
import { playRequestedMatch } from './playback.js';

const player = playRequestedMatch();
const slider = getElement('position', HTMLInputElement);
const toggle = getElement('toggle');
let isDragging = false;

function showPosition() {
  const { startSeconds = 0, endSeconds = 0 } = player.statistics ?? {};
  Object.assign(slider, { min: startSeconds, max: endSeconds });
  // During a seek, the picture on screen is still the one from before it.
  if (!isDragging && player.state !== 'connecting') slider.valueAsNumber = player.state === 'ended' ? endSeconds : player.currentTime;
  getElement('time').textContent = `${formatDuration(slider.valueAsNumber)} / ${formatDuration(endSeconds)}`;
  toggle.textContent = player.hasAttribute('paused') || player.state === 'ended' ? 'Play' : 'Pause';
}

player.addEventListener('statistics', showPosition);
slider.oninput = () => {
  isDragging = true;
  showPosition();
};
slider.onchange = () => {
  isDragging = false;
  player.seek(slider.valueAsNumber);
};
toggle.onclick = () => {
  if (player.state === 'ended') {
    player.seek(0);
    player.play();
  } else {
    player.toggleAttribute('paused');
  }
};

import { CanvasPublisher } from '../publisher.js';
import { getElement, showMetrics } from './dom.js';
import { createGame } from './example-game.js';
import { formatBitrate, formatNumber } from './format.js';
import { getMatchURL, getToken, requestedMatch, setMatchLinks, showError } from './site.js';

const METRICS_INTERVAL_MS = 250;
const LIVE_STATUS = 'Live. Keep this window visible: a hidden tab draws nothing.';

const canvas = getElement('game', HTMLCanvasElement);
const matchInput = getElement('match', HTMLInputElement);
const drawGame = createGame(canvas);
/** @type {CanvasPublisher | undefined} */
let publisher;

/** @param {number} timeMs */
function renderFrame(timeMs) {
  requestAnimationFrame(renderFrame);
  drawGame(timeMs);
  publisher?.captureFrame();
}

function generateMatchID() {
  return `canvas-${Math.random().toString(36).slice(2, 8)}`;
}

/** @param {string} status @param {string[]} visibleControls */
function showStatus(status, ...visibleControls) {
  getElement('status').textContent = status;
  for (const id of ['start', 'finish', 'watch', 'replay']) getElement(id).hidden = !visibleControls.includes(id);
  matchInput.disabled = !visibleControls.includes('start');
}

/** @param {unknown} error */
function showFailure(error) {
  showError(error);
  showStatus('Not publishing.', 'start');
}

function showStatistics() {
  const statistics = publisher?.statistics;
  showMetrics(getElement('metrics'), {
    'Frames encoded': statistics && formatNumber(statistics.frameCount),
    'Frames saved': statistics && formatNumber(statistics.savedCount),
    'Target bitrate': statistics && formatBitrate(statistics.targetKbps),
    'Origin': statistics?.origin,
    'Codec': statistics?.codec,
  });
}

async function startMatch() {
  showError();
  showStatus('Connecting…');
  publisher = new CanvasPublisher(canvas, { match: matchInput.value, token: getToken });
  publisher.addEventListener('error', (event) => showFailure(/** @type {CustomEvent} */ (event).detail));
  publisher.addEventListener('saveerror', (event) => {
    const { reason } = /** @type {CustomEvent} */ (event).detail;
    showError(reason && `frames are not being saved: ${reason}`);
  });
  await publisher.start();
  showStatus(LIVE_STATUS, 'finish', 'watch');
}

async function finishMatch() {
  showStatus('Saving…');
  await publisher?.finish();
  setMatchLinks(matchInput.value);
  showStatus(`${matchInput.value} has ended, and every frame is saved.`, 'start', 'replay');
  matchInput.value = generateMatchID();
}

matchInput.value = requestedMatch || generateMatchID();
getElement('form').onsubmit = (event) => {
  event.preventDefault();
  startMatch().catch(showFailure);
};
getElement('finish').onclick = () => finishMatch().catch(showFailure);
// A new tab would hide this one.
getElement('watch').onclick = () => open(getMatchURL('/watch', matchInput.value), '', 'popup,width=720,height=720');
showStatistics();
setInterval(showStatistics, METRICS_INTERVAL_MS);
requestAnimationFrame(renderFrame);

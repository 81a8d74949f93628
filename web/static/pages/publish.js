import { validateMatchID } from '../lib/api.js';
import { describeState } from '../lib/messages.js';
import { toTuvaloError } from '../lib/protocol.js';
import { CanvasPublisher, startFrameTimer } from '../publisher.js';
import { getElement, showMetrics } from './dom.js';
import { createGame } from './example-game.js';
import { formatBitrate, formatNumber } from './format.js';
import { requestedMatch, setMatchLinks, setQueryParameters, showBanner, showError } from './site.js';
import { getToken } from './token.js';

const METRICS_INTERVAL_MS = 250;

const canvas = getElement('game', HTMLCanvasElement);
const matchInput = getElement('match', HTMLInputElement);
const drawGame = createGame(canvas);
/** @type {CanvasPublisher | undefined} */
let publisher;

/** Puts `match` in the form, and in the address for a reload. */
function setMatchID(match = `canvas-${Math.random().toString(36).slice(2, 8)}`) {
  matchInput.value = match;
  setQueryParameters({ match });
}

/**
 * The buttons never move, so the second click of a double click hits a disabled one.
 * @param {string} status @param {string[]} enabledControls
 */
function showStatus(status, ...enabledControls) {
  getElement('status').textContent = status;
  for (const id of ['start', 'finish']) getElement(id, HTMLButtonElement).disabled = !enabledControls.includes(id);
  for (const id of ['watch', 'replay']) getElement(id).hidden = !enabledControls.includes(id);
  matchInput.disabled = !enabledControls.includes('start');
}

/** @param {unknown} error */
function showFailure(error) {
  // The coordinator gave a grant, which sets the codec, and no origin answered.
  const isOriginUnreachable = toTuvaloError(error).code === 'unavailable' && publisher?.statistics.codec && !publisher.statistics.origin;
  if (isOriginUnreachable) showBanner(describeState('unreachable', false)?.text ?? '');
  else showError(error);
  showStatus('Not publishing.', 'start');
  getElement('error').scrollIntoView({ block: 'nearest' });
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

/** Shows what is wrong with the match ID, and returns whether it is valid. */
function checkMatchID() {
  const problem = validateMatchID(matchInput.value.trim());
  matchInput.setAttribute('aria-invalid', String(Boolean(problem)));
  showBanner(problem);
  getElement('error').scrollIntoView({ block: 'nearest' });
  return !problem;
}

/** @param {string} match */
async function startMatch(match) {
  setMatchID(match);
  setMatchLinks(match);
  showStatus('Connecting…');
  publisher = new CanvasPublisher(canvas, { match, token: getToken });
  publisher.addEventListener('error', ({ detail }) => showFailure(detail));
  publisher.addEventListener('saveerror', ({ detail: { reason } }) => showBanner(reason && `Frames are not being saved: ${reason}.`));
  publisher.addEventListener('connectionerror', ({ detail: { reason } }) => {
    if (getElement('finish', HTMLButtonElement).disabled) return;
    showStatus(reason ? 'Disconnected: viewers get no video. Reconnecting…' : 'Live.', 'finish', 'watch');
  });
  await publisher.start();
  showStatus('Live.', 'finish', 'watch');
}

async function finishMatch() {
  showStatus('Saving…');
  await publisher?.finish();
  showStatus(`${matchInput.value} has ended, and every frame is saved.`, 'start', 'replay');
  setMatchID();
}

setMatchID(requestedMatch || undefined);
matchInput.oninput = () => {
  setQueryParameters({ match: matchInput.value });
  if (matchInput.value) checkMatchID();
};
getElement('form').onsubmit = (event) => {
  event.preventDefault();
  if (checkMatchID()) startMatch(matchInput.value.trim()).catch(showFailure);
};
getElement('finish').onclick = () => finishMatch().catch(showFailure);
addEventListener('tokenchange', () => matchInput.disabled || checkMatchID());
showStatistics();
setInterval(showStatistics, METRICS_INTERVAL_MS);
startFrameTimer((timeMs) => {
  drawGame(timeMs);
  publisher?.captureFrame();
}).catch(showError);

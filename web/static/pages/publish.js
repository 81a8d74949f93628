import { getMatchPath, hasScope, validateMatchID } from '../lib/api.js';
import { describeState } from '../lib/messages.js';
import { toTuvaloError } from '../lib/protocol.js';
import { CanvasPublisher, startFrameTimer } from '../publisher.js';
import { createElement, getElement, showMetrics } from './dom.js';
import { createGame } from './example-game.js';
import { createGameSound } from './example-sound.js';
import { formatBitrate, formatCount, formatNumber } from './format.js';
import { fetchJSON, requestedMatch, setMatchLinks, setQueryParameters, showBanner, showError, showErrorUntilRecovery } from './site.js';
import { getToken } from './token.js';

const METRICS_INTERVAL_MS = 250;

const canvas = getElement('game', HTMLCanvasElement);
const matchInput = getElement('match', HTMLInputElement);
/** @type {ReturnType<typeof createGameSound> | undefined} */
let sound;
const drawGame = createGame(canvas, (index, pan) => sound?.playNote(index, pan));
/** @type {CanvasPublisher | undefined} */
let publisher;
/** @type {'idle' | 'live' | 'saving'} */
let phase = 'idle';
/** Whether the match had a recording before this broadcast. */
let isContinuation = false;

/**
 * Outside "idle" the browser asks before it leaves the page, which would stop a broadcast or lose frames.
 * @param {typeof phase} next
 */
function setPhase(next) {
  phase = next;
  window.onbeforeunload = phase === 'idle' ? null : (event) => event.preventDefault();
}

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
  for (const id of /** @type {const} */ (['watch', 'replay'])) {
    getElement(id).hidden = !enabledControls.includes(id) || !hasScope(getToken(), id);
  }
  matchInput.disabled = !enabledControls.includes('start');
}

function countUnsavedFrames() {
  return publisher ? publisher.statistics.frameCount - publisher.statistics.savedCount : 0;
}

/** Returns a sentence, after a space, about the frames of a stopped broadcast that are not saved, or "". */
function describeUnsavedFrames() {
  const frameCount = formatNumber(publisher?.statistics.frameCount ?? 0);
  const unsavedCount = countUnsavedFrames();
  return unsavedCount > 0 ? ` ${formatNumber(unsavedCount)} of ${frameCount} frames were not saved.` : '';
}

/** @param {unknown} error */
function showFailure(error) {
  setPhase('idle');
  // The coordinator gave a grant, which sets the codec, and no origin answered.
  const isOriginUnreachable = toTuvaloError(error).code === 'unavailable' && publisher?.statistics.codec && !publisher.statistics.origin;
  if (isOriginUnreachable) showBanner(describeState('unreachable', false)?.text ?? '');
  else showErrorUntilRecovery(error, () => hasRecording(matchInput.value));
  showStatus(`Not publishing.${describeUnsavedFrames()}`, 'start');
  getElement('error').scrollIntoView({ block: 'nearest' });
}

function showStatistics() {
  const statistics = publisher?.statistics;
  showMetrics(getElement('metrics'), {
    'Pictures': statistics && formatNumber(statistics.pictureCount),
    'Frames encoded': statistics && formatNumber(statistics.frameCount),
    'Frames saved': statistics && formatNumber(statistics.savedCount),
    'Target bitrate': statistics && formatBitrate(statistics.targetKbps),
    'Origin': statistics?.origin,
    'Codec': statistics?.codec,
  });
  if (phase !== 'saving' || countUnsavedFrames() === 0) return;
  const subject = formatCount(countUnsavedFrames(), 'frame is', 'frames are');
  const status = `Saving… ${subject} not saved yet. Keep this page open.`;
  if (getElement('status').textContent !== status) showStatus(status); // a screen reader repeats every write
}

/** Shows what is wrong with the match ID, and returns whether it is valid. */
function checkMatchID() {
  const problem = validateMatchID(matchInput.value.trim());
  matchInput.setAttribute('aria-invalid', String(Boolean(problem)));
  showBanner(problem);
  getElement('error').scrollIntoView({ block: 'nearest' });
  return !problem;
}

/** Whether publishing `match` would add to an earlier broadcast. @param {string} match */
async function hasRecording(match) {
  try {
    const { state, abandoned } = await fetchJSON(getMatchPath(match));
    return state === 'live' || Boolean(abandoned);
  } catch (error) {
    if (toTuvaloError(error).code === 'unknown_match') return false;
    throw error;
  }
}

/** Starts `match`, or asks first if it has a recording. @param {string} match */
async function requestStart(match) {
  publisher = undefined;
  setMatchID(match);
  setMatchLinks(match);
  showStatus('Connecting…');
  isContinuation = await hasRecording(match);
  if (!isContinuation) return startMatch(match);
  const button = createElement('button', 'button', 'Continue this match');
  Object.assign(button, { type: 'button', onclick: () => startMatch(match).catch(showFailure) });
  showBanner(`${match} already has a recording. Add to it, or choose another ID for a new match.`, button);
  getElement('error').scrollIntoView({ block: 'nearest' });
  return showStatus('Not publishing.', 'start', 'replay');
}

/** @param {string} reason names internal nodes, so only the console gets it. */
function showSaveError(reason) {
  if (reason) console.warn(reason);
  showBanner(reason && 'Frames are not being saved at the moment. This page keeps the latest ones and tries again.');
}

/** @param {string} match */
async function startMatch(match) {
  showBanner('');
  showStatus('Connecting…');
  publisher = new CanvasPublisher(canvas, { match, token: getToken, audio: sound?.mixer });
  publisher.addEventListener('error', ({ detail }) => showFailure(detail));
  publisher.addEventListener('saveerror', ({ detail: { reason } }) => showSaveError(reason));
  publisher.addEventListener('connectionerror', ({ detail: { reason } }) => {
    if (phase !== 'live') return;
    showStatus(reason ? 'Disconnected: viewers get no video. Reconnecting…' : 'Live.', 'finish', 'watch');
  });
  await publisher.start();
  setPhase('live');
  showStatus('Live.', 'finish', 'watch');
}

/** Waits through an outage of any length, because only this page has the unsaved frames. */
async function waitForEnd() {
  for (;;) {
    try {
      return await publisher?.finish();
    } catch (error) {
      const { code } = toTuvaloError(error);
      if (code === 'unsaved') return undefined;
      if (code !== 'unavailable') throw error;
    }
  }
}

async function finishMatch() {
  setPhase('saving');
  showStatus('Saving…');
  await waitForEnd();
  setPhase('idle');
  // This page cannot know whether an earlier broadcast of the match lost frames.
  const scope = isContinuation ? ' of this broadcast' : '';
  const outcome = countUnsavedFrames() > 0 ? `.${describeUnsavedFrames()}` : `, and every frame${scope} is saved.`;
  showBanner('');
  showStatus(`${matchInput.value} has ended${outcome}`, 'start', ...publisher?.statistics.savedCount ? ['replay'] : []);
  setMatchID();
}

setMatchID(requestedMatch || undefined);
showStatus('Not publishing.', 'start');
matchInput.oninput = () => {
  setQueryParameters({ match: matchInput.value });
  if (matchInput.value) checkMatchID();
  else showBanner('');
};
getElement('form').onsubmit = (event) => {
  event.preventDefault();
  if ('AudioEncoder' in globalThis) sound ??= createGameSound();
  if (checkMatchID()) requestStart(matchInput.value.trim()).catch(showFailure);
};
getElement('finish').onclick = () => finishMatch().catch(showFailure);
addEventListener('tokenchange', () => matchInput.disabled || checkMatchID());
showStatistics();
setInterval(showStatistics, METRICS_INTERVAL_MS);
startFrameTimer((timeMs) => {
  drawGame(timeMs);
  publisher?.captureFrame();
}).catch(showError);

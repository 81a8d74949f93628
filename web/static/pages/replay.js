import { resolveToken } from '../lib/api.js';
import { formatDuration, parseTime } from '../lib/duration.js';
import { DEFAULT_COORDINATORS } from '../lib/hosting.js';
import { toTuvaloError } from '../lib/protocol.js';
import { RecordingClient } from '../lib/recording.js';
import { createElement, getElement } from './dom.js';
import { getReplayURL, playRequestedMatch } from './playback.js';
import { requestedMatch, restorePageState, setQueryParameters, showBanner, showErrorUntilRecovery } from './site.js';
import { getToken } from './token.js';

/** @import {RecordingPart} from '../lib/recording.js' */

const CONFIRMATION_DURATION_MS = 2000;

const player = playRequestedMatch();
const copyButton = getElement('copy-link');
const copyLabel = copyButton.textContent;
const downloadButton = getElement('download', HTMLButtonElement);

async function copyLink() {
  const link = new URL(getReplayURL(requestedMatch, player.position), location.href).href;
  try {
    await navigator.clipboard.writeText(link);
    // A narrower button would move Download under the second tap of a double tap.
    copyButton.style.minWidth = `${copyButton.getBoundingClientRect().width}px`;
    copyButton.textContent = 'Link copied';
    setTimeout(() => { copyButton.textContent = copyLabel; }, CONFIRMATION_DURATION_MS);
  } catch {
    showBanner(`This browser does not allow copying. The link is ${link}`);
  }
}

/** @param {RecordingPart[]} parts */
function offerParts(parts) {
  const buttons = parts.map((part, index) => Object.assign(
    createElement('button', 'button', `Part ${index + 1}, ${formatDuration(part.startSeconds)} to ${formatDuration(part.endSeconds)}`),
    { onclick: () => downloadRecording(part) }));
  showBanner('The broadcast changed its format, so this recording has several files.', createElement('div', 'actions', ...buttons));
}

/**
 * A link cannot send the token, so the browser goes to a signed URL, which a relay has just accepted.
 * @param {RecordingPart} [part] is undefined for the whole recording.
 */
async function downloadRecording(part) {
  downloadButton.disabled = true;
  if (!part) showBanner('');
  const recording = new RecordingClient(DEFAULT_COORDINATORS, requestedMatch, () => resolveToken(getToken(), requestedMatch));
  try {
    location.assign(await recording.findDownloadURL(part));
  } catch (cause) {
    const { code, message } = toTuvaloError(cause);
    const parts = code === 'bad_request' && !part ? await recording.listParts().catch(() => []) : [];
    if (parts.length > 1) offerParts(parts);
    else if (code === 'bad_request') showBanner(`The recording cannot be downloaded as one file: ${message}.`);
    else showErrorUntilRecovery(cause, () => recording.listParts());
  }
  downloadButton.disabled = false;
}

copyButton.onclick = copyLink;
downloadButton.onclick = () => downloadRecording();
// The player's keys need the focus. A click from the keyboard has a `detail` of 0.
getElement('recording-actions').onclick = ({ detail }) => detail > 0 && player.focus({ preventScroll: true, focusVisible: false });
player.addEventListener('frame', () => { getElement('recording-actions').hidden = false; });
player.addEventListener('error', ({ detail }) => {
  if (detail.code === 'unknown_match') getElement('recording-actions').hidden = true;
});

/** Makes the address a link to this moment. @param {number} seconds */
function updateAddress(seconds) {
  setQueryParameters({ t: String(Math.floor(seconds) || '') });
}

const requestedTime = new URLSearchParams(location.search).get('t') ?? '';
// The address does not follow playback, because each change of it is an entry in the browser's history list.
const saved = restorePageState(() => ({ query: location.search, seconds: player.state === 'ended' ? 0 : player.position }));
const startSeconds = saved?.query === location.search ? saved.seconds : parseTime(requestedTime);
if (Number.isFinite(startSeconds)) player.seek(startSeconds);
else showBanner(`The link's time "${requestedTime.slice(0, 40)}" must be like 90, 1:30 or 1m30s.`);
player.addEventListener('seek', ({ detail }) => updateAddress(detail.seconds));
player.addEventListener('statechange', () => player.state === 'paused' && updateAddress(player.position));
player.addEventListener('frame', () => player.state === 'paused' && updateAddress(player.position));

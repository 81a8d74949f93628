import { resolveToken } from '../lib/api.js';
import { parseTime } from '../lib/duration.js';
import { DEFAULT_COORDINATORS } from '../lib/hosting.js';
import { toTuvaloError } from '../lib/protocol.js';
import { RecordingClient } from '../lib/recording.js';
import { getElement } from './dom.js';
import { getReplayURL, playRequestedMatch } from './playback.js';
import { requestedMatch, setQueryParameters, showBanner, showError } from './site.js';
import { getToken } from './token.js';

const CONFIRMATION_DURATION_MS = 2000;

const player = playRequestedMatch();
const copyButton = getElement('copy-link');
const copyLabel = copyButton.textContent;
const downloadButton = getElement('download', HTMLButtonElement);

async function copyLink() {
  const link = new URL(getReplayURL(requestedMatch, player.currentTime), location.href).href;
  try {
    await navigator.clipboard.writeText(link);
    copyButton.textContent = 'Link copied';
    setTimeout(() => { copyButton.textContent = copyLabel; }, CONFIRMATION_DURATION_MS);
  } catch {
    showBanner(`This browser does not allow copying. The link is ${link}`);
  }
}

/** A link cannot send the token, so the browser goes to a signed URL, which a relay has just accepted. */
async function downloadRecording() {
  downloadButton.disabled = true;
  showBanner('');
  try {
    const fetchToken = () => resolveToken(getToken(), requestedMatch);
    const recording = new RecordingClient(DEFAULT_COORDINATORS, requestedMatch, fetchToken);
    location.assign(await recording.findDownloadURL());
  } catch (cause) {
    const { code, message } = toTuvaloError(cause);
    if (code === 'bad_request') showBanner(`The recording cannot be downloaded as one file: ${message}.`);
    else showError(cause);
  }
  downloadButton.disabled = false;
}

copyButton.onclick = copyLink;
downloadButton.onclick = downloadRecording;
player.addEventListener('frame', () => { getElement('recording-actions').hidden = false; });
player.addEventListener('error', ({ detail }) => {
  if (detail.code === 'unknown_match') getElement('recording-actions').hidden = true;
});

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

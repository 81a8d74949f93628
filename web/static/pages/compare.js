import { getElement } from './dom.js';
import { formatBitrate } from './format.js';
import { createMatchChooser, setUpPlayer } from './playback.js';
import { listMatches, requestedMatch, setMatchLinks, setQueryParameters, startPolling } from './site.js';

const STRIP_DURATION_MS = 4000;
const BAR_DURATION_MS = 22;
const POLL_INTERVAL_MS = 2000;

const slider = getElement('rate', HTMLInputElement);
const presets = getElement('presets').querySelectorAll('button');
const rootStyle = getComputedStyle(document.documentElement);
/** The bars of layers 0 and 1. */
const BAR_STYLES = [
  { color: rootStyle.getPropertyValue('--accent'), heightRatio: 1 },
  { color: rootStyle.getPropertyValue('--secondary'), heightRatio: 0.65 },
];

/** @param {HTMLCanvasElement} canvas @param {{capturedAtMs: number, layer: number}[]} frames @param {number} startMs */
function drawStrip(canvas, frames, startMs) {
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  const pixelsPerMs = canvas.width / STRIP_DURATION_MS;
  context.clearRect(0, 0, canvas.width, canvas.height);
  for (const { capturedAtMs, layer } of frames) {
    context.fillStyle = BAR_STYLES[layer].color;
    context.fillRect((capturedAtMs - startMs) * pixelsPerMs, canvas.height, BAR_DURATION_MS * pixelsPerMs, -canvas.height * BAR_STYLES[layer].heightRatio);
  }
}

/** The strip moves with the clock, so a link that delivers nothing shows a growing gap. @param {string} idPrefix */
function setUpSide(idPrefix) {
  const player = setUpPlayer(idPrefix);
  /** @type {Parameters<typeof drawStrip>[1]} */
  const frames = [];
  player.addEventListener('frame', ({ detail: { layer, delayMs = 0 } }) => frames.push({ capturedAtMs: performance.now() - delayMs, layer }));
  const animateStrip = () => {
    const startMs = performance.now() - STRIP_DURATION_MS;
    while (frames[0]?.capturedAtMs < startMs - BAR_DURATION_MS) frames.shift();
    drawStrip(getElement(`${idPrefix}timeline`, HTMLCanvasElement), frames, startMs);
    requestAnimationFrame(animateStrip);
  };
  animateStrip();
  return player;
}

const fastPlayer = setUpSide('fast-');
const slowPlayer = setUpSide('slow-');
const chooseMatch = createMatchChooser(fastPlayer);
/** Once the visitor has named or seen a match, only the visitor replaces it. */
let isMatchFixed = Boolean(requestedMatch);
fastPlayer.addEventListener('frame', () => { isMatchFixed = true; });

/** @param {string} rateKbps */
function setLinkRate(rateKbps) {
  slider.value = rateKbps;
  slowPlayer.setAttribute('simulate-kbps', rateKbps);
  getElement('rate-text').textContent = formatBitrate(slider.valueAsNumber);
  for (const preset of presets) preset.setAttribute('aria-pressed', String(preset.value === rateKbps));
}

/** @param {string} match */
function playMatch(match) {
  getElement('title').textContent = match;
  setMatchLinks(match);
  for (const player of [fastPlayer, slowPlayer]) player.match = match;
}

async function refreshMatch() {
  const hasEnded = fastPlayer.state === 'ended';
  const match = isMatchFixed && !hasEnded ? undefined : chooseMatch((await listMatches('live')).matches);
  let notice = '';
  if (isMatchFixed) notice = hasEnded ? `${fastPlayer.match} has ended.` : '';
  else if (match) playMatch(match);
  else notice = 'No match has video now. The comparison starts as soon as one does.';
  getElement('notice').hidden = !notice;
  getElement('notice-text').textContent = notice;
  getElement('replay').hidden = !isMatchFixed || fastPlayer.statistics?.hasReplay === false;
  getElement('next-match').hidden = !match;
}

slider.oninput = () => setLinkRate(slider.value);
for (const preset of presets) preset.onclick = () => setLinkRate(preset.value);
setLinkRate(slider.value);
if (requestedMatch) playMatch(requestedMatch);
const requestRefresh = startPolling(refreshMatch, () => POLL_INTERVAL_MS);
fastPlayer.addEventListener('ended', requestRefresh);
getElement('next-match').onclick = () => {
  isMatchFixed = false;
  setQueryParameters({ match: '' });
  requestRefresh();
};

import { getElement } from './dom.js';
import { formatBitrate } from './format.js';
import { setUpPlayer } from './playback.js';
import { listMatches, requestedMatch, startPolling } from './site.js';

/** @import {PresentedFrame} from '../player.js' */

const TIMELINE_FRAME_COUNT = 120;
const POLL_INTERVAL_MS = 2000;

const slider = getElement('rate', HTMLInputElement);
const presets = getElement('presets').querySelectorAll('button');
const rootStyle = getComputedStyle(document.documentElement);
/** The bars of layer 0, of layer 1, and of a frame that was not presented. */
const BAR_STYLES = [
  { color: rootStyle.getPropertyValue('--accent'), heightRatio: 1 },
  { color: rootStyle.getPropertyValue('--secondary'), heightRatio: 0.65 },
  { color: rootStyle.getPropertyValue('--border'), heightRatio: 0.25 },
];
const NOT_PRESENTED = 2;

/** @param {HTMLCanvasElement} canvas @param {number[]} bars indexes of BAR_STYLES */
function drawTimeline(canvas, bars) {
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  const step = canvas.width / TIMELINE_FRAME_COUNT;
  context.clearRect(0, 0, canvas.width, canvas.height);
  bars.forEach((bar, index) => {
    context.fillStyle = BAR_STYLES[bar].color;
    context.fillRect(index * step, canvas.height, step * 0.7, -canvas.height * BAR_STYLES[bar].heightRatio);
  });
}

/** @param {string} idPrefix */
function setUpSide(idPrefix) {
  const player = setUpPlayer(idPrefix);
  let bars = Array(TIMELINE_FRAME_COUNT).fill(NOT_PRESENTED);
  let previousSequence = 0;
  player.addEventListener('frame', (event) => {
    const { sequence, layer } = /** @type {CustomEvent<PresentedFrame>} */ (event).detail;
    const skippedCount = Math.min(Math.max(sequence - previousSequence - 1, 0), TIMELINE_FRAME_COUNT);
    bars = [...bars, ...Array(skippedCount).fill(NOT_PRESENTED), layer].slice(-TIMELINE_FRAME_COUNT);
    previousSequence = sequence;
    drawTimeline(getElement(`${idPrefix}timeline`, HTMLCanvasElement), bars);
  });
  return player;
}

const fastPlayer = setUpSide('fast-');
const slowPlayer = setUpSide('slow-');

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
  for (const player of [fastPlayer, slowPlayer]) player.setAttribute('match', match);
}

async function replaceEndedMatch() {
  if (fastPlayer.hasAttribute('match') && fastPlayer.state !== 'ended') return;
  const { matches } = await listMatches('live');
  if (matches.length === 0) throw new Error('no match is live; start one on the Publish page');
  playMatch(matches[0].match);
}

slider.oninput = () => setLinkRate(slider.value);
for (const preset of presets) preset.onclick = () => setLinkRate(preset.value);
setLinkRate(slider.value);
if (requestedMatch) playMatch(requestedMatch);
startPolling(replaceEndedMatch, () => POLL_INTERVAL_MS);

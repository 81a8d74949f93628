// Publishes color bars as each match of the query, with the codec that it names, and posts a report.

import './colors.js';

const MIN_SAVED_COUNT = 15;
const PLACEHOLDER_PREFIX = 'placeholder-';

/** Firefox 140 does this with privacy.resistFingerprinting. In Firefox 153 that preference disables WebCodecs too. */
function installPlaceholder() {
  OffscreenCanvasRenderingContext2D.prototype.getImageData = (_x, _y, width, height) => (
    new ImageData(new Uint8ClampedArray(4 * width * height).fill(255), width));
}

async function publishMatches() {
  const query = new URLSearchParams(location.search);
  for (const match of query.getAll('match')) {
    const codec = match.replace(PLACEHOLDER_PREFIX, '');
    if (match !== codec) installPlaceholder();
    await window.publishBars(query.get('coordinator'), { match, codec }, JSON.parse(query.get('colors')));
    while (window.publisher.statistics.savedCount < MIN_SAVED_COUNT) await new Promise((resolve) => { setTimeout(resolve, 50); });
    await window.publisher.finish();
  }
  return {};
}

const report = await publishMatches().catch((error) => ({ error: String(error) }));
await fetch('/report', { method: 'POST', body: JSON.stringify(report) });

// Publishes color bars with each codec of the query, as a match of that name, and posts a report.

import './colors.js';

const MIN_SAVED_COUNT = 15;

async function publishMatches() {
  const query = new URLSearchParams(location.search);
  for (const codec of query.getAll('codec')) {
    await window.publishBars(query.get('coordinator'), { match: codec, codec }, JSON.parse(query.get('colors')));
    while (window.publisher.statistics.savedCount < MIN_SAVED_COUNT) await new Promise((resolve) => { setTimeout(resolve, 50); });
    await window.publisher.finish();
  }
  return {};
}

const report = await publishMatches().catch((error) => ({ error: String(error) }));
await fetch('/report', { method: 'POST', body: JSON.stringify(report) });

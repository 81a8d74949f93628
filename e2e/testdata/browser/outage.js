// Watches one match and publishes another, through an outage of every relay and origin.

import './game.js';

const coordinatorURL = location.hash.slice(1);
const player = document.querySelector('tuvalo-player');

function waitForEvent(target, type) {
  return new Promise((resolve, reject) => {
    target.addEventListener(type, resolve);
    target.addEventListener('error', ({ detail }) => reject(detail));
  });
}

async function runOutage() {
  await import(`${coordinatorURL}/player.js`);
  await Promise.all([waitForEvent(player, 'frame'), window.publishGame(coordinatorURL, { match: 'game', bitrateKbps: 200 })]);
  await waitForEvent(window.publisher, 'saved');
  await fetch('/outage', { method: 'POST' }); // returns when it has ended
  await Promise.all([
    waitForEvent(player, 'frame').then(() => fetch('/recovered/player', { method: 'POST' })),
    waitForEvent(window.publisher, 'saved').then(() => fetch('/recovered/publisher', { method: 'POST' })),
  ]);
  return {};
}

const report = await runOutage().catch((error) => ({ error: String(error) }));
await fetch('/report', { method: 'POST', body: JSON.stringify(report) });
window.report = report; // the test may now close the server

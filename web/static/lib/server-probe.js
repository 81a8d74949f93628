// Browsers delay new WebSockets after failed handshakes: Firefox by up to 60 s for that URL, and
// Chromium by up to 5 s for every URL. They do not count failed HTTP requests. So after a few
// failures, a plain request asks whether the server is back before the next WebSocket is created.

import { readClock } from './clock.js';
import { SECOND } from './protocol.js';

/** Neither browser adds a noticeable delay for this many failures of each candidate. */
const MAX_FAILURE_COUNT = 2;
/**
 * One WebSocket in this time needs no probe, for a server or proxy that answers only WebSockets.
 * Firefox forgets a failure after 60 s.
 */
const UNPROBED_INTERVAL = 65 * SECOND;

/**
 * The handshakes in a row that have not completed. Like the browser's count, it covers all sessions.
 * @type {Map<string, number>}
 */
const failureCountsByURL = new Map();
let nextUnprobedAt = 0;
let isFetchForbidden = false;

// A page's `connect-src` may allow only `wss:`.
globalThis.addEventListener?.('securitypolicyviolation', ({ disposition, blockedURI }) => {
  const isProbe = [...failureCountsByURL.keys()].some((url) => toProbeURL(url).startsWith(blockedURI));
  isFetchForbidden ||= disposition === 'enforce' && isProbe;
});

/** @param {string} url */
function toProbeURL(url) {
  return url.replace(/^ws/, 'http');
}

/** Returns whether `probeServer` must succeed before a WebSocket to `url` is created. @param {string} url */
export function needsProbe(url) {
  return (failureCountsByURL.get(url) ?? 0) >= MAX_FAILURE_COUNT && !isFetchForbidden && readClock() < nextUnprobedAt;
}

/**
 * Resolves if the node itself answers, whatever the status. A proxy's error page has no CORS header.
 * @param {string} url @param {AbortSignal} signal
 */
export async function probeServer(url, signal) {
  await fetch(toProbeURL(url), { cache: 'no-store', signal }).catch(() => {
    throw new Error(`${new URL(url).host} is unreachable`);
  });
}

/** Counts a handshake as failed until `recordOpen`. @param {string} url */
export function recordHandshake(url) {
  failureCountsByURL.set(url, (failureCountsByURL.get(url) ?? 0) + 1);
  nextUnprobedAt = readClock() + UNPROBED_INTERVAL;
}

/** @param {string} url */
export function recordOpen(url) {
  failureCountsByURL.delete(url);
}

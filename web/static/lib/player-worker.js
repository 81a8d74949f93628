// The player's worker. It receives and decodes, so a busy page delays neither
// acknowledgements nor failover, and transfers the pictures to the page.

import { ClockEstimator, readClock } from './clock.js';
import { EventTimeline } from './event-timeline.js';
import { LiveSource } from './live-source.js';
import { TuvaloError, toTuvaloError } from './protocol.js';
import { ReplaySource } from './replay-source.js';

/**
 * @import {FrameHeader} from './protocol.js'
 * @import {Source} from './player-types.js'
 * @import {TimedEvent} from './timed-event.js'
 */

const STATUS_INTERVAL_MS = 250;
/** A hardware decoder stalls when a few of its pictures are open, so a blocked page may hold only these. */
const MAX_PICTURES_IN_FLIGHT = 2;
/** A page that takes no picture for this long is blocked. It then gets only the newest one, and decoding continues. */
const PAGE_TIMEOUT_MS = 200;

/** @type {Source | undefined} */
let source;
let byteCount = 0;
let reportedState = '';
/** The latest seek. Each picture carries it, so the page knows when the seek is complete. @type {number | undefined} */
let seekTimestamp;
/** The page's clock has another origin, and `performance.timeOrigin` does not relate the two after a suspend. */
const pageClock = new ClockEstimator();
let inFlightCount = 0;
/**
 * The pictures that wait for the page.
 * @type {{picture: VideoFrame, header: FrameHeader, events: TimedEvent[], queuedAt: number, seekTimestamp?: number}[]}
 */
const pendingPictures = [];
let eventTimeline = new EventTimeline();
let isPageBlocked = false;
let notifyPageReady = () => {};

function sendOverdueEvents(hasEnded = false) {
  if (pendingPictures.length > 0) return; // their events are earlier
  const events = eventTimeline.takeOverdue(readClock(), { isLive: source instanceof LiveSource, hasEnded });
  if (events.length > 0) postMessage({ type: 'events', events, seekTimestamp });
}

/** @param {TimedEvent[]} events */
function addEvents(events) {
  eventTimeline.addEvents(readClock(), events);
  sendOverdueEvents();
}

function sendStatus() {
  const status = source?.getStatus();
  if (!status) return;
  sendOverdueEvents(status.state === 'ended');
  reportedState = status.state;
  postMessage({ type: 'status', status, byteCount, sentAt: readClock() });
}

function sendPendingPicture() {
  const pendingPicture = pendingPictures.shift();
  if (!pendingPicture) return;
  const { picture, events, header: { epoch, sequence, kind, display, capture_time: captureTime } } = pendingPicture;
  const sentAt = readClock();
  const capturedAt = pageClock.toServer(sentAt, captureTime);
  inFlightCount++;
  const fields = { epoch, sequence, kind, display, capturedAt, sentAt, events, seekTimestamp: pendingPicture.seekTimestamp };
  postMessage({ type: 'picture', picture, ...fields }, { transfer: [picture] });
}

function discardOlderPictures() {
  for (const { picture, events } of pendingPictures.splice(0, pendingPictures.length - 1).reverse()) {
    picture.close();
    pendingPictures[0].events.unshift(...events);
  }
}

/** Lets the page draw every frame of a burst, such as the one after a failover. */
async function waitForPage() {
  while (pendingPictures.length > 0 && !isPageBlocked) {
    isPageBlocked = await new Promise((resolve) => {
      notifyPageReady = () => resolve(false);
      setTimeout(resolve, PAGE_TIMEOUT_MS, true);
    });
  }
  discardOlderPictures();
}

/** @param {VideoFrame} picture @param {FrameHeader} header */
function presentPicture(picture, header) {
  const events = eventTimeline.takeForPicture(readClock(), picture.timestamp);
  pendingPictures.push({ picture, header, events, queuedAt: performance.now(), seekTimestamp });
  if (isPageBlocked || performance.now() > pendingPictures[0].queuedAt + PAGE_TIMEOUT_MS) discardOlderPictures();
  if (inFlightCount < MAX_PICTURES_IN_FLIGHT) sendPendingPicture();
  if (source?.getStatus().state !== reportedState) sendStatus();
}

/** @param {import('./player-types.js').AudioBlock} block */
function playAudio(block) {
  const now = readClock();
  const message = { type: 'audio', block: { ...block, playAt: pageClock.toServer(now, block.playAt) }, postedAt: pageClock.toServer(now, now) };
  postMessage(message, { transfer: block.channels.map(({ buffer }) => buffer) });
}

/** @returns {Promise<string>} */
function fetchToken() {
  const { port1, port2 } = new MessageChannel();
  postMessage({ type: 'token', sentAt: readClock() }, { transfer: [port2] });
  return new Promise((resolve, reject) => {
    port1.onmessage = ({ data }) => {
      port1.close();
      if (data.code) reject(new TuvaloError(data.code, data.message));
      else resolve(data.token);
    };
  });
}

/** @param {TuvaloError} [error] */
function finish(error) {
  while (pendingPictures.length > 0) sendPendingPicture();
  sendOverdueEvents(!error);
  sendStatus();
  postMessage({ type: 'finish', code: error?.code, message: error?.message, hasPassedLoss: source?.hasPassedLoss });
}

addEventListener('message', ({ data }) => {
  switch (data.type) {
    case 'start':
      try {
        const SourceClass = data.options.replay ? ReplaySource : LiveSource;
        source = new SourceClass(data.options, {
          fetchToken, presentPicture, addEvents, playAudio, waitForPage, finish,
          discardAudio: () => postMessage({ type: 'discardAudio' }),
          countBytes: (size) => { byteCount += size; },
        });
        setInterval(sendStatus, STATUS_INTERVAL_MS);
      } catch (error) {
        finish(toTuvaloError(error));
      }
      break;
    case 'controls':
      source?.setControls(data.controls);
      sendStatus();
      break;
    case 'seek':
      seekTimestamp = data.timestamp;
      eventTimeline = new EventTimeline();
      for (const pendingPicture of pendingPictures) pendingPicture.events = [];
      source?.seek?.(data.timestamp, data.hasPassedLoss);
      break;
    case 'ack':
      pageClock.addSample(data.sentAt, data.pageTime, readClock());
      if (data.messageType !== 'picture') break;
      inFlightCount--;
      isPageBlocked = false;
      sendPendingPicture();
      notifyPageReady();
      break;
  }
});

// The player's worker. It receives and decodes, so a busy page delays neither
// acknowledgements nor failover, and transfers the pictures to the page.

import { ClockEstimator, readClock } from './clock.js';
import { EventTimeline } from './event-timeline.js';
import { LiveSource } from './live-source.js';
import { PictureQueue } from './picture-queue.js';
import { TuvaloError, toTuvaloError } from './protocol.js';
import { ReplaySource } from './replay-source.js';

/**
 * @import {FrameHeader} from './protocol.js'
 * @import {Source} from './player-types.js'
 * @import {TimedEvent} from './timed-event.js'
 */

const STATUS_INTERVAL_MS = 250;

/** @type {Source | undefined} */
let source;
let byteCount = 0;
let reportedState = '';
/** That of the latest seek. Pictures and events carry it, so the page knows which precede that seek. */
let seekIndex = 0;
/** The page's clock has another origin, and `performance.timeOrigin` does not relate the two after a suspend. */
const pageClock = new ClockEstimator();
const pictureQueue = new PictureQueue(sendPicture);
let eventTimeline = new EventTimeline();

function sendOverdueEvents(hasEnded = false) {
  if (pictureQueue.entries.length > 0) return; // their events are earlier
  const events = eventTimeline.takeOverdue(readClock(), { isLive: source instanceof LiveSource, hasEnded });
  if (events.length > 0) postMessage({ type: 'events', events, seekIndex });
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

/** @param {{picture: VideoFrame, header: FrameHeader, events: TimedEvent[], seekIndex: number}} entry */
function sendPicture(entry) {
  const { picture, events, header: { epoch, sequence, kind, display, capture_time: captureTime } } = entry;
  const sentAt = readClock();
  const capturedAt = pageClock.toServer(sentAt, captureTime);
  const fields = { epoch, sequence, kind, display, capturedAt, sentAt, events, seekIndex: entry.seekIndex };
  postMessage({ type: 'picture', picture, ...fields }, { transfer: [picture] });
}

/** @param {VideoFrame} picture @param {FrameHeader} header @param {number} [maxWaitMs] */
function presentPicture(picture, header, maxWaitMs) {
  const events = eventTimeline.takeForPicture(readClock(), picture.timestamp, header.epoch);
  pictureQueue.addEntry({ picture, header, events, seekIndex }, maxWaitMs);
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
  pictureQueue.flush();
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
          fetchToken, presentPicture, addEvents, playAudio, finish,
          waitForPage: () => pictureQueue.waitForPage(),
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
      ({ seekIndex } = data);
      eventTimeline = new EventTimeline();
      for (const entry of pictureQueue.entries) entry.events = [];
      source?.seek?.(data.timestamp, data.hasPassedLoss);
      break;
    case 'renewToken':
      source?.renewToken().catch(() => {}); // the previous token stays until a retry succeeds
      break;
    case 'ack':
      pageClock.addSample(data.sentAt, data.pageTime, readClock());
      if (data.messageType === 'picture') pictureQueue.handleAck();
      break;
  }
});

// The player's worker. It receives and decodes, so a busy page delays neither
// acknowledgements nor failover, and transfers the pictures to the page.

import { ClockEstimator, readClock } from './clock.js';
import { LiveSource } from './live-source.js';
import { TuvaloError, toTuvaloError } from './protocol.js';
import { ReplaySource } from './replay-source.js';

/**
 * @import {FrameHeader} from './protocol.js'
 * @import {Source} from './player-types.js'
 */

const STATUS_INTERVAL_MS = 250;
/** A hardware decoder stalls when a few of its pictures are open, so a blocked page may hold only these. */
const MAX_PICTURES_IN_FLIGHT = 2;

/** @type {Source | undefined} */
let source;
let byteCount = 0;
let reportedState = '';
/** The page's clock has another origin, and `performance.timeOrigin` does not relate the two after a suspend. */
const pageClock = new ClockEstimator();
let inFlightCount = 0;
/** The newest picture that waits for the page. @type {{picture: VideoFrame, header: FrameHeader} | undefined} */
let pendingPicture;

function sendStatus() {
  const status = source?.getStatus();
  if (!status) return;
  reportedState = status.state;
  postMessage({ type: 'status', status, byteCount, sentAt: readClock() });
}

function sendPendingPicture() {
  if (!pendingPicture) return;
  const { picture, header: { epoch, sequence, kind, capture_time: captureTime } } = pendingPicture;
  const sentAt = readClock();
  const capturedAt = pageClock.toServer(sentAt, captureTime);
  pendingPicture = undefined;
  inFlightCount++;
  postMessage({ type: 'picture', picture, epoch, sequence, kind, capturedAt, sentAt }, { transfer: [picture] });
}

/** @param {VideoFrame} picture @param {FrameHeader} header */
function presentPicture(picture, header) {
  pendingPicture?.picture.close();
  pendingPicture = { picture, header };
  if (inFlightCount < MAX_PICTURES_IN_FLIGHT) sendPendingPicture();
  if (source?.getStatus().state !== reportedState) sendStatus();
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
  sendPendingPicture();
  postMessage({ type: 'finish', code: error?.code, message: error?.message });
}

addEventListener('message', ({ data }) => {
  switch (data.type) {
    case 'start':
      try {
        const SourceClass = data.options.replay ? ReplaySource : LiveSource;
        source = new SourceClass(data.options, { fetchToken, presentPicture, finish, countBytes: (size) => { byteCount += size; } });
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
      source?.seek?.(data.timestamp);
      break;
    case 'ack':
      pageClock.addSample(data.sentAt, data.pageTime, readClock());
      if (data.messageType !== 'picture') break;
      inFlightCount--;
      sendPendingPicture();
      break;
  }
});

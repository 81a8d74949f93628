// When a publication changes origin, like internal/session/publication/origins.go.

import { EMPTY_CURSOR, MAX_FRAME_AGE, MILLISECOND, SourceState, compareFrameIDs } from './protocol.js';

/**
 * @import {FrameSender} from './frame-sender.js'
 * @import {OriginLink} from './origin-link.js'
 * @import {PathTest} from './path-test.js'
 * @import {Frame} from './protocol.js'
 * @import {StallDetector} from './stall.js'
 *
 * @typedef {{link: OriginLink, sender: FrameSender, epoch: number, probeTime: number}} ActiveOrigin
 */

/** The silence of the active origin at which the standbys are probed. */
export const ACTIVE_SILENCE_TIMEOUT = 300 * MILLISECOND;
/** The silence after which a standby, which speaks every 500 ms, is not worth moving to. */
const STANDBY_SILENCE_TIMEOUT = 500 * MILLISECOND + ACTIVE_SILENCE_TIMEOUT;
/** How long the first frames wait for a preferred origin that is still connecting. */
const PREFERENCE_TIMEOUT = 300 * MILLISECOND;
/** How long the roots may lack a frame that the active origin holds. */
const MAX_SOURCE_LAG = 200 * MILLISECOND;
/** Replaces it unless they got the previous frame from that origin just before. */
const MAX_INITIAL_SOURCE_LAG = 700 * MILLISECOND;
/** Bounds the handshakes on a link that loses or reorders packets of every connection. */
const MIN_STANDBY_AGE = 3000 * MILLISECOND;

/**
 * Returns the origin to move to, if any.
 * @param {number} now @param {OriginLink[]} links @param {PathTest} pathTest @param {ActiveOrigin} [active]
 */
export function chooseOrigin(now, links, pathTest, active) {
  for (const link of links) {
    if (link.connected && !link.accepted && !link.lastError && now < link.dialAt + PREFERENCE_TIMEOUT) return undefined;
    // An origin that was left must speak again before it can be chosen.
    const isReporting = link.lastReceivedAt >= link.leftAt && now < link.lastReceivedAt + STANDBY_SILENCE_TIMEOUT;
    if (link !== active?.link && link.accepted && isReporting && (!active || isBetterThanActive(now, link, active))) return link;
  }
  return active && pathTest.testPath(now, links, active);
}

/** @param {number} now @param {OriginLink} standby @param {ActiveOrigin} active */
function isBetterThanActive(now, standby, active) {
  // The probe passed through the encoder's own link, so that link is not the cause of the silence.
  if (standby.answeredAt >= active.probeTime) return true;
  if (standby.state === SourceState.DRAINING) return false;
  if (active.link.state === SourceState.DRAINING || exceedsSourceLag(now, standby, active)) return true;
  const savesFaster = active.link.status.saving_slow && !standby.status.saving_slow && !standby.wasSlow;
  const isOptional = savesFaster || (active.link.status.move_requested && hasCapacity(standby));
  return canTakeOver(now, standby, active.link) &&
    (active.link.state === SourceState.STARVED || (isOptional && now >= standby.penalizedUntil));
}

/**
 * Returns whether `standby` can save and deliver. Saving matters less than live delivery, so the frames stay
 * with the only origin that relays reach.
 * @param {number} now @param {OriginLink} standby @param {OriginLink} active
 */
export function canTakeOver(now, standby, active) {
  return standby.accepted && standby.state === SourceState.HEALTHY && now >= standby.recoveredAt &&
    (standby.status.has_roots || !active.status.has_roots);
}

/** Returns whether a standby should take a match that still works on the active origin. @param {OriginLink} standby */
function hasCapacity({ accepted, status }) {
  return accepted && !status.busy && !status.saving_slow;
}

/** Returns whether `active` requests a move, and no standby has capacity. @param {OriginLink[]} links @param {OriginLink} active */
export function needsOriginWithCapacity(links, active) {
  return Boolean(active.status.move_requested) && !links.some((link) => link !== active && hasCapacity(link));
}

/**
 * Returns whether `link` is a standby that has failed twice in a row or is silent. A refusal is an answer.
 * @param {number} now @param {OriginLink} link @param {OriginLink | undefined} active @param {StallDetector} localStall
 */
export function isUnreachable(now, link, active, localStall) {
  const isSilent = link.connected && now >= localStall.extendDeadline(link.lastReceivedAt + STANDBY_SILENCE_TIMEOUT);
  if (!link.lastError) return link !== active && link.accepted && isSilent;
  return !link.wasRefused && (isSilent || link.failureCount > 1);
}

/** @param {number} now @param {OriginLink} standby @param {ActiveOrigin} active */
function exceedsSourceLag(now, { status, statusAt, successorStatus }, { link, sender, epoch }) {
  const position = status.roots_newest ?? EMPTY_CURSOR;
  const hasFailedToo = successorStatus.roots_starved && compareFrameIDs(successorStatus.roots_newest ?? EMPTY_CURSOR, position) === 0;
  if (!status.roots_starved || (hasFailedToo && link.status.has_roots)) return false;
  const index = sender.timelyFrames.findIndex(({ sequence }) => compareFrameIDs(position, { epoch, sequence }) < 0);
  if (index < 0) return false;
  const { receivedAt } = sender.timelyFrames[index];
  if (index > 0 && position.sequence > sender.inheritedThrough) return now >= receivedAt + MAX_SOURCE_LAG;
  return now >= Math.max(receivedAt, statusAt) + MAX_INITIAL_SOURCE_LAG;
}

/**
 * Lets each origin be tried once until saving catches up.
 * @param {number} now @param {OriginLink[]} links @param {OriginLink} active @param {Frame} [oldestUnsaved]
 */
export function updateSlowOrigins(now, links, active, oldestUnsaved) {
  if (active.status.saving_slow) {
    active.wasSlow = true;
  } else if (!oldestUnsaved || now - oldestUnsaved.capture_time < MAX_FRAME_AGE) {
    for (const link of links) link.wasSlow = false;
  }
}

/**
 * Dials a standby again once it has lost a packet, unless it may be needed before the new connection is open.
 * @param {number} now @param {OriginLink[]} links @param {OriginLink} active
 */
export function replaceLossyStandbys(now, links, active) {
  if (now >= active.lastReceivedAt + ACTIVE_SILENCE_TIMEOUT) return;
  for (const link of links) {
    if (link !== active && link.status.packet_lost && now >= link.dialAt + MIN_STANDBY_AGE) {
      const { successorStatus } = link; // the origin has not changed, so it still counts as tried
      link.closeConnection();
      link.openConnection(now);
      link.successorStatus = successorStatus;
    }
  }
}

import { canTakeOver, isUnreachable } from './origin-choice.js';
import { MILLISECOND, SECOND } from './protocol.js';

/**
 * @import {ActiveOrigin} from './origin-choice.js'
 * @import {OriginLink} from './origin-link.js'
 * @import {ResendBuffer} from './resend-buffer.js'
 * @import {StallDetector} from './stall.js'
 */

/** With a round trip, the time without a receipt for a live frame that starts a test. */
const MIN_BACKLOG_AGE = 300 * MILLISECOND;
/** Follows an activation or a slow uplink. TCP has yet to gain its rate, so a backlog proves nothing. */
const SETTLING_PERIOD = 3 * SECOND;
/** It ends early if the path has delivered less than this share of the stream, after MIN_BACKLOG_AGE and SLOW_START_ROUND_TRIPS. */
const BLOCKED_RATE_PERCENT = 20;
const SLOW_START_ROUND_TRIPS = 4;
/** The active path is slow if it delivers less than this share of the stream during MIN_TEST_DURATION. */
const SLOW_RATE_PERCENT = 90;
const MIN_TEST_DURATION = 200 * MILLISECOND;
/** The padding is this much of the stream, and fits TCP's initial window. */
const PROBE_DURATION = 30 * MILLISECOND;
const MAX_PADDING_SIZE = 12_000;
/** A Pong may be late by PROBE_DURATION, and by the round trip over this for TCP's pacing. */
const PACING_DIVISOR = 16;
const RETEST_INTERVAL = 300 * MILLISECOND;
/** How long only a failure returns the publication to an origin whose path was slow. */
const SLOW_PATH_PENALTY = 10 * SECOND;

/** Tells a slow path to the active origin from a slow uplink, like internal/session/publication/pathtest.go. */
export class PathTest {
  #buffer;
  #localStall;
  /** Undefined between two tests. @type {OriginLink | undefined} */
  #standby;
  #dueAt = 0;
  /** SETTLING_PERIOD after the latest late Pong, which is that of #lateStandby. */
  #slowUplinkUntil = 0;
  /** @type {OriginLink | undefined} */
  #lateStandby;
  #startedAt = 0;
  #startByteCount = 0;
  #pingedAt = 0;
  #hasPadding = false;
  #hasPong = false;

  /** @param {ResendBuffer} buffer @param {StallDetector} localStall */
  constructor(buffer, localStall) {
    this.#buffer = buffer;
    this.#localStall = localStall;
  }

  /** Returns the standby to move to, if any. @param {number} now @param {OriginLink[]} links @param {ActiveOrigin} active */
  testPath(now, links, active) {
    const { link, sender } = active;
    const standby = this.#standby;
    if (sender.getBacklogAge(now) < MIN_BACKLOG_AGE || this.#isPathSettling(now, active) || standby?.accepted === false) {
      this.#standby = undefined;
    } else if (!standby) {
      this.#startTest(now, links, link);
    } else if (!this.#hasPong && now > this.#getPongDeadline(standby)) {
      this.#slowUplinkUntil = now + SETTLING_PERIOD;
      this.#lateStandby = standby;
      this.#endTest(now);
    } else if (standby.answeredAt >= this.#pingedAt) {
      return this.#continueTest(now, standby, link);
    }
    return undefined;
  }

  /** @param {number} now @param {OriginLink[]} links @param {OriginLink} active */
  #startTest(now, links, active) {
    const standby = links.find((link) => link !== active && link.takesPadding && now >= link.penalizedUntil &&
      canTakeOver(now, link, active) && !isUnreachable(now, link, active, this.#localStall));
    if (!standby || now < this.#dueAt) return;
    this.#standby = standby;
    this.#startedAt = now;
    this.#startByteCount = active.receipt.byte_count;
    this.#hasPadding = false;
    this.#sendPing(now, standby);
  }

  /** Follows a prompt Pong. @param {number} now @param {OriginLink} standby @param {OriginLink} active */
  #continueTest(now, standby, active) {
    if (now < this.#startedAt + MIN_TEST_DURATION || now <= standby.pingedAt) { // two Pings need two times
      this.#hasPong = true;
    } else if (this.#isUplinkSlow(now, active) || !canTakeOver(now, standby, active) ||
      !this.#isDeliveryBelow(now, active, SLOW_RATE_PERCENT, this.#startedAt, this.#startByteCount)) {
      this.#endTest(now);
    } else if (!this.#hasPadding) {
      const size = Math.min(Math.floor(this.#buffer.getByteRate(now) * PROBE_DURATION / SECOND), MAX_PADDING_SIZE);
      standby.send({ type: 'Padding', filler: ' '.repeat(size) });
      this.#hasPadding = true;
      this.#sendPing(now, standby);
    } else {
      active.penalizedUntil = now + SLOW_PATH_PENALTY;
      return standby;
    }
    return undefined;
  }

  /** @param {number} now @param {OriginLink} standby */
  #sendPing(now, standby) {
    this.#pingedAt = now;
    this.#hasPong = false;
    standby.sendPing(now);
  }

  /** @param {OriginLink} standby */
  #getPongDeadline({ clock }) {
    return this.#pingedAt + clock.minRTT + clock.minRTT / PACING_DIVISOR + PROBE_DURATION;
  }

  /** @param {number} now */
  #endTest(now) {
    this.#standby = undefined;
    this.#dueAt = now + RETEST_INTERVAL;
  }

  /** A failed standby says nothing about the uplink. @param {number} now @param {OriginLink} active */
  #isUplinkSlow(now, active) {
    return now < this.#slowUplinkUntil && this.#lateStandby && !isUnreachable(now, this.#lateStandby, active, this.#localStall);
  }

  /** @param {number} now @param {ActiveOrigin} active */
  #isPathSettling(now, { link, sender: { activatedAt, startByteCount } }) {
    return now < activatedAt + SETTLING_PERIOD && (now < activatedAt + MIN_BACKLOG_AGE + SLOW_START_ROUND_TRIPS * link.clock.minRTT ||
      !this.#isDeliveryBelow(now, link, BLOCKED_RATE_PERCENT, activatedAt, startByteCount));
  }

  /**
   * Returns whether `active` has acknowledged less than `percent` of the stream since `startedAt`, when its receipt had `startByteCount`.
   * @param {number} now @param {OriginLink} active @param {number} percent @param {number} startedAt @param {number} startByteCount
   */
  #isDeliveryBelow(now, active, percent, startedAt, startByteCount) {
    const streamBytes = Math.floor(this.#buffer.getByteRate(now) * (now - startedAt) / SECOND);
    return 100 * (active.receipt.byte_count - startByteCount) < percent * streamBytes;
  }
}

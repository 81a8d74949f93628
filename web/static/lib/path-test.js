import { canTakeOver } from './origin-choice.js';
import { MILLISECOND, SECOND } from './protocol.js';

/**
 * @import {ActiveOrigin} from './origin-choice.js'
 * @import {OriginLink} from './origin-link.js'
 * @import {ResendBuffer} from './resend-buffer.js'
 */

/** With a round trip, the time without a receipt for a live frame that starts a test. */
const MIN_BACKLOG_AGE = 300 * MILLISECOND;
/** Follows an activation or a slow uplink. TCP has yet to gain its rate, so a backlog proves nothing. */
const SETTLING_PERIOD = 3 * SECOND;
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
  /** Undefined between two tests. @type {OriginLink | undefined} */
  #standby;
  #dueAt = 0;
  /** SETTLING_PERIOD after the latest late Pong. */
  #slowUplinkUntil = 0;
  #startedAt = 0;
  #startByteCount = 0;
  #pingedAt = 0;
  #hasPadding = false;
  #hasPong = false;

  /** @param {ResendBuffer} buffer */
  constructor(buffer) {
    this.#buffer = buffer;
  }

  /** Returns the standby to move to, if any. @param {number} now @param {OriginLink[]} links @param {ActiveOrigin} active */
  testPath(now, links, { link, sender }) {
    const standby = this.#standby;
    if (sender.getBacklogAge(now) < MIN_BACKLOG_AGE || now < sender.activatedAt + SETTLING_PERIOD || standby?.accepted === false) {
      this.#standby = undefined;
    } else if (!standby) {
      this.#startTest(now, links, link);
    } else if (!this.#hasPong && now > this.#getPongDeadline(standby)) {
      this.#slowUplinkUntil = now + SETTLING_PERIOD;
      this.#endTest(now);
    } else if (standby.answeredAt >= this.#pingedAt) {
      return this.#continueTest(now, standby, link);
    }
    return undefined;
  }

  /** @param {number} now @param {OriginLink[]} links @param {OriginLink} active */
  #startTest(now, links, active) {
    const standby = links.find((link) => link !== active && link.takesPadding && now >= link.penalizedUntil && canTakeOver(now, link, active));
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
    } else if (now < this.#slowUplinkUntil || !canTakeOver(now, standby, active) || !this.#isPathSlow(now, active)) {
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

  /** @param {number} now @param {OriginLink} active */
  #isPathSlow(now, active) {
    const streamBytes = Math.floor(this.#buffer.getByteRate(now) * (now - this.#startedAt) / SECOND);
    return 100 * (active.receipt.byte_count - this.#startByteCount) < SLOW_RATE_PERCENT * streamBytes;
  }
}

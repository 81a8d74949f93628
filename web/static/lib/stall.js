import { HEARTBEAT_INTERVAL } from './protocol.js';

/** The time that a resumed thread gets to read the input that waited for it. A later timer reveals a stall. */
const GRACE_PERIOD = HEARTBEAT_INTERVAL;
/** Lets a thread whose timers are always late, as in a hidden tab, still detect a dead peer. */
const MAX_CONSECUTIVE_COUNT = 3;

/** Detects that this thread did not run, like internal/node/stall. */
export class StallDetector {
  #graceEnd = 0;
  #resumedAt = 0;
  #consecutiveCount = 0;

  /** Must precede the timeout checks. @param {number} now @param {number} dueAt when the call was due at the latest */
  observe(now, dueAt) {
    const expectedAt = Math.max(dueAt, this.#resumedAt);
    if (now - expectedAt <= GRACE_PERIOD) return;
    if (expectedAt > this.#resumedAt + GRACE_PERIOD) this.#consecutiveCount = 0;
    this.#resumedAt = now;
    if (this.#consecutiveCount >= MAX_CONSECUTIVE_COUNT) return;
    this.#graceEnd = now + GRACE_PERIOD;
    this.#consecutiveCount++;
  }

  /** Returns `deadline`, or the end of the latest grace period if that is later. @param {number} deadline */
  extendDeadline(deadline) {
    return Math.max(deadline, this.#graceEnd);
  }
}

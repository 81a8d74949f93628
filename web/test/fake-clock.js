import { setImmediate } from 'node:timers/promises';

const STEP_MS = 10;
/** More turns of the event loop than a mocked request takes. */
const SETTLE_TURN_COUNT = 50;

/** Replaces the timers and clocks for the test `t`, and returns the functions that advance them. */
export function installFakeClock(t) {
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  // Node.js 20 gives a timer without a delay the time NaN, which misorders its queue. It also clears a timer by
  // its position, so one that an earlier test has left behind would remove another from this test's queue.
  const { setTimeout: startTimer, clearTimeout: clearTimer } = globalThis;
  const timers = new WeakSet();
  globalThis.setTimeout = (callback, delayMs = 0, ...values) => {
    const timer = startTimer(callback, delayMs, ...values);
    timers.add(timer);
    return timer;
  };
  globalThis.clearTimeout = (timer) => timers.has(timer) && clearTimer(timer);
  t.mock.method(performance, 'now', () => Date.now());
  // A request that is in progress would otherwise go on to start real timers, which keep the process alive.
  t.after(async () => {
    for (let turnCount = 0; turnCount < SETTLE_TURN_COUNT; turnCount++) await setImmediate();
  });
  const advanceTime = async (durationMs) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      await setImmediate();
      t.mock.timers.tick(STEP_MS);
    }
  };
  const waitUntil = async (isDone, timeoutMs = 60_000) => {
    for (const deadline = Date.now() + timeoutMs; !isDone(); await advanceTime(STEP_MS)) {
      if (Date.now() >= deadline) throw new Error(`${isDone} is false after ${timeoutMs} simulated ms`);
    }
  };
  return { advanceTime, waitUntil };
}

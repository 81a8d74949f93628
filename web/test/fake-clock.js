import { setImmediate } from 'node:timers/promises';

const STEP_MS = 10;

/** Replaces the timers and clocks for the test `t`, and returns the functions that advance them. */
export function installFakeClock(t) {
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(performance, 'now', () => Date.now());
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

import { TuvaloError } from './protocol.js';
import { createWorker, createWorkerError } from './support.js';

/**
 * Calls `callback` `frameRate` times a second, also in a hidden tab, where requestAnimationFrame
 * stops. Calls that a busy page misses are dropped. Resolves to a function that stops the timer.
 * @param {(timeMs: number) => void} callback
 * @returns {Promise<() => void>}
 */
export function startFrameTimer(callback, frameRate = 30) {
  return new Promise((resolve, reject) => {
    if (!(frameRate >= 1 && frameRate <= 240)) throw new TuvaloError('bad_request', `frameRate ${frameRate} must be between 1 and 240`);
    const worker = createWorker('timer');
    let dueAtMs = performance.now();
    worker.onerror = ({ message }) => reject(createWorkerError(message));
    worker.onmessage = () => {
      resolve(() => worker.terminate());
      const nowMs = performance.now();
      dueAtMs = Math.max(dueAtMs + 1000 / frameRate, nowMs);
      worker.postMessage(dueAtMs - nowMs);
      callback(nowMs);
    };
    worker.postMessage(0);
  });
}

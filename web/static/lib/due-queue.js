import { readClock } from './clock.js';
import { MILLISECOND } from './protocol.js';

/** Runs tasks in the order of their addition, and none before its time. A task's time may change while it waits. */
export class DueQueue {
  /** @type {{getDueTime: () => number, runTask: () => void}[]} */
  #entries = [];
  #timer = 0;

  get size() {
    return this.#entries.length;
  }

  /** Runs a task at once if it is due and none waits. @param {() => number} getDueTime @param {() => void} runTask */
  addTask(getDueTime, runTask) {
    if (this.#entries.push({ getDueTime, runTask }) === 1) this.runDueTasks();
  }

  /** Resolves after the tasks that wait now. @returns {Promise<void>} */
  waitUntilDrained() {
    return new Promise((resolve) => { this.addTask(() => -Infinity, resolve); });
  }

  /** Runs all tasks now. */
  flush() {
    for (const { runTask } of this.#entries.splice(0)) runTask();
  }

  /** The owner must call this when the first task's time may have become earlier. */
  runDueTasks() {
    while (this.#entries[0]?.getDueTime() <= readClock()) this.#entries.shift()?.runTask();
    clearTimeout(this.#timer);
    const waitTime = (this.#entries[0]?.getDueTime() ?? Infinity) - readClock();
    if (waitTime < Infinity) this.#timer = setTimeout(() => this.runDueTasks(), Math.ceil(waitTime / MILLISECOND));
  }
}

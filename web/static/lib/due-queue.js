import { readClock } from './clock.js';
import { MILLISECOND } from './protocol.js';

/** Runs tasks in the order of their addition, and none before its time. */
export class DueQueue {
  /** @type {{dueAt: number, runTask: () => void}[]} */
  #entries = [];
  #timer = 0;

  /** Runs a task at once if it is due and none waits. @param {number} dueAt @param {() => void} runTask */
  addTask(dueAt, runTask) {
    if (this.#entries.push({ dueAt, runTask }) === 1) this.#runDueTasks();
  }

  /** Resolves after the tasks that wait now. @returns {Promise<void>} */
  waitUntilDrained() {
    return new Promise((resolve) => { this.addTask(-Infinity, resolve); });
  }

  /** Runs all tasks now. */
  flush() {
    for (const { runTask } of this.#entries.splice(0)) runTask();
  }

  #runDueTasks() {
    clearTimeout(this.#timer);
    while (this.#entries[0]?.dueAt <= readClock()) this.#entries.shift()?.runTask();
    if (this.#entries.length === 0) return;
    this.#timer = setTimeout(() => this.#runDueTasks(), Math.ceil((this.#entries[0].dueAt - readClock()) / MILLISECOND));
  }
}

/** The highest of the values in a window of time. */
export class SlidingMaximum {
  /** Ascending in time, and descending in value. @type {{time: number, value: number}[]} */
  #entries = [];

  /** -Infinity before the first value. */
  get value() {
    return this.#entries[0]?.value ?? -Infinity;
  }

  /** Adds `value`, and forgets those that are older than `windowDuration`. @param {number} now @param {number} value @param {number} windowDuration */
  addValue(now, value, windowDuration) {
    this.#entries = this.#entries.filter((entry) => entry.value > value && entry.time > now - windowDuration);
    this.#entries.push({ time: now, value });
  }
}

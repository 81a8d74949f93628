/** How often a link with a backlog delivers. */
const SERVICE_INTERVAL_MS = 5;

/** A simulated bottleneck that delays socket events, in order, by their size. */
export class SimulatedLink {
  /** The rate in kbit/s, or 0 for no limit. It may change at any time. */
  rateKbps = 0;

  /** @type {{remainingBits: number, callback: () => void, isOpen: () => boolean}[]} */
  #queue = [];

  /**
   * @param {number} size in bytes @param {() => void} callback
   * @param {() => boolean} isOpen Once this is false, the event is discarded and takes no time, like the unsent bytes of a closed socket.
   */
  deliver(size, callback, isOpen) {
    if (this.rateKbps === 0 && this.#queue.length === 0) callback();
    else if (this.#queue.push({ remainingBits: size * 8, callback, isOpen }) === 1) this.#scheduleService(performance.now());
  }

  /** @param {number} servedAt */
  #scheduleService(servedAt) {
    setTimeout(() => {
      const now = performance.now();
      this.#queue = this.#queue.filter(({ isOpen }) => isOpen());
      let budgetBits = this.rateKbps === 0 ? Infinity : (now - servedAt) * this.rateKbps;
      while (this.#queue.length > 0 && this.#queue[0].remainingBits <= budgetBits) {
        budgetBits -= this.#queue[0].remainingBits;
        this.#queue.shift()?.callback();
      }
      if (this.#queue.length === 0) return;
      this.#queue[0].remainingBits -= budgetBits;
      this.#scheduleService(now);
    }, SERVICE_INTERVAL_MS);
  }
}

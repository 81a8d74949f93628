/** A hardware decoder stalls when a few of its pictures are open, so a blocked page may hold only these. */
const MAX_IN_FLIGHT_COUNT = 2;
/** A page that takes no picture for this long no longer delays acknowledgements, because a relay would take that for a slow link. */
const PAGE_TIMEOUT_MS = 200;

/**
 * The pictures on their way from the worker to the page. Once one has waited too long, the page is blocked. It then
 * gets only the newest picture, with the events of all others, and decoding continues.
 * @template {{picture: VideoFrame, events: unknown[]}} Entry
 */
export class PictureQueue {
  /** The pictures that wait for the page. @type {Entry[]} */
  entries = [];

  #sendEntry;
  #inFlightCount = 0;
  #isPageBlocked = false;
  #isPageSilent = false;
  #notifyPageReady = () => {};

  /** @param {(entry: Entry) => void} sendEntry */
  constructor(sendEntry) {
    this.#sendEntry = sendEntry;
  }

  /** @param {Entry} entry @param {number} maxWaitMs */
  addEntry(entry, maxWaitMs = PAGE_TIMEOUT_MS) {
    this.entries.push(entry);
    if (this.#isPageBlocked) this.#discardOlderEntries();
    if (this.#inFlightCount < MAX_IN_FLIGHT_COUNT) {
      this.#sendNextEntry();
      return;
    }
    setTimeout(() => {
      if (!this.entries.includes(entry)) return;
      this.#isPageBlocked = true;
      this.#discardOlderEntries();
    }, maxWaitMs);
  }

  /** Records that the page has taken a picture. */
  handleAck() {
    this.#inFlightCount--;
    this.#isPageBlocked = this.#isPageSilent = false;
    this.#sendNextEntry();
    this.#notifyPageReady();
  }

  /** Resolves when no picture waits, or the page has stopped taking them. A slow page thus gets fewer frames from its relay. */
  async waitForPage() {
    while (this.entries.length > 0 && !this.#isPageSilent) {
      this.#isPageSilent = await new Promise((resolve) => {
        this.#notifyPageReady = () => resolve(false);
        setTimeout(resolve, PAGE_TIMEOUT_MS, true);
      });
    }
  }

  /** Sends all pictures now. */
  flush() {
    while (this.entries.length > 0) this.#sendNextEntry();
  }

  #sendNextEntry() {
    const entry = this.entries.shift();
    if (!entry) return;
    this.#inFlightCount++;
    this.#sendEntry(entry);
  }

  #discardOlderEntries() {
    for (const { picture, events } of this.entries.splice(0, this.entries.length - 1).reverse()) {
      picture.close();
      this.entries[0].events.unshift(...events);
    }
  }
}

import { MAX_FRAME_AGE, compareFrameIDs } from './protocol.js';

/** @import {TimedEvent} from './timed-event.js' */

/** Bounds the waiting events, and the keys of all epochs. It exceeds the events of a replay's longest segment. */
const MAX_ENTRY_COUNT = 1024;

/** Holds a player's timed events until their pictures are presented. A seek needs a new one. */
export class EventTimeline {
  /** @type {{event: TimedEvent, addedAt: number}[]} */
  #waiting = [];
  /** The latest event of each key, so that repeats are dropped. @type {Map<string, TimedEvent>} */
  #latest = new Map();
  /** The presentation time of the latest picture, and when it was presented. */
  #position = -Infinity;
  #presentedAt = -Infinity;

  /** @param {number} now @param {TimedEvent[]} events In the order of their frames. */
  addEvents(now, events) {
    for (const event of events) {
      const latest = this.#latest.get(event.key);
      if (latest && compareFrameIDs(event, latest) <= 0) continue;
      if (this.#latest.size === MAX_ENTRY_COUNT) this.#latest.clear();
      this.#latest.set(event.key, event);
      if (this.#waiting.push({ event, addedAt: now }) > MAX_ENTRY_COUNT) this.#waiting.shift();
    }
  }

  /** Returns the events of a picture. The first picture gets only the latest of each key. @param {number} now @param {number} timestamp */
  takeForPicture(now, timestamp) {
    const isFirst = this.#position === -Infinity;
    this.#position = timestamp;
    this.#presentedAt = now;
    const events = this.#takeWhile(({ event }) => event.time <= timestamp);
    return isFirst ? events.filter(({ key }, index) => !events.slice(index + 1).some((later) => later.key === key)) : events;
  }

  /**
   * Returns the events that no picture will bring: those that came after their picture, all at the end, and
   * in a live match those that have waited for MAX_FRAME_AGE without any picture.
   * @param {number} now @param {{isLive: boolean, hasEnded: boolean}} playback
   */
  takeOverdue(now, { isLive, hasEnded }) {
    return this.#takeWhile(({ event, addedAt }) => (
      hasEnded || event.time <= this.#position || (isLive && now - Math.max(addedAt, this.#presentedAt) > MAX_FRAME_AGE)));
  }

  /** @param {(entry: {event: TimedEvent, addedAt: number}) => boolean} isDue */
  #takeWhile(isDue) {
    const count = this.#waiting.findIndex((entry) => !isDue(entry));
    return this.#waiting.splice(0, count < 0 ? Infinity : count).map(({ event }) => event);
  }
}

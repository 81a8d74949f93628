import { MAX_FRAME_AGE, compareFrameIDs } from './protocol.js';

/** @import {TimedEvent} from './timed-event.js' */

/** Bounds the waiting events, and the keys of all epochs. It covers an hour without a picture at the highest rate of events. */
const MAX_ENTRY_COUNT = 40_000;

/** Holds a player's timed events until their pictures are presented. A seek needs a new one. */
export class EventTimeline {
  /** @type {{event: TimedEvent, addedAt: number}[]} */
  #waiting = [];
  /** The latest event of each key, so that repeats are dropped. @type {Map<string, TimedEvent>} */
  #latest = new Map();
  /** The presentation time of the latest picture, and when it was presented. */
  #position = -Infinity;
  #presentedAt = -Infinity;
  #epoch = 0;

  /** @param {number} now @param {TimedEvent[]} events In the order of their frames. */
  addEvents(now, events) {
    for (const event of events) {
      const latest = this.#latest.get(event.key);
      if (latest && compareFrameIDs(event, latest) <= 0) continue;
      if (this.#latest.size === MAX_ENTRY_COUNT) this.#latest.clear();
      this.#latest.set(event.key, event);
      if (this.#waiting.push({ event, addedAt: now }) > MAX_ENTRY_COUNT) this.#dropReplacedEvent();
    }
  }

  /** Drops the oldest event that a later one of its key replaces, so that the final state is kept. */
  #dropReplacedEvent() {
    const index = this.#waiting.findIndex(({ event }) => this.#latest.get(event.key) !== event);
    this.#waiting.splice(Math.max(index, 0), 1);
  }

  /**
   * Returns the events of a picture. The first picture gets only the latest of each key.
   * @param {number} now @param {number} timestamp @param {number} epoch
   */
  takeForPicture(now, timestamp, epoch = 0) {
    const isFirst = this.#position === -Infinity;
    this.#position = timestamp;
    this.#epoch = epoch;
    this.#presentedAt = now;
    const events = this.#takeWhile(({ event }) => this.#isDue(event));
    if (!isFirst) return events;
    const latestByKey = new Map(events.map((event) => [event.key, event]));
    return events.filter((event) => latestByKey.get(event.key) === event);
  }

  /**
   * Returns the events that no picture will bring: those that came after their picture, all at the end, and
   * in a live match those that have waited for MAX_FRAME_AGE without any picture.
   * @param {number} now @param {{isLive: boolean, hasEnded: boolean}} playback
   */
  takeOverdue(now, { isLive, hasEnded }) {
    return this.#takeWhile(({ event, addedAt }) => (
      hasEnded || this.#isDue(event) || (isLive && now - Math.max(addedAt, this.#presentedAt) > MAX_FRAME_AGE)));
  }

  /** An epoch starts after the last picture of the one before, which can precede the times of its events. @param {TimedEvent} event */
  #isDue(event) {
    return event.epoch < this.#epoch || event.time <= this.#position;
  }

  /** @param {(entry: {event: TimedEvent, addedAt: number}) => boolean} isDue */
  #takeWhile(isDue) {
    const count = this.#waiting.findIndex((entry) => !isDue(entry));
    return this.#waiting.splice(0, count < 0 ? Infinity : count).map(({ event }) => event);
  }
}

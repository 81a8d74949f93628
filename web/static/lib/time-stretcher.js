// Changes the speed of sound and keeps its pitch, by waveform-similarity overlap-add (WSOLA).

import { MILLISECOND, SECOND } from './protocol.js';

/** @import {AudioBlock} from './player-types.js' */

const HOP_SECONDS = 0.02;
/** Half the period of a low voice, so that the search covers a whole one. */
const SEARCH_SECONDS = 0.007;
/** The search compares every fourth sample, at every second offset. */
const SAMPLE_STRIDE = 4;
const OFFSET_STRIDE = 2;
/** A block that is further than this from the end of the previous one starts new sound. */
const MAX_TIMING_ERROR = 25 * MILLISECOND;
/** The output lags the input by up to this. */
export const STRETCH_LEAD_TIME = (HOP_SECONDS + SEARCH_SECONDS) * SECOND;

/** Its rate may change with every block. At rate 1 it outputs the samples unchanged. */
export class TimeStretcher {
  /** The input that may still be needed. Every index below counts from its start. @type {AudioBlock['channels']} */
  #input = [];
  /** Where the previous hop's waveform continues. */
  #continuationIndex = 0;
  #inputEndTime = -Infinity;
  #outputEndTime = 0;

  /**
   * Returns the contiguous blocks that `block` completes. Its `playAt` is that of its first sample.
   * @param {AudioBlock} block @param {number} rate @returns {AudioBlock[]}
   */
  stretchBlock({ channels, sampleRate, playAt }, rate) {
    if (Math.abs(playAt - this.#inputEndTime) > MAX_TIMING_ERROR) [this.#input, this.#continuationIndex, this.#outputEndTime] = [[], 0, playAt];
    this.#inputEndTime = playAt + channels[0].length * SECOND / sampleRate / rate;
    const blockIndex = this.#appendInput(channels);
    const [hopLength, searchLength] = [HOP_SECONDS, SEARCH_SECONDS].map((seconds) => Math.round(seconds * sampleRate));
    const blocks = [];
    for (;;) {
      // The hop would start here without a search.
      const nominalIndex = Math.max(Math.round(blockIndex + (this.#outputEndTime - playAt) * rate * sampleRate / SECOND), 0);
      const needsSplice = Math.abs(nominalIndex - this.#continuationIndex) > searchLength;
      if (Math.max(needsSplice ? nominalIndex + searchLength : 0, this.#continuationIndex) + hopLength > this.#input[0].length) {
        this.#discardInput(Math.min(nominalIndex - searchLength, this.#continuationIndex));
        return blocks;
      }
      const startIndex = needsSplice ? this.#findSimilarIndex(nominalIndex, hopLength, searchLength) : this.#continuationIndex;
      blocks.push({ channels: this.#crossfadeHop(startIndex, hopLength), sampleRate, playAt: this.#outputEndTime });
      this.#continuationIndex = startIndex + hopLength;
      this.#outputEndTime += hopLength * SECOND / sampleRate;
    }
  }

  /** Fades from the continuation to the samples at `startIndex`. @param {number} startIndex @param {number} hopLength */
  #crossfadeHop(startIndex, hopLength) {
    return this.#input.map((samples) => samples.slice(startIndex, startIndex + hopLength).map((sample, index) => {
      const previous = samples[this.#continuationIndex + index];
      return previous + (sample - previous) * index / hopLength;
    }));
  }

  /** @param {number} length */
  #discardInput(length) {
    if (length <= 0) return;
    this.#input = this.#input.map((samples) => samples.subarray(length));
    this.#continuationIndex -= length;
  }

  /** Returns the index of the first new sample. @param {AudioBlock['channels']} channels */
  #appendInput(channels) {
    const length = this.#input[0]?.length ?? 0;
    this.#input = channels.map((samples, channel) => {
      const joined = new Float32Array(length + samples.length);
      joined.set(this.#input[channel] ?? []);
      joined.set(samples, length);
      return joined;
    });
    return length;
  }

  /**
   * Returns the start near `center` whose waveform best matches the continuation.
   * @param {number} center @param {number} hopLength @param {number} searchLength
   */
  #findSimilarIndex(center, hopLength, searchLength) {
    const [samples] = this.#input;
    let best = { index: center, similarity: 0 };
    for (let index = Math.max(center - searchLength, 0); index <= center + searchLength; index += OFFSET_STRIDE) {
      let [correlation, energy] = [0, Number.EPSILON];
      for (let offset = 0; offset < hopLength; offset += SAMPLE_STRIDE) {
        correlation += samples[index + offset] * samples[this.#continuationIndex + offset];
        energy += samples[index + offset] ** 2;
      }
      const similarity = correlation / Math.sqrt(energy);
      if (similarity > best.similarity) best = { index, similarity };
    }
    return best.index;
  }
}

// Changes the speed of sound and keeps its pitch, by waveform-similarity overlap-add (WSOLA).

import { SECOND } from './protocol.js';

/** @import {AudioBlock} from './player-types.js' */

const HOP_SECONDS = 0.02;
/** Half the period of a low voice, so that the search covers a whole one. */
const SEARCH_SECONDS = 0.007;
/** The search compares every fourth sample, at every second offset. */
const SAMPLE_STRIDE = 4;
const OFFSET_STRIDE = 2;

export class TimeStretcher {
  #rate;
  /** The input that may still be needed. Every index below counts from its start. @type {AudioBlock['channels']} */
  #input = [];
  /** Where the next hop would start without a search. */
  #nominalIndex = 0;
  /** Where the previous hop's waveform continues. */
  #continuationIndex = 0;

  /** @param {number} rate */
  constructor(rate) {
    this.#rate = rate;
  }

  /** Returns the blocks that `block` completes. Its `playAt` is that of its first sample. @param {AudioBlock} block @returns {AudioBlock[]} */
  stretchBlock(block) {
    if (this.#rate === 1) return [block];
    const { sampleRate } = block;
    const blockIndex = this.#appendInput(block.channels);
    const [hopLength, searchLength] = [HOP_SECONDS, SEARCH_SECONDS].map((seconds) => Math.round(seconds * sampleRate));
    const blocks = [];
    while (Math.max(this.#nominalIndex + searchLength + 1, this.#continuationIndex) + hopLength <= this.#input[0].length) {
      const startIndex = this.#findSimilarIndex(hopLength, searchLength);
      const channels = this.#input.map((samples) => samples.slice(startIndex, startIndex + hopLength).map((sample, index) => {
        const previous = samples[this.#continuationIndex + index];
        return previous + (sample - previous) * index / hopLength;
      }));
      blocks.push({ channels, sampleRate, playAt: block.playAt + (this.#nominalIndex - blockIndex) * SECOND / sampleRate / this.#rate });
      this.#continuationIndex = startIndex + hopLength;
      this.#nominalIndex += hopLength * this.#rate;
    }
    const usedLength = Math.max(Math.min(Math.floor(this.#nominalIndex) - searchLength, this.#continuationIndex), 0);
    this.#input = this.#input.map((samples) => samples.subarray(usedLength));
    this.#nominalIndex -= usedLength;
    this.#continuationIndex -= usedLength;
    return blocks;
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

  /** Returns the start near the nominal one whose waveform best matches the continuation. @param {number} hopLength @param {number} searchLength */
  #findSimilarIndex(hopLength, searchLength) {
    const [samples] = this.#input;
    const center = Math.round(this.#nominalIndex);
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

// Web Audio has no rule for 3, 5, 7 or 8 channels, and keeps only the first two. That would lose the center, which has the commentary.

/** @import {Channels} from './audio-clock.js' */

// The gains of a channel for the left and the right output. They are those of Web Audio's rule for 5.1.
const [LEFT, RIGHT, CENTER, LOW_FREQUENCY] = [[1, 0], [0, 1], [Math.SQRT1_2, Math.SQRT1_2], [0, 0]];
const [LEFT_SURROUND, RIGHT_SURROUND, BACK_CENTER] = [[Math.SQRT1_2, 0], [0, Math.SQRT1_2], [0.5, 0.5]];

/** Decoders output the channels in the order of WAV files. @type {Record<number, number[][]>} */
const LAYOUTS_BY_CHANNEL_COUNT = {
  3: [LEFT, RIGHT, CENTER],
  4: [LEFT, RIGHT, LEFT_SURROUND, RIGHT_SURROUND],
  5: [LEFT, RIGHT, CENTER, LEFT_SURROUND, RIGHT_SURROUND],
  6: [LEFT, RIGHT, CENTER, LOW_FREQUENCY, LEFT_SURROUND, RIGHT_SURROUND],
  7: [LEFT, RIGHT, CENTER, LOW_FREQUENCY, BACK_CENTER, LEFT_SURROUND, RIGHT_SURROUND],
  8: [LEFT, RIGHT, CENTER, LOW_FREQUENCY, LEFT_SURROUND, RIGHT_SURROUND, LEFT_SURROUND, RIGHT_SURROUND],
};
const AAC_FOUR_CHANNEL_LAYOUT = [LEFT, RIGHT, CENTER, BACK_CENTER];

/** Mixes surround sound to stereo, and returns any other sound as it is. @param {Channels} channels @param {string} [codec] @returns {Channels} */
export function downmixChannels(channels, codec) {
  const layout = channels.length === 4 && codec !== 'opus' ? AAC_FOUR_CHANNEL_LAYOUT : LAYOUTS_BY_CHANNEL_COUNT[channels.length];
  if (!layout) return channels;
  return [0, 1].map((side) => channels[0].map((_, index) => (
    layout.reduce((sum, gains, channel) => sum + gains[side] * channels[channel][index], 0))));
}

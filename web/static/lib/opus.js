/** Opus always decodes at this rate, whatever its input had. */
export const OPUS_SAMPLE_RATE = 48_000;

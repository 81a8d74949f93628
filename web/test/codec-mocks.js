// Codecs that output what they are given. Each sample of a block is its own timestamp.

globalThis.EncodedAudioChunk = globalThis.EncodedVideoChunk = class {
  constructor(fields) { Object.assign(this, fields); }
};

/** Returns a decoder class that outputs `convertChunk(chunk)`, and appends its configurations to `configs`. */
export function createDecoderClass(convertChunk, configs = []) {
  return class extends EventTarget {
    static isConfigSupported = async () => ({ supported: true });
    constructor({ output }) {
      super();
      this.decode = (chunk) => queueMicrotask(output.bind(undefined, { ...convertChunk(chunk), close() {} }));
    }

    configure(config) { configs.push(config); }
    close() {}
    async flush() {}
  };
}

export function convertAudioChunk({ timestamp }) {
  const copyTo = (samples) => samples.forEach((_, index) => { samples[index] = timestamp + index * 1e6 / 48_000; });
  return { sampleRate: 48_000, numberOfChannels: 1, numberOfFrames: 960, copyTo };
}

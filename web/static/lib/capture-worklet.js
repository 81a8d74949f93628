// The publisher's AudioWorklet. It posts its stereo input in blocks, each with the index of its first sample.

/** About 20 ms, and a multiple of the render quantum. */
const BLOCK_LENGTH = 1024;
const QUANTUM_LENGTH = 128;

/** TypeScript's libraries lack the AudioWorkletGlobalScope. @type {any} */
const scope = globalThis;

scope.registerProcessor('tuvalo-capture', class extends scope.AudioWorkletProcessor {
  #channels = [new Float32Array(BLOCK_LENGTH), new Float32Array(BLOCK_LENGTH)];
  #length = 0;
  #isOpen = true;

  constructor() {
    super();
    this.port.onmessage = () => {
      this.#isOpen = false;
      this.port.postMessage({ isClosed: true }); // it follows every earlier block
    };
  }

  /** An input without an active source has no channels. @param {Float32Array[][]} inputs */
  process([input]) {
    input.forEach((samples, channel) => this.#channels[channel].set(samples, this.#length));
    this.#length += QUANTUM_LENGTH;
    if (this.#length === BLOCK_LENGTH) {
      this.port.postMessage({ channels: this.#channels, startIndex: scope.currentFrame + QUANTUM_LENGTH - BLOCK_LENGTH });
      for (const samples of this.#channels) samples.fill(0);
      this.#length = 0;
    }
    return this.#isOpen;
  }
});

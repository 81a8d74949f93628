// Limits a worker's decoders to 10 frames per second without blocking its thread.

const DECODE_TIME_MS = 100;

self.VideoDecoder = class extends VideoDecoder {
  #queueSize = 0;
  #idleAt = 0;

  get decodeQueueSize() {
    return this.#queueSize;
  }

  decode(chunk) {
    this.#queueSize++;
    this.#idleAt = Math.max(this.#idleAt, performance.now()) + DECODE_TIME_MS;
    setTimeout(() => {
      this.#queueSize--;
      super.decode(chunk);
    }, this.#idleAt - performance.now());
  }
};

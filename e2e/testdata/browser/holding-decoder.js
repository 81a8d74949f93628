// Makes a worker's decoders hold four pictures until more frames or a flush follow, as hardware may.

const HELD_COUNT = 4;

self.VideoDecoder = class extends VideoDecoder {
  #releasePictures;

  constructor({ output, error }) {
    const held = [];
    const releasePictures = (keptCount) => {
      while (held.length > keptCount) output(held.shift());
    };
    super({ error, output: (picture) => held.push(picture) && releasePictures(HELD_COUNT) });
    this.#releasePictures = releasePictures;
  }

  async flush() {
    await super.flush();
    this.#releasePictures(0);
  }
};

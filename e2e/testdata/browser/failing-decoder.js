// Makes a worker's real decoder fail twice, by giving it an undecodable H.264 slice.

const FAILING_FRAME_NUMBERS = [10, 30];
const CORRUPT_SLICE = Uint8Array.of(0, 0, 0, 1, 0x41, 0x80, 0, 0, 3, 1);
let frameCount = 0;

self.VideoDecoder = class extends VideoDecoder {
  decode(chunk) {
    const isCorrupt = FAILING_FRAME_NUMBERS.includes(++frameCount);
    super.decode(isCorrupt ? new EncodedVideoChunk({ type: chunk.type, timestamp: chunk.timestamp, data: CORRUPT_SLICE }) : chunk);
  }
};

// A canvas whose pictures stay identifiable after lossy encoding: a binary counter
// and its complement, above noise that uses the whole bitrate.

const WIDTH = 320;
const HEIGHT = 192;
const BIT_COUNT = 16;
const CELL_SIZE = WIDTH / BIT_COUNT;

function drawPicture(context, counter) {
  for (let bit = 0; bit < BIT_COUNT; bit++) {
    for (const row of [0, 1]) {
      context.fillStyle = (counter >> bit & 1) === row ? 'black' : 'white';
      context.fillRect(bit * CELL_SIZE, row * CELL_SIZE, CELL_SIZE, CELL_SIZE);
    }
  }
  for (let index = counter * 40; index < (counter + 1) * 40; index++) {
    context.fillStyle = `hsl(${index * 47 % 360} 90% ${index * 13 % 100}%)`;
    context.fillRect(index * 101 % (WIDTH - 3), 64 + index * 59 % 127, 13, 13);
  }
}

/** Returns the counter on a canvas, or -1 if its two rows disagree. */
export function readCounter(context) {
  const [value, complement] = [0, 1].map((row) => {
    const { data } = context.getImageData(CELL_SIZE / 2, (row + 0.5) * CELL_SIZE, WIDTH, 1);
    return Array.from({ length: BIT_COUNT }, (_, bit) => (data[bit * CELL_SIZE * 4] >> 7) << bit).reduce((total, term) => total + term);
  });
  return value + complement === 2 ** BIT_COUNT - 1 ? value : -1;
}

window.publishGame = async (coordinatorURL, options) => {
  const { CanvasPublisher } = await import(`${coordinatorURL}/publisher.js`);
  const canvas = new OffscreenCanvas(WIDTH, HEIGHT);
  const publisher = new CanvasPublisher(canvas, options);
  await publisher.start();
  window.publisher = publisher;
  let counter = 1;
  setInterval(() => {
    drawPicture(canvas.getContext('2d'), counter);
    if (publisher.captureFrame()) counter++;
  }, 16);
};

const { configure } = VideoEncoder.prototype;
VideoEncoder.prototype.configure = function recordBitrate(config) {
  window.encoderBitrate = config.bitrate;
  configure.call(this, config);
};

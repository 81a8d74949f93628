const GRID_SIZE = 80;
const TRAIL_LENGTH = 40;
const COLORS = ['#34d8ae', '#8b96ff', '#ffc857', '#ff7a88'];
/** The fraction of the distance to its target that a sprite covers in each drawing. */
const STEERING_GAIN = 0.08;
/** At each beat, the next sprite flashes. */
const BEAT_INTERVAL_MS = 500;
const FLASH_RADIUS = 40;
const FLASH_DURATION_MS = 250;

/**
 * Returns a function that draws the game at a time in milliseconds. The first sprite follows the pointer.
 * @param {HTMLCanvasElement} canvas
 * @param {(index: number, pan: number) => void} playNote is called as a sprite flashes, with its position from -1 to 1.
 */
export function createGame(canvas, playNote) {
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d', { alpha: false }));
  const { width, height } = canvas;
  const trails = COLORS.map(() => [{ x: width / 2, y: height / 2 }]);
  /** @type {{x: number, y: number} | undefined} */
  let pointer;
  let beat = { number: 0, startedAtMs: 0 };
  canvas.onpointermove = ({ offsetX, offsetY }) => {
    pointer = { x: offsetX * width / canvas.clientWidth, y: offsetY * height / canvas.clientHeight };
  };
  canvas.onpointerleave = () => { pointer = undefined; };

  function drawBackground() {
    context.fillStyle = '#0e1330';
    context.fillRect(0, 0, width, height);
    context.fillStyle = '#1c2450';
    for (let x = GRID_SIZE; x < width; x += GRID_SIZE) context.fillRect(x, 0, 2, height);
    for (let y = GRID_SIZE; y < height; y += GRID_SIZE) context.fillRect(0, y, width, 2);
    Object.assign(context, { fillStyle: '#eef1f8', font: 'bold 110px monospace', textAlign: 'center', textBaseline: 'middle' });
    const now = new Date();
    context.fillText(`${now.toTimeString().slice(0, 8)}.${Math.floor(now.getMilliseconds() / 100)}`, width / 2, height / 2);
  }

  /** @param {number} index @param {number} timeMs */
  function drawSprite(index, timeMs) {
    const trail = trails[index];
    const angle = timeMs / (900 + 170 * index) + index * Math.PI / 2;
    const target = (index === 0 && pointer) || { x: width * (0.5 + 0.44 * Math.cos(angle)), y: height * (0.5 + 0.42 * Math.sin(angle * (1 + index / 3))) };
    const [head] = trail;
    trail.unshift({ x: head.x + (target.x - head.x) * STEERING_GAIN, y: head.y + (target.y - head.y) * STEERING_GAIN });
    trail.splice(TRAIL_LENGTH);
    context.fillStyle = COLORS[index];
    trail.forEach(({ x, y }, age) => {
      context.beginPath();
      context.arc(x, y, 22 * (1 - age / TRAIL_LENGTH), 0, 2 * Math.PI);
      context.fill();
    });
  }

  /** @param {number} timeMs */
  function drawFlash(timeMs) {
    const number = Math.floor(timeMs / BEAT_INTERVAL_MS);
    const index = number % trails.length;
    const [{ x, y }] = trails[index];
    if (number !== beat.number) {
      beat = { number, startedAtMs: timeMs };
      playNote(index, 2 * x / width - 1);
    }
    context.fillStyle = `rgb(255 255 255 / ${Math.max(1 - (timeMs - beat.startedAtMs) / FLASH_DURATION_MS, 0)})`;
    context.beginPath();
    context.arc(x, y, FLASH_RADIUS, 0, 2 * Math.PI);
    context.fill();
  }

  return (/** @type {number} */ timeMs) => {
    drawBackground();
    for (const index of trails.keys()) drawSprite(index, timeMs);
    drawFlash(timeMs);
  };
}

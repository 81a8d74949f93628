// Embeds a player as a game would, and records every picture that is drawn on a canvas.

import { readCounter } from './game.js';

const records = [];
let { drawImage } = CanvasRenderingContext2D.prototype;

// A copy and a hash take over half as long as the drawing. On the page's thread they would make the player shed frames.
const hashWorker = new Worker(new URL('hash-worker.js', import.meta.url), { type: 'module' });

/** Adds the hash of `picture` to `fields`, and closes `picture`. @param {VideoFrame} picture @param {object} fields */
async function describePicture(picture, fields) {
  const { port1, port2 } = new MessageChannel();
  hashWorker.postMessage(picture, [picture, port2]);
  const { data: hash } = await new Promise((resolve) => { port1.onmessage = resolve; });
  port1.close();
  if (hash instanceof Error) throw hash;
  return { ...fields, hash };
}

// The wall clock is independent of the player, which uses only monotonic clocks.
CanvasRenderingContext2D.prototype.drawImage = function recordDrawing(picture, ...position) {
  const drawnAtMillis = Date.now();
  drawImage.call(this, picture, ...position);
  const fields = { drawnAtMillis, timestamp: picture.timestamp, counter: readCounter(this) };
  records.push(describePicture(picture.clone(), { ...fields, drawingMillis: Date.now() - drawnAtMillis }));
};

Object.assign(window, {
  records,
  states: [],

  // The element exists before its module loads, as it does in a page's markup.
  async embedPlayer(coordinatorURL, attributes, token) {
    const player = Object.assign(document.createElement('tuvalo-player'), { token });
    for (const [name, value] of Object.entries(attributes)) player.setAttribute(name, value);
    player.addEventListener('statechange', ({ detail }) => window.states.push(detail.state));
    player.addEventListener('error', ({ detail }) => { Object.assign(window, { errorCode: detail.code, errorMessage: detail.message }); });
    document.body.replaceChildren(player);
    window.player = player;
    await import(`${coordinatorURL}/player.js`);
  },

  getMessage: () => window.player.shadowRoot.querySelector('[role=status]').textContent,

  blockPage(durationMs) {
    for (const end = Date.now() + durationMs; Date.now() < end;);
  },

  // Later drawings leave the canvas unchanged, and block the page for durationMs on a host of any speed.
  setDrawingTime(durationMs) {
    drawImage = () => window.blockPage(durationMs);
  },

  // Later workers run the module at path before their own code.
  preloadInWorkers(path) {
    window.Worker = class extends Worker {
      constructor(url, options) {
        const source = `import "${location.origin}${path}"; import "${url}";`;
        super(URL.createObjectURL(new Blob([source], { type: 'text/javascript' })), options);
      }
    };
  },
});

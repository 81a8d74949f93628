// Runs before the page, and records a Trace of trace.go. It observes the browser's APIs, and trusts no event of the player.
/* global hasSound */

/** A decoded sample's value is its timestamp divided by this, so the output shows what is heard at each moment. */
const SAMPLE_SCALE_MS = 1e6;

const trace = { navigation_unix_ms: performance.timeOrigin, steps_ms: { document: performance.now() }, arrivals: [], pictures: [], sounds: [] };
const { promise: started, resolve: notifyStart } = Promise.withResolvers();

function probeWorker(pageOriginMs, sampleScaleMs) {
  const channel = new BroadcastChannel('probe');
  const readPageClock = () => performance.timeOrigin - pageOriginMs + performance.now();
  const recordStep = (step) => channel.postMessage({ step, timeMs: readPageClock() });
  const arrivals = [];
  setInterval(() => channel.postMessage({ arrivals: arrivals.splice(0) }), 250);
  recordStep('worker');

  globalThis.WebSocket = class extends WebSocket {
    constructor(...parameters) {
      super(...parameters);
      recordStep('dial');
      this.addEventListener('open', () => recordStep('socket'));
      this.addEventListener('message', () => recordStep('subscription'), { once: true });
      this.addEventListener('message', ({ data }) => {
        // The layout of a Chunk without a presentation offset, from protocol/README.md.
        const [view, chunkType, headerSize] = [new DataView(data), 1, 38];
        if (view.getUint8(0) !== chunkType) return;
        const size = view.getUint32(30);
        arrivals.push({
          time_ms: readPageClock(), timestamp_ms: Number(view.getBigInt64(14)) / 1000, kind: view.getUint8(1), size,
          is_complete: view.getUint32(34) + data.byteLength - headerSize === size,
        });
      });
    }
  };

  globalThis.AudioDecoder = class extends AudioDecoder {
    constructor({ output, error }) {
      const timestamps = [];
      super({
        error,
        output(data) {
          const [startMs, { sampleRate }] = [timestamps.shift() / 1000, data];
          data.copyTo = (samples) => samples.forEach((_, index) => { samples[index] = (startMs + index * 1000 / sampleRate) / sampleScaleMs; });
          output(data);
        },
      });
      this.decode = (chunk) => {
        timestamps.push(chunk.timestamp);
        super.decode(chunk);
      };
    }
  };
}

new BroadcastChannel('probe').onmessage = ({ data: { step, timeMs, arrivals = [] } }) => {
  if (step) trace.steps_ms[step] ??= timeMs;
  trace.arrivals.push(...arrivals);
};

// The player creates its worker from a blob.
window.Blob = class extends Blob {
  constructor(parts, options) {
    const [[page], [module]] = ['navigation', 'resource'].map((type) => performance.getEntriesByType(type));
    trace.steps_ms = {
      document_request: page.requestStart, document_end: page.responseEnd,
      script_request: module?.requestStart, script_end: module?.responseEnd, script: performance.now(), ...trace.steps_ms,
    };
    if (hasSound) queueMicrotask(() => { document.querySelector('tuvalo-player').muted = false; });
    super([`(${probeWorker})(${performance.timeOrigin}, ${SAMPLE_SCALE_MS});`, ...parts], options);
  }
};

const { drawImage } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.drawImage = function recordPicture(picture, ...position) {
  trace.pictures.push({ time_ms: performance.now(), timestamp_ms: picture.timestamp / 1000 });
  drawImage.call(this, picture, ...position);
  notifyStart();
};

const { start } = AudioBufferSourceNode.prototype;
AudioBufferSourceNode.prototype.start = function recordSound(seconds) {
  start.call(this, seconds);
  const { contextTime, performanceTime } = this.context.getOutputTimestamp();
  if (!performanceTime) return; // the device has yet to output anything
  trace.sounds.push({
    time_ms: performanceTime + (seconds - contextTime) * 1000, context_time_ms: seconds * 1000,
    duration_ms: this.buffer.duration * 1000, timestamp_ms: this.buffer.getChannelData(0)[0] * SAMPLE_SCALE_MS,
  });
  notifyStart();
};

window.recordTrace = async (durationMs) => {
  await started;
  const startMs = performance.now();
  await new Promise((resolve) => { setTimeout(resolve, durationMs); });
  return { ...trace, start_ms: startMs, end_ms: performance.now() };
};

// Runs before a page, and records in window.joinTimes when each step of joining a match first
// happened, in milliseconds since the navigation.

window.joinTimes = { document: performance.now() };
new BroadcastChannel('join').onmessage = ({ data: [step, time] }) => {
  window.joinTimes[step] ??= time - performance.timeOrigin;
};
addEventListener('frame', () => { window.joinTimes.picture ??= performance.now(); }, { capture: true });

function probeWorker() {
  const channel = new BroadcastChannel('join');
  const recordStep = (step) => channel.postMessage([step, performance.timeOrigin + performance.now()]);
  recordStep('worker');
  globalThis.WebSocket = class extends WebSocket {
    constructor(...parameters) {
      super(...parameters);
      recordStep('dial');
      this.addEventListener('open', () => recordStep('socket'));
      this.addEventListener('message', () => recordStep('subscription'), { once: true });
    }
  };
  const { decode } = VideoDecoder.prototype;
  VideoDecoder.prototype.decode = function recordKeyframe(chunk) {
    if (chunk.type === 'key') recordStep('keyframe');
    decode.call(this, chunk);
  };
}

// The player creates its worker from a blob.
window.Blob = class extends Blob {
  constructor(parts, options) {
    window.joinTimes.script ??= performance.now();
    super([`(${probeWorker})();`, ...parts], options);
  }
};

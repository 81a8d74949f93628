// A game that flashes and beeps once a second, and a probe of when a player shows and outputs them.

const BEAT_INTERVAL_MS = 1000;
const BEAT_DURATION_MS = 150;
const flashTimesMs = [];
const beepTimesMs = [];

const { connect } = AudioNode.prototype;
AudioNode.prototype.connect = function connectProbe(target, ...indexes) {
  const { context } = this;
  if (target === context.destination) {
    context.audioWorklet.addModule('/onset-worklet.js').then(() => {
      const probe = new AudioWorkletNode(context, 'onset', { numberOfOutputs: 0 });
      probe.port.onmessage = ({ data: seconds }) => {
        const { contextTime, performanceTime } = context.getOutputTimestamp();
        beepTimesMs.push(performanceTime + (seconds - contextTime) * 1000);
      };
      connect.call(this, probe);
    }, () => {}); // the player has closed the context
  }
  return connect.call(this, target, ...indexes);
};

Object.assign(window, {
  flashTimesMs,

  /** It publishes a track, and the publish page's game an AudioNode. */
  async publishBeats(coordinatorURL, options) {
    const { CanvasPublisher, startFrameTimer } = await import(`${coordinatorURL}/publisher.js`);
    const picture = new OffscreenCanvas(320, 192).getContext('2d');
    const context = new AudioContext();
    const mixer = context.createMediaStreamDestination();
    // Chromium's track stops while its destination has no input, and clicks when it starts again.
    const silence = new ConstantSourceNode(context, { offset: 0 });
    silence.connect(mixer);
    silence.start();
    const publisher = new CanvasPublisher(picture.canvas, { ...options, audio: mixer.stream.getTracks()[0] });
    await publisher.start();
    window.publisher = publisher;
    let beatAtMs = performance.now();
    await startFrameTimer((timeMs) => {
      const startsBeat = timeMs >= beatAtMs + BEAT_INTERVAL_MS;
      picture.fillStyle = startsBeat || timeMs < beatAtMs + BEAT_DURATION_MS ? 'white' : 'black';
      picture.fillRect(0, 0, picture.canvas.width, picture.canvas.height);
      const seconds = context.currentTime;
      if (!publisher.captureFrame() || !startsBeat) return;
      beatAtMs = timeMs;
      const oscillator = context.createOscillator();
      oscillator.connect(mixer);
      oscillator.start(seconds);
      oscillator.stop(seconds + BEAT_DURATION_MS / 1000);
    });
  },

  recordFlashes(player) {
    let wasBright = true;
    player.addEventListener('frame', () => {
      const drawnAtMs = performance.now();
      const isBright = player.shadowRoot.querySelector('canvas').getContext('2d').getImageData(8, 8, 1, 1).data.every((value) => value > 200);
      if (isBright && !wasBright) flashTimesMs.push(drawnAtMs);
      wasBright = isBright;
    });
  },

  /** Returns by how much a beep has followed each flash that had one, since the latest `clearBeats`. */
  getBeepDelaysMs: () => flashTimesMs.flatMap((flashMs) => beepTimesMs.map((beepMs) => beepMs - flashMs)
    .filter((delayMs) => Math.abs(delayMs) < BEAT_INTERVAL_MS / 2)),

  clearBeats() {
    flashTimesMs.length = beepTimesMs.length = 0;
  },
});

// Posts the context time of each loud sample that follows half a second of silence.

const THRESHOLD = 0.02;
let loudAt = 0;

globalThis.registerProcessor('onset', class extends globalThis.AudioWorkletProcessor {
  process([[samples = []]]) {
    const { currentTime, sampleRate } = globalThis;
    const index = samples.findIndex((sample) => Math.abs(sample) > THRESHOLD);
    if (index < 0) return true;
    if (currentTime > loudAt + 0.5) this.port.postMessage(currentTime + index / sampleRate);
    loudAt = currentTime;
    return true;
  }
});

/** The notes of a C major chord, one for each sprite. */
const FREQUENCIES_HZ = [262, 330, 392, 523];
const NOTE_SECONDS = 0.4;
const PEAK_GAIN = 0.25;
const END_GAIN = 0.001;

/** Returns the example game's mixer, which no speaker is connected to. Call it during a click, so that its context may run. */
export function createGameSound() {
  const context = new AudioContext();
  const mixer = new GainNode(context);

  /** @param {number} index @param {number} pan */
  function playNote(index, pan) {
    if (context.state !== 'running') return;
    const oscillator = new OscillatorNode(context, { type: 'triangle', frequency: FREQUENCIES_HZ[index] });
    const envelope = new GainNode(context);
    envelope.gain.setValueAtTime(PEAK_GAIN, context.currentTime).exponentialRampToValueAtTime(END_GAIN, context.currentTime + NOTE_SECONDS);
    oscillator.connect(envelope).connect(new StereoPannerNode(context, { pan })).connect(mixer);
    oscillator.start();
    oscillator.stop(context.currentTime + NOTE_SECONDS);
  }

  return { mixer, playNote };
}

import { AudioClock } from './audio-clock.js';
import { resumeOnGesture } from './autoplay.js';
import { readClock } from './clock.js';
import { sleep } from './driver.js';
import { SECOND, TuvaloError } from './protocol.js';
import { getWorkletURL } from './support.js';

/**
 * @typedef {AudioNode | MediaStreamTrack} AudioSource
 *
 * @typedef {object} AudioCapture
 * @property {BaseAudioContext} context
 * @property {MediaStreamTrack} [track] The source, unless that is a node.
 * @property {() => Promise<void>} finish Ends the capture, and resolves once `handleBlock` has had the blocks that were rendered.
 * @property {(channels: import('./audio-clock.js').Channels, capturedAt: number) => void} handleBlock Set by the owner.
 */

/** The worklet of a closed context does not answer. The timeout is counted in checks, so that a blocked thread counts as one. */
const FINISH_CHECK_INTERVAL = SECOND / 4;
const FINISH_CHECK_COUNT = 3;

/** @param {AudioSource} source @param {AbortSignal} signal @returns {AudioNode} */
function createSourceNode(source, signal) {
  if (globalThis.AudioNode && source instanceof AudioNode && source.context instanceof AudioContext && source.numberOfOutputs > 0) return source;
  if (!(globalThis.MediaStreamTrack && source instanceof MediaStreamTrack && source.kind === 'audio')) {
    throw new TuvaloError('bad_request', `audio ${source} must be an audio MediaStreamTrack, or an AudioNode of an AudioContext that has an output`);
  }
  const context = new AudioContext();
  resumeOnGesture(context, signal);
  signal.addEventListener('abort', () => context.close());
  return context.createMediaStreamSource(new MediaStream([source]));
}

/**
 * Reads `source` in stereo until `signal` is aborted. The times are those at which its context rendered each block, on this thread's clock.
 * @param {AudioSource} source @param {AbortSignal} signal @returns {Promise<AudioCapture>}
 */
export async function startAudioCapture(source, signal) {
  signal.throwIfAborted();
  const sourceNode = createSourceNode(source, signal);
  const { context } = sourceNode;
  const url = getWorkletURL();
  await context.audioWorklet.addModule(url).catch(({ message }) => {
    throw new TuvaloError('worker_failed', `the audio worklet ${url} did not load; a Content-Security-Policy needs it in script-src: ${message}`);
  });
  signal.throwIfAborted();
  const node = new AudioWorkletNode(context, 'tuvalo-capture', { numberOfOutputs: 0, channelCount: 2, channelCountMode: 'explicit' });
  let handleClose = () => {};
  const closed = new Promise((resolve) => { handleClose = () => resolve(undefined); });
  /** @type {AudioCapture} */
  const capture = {
    context,
    track: sourceNode === source ? undefined : /** @type {MediaStreamTrack} */ (source),
    handleBlock() {},
    async finish() {
      node.port.postMessage('close');
      for (let checkCount = 0; checkCount < FINISH_CHECK_COUNT; checkCount++) {
        await Promise.race([closed, sleep(context.state === 'closed' ? 0 : FINISH_CHECK_INTERVAL)]);
      }
    },
  };
  // A track's samples wait for about one buffer of their producer and one of this context.
  const inputDelay = sourceNode === source ? 0 : 2 * /** @type {AudioContext} */ (context).baseLatency * SECOND;
  let clock = new AudioClock();
  context.addEventListener('statechange', () => {
    clock = new AudioClock();
    if (context.state === 'closed') handleClose();
  }, { signal });
  node.port.onmessage = ({ data: { channels, startIndex, isClosed } }) => {
    if (isClosed) return handleClose();
    const origin = clock.estimateOrigin(readClock(), context.currentTime);
    capture.handleBlock(channels, origin + startIndex * SECOND / context.sampleRate - inputDelay);
  };
  sourceNode.connect(node);
  signal.addEventListener('abort', () => {
    handleClose();
    node.port.onmessage = null;
    node.port.postMessage('close');
    try {
      sourceNode.disconnect(node);
    } catch {
      // The page has already disconnected its node.
    }
  });
  return capture;
}

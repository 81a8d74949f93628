import { getWorkerScript, getWorkletScript } from './hosting.js';
import { TuvaloError } from './protocol.js';

/** @type {Record<string, string>} */
const blobURLsByScriptName = {};

/** @param {string} name @param {URL | string} script is a URL, or the source. */
function getScriptURL(name, script) {
  return script instanceof URL ? script : blobURLsByScriptName[name] ??= URL.createObjectURL(new Blob([script], { type: 'text/javascript' }));
}

/** Throws an error that names the cause if this page lacks a WebCodecs class. @param {'VideoDecoder' | 'VideoEncoder' | 'AudioEncoder'} className */
export function requireWebCodecs(className) {
  if (className in globalThis) return;
  throw new TuvaloError('unsupported_browser', isSecureContext
    ? `WebCodecs (${className}) is missing; use a current version of Chrome, Edge, Firefox or Safari`
    : 'WebCodecs needs a page that is served over https or from localhost');
}

/** A worker's script must have the page's origin. A blob has it, and may import from any origin. @param {'player' | 'timer'} name */
export function createWorker(name) {
  return new Worker(getScriptURL(name, getWorkerScript(name)), { type: 'module', name: `tuvalo-${name}` });
}

/** Returns the URL of capture-worklet.js. */
export function getWorkletURL() {
  return getScriptURL('capture', getWorkletScript());
}

/** @param {string | undefined} message is that of the worker's error event, and undefined if a module did not load. */
export function createWorkerError(message) {
  return new TuvaloError('worker_failed',
    message ?? 'the worker did not load; a Content-Security-Policy needs blob: in worker-src');
}

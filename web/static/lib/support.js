import { getWorkerScript, getWorkletScript } from './hosting.js';
import { TuvaloError } from './protocol.js';

/** @type {Record<string, string>} */
const blobURLsByScriptName = {};
/** A page may allow each Trusted Types policy only once. @type {Record<string, string>} */
const workerURLsByName = {};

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

/**
 * Returns `url` as a TrustedScriptURL. A browser without them, or a page that does not list the policy, may accept the string.
 * @param {string} policyName @param {string} url @returns {string}
 */
function trustScriptURL(policyName, url) {
  try {
    return Reflect.get(globalThis, 'trustedTypes').createPolicy(policyName, { createScriptURL: () => url }).createScriptURL('');
  } catch {
    return url;
  }
}

/**
 * A worker's script must have the page's origin. A blob has it, and may import from any origin. In a sandboxed
 * page, Chromium loads no module from a blob, and gives a classic one no WebCodecs.
 * @param {'player' | 'timer'} name
 */
function getWorkerURL(name) {
  const script = getWorkerScript(name);
  return globalThis.origin === 'null' ? `data:text/javascript,${encodeURIComponent(String(script))}` : String(getScriptURL(name, script));
}

/** @param {'player' | 'timer'} name */
export function createWorker(name) {
  const workerName = `tuvalo-${name}`;
  const url = workerURLsByName[name] ??= trustScriptURL(workerName, getWorkerURL(name));
  try {
    return new Worker(url, { type: 'module', name: workerName });
  } catch (cause) {
    throw createWorkerError(`the page refused the worker; a Content-Security-Policy needs ${workerName} in trusted-types: ${cause}`);
  }
}

/** Returns the URL of capture-worklet.js. */
export function getWorkletURL() {
  return getScriptURL('capture', getWorkletScript());
}

/** @param {string | undefined} message is that of the worker's error event, and undefined if a module did not load. */
export function createWorkerError(message) {
  return new TuvaloError('worker_failed',
    message ?? 'the worker did not load; a Content-Security-Policy needs blob: in worker-src, or data: in a sandbox');
}

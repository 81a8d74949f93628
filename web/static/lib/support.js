import { TuvaloError } from './protocol.js';

/** Throws an error that names the cause if this page lacks a WebCodecs class. @param {'VideoDecoder' | 'VideoEncoder'} className */
export function requireWebCodecs(className) {
  if (className in globalThis) return;
  throw new TuvaloError('unsupported_browser', isSecureContext
    ? `WebCodecs (${className}) is missing; use a current version of Chrome, Edge, Firefox or Safari`
    : 'WebCodecs needs a page that is served over https or from localhost');
}

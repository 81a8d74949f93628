import { describeAccess, resolveToken } from './api.js';

/** @import {TokenSource} from './api.js' */

/** A framework may assign a new token function at each render. */
const MIN_RENEWAL_INTERVAL_MS = 3000;

/** Supplies the tokens of one playback, which lasts only as long as they grant the same access. */
export class PlayerToken {
  /** Where the latest token came from. Undefined until the worker asks for one. @type {TokenSource | undefined} */
  usedSource;

  #options;
  #handler;
  #requestCount = 0;
  /** @type {{token: string, requestIndex: number} | undefined} */
  #latest;
  #renewedAtMs = -Infinity;
  #renewalTimer = 0;

  /**
   * @param {{match: string, replay: boolean}} options
   * @param {{getSource: () => TokenSource, requestRenewal: () => void, restartPlayback: () => void}} handler
   *   `requestRenewal` makes the worker ask for a token.
   */
  constructor(options, handler) {
    this.#options = options;
    this.#handler = handler;
  }

  /** Call it when the page assigns a token. */
  handleSourceChange() {
    const source = this.#handler.getSource();
    clearTimeout(this.#renewalTimer);
    if (this.usedSource === undefined || source === this.usedSource) return;
    const delayMs = typeof source === 'function' ? this.#renewedAtMs + MIN_RENEWAL_INTERVAL_MS - performance.now() : 0;
    this.#renewalTimer = setTimeout(() => {
      this.#renewedAtMs = performance.now();
      this.#handler.requestRenewal();
    }, Math.max(delayMs, 0));
  }

  /** A slow call of the source does not replace the token of a later one. */
  async fetchToken() {
    const requestIndex = this.#requestCount++;
    const token = await resolveToken(this.usedSource = this.#handler.getSource(), this.#options.match);
    const previous = this.#latest;
    if (previous && previous.requestIndex > requestIndex) return previous.token;
    this.#latest = { token, requestIndex };
    const [before, after] = [previous?.token ?? token, token].map(describeAccess);
    // Other scopes may select another stream. A live subscription follows a new subject by itself, from its cursor.
    if (before.scopes !== after.scopes || (this.#options.replay && before.subject !== after.subject)) this.#handler.restartPlayback();
    return token;
  }
}

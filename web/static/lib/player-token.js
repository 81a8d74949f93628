import { describeAccess, isUndelayed, parseClaims, resolveToken } from './api.js';
import { isTokenError } from './messages.js';
import { TuvaloError } from './protocol.js';

/** @import {TokenSource} from './api.js' */

/** A framework may assign a new token function at each render. */
const MIN_RENEWAL_INTERVAL_MS = 3000;

/** Supplies a player's workers with tokens, and applies a source that the page has replaced. */
export class PlayerToken {
  #player;
  #handler;
  /** Where the latest token came from. Undefined until the worker asks for one. @type {TokenSource | undefined} */
  #usedSource;
  #requestCount = 0;
  /** That of the latest worker. @type {{token: string, requestIndex: number} | undefined} */
  #latest;
  /** When a replaced function was last applied. */
  #appliedAtMs = -Infinity;
  #applyTimer = 0;

  /**
   * @param {Pick<import('../player.js').TuvaloPlayer, 'token' | 'match' | 'error' | 'getAttribute' | 'hasAttribute'>} player
   * @param {{requestRenewal: () => void, restartPlayback: () => void}} handler `requestRenewal` makes the worker ask for a token.
   */
  constructor(player, handler) {
    this.#player = player;
    this.#handler = handler;
  }

  /** Call it for each new worker. */
  reset() {
    this.#usedSource = this.#latest = undefined;
  }

  /** Applies a replaced source, now or after the interval. Returns whether that has restarted a playback that `error` had stopped. */
  applySource(error = this.#player.error) {
    const source = this.#getSource();
    clearTimeout(this.#applyTimer);
    if (this.#usedSource === undefined || source === this.#usedSource) return false;
    if (typeof source === 'function') {
      const delayMs = this.#appliedAtMs + MIN_RENEWAL_INTERVAL_MS - performance.now();
      if (delayMs > 0) {
        this.#applyTimer = setTimeout(() => this.applySource(), delayMs);
        return false;
      }
      this.#appliedAtMs = performance.now();
    }
    const isRefused = isTokenError(error) && error?.code !== 'revoked';
    if (isRefused) this.#handler.restartPlayback();
    else if (error?.code === 'revoked') void this.#restartForNewSubject(error);
    else this.#handler.requestRenewal();
    return isRefused;
  }

  /** A slow call of the source does not replace the token of a later one. */
  async fetchToken() {
    const requestIndex = this.#requestCount++;
    const token = await this.#resolveSource(Boolean(parseClaims(this.#latest?.token ?? '')));
    const previous = this.#latest;
    if (previous && previous.requestIndex > requestIndex) return previous.token;
    const previousToken = previous?.token ?? '';
    if (token && !parseClaims(token) && parseClaims(previousToken)) throw new TuvaloError('unavailable', 'the renewed token is not a JWT');
    this.#latest = { token, requestIndex };
    // The replay's timeline and position may be beyond the frames that are released.
    if (this.#player.hasAttribute('replay') && isUndelayed(previousToken) && !isUndelayed(token)) this.#handler.restartPlayback();
    return token;
  }

  #getSource() {
    return this.#player.token ?? this.#player.getAttribute('token') ?? '';
  }

  #resolveSource(isRenewal = false) {
    return resolveToken(this.#usedSource = this.#getSource(), this.#player.match ?? '', isRenewal);
  }

  /** @param {TuvaloError} error is the revocation of the latest token's subject. */
  async #restartForNewSubject(error) {
    const token = await this.#resolveSource().catch(() => {
      if (typeof this.#usedSource === 'function') this.#usedSource = ''; // so that it is called again
      this.applySource();
      return '';
    });
    const hasNewSubject = parseClaims(token) && describeAccess(token).subject !== describeAccess(this.#latest?.token ?? '').subject;
    if (hasNewSubject && this.#player.error === error) this.#handler.restartPlayback();
  }
}

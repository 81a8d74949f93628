// The HTTP API of coordinators and relays, and token refresh.

import { TuvaloError, toTuvaloError } from './protocol.js';

/** How long a request runs before the next coordinator is asked as well. */
const HEDGE_DELAY_MS = 1000;
/** How long a coordinator may take to start its response. */
const RESPONSE_TIMEOUT_MS = 5000;
/** How long a token function may take. It leaves a publisher's `start` time for a second call. */
const TOKEN_TIMEOUT_MS = 4000;
/** How many servers may work on one request of an audience, however many there are. */
const MAX_AUDIENCE_ATTEMPTS = 3;
const MAX_MATCH_ID_LENGTH = 128;
const MIN_REFRESH_INTERVAL_MS = 1000;
const MAX_REFRESH_INTERVAL_MS = 600_000;
/** On a device whose wall clock is ahead, every token looks expired. It must not ask for one each second. */
const EXPIRED_REFRESH_INTERVAL_MS = 30_000;

/** @typedef {string | ((match: string) => string | Promise<string>)} TokenSource */

/** Returns the JWT in `text`, which may be an Authorization header or be quoted; "" if it is blank; or else undefined. @param {unknown} text */
export function parseToken(text) {
  if (typeof text !== 'string') return undefined;
  return /^["']?(?:authorization:\s*)?(?:bearer\s+)?([\w.-]*)["']?$/i.exec(text.trim())?.[1];
}

/** Returns the unverified claims of `token`, or undefined if it is not a JWT. @param {string} token @returns {Record<string, any> | undefined} */
export function parseClaims(token) {
  try {
    return JSON.parse(atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/'))) ?? undefined;
  } catch {
    return undefined;
  }
}

/**
 * A function that throws, hangs or returns an error page causes a retryable error.
 * @param {TokenSource | undefined} source @param {string} match
 */
export async function resolveToken(source, match) {
  const isFunction = typeof source === 'function';
  const token = parseToken((isFunction ? await callTokenFunction(source, match) : source) ?? '');
  if (token === undefined) throw new TuvaloError(isFunction ? 'unavailable' : 'unauthorized', 'token must be a string that holds one JWT');
  return token;
}

/** @param {Exclude<TokenSource, string>} fetchToken @param {string} match */
function callTokenFunction(fetchToken, match) {
  let timer = 0;
  return new Promise((resolve, reject) => {
    timer = setTimeout(reject, TOKEN_TIMEOUT_MS, new TuvaloError('unavailable', `the token function took over ${TOKEN_TIMEOUT_MS} ms`));
    Promise.resolve(fetchToken(match)).then(resolve, reject);
  }).finally(() => clearTimeout(timer));
}

/** Returns a sentence that says why `match` is not a match ID, or "". @param {string} match */
export function validateMatchID(match) {
  const [character] = /[^\w.-]/u.exec(match) ?? [];
  if (character) return `A match ID cannot contain ${character === ' ' ? 'a space' : `“${character}”`}. Use A–Z, a–z, 0–9, dots, hyphens and underscores.`;
  if (match.length > MAX_MATCH_ID_LENGTH) return `A match ID has at most ${MAX_MATCH_ID_LENGTH} characters, and this one has ${match.length}.`;
  return /^[A-Za-z0-9]/.test(match) ? '' : 'A match ID must start with A–Z, a–z or 0–9.';
}

/** Returns the API path of `match`, or throws if it is not a match ID. @param {string} match */
export function getMatchPath(match) {
  const problem = validateMatchID(match ?? '');
  if (problem) throw new TuvaloError('bad_request', `match ${JSON.stringify(match?.slice(0, 140))} is invalid. ${problem}`);
  return `/v1/matches/${match}`;
}

/** The error of a server that has not answered. */
class ConnectionError extends TuvaloError {}

/** Sends each request to any of several equivalent servers. */
export class CoordinatorClient {
  #urls;
  #role;
  /** The index of the server to ask first. */
  #preferredIndex;

  /** @param {string[]} urls @param {string} role names the servers in errors. */
  constructor(urls, role = 'coordinator') {
    this.#role = role;
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\/[^/]/.test(url))) {
      throw new TuvaloError('bad_request', `${role} URLs ${JSON.stringify(urls)} must be one or more http or https URLs`);
    }
    this.#urls = urls.map((url) => url.replace(/\/+$/, ''));
    this.#preferredIndex = Math.floor(Math.random() * urls.length);
  }

  /**
   * Returns a 2xx response or throws a TuvaloError. The next coordinator is asked when one
   * fails or is slow, so the request must be idempotent. A request for a ticket ends at the first answer of
   * `overloaded`, because a handshake with each further server would multiply the load.
   * @param {string} method @param {string} path @param {string} token
   * @returns {Promise<Response>}
   */
  sendRequest(method, path, token) {
    const count = this.#urls.length;
    const firstIndex = this.#preferredIndex;
    const isFromAudience = /\/(watch|replay-ticket)(\?|$)/.test(path);
    let attemptLimit = isFromAudience ? Math.min(count, MAX_AUDIENCE_ATTEMPTS) : count;
    let startedCount = 0;
    let failedCount = 0;
    let isSettled = false;
    return new Promise((resolve, reject) => {
      const askNext = async () => {
        if (isSettled || startedCount === attemptLimit) return;
        const index = (firstIndex + startedCount++) % count;
        const hedgeTimer = setTimeout(askNext, HEDGE_DELAY_MS);
        const result = await fetchResponse(method, this.#urls[index] + path, token, this.#role).catch(toTuvaloError);
        clearTimeout(hedgeTimer);
        const isError = result instanceof TuvaloError;
        if (isSettled) {
          if (!isError) result.body?.cancel();
          return;
        }
        const isRetryable = isError && result.isRetryable;
        if (result instanceof ConnectionError) attemptLimit = Math.min(attemptLimit + 1, count);
        failedCount++;
        if (isRetryable && failedCount < attemptLimit && !(isFromAudience && result.code === 'overloaded')) {
          askNext();
          return;
        }
        isSettled = true;
        this.#preferredIndex = isRetryable ? (firstIndex + startedCount) % count : index;
        if (isError) reject(result);
        else resolve(result);
      };
      askNext();
    });
  }

  /** Makes requests start at another server than the one that answered at `url`. @param {string} url */
  avoidServer(url) {
    if (url.startsWith(this.#urls[this.#preferredIndex])) this.#preferredIndex = (this.#preferredIndex + 1) % this.#urls.length;
  }

  /** @param {string} method @param {string} path @param {string} token */
  async fetchJSON(method, path, token) {
    return (await this.sendRequest(method, path, token)).json();
  }

  /**
   * Returns the state of `match`, or undefined if that is unknown. It explains why a match has no video.
   * @param {string} match @param {string} token @returns {Promise<string | undefined>}
   */
  fetchMatchState(match, token) {
    return this.fetchJSON('GET', getMatchPath(match), token).then(({ state }) => state, () => undefined);
  }
}

/** @param {string} method @param {string} url @param {string} token @param {string} role */
async function fetchResponse(method, url, token, role) {
  const server = `${role} ${new URL(url).origin}`;
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MS);
  const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
  try {
    const response = await fetch(url, { method, headers, signal: controller.signal, cache: role === 'relay' ? 'default' : 'no-store' }).catch(() => {
      throw new ConnectionError('unavailable', `${server} is unreachable, or refuses this web origin`);
    });
    if (response.ok) return response;
    const body = await response.json().catch(() => undefined);
    throw new TuvaloError(body?.code ?? 'unavailable', body?.message ?? `${server} answered HTTP ${response.status}`);
  } finally {
    clearTimeout(timer);
  }
}

/** Returns half of the token's remaining lifetime in milliseconds, within limits. @param {string} token */
export function getRefreshInterval(token) {
  const remaining = parseClaims(token)?.exp * 1000 - Date.now();
  if (remaining < 0) return EXPIRED_REFRESH_INTERVAL_MS;
  return Math.min(Math.max(remaining / 2, MIN_REFRESH_INTERVAL_MS), MAX_REFRESH_INTERVAL_MS) || MAX_REFRESH_INTERVAL_MS;
}

/** Keeps a token valid, so that a late failover waits for neither the token source nor a coordinator. */
export class TokenRefresher {
  token = '';
  #fetchToken;
  #timer = 0;
  #stopped = false;

  /** @param {() => Promise<string>} fetchToken */
  constructor(fetchToken) {
    this.#fetchToken = fetchToken;
  }

  /** Gets a token now, and schedules the next refresh. A failure keeps the previous token. */
  async refresh() {
    try {
      this.token = await this.#fetchToken();
      return this.token;
    } finally {
      clearTimeout(this.#timer);
      if (!this.#stopped) this.#timer = setTimeout(() => this.refresh().catch(() => {}), getRefreshInterval(this.token));
    }
  }

  stop() {
    this.#stopped = true;
    clearTimeout(this.#timer);
  }
}

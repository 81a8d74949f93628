// The HTTP API of coordinators and relays, and token refresh.

import { isTokenError } from './messages.js';
import { TuvaloError, toTuvaloError } from './protocol.js';

/** How long a request runs before the next coordinator is asked as well. */
const HEDGE_DELAY_MS = 1000;
/** How long a coordinator may take to start its response. */
const RESPONSE_TIMEOUT_MS = 5000;
/** How long a response may pause before its server counts as failed. */
const STALL_TIMEOUT_MS = 3000;
/** How long a request waits for a new token before it uses the previous one. */
const RENEWAL_TIMEOUT_MS = 250;
/** How long a token function may take. It leaves a publisher's `start` time for a second call. */
const TOKEN_TIMEOUT_MS = 4000;
/** How many servers may work on one request of an audience, however many there are. */
const MAX_AUDIENCE_ATTEMPTS = 3;
const AUDIENCE_PATH = /\/(watch|replay-ticket)(\?|$)/;
/** Any other code is that of a proxy, and says nothing about the other servers. */
const SERVER_ERROR_CODES = [
  'bad_request', 'bad_frame', 'bad_ack', 'unsupported_version', 'unauthorized', 'forbidden', 'unknown_match', 'match_ended',
  'encoder_active', 'encoder_replaced', 'rate_limited', 'overloaded', 'unavailable', 'data_loss', 'revoked',
];
/** How many revisions one conditional request tries. */
const MAX_REVISION_COUNT = 4;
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
 * Whether `token` may have `requiredScope`. That of a cluster without credentials is empty.
 * @param {string} token @param {'watch' | 'replay'} requiredScope
 */
export function hasScope(token, requiredScope) {
  const scope = parseClaims(token)?.scope;
  return typeof scope !== 'string' || scope.split(' ').some((name) => name === requiredScope || name === 'admin');
}

/** Returns the claims that a relay reads only when a connection opens, in a form that `===` compares. @param {string} token */
export function describeAccess(token) {
  const { sub = '', scope = '' } = parseClaims(token) ?? {};
  return { subject: String(sub), scopes: String(scope).split(' ').sort().join(' ') };
}

/** @param {string} token @param {string} otherToken */
export function hasSameAccess(token, otherToken) {
  return JSON.stringify(describeAccess(token)) === JSON.stringify(describeAccess(otherToken));
}

/** Whether `token` bypasses a spectator delay. @param {string} token */
export function isUndelayed(token) {
  return describeAccess(token).scopes.split(' ').includes('undelayed');
}

/**
 * A function that throws, hangs or returns an error page causes a retryable error.
 * @param {TokenSource | undefined} source @param {string} match
 * @param {boolean} isRenewal makes a function's `undefined` or `null` such an error too, instead of the empty token.
 */
export async function resolveToken(source, match, isRenewal = false) {
  const isFunction = typeof source === 'function';
  const value = isFunction ? await callTokenFunction(source, match) : source;
  const token = parseToken(isFunction && isRenewal ? value : value ?? '');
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

/** The refusal of a request whose `if_revision` is not the current `revision`. */
class StaleRevisionError extends TuvaloError {
  /** @param {{message: string, revision: string}} body */
  constructor({ message, revision }) {
    super('stale_revision', message);
    this.revision = revision;
  }
}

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
    // A ticket lists its relays in the order in which to try them.
    this.#preferredIndex = role === 'relay' ? 0 : Math.floor(Math.random() * urls.length);
  }

  /** Returns the URL that the next request tries first, and makes it start at the one after. */
  takePreferredURL() {
    const url = this.#urls[this.#preferredIndex];
    this.#preferredIndex = (this.#preferredIndex + 1) % this.#urls.length;
    return url;
  }

  /**
   * Returns what `readResponse` gives for a 2xx response, or throws a TuvaloError. The next server is asked when one
   * fails or is slow, so the request must be idempotent.
   * @template Result
   * @param {string} method @param {string} path @param {string} token
   * @param {(response: Response) => Promise<Result>} readResponse Its error is a failure of that server.
   * @param {AbortSignal} [signal] ends the request with its reason.
   */
  async sendRequest(method, path, token, readResponse, signal) {
    const attemptLimit = this.#getAttemptLimit(path);
    for (let attemptCount = 1; ; attemptCount++) {
      signal?.throwIfAborted();
      // The attempts listen to their own signal, so that `signal` keeps no listener after the request.
      const attempts = new AbortController();
      const abortAttempts = () => attempts.abort();
      signal?.addEventListener('abort', abortAttempts);
      let answer;
      try {
        answer = await this.#fetchFromAny(method, path, token, attempts.signal);
        // A coordinator without a quorum would repeat its stale answer.
        if (answer.response.headers.has('Tuvalo-Stale')) this.#preferredIndex = (answer.index + 1) % this.#urls.length;
        return await readResponse(answer.response);
      } catch (cause) {
        signal?.throwIfAborted();
        if (answer) this.#preferredIndex = (answer.index + 1) % this.#urls.length;
        if (!answer || attemptCount === attemptLimit) throw toTuvaloError(cause);
      } finally {
        signal?.removeEventListener('abort', abortAttempts);
        abortAttempts();
      }
    }
  }

  /** @param {string} path */
  #getAttemptLimit(path) {
    return Math.min(this.#urls.length, AUDIENCE_PATH.test(path) ? MAX_AUDIENCE_ATTEMPTS : Infinity);
  }

  /**
   * Returns the first 2xx response and the index of its server. A request for a ticket ends at the first answer of
   * `overloaded`, because a handshake with each further server would multiply the load.
   * @param {string} method @param {string} path @param {string} token @param {AbortSignal} signal
   * @returns {Promise<{response: Response, index: number}>}
   */
  #fetchFromAny(method, path, token, signal) {
    const count = this.#urls.length;
    const firstIndex = this.#preferredIndex;
    let attemptLimit = this.#getAttemptLimit(path);
    let startedCount = 0;
    let failedCount = 0;
    let isSettled = false;
    return new Promise((resolve, reject) => {
      const askNext = async () => {
        if (isSettled || startedCount === attemptLimit) return;
        const index = (firstIndex + startedCount++) % count;
        const hedgeTimer = setTimeout(askNext, HEDGE_DELAY_MS);
        const result = await fetchResponse(method, this.#urls[index] + path, token, this.#role, signal).catch(toTuvaloError);
        clearTimeout(hedgeTimer);
        const isError = result instanceof TuvaloError;
        if (isSettled) {
          if (!isError) result.body?.cancel().catch(() => {}); // it rejects after an abort
          return;
        }
        const isRetryable = isError && result.isRetryable && !signal.aborted;
        if (result instanceof ConnectionError) attemptLimit = Math.min(attemptLimit + 1, count);
        failedCount++;
        if (isRetryable && failedCount < attemptLimit && !(AUDIENCE_PATH.test(path) && result.code === 'overloaded')) {
          askNext();
          return;
        }
        isSettled = true;
        this.#preferredIndex = isRetryable ? (firstIndex + startedCount) % count : index;
        if (isError) reject(result);
        else resolve({ response: result, index });
      };
      askNext();
    });
  }

  /** @param {string} method @param {string} path @param {string} token @param {AbortSignal} [signal] */
  fetchJSON(method, path, token, signal) {
    return this.sendRequest(method, path, token, readJSON, signal);
  }

  /**
   * Posts to `path`, which has a query, with the match's revision. An attempt that arrives after the answer is then refused.
   * @param {string} path @param {string} token @param {AbortSignal} [signal]
   */
  async postWithRevision(path, token, signal) {
    for (let count = 0, revision = 'unknown'; count < MAX_REVISION_COUNT; count++) {
      try {
        return await this.fetchJSON('POST', `${path}&if_revision=${encodeURIComponent(revision)}`, token, signal);
      } catch (error) {
        if (!(error instanceof StaleRevisionError)) throw error;
        ({ revision } = error);
      }
    }
    throw new TuvaloError('unavailable', 'other requests keep changing the match');
  }

  /**
   * Returns the description of `match`, or undefined if that is unknown. It explains why a match has no video.
   * @param {string} match @param {string} token
   * @returns {Promise<{state: string, duration_us?: number, unrecorded?: boolean} | undefined>}
   */
  fetchMatchInfo(match, token) {
    return this.fetchJSON('GET', getMatchPath(match), token).catch(() => undefined);
  }
}

/** Returns the body of `response`, which may be slow but must not stall. @param {Response} response */
export async function readBody({ body }) {
  const reader = /** @type {ReadableStream<import('./protocol.js').Bytes>} */ (body).getReader();
  const parts = [];
  for (let isStalled = false; ;) {
    const timer = setTimeout(() => {
      isStalled = true;
      reader.cancel();
    }, STALL_TIMEOUT_MS);
    const { value } = await reader.read().finally(() => clearTimeout(timer));
    if (isStalled) throw new TuvaloError('unavailable', `the response stalled for ${STALL_TIMEOUT_MS} ms`);
    if (!value) return new Blob(parts).arrayBuffer();
    parts.push(value);
  }
}

/** @param {Response} response */
export async function readJSON(response) {
  return new Response(await readBody(response)).json();
}

/** @param {string} method @param {string} url @param {string} token @param {string} role @param {AbortSignal} signal */
async function fetchResponse(method, url, token, role, signal) {
  const server = `${role} ${new URL(url).origin}`;
  const controller = new AbortController();
  signal.addEventListener('abort', () => controller.abort());
  const timer = setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MS);
  const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
  try {
    const response = await fetch(url, { method, headers, signal: controller.signal, cache: role === 'relay' ? 'default' : 'no-store' }).catch(() => {
      throw new ConnectionError('unavailable', `${server} is unreachable, or refuses this web origin`);
    });
    if (response.ok) return response;
    const body = await response.json().catch(() => undefined);
    if (body?.code === 'stale_revision') throw new StaleRevisionError(body);
    if (!SERVER_ERROR_CODES.includes(body?.code)) throw new TuvaloError('unavailable', `${server} answered HTTP ${response.status}`);
    throw new TuvaloError(body.code, body.message ?? '');
  } finally {
    clearTimeout(timer);
  }
}

/** Returns milliseconds, or NaN for a token without an expiry. @param {string} token */
function getRemainingLifetime(token) {
  return parseClaims(token)?.exp * 1000 - Date.now();
}

/** Returns half of the token's remaining lifetime in milliseconds, within limits. @param {string} token */
export function getRefreshInterval(token) {
  const remaining = getRemainingLifetime(token);
  if (remaining < 0) return EXPIRED_REFRESH_INTERVAL_MS;
  return Math.min(Math.max(remaining / 2, MIN_REFRESH_INTERVAL_MS), MAX_REFRESH_INTERVAL_MS) || MAX_REFRESH_INTERVAL_MS;
}

/** Keeps a token valid, so that a late failover waits for neither the token source nor a coordinator. */
export class TokenRefresher {
  token = '';
  #fetchToken;
  #handleAccessChange;
  #timer = 0;
  #stopped = false;
  #failureCount = 0;
  /** Counts the replacements of the token source. `#tokenSourceIndex` is the latest one that has given a token. */
  #sourceIndex = 0;
  #tokenSourceIndex = 0;

  /**
   * @param {() => Promise<string>} fetchToken
   * @param {(previousToken: string) => void} handleAccessChange follows a token with another subject or other scopes.
   */
  constructor(fetchToken, handleAccessChange = () => {}) {
    this.#fetchToken = fetchToken;
    this.#handleAccessChange = handleAccessChange;
  }

  /** Gets a token now, and schedules the next refresh. A failure keeps the previous token. */
  async refresh() {
    const sourceIndex = this.#sourceIndex;
    try {
      const token = await this.#fetchToken();
      this.#tokenSourceIndex = Math.max(this.#tokenSourceIndex, sourceIndex);
      return this.setToken(token);
    } catch (error) {
      // A valid token's remaining lifetime already shortens the interval.
      this.#scheduleRefresh(getRemainingLifetime(this.token) < 0);
      throw error;
    }
  }

  /** Like `refresh`, but retries with a short backoff, because the previous token is no longer the page's. */
  refreshFromNewSource() {
    this.#sourceIndex++;
    this.#failureCount = 0;
    return this.refresh();
  }

  /** Returns `token`, and schedules its refresh. @param {string} token */
  setToken(token) {
    const previousToken = this.token;
    this.token = token;
    this.#failureCount = 0;
    this.#scheduleRefresh(false);
    if (previousToken && !hasSameAccess(previousToken, token)) this.#handleAccessChange(previousToken);
    return token;
  }

  /**
   * Calls `send` with a new token, or with the previous one if the token source fails or is slow.
   * Only the refusal of a new token is final.
   * @template Result
   * @param {(token: string) => Promise<Result>} send
   */
  async sendWithToken(send) {
    const renewal = this.refresh();
    if (!this.token) return send(await renewal);
    const timeout = new Promise((resolve) => { setTimeout(resolve, RENEWAL_TIMEOUT_MS, false); });
    const isRenewed = await Promise.race([renewal.then(() => true, () => false), timeout]);
    return send(this.token).catch(async (error) => {
      if (isRenewed || !isTokenError(error)) throw error;
      return send(await renewal);
    });
  }

  /** @param {boolean} hasExpired says that a refresh has failed after the token's expiry. */
  #scheduleRefresh(hasExpired) {
    const isUrgent = hasExpired || this.#tokenSourceIndex < this.#sourceIndex;
    const maxDelayMs = isUrgent ? MIN_REFRESH_INTERVAL_MS * 2 ** this.#failureCount++ : Infinity;
    clearTimeout(this.#timer);
    if (!this.#stopped) this.#timer = setTimeout(() => this.refresh().catch(() => {}), Math.min(getRefreshInterval(this.token), maxDelayMs));
  }

  stop() {
    this.#stopped = true;
    clearTimeout(this.#timer);
  }
}

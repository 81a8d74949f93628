// Fetches a match's index and segments from relays, and moves to another relay when one fails.

import { CoordinatorClient, getMatchPath } from './api.js';
import { TuvaloError, toTuvaloError } from './protocol.js';

/** How long a response may pause before its relay counts as failed. */
const STALL_TIMEOUT_MS = 3000;

export class RecordingClient {
  /** The match's state if that is why the latest ticket was refused. @type {string | undefined} */
  matchState;
  #coordinators;
  #match;
  #ticketPath;
  #fetchToken;
  #incarnation = '';
  /** Undefined while a new ticket is needed. @type {Promise<CoordinatorClient> | undefined} */
  #relays;

  /** @param {string[]} coordinators @param {string} match @param {() => Promise<string>} fetchToken */
  constructor(coordinators, match, fetchToken, site = '') {
    this.#coordinators = new CoordinatorClient(coordinators);
    this.#match = match;
    this.#ticketPath = `${getMatchPath(match)}/replay-ticket${site ? `?${new URLSearchParams({ site })}` : ''}`;
    this.#fetchToken = fetchToken;
  }

  /**
   * Returns a whole resource, so that no connection stays occupied while playback is paused.
   * @param {string} name @param {AbortSignal} signal
   */
  async fetchResource(name, signal) {
    const ticket = this.#relays ??= this.#fetchTicket();
    let relays;
    try {
      relays = await ticket;
      return await fetchBody(relays, name, signal);
    } catch (cause) {
      signal.throwIfAborted();
      if (this.#relays === ticket) this.#relays = undefined;
      const error = toTuvaloError(cause);
      // The ticket has expired. The token may still be valid.
      throw relays && error.code === 'unauthorized' ? new TuvaloError('unavailable', error.message) : error;
    }
  }

  /** Returns the URL of a resource on a relay that has just offered it. @param {string} name */
  async findResourceURL(name) {
    const response = await (await this.#fetchTicket()).sendRequest('GET', `/${name}`, '');
    await response.body?.cancel();
    return response.url;
  }

  async #fetchTicket() {
    const token = await this.#fetchToken();
    const ticket = this.#coordinators.fetchJSON('GET', this.#ticketPath, token);
    const { urls, incarnation } = await ticket.catch(async (error) => {
      const hasNoRecording = toTuvaloError(error).code === 'unknown_match';
      if (hasNoRecording) this.matchState = await this.#coordinators.fetchMatchState(this.#match, token);
      throw error;
    });
    this.matchState = undefined;
    this.#incarnation ||= incarnation;
    if (incarnation !== this.#incarnation) throw new TuvaloError('unknown_match', 'the ID now belongs to another match');
    return new CoordinatorClient(urls, 'relay');
  }
}

/** @param {CoordinatorClient} relays @param {string} name @param {AbortSignal} signal */
async function fetchBody(relays, name, signal) {
  const response = await relays.sendRequest('GET', `/${name}`, '');
  try {
    return await readBody(response, signal);
  } catch {
    signal.throwIfAborted();
    relays.avoidServer(response.url);
    return readBody(await relays.sendRequest('GET', `/${name}`, ''), signal);
  }
}

/** @param {Response} response @param {AbortSignal} signal */
async function readBody({ body }, signal) {
  const reader = /** @type {ReadableStream<import('./protocol.js').Bytes>} */ (body).getReader();
  const parts = [];
  for (let isStalled = false; ;) {
    const timer = setTimeout(() => {
      isStalled = true;
      reader.cancel();
    }, STALL_TIMEOUT_MS);
    const { value } = await reader.read().finally(() => clearTimeout(timer));
    if (signal.aborted) await reader.cancel();
    signal.throwIfAborted();
    if (isStalled) throw new TuvaloError('unavailable', `the relay sent nothing for ${STALL_TIMEOUT_MS} ms`);
    if (!value) return new Blob(parts).arrayBuffer();
    parts.push(value);
  }
}

// Fetches a match's index and segments from relays, and moves to another relay when one fails.

import { CoordinatorClient, getMatchPath, hasSameAccess, readBody, readJSON } from './api.js';
import { SECOND, TuvaloError, toTuvaloError } from './protocol.js';

/**
 * @import {RecordingIndex} from './replay-timeline.js'
 * @import {StreamConfig} from './protocol.js'
 *
 * @typedef {{name: string, startSeconds: number, endSeconds: number}} RecordingPart `name` is that of its file below a signed URL.
 */

/** An MP4 file cannot hold VP8. @param {StreamConfig | undefined} config @param {{from?: number, to?: number}} range */
function formatFileName(config, range) {
  const query = Object.entries(range).filter(([, time]) => time !== undefined).map(([name, time]) => `${name}=${time}us`).join('&');
  return (config?.codec === 'vp8' ? 'recording.webm' : 'recording.mp4') + (query && `?${query}`);
}

/** Returns a text that is equal for epochs that certainly fit into one file. @param {StreamConfig} config */
function describeFileFormat({ codec, color_space: colorSpace, display, audio }) {
  return JSON.stringify([codec.split('.')[0], colorSpace, display, audio && { ...audio, bitrate_kbps: 0 }]);
}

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
  /** Those of the latest ticket. They are asked again while no new ticket is available. @type {CoordinatorClient | undefined} */
  #previousRelays;
  /** That of the latest ticket. @type {string | undefined} */
  #ticketToken;
  /** The latest call of `followToken`. @type {Promise<void> | undefined} */
  #ticketRenewal;

  /** @param {string[]} coordinators @param {string} match @param {() => Promise<string>} fetchToken */
  constructor(coordinators, match, fetchToken, site = '') {
    this.#coordinators = new CoordinatorClient(coordinators);
    this.#match = match;
    this.#ticketPath = `${getMatchPath(match)}/replay-ticket${site ? `?${new URLSearchParams({ site })}` : ''}`;
    this.#fetchToken = fetchToken;
  }

  /** Replaces a ticket for another subject or other scopes than those of `token`. Requests use the old one meanwhile. @param {string} token */
  followToken(token) {
    return this.#ticketRenewal = Promise.allSettled([this.#relays, this.#ticketRenewal]).then(async () => {
      if (this.#ticketToken === undefined || hasSameAccess(this.#ticketToken, token)) return;
      this.#relays = Promise.resolve(await this.#fetchTicket(token));
    });
  }

  /**
   * Reads a whole resource, so that no connection stays occupied while playback is paused.
   * @template Result
   * @param {string} name @param {(body: ArrayBuffer) => Result} parseBody Its error is a failure of that server.
   * @param {AbortSignal} signal
   */
  fetchResource(name, parseBody, signal) {
    return this.#sendRequest(name, async (response) => parseBody(await readBody(response)), signal);
  }

  /**
   * Returns an index with an `error` only if no relay of the ticket gives one without.
   * @param {Record<string, string>} query @param {AbortSignal} [signal] @returns {Promise<RecordingIndex>}
   */
  fetchIndex(query, signal) {
    /** @type {RecordingIndex | undefined} */
    let longest;
    const readIndex = async (/** @type {Response} */ response) => {
      const index = await readJSON(response);
      if (![index?.configs, index?.segments].every(Array.isArray)) throw new TuvaloError('unavailable', 'index.json lacks configs or segments');
      if (!index.error) return index;
      if (!longest || index.segments.length > longest.segments.length) longest = index;
      throw new TuvaloError(index.error.code, index.error.message);
    };
    return this.#sendRequest(`index.json?${new URLSearchParams(query)}`, readIndex, signal).catch((error) => {
      if (!longest || !error.isRetryable) throw error;
      return longest;
    });
  }

  /** Caches keep a finished match's index for ten minutes. Relays ignore the parameter. @param {AbortSignal} [signal] */
  fetchCurrentIndex(signal) {
    return this.fetchIndex({ second: String(Math.floor(Date.now() / 1000)) }, signal);
  }

  /**
   * Returns the URL of the recording so far, or of a part, on a relay that has just offered it.
   * `to` makes the file of an unfinished match an ordinary MP4 that ends with the last saved frame.
   * @param {RecordingPart} [part]
   */
  async findDownloadURL(part) {
    const { complete, configs, last_timestamp_us: lastTimestamp } = await this.#fetchDownloadIndex();
    const name = part?.name ?? formatFileName(configs[0], { to: complete ? undefined : lastTimestamp });
    return this.#sendRequest(name, async ({ body, url }) => {
      await body?.cancel();
      return url;
    });
  }

  /** Splits the recording wherever an encoder has changed a format of which a file has only one. @returns {Promise<RecordingPart[]>} */
  async listParts() {
    const { configs, segments, last_timestamp_us: lastTimestamp } = await this.#fetchDownloadIndex();
    const startsByEpoch = new Map([...segments].reverse().filter(({ lost }) => !lost).map(({ epoch, start_us: start }) => [epoch, start]));
    const firstConfigs = configs.filter(({ epoch }) => startsByEpoch.has(epoch))
      .filter((config, index, listed) => index === 0 || describeFileFormat(config) !== describeFileFormat(listed[index - 1]));
    return firstConfigs.map((config, index) => {
      const [from = 0, next = lastTimestamp + 1] = [config, firstConfigs[index + 1]].map((first) => startsByEpoch.get(first?.epoch));
      return { name: formatFileName(config, { from, to: next - 1 }), startSeconds: from / SECOND, endSeconds: next / SECOND };
    });
  }

  async #fetchDownloadIndex() {
    // The parameter bypasses caches.
    const index = await this.fetchIndex({ time: String(Date.now()) });
    if (index.error) throw new TuvaloError(index.error.code, index.error.message);
    if (index.backfilling) throw new TuvaloError('unavailable', 'the encoder may still fill a gap in the recording');
    return index;
  }

  /**
   * @template Result
   * @param {string} name @param {(response: Response) => Promise<Result>} readResponse @param {AbortSignal} [signal]
   */
  async #sendRequest(name, readResponse, signal) {
    const ticket = this.#relays ??= this.#fetchToken().then((token) => this.#fetchTicket(token)).catch((error) => {
      if (!this.#previousRelays || !toTuvaloError(error).isRetryable) throw error;
      return this.#previousRelays;
    });
    let relays;
    try {
      relays = this.#previousRelays = await ticket;
      return await relays.sendRequest('GET', `/${name}`, '', readResponse, signal);
    } catch (cause) {
      // A ticket request that has failed is repeated even if this caller has left.
      if (this.#relays === ticket && !(relays && signal?.aborted)) this.#relays = undefined;
      signal?.throwIfAborted();
      const error = toTuvaloError(cause);
      // The ticket has expired. The token may still be valid.
      throw relays && error.code === 'unauthorized' ? new TuvaloError('unavailable', error.message) : error;
    }
  }

  /** @param {string} token */
  async #fetchTicket(token) {
    const ticket = this.#coordinators.fetchJSON('GET', this.#ticketPath, token);
    const { urls, incarnation } = await ticket.catch(async (error) => {
      const hasNoRecording = toTuvaloError(error).code === 'unknown_match';
      if (hasNoRecording) this.matchState = (await this.#coordinators.fetchMatchInfo(this.#match, token))?.state;
      throw error;
    });
    this.matchState = undefined;
    this.#incarnation ||= incarnation;
    if (incarnation !== this.#incarnation) throw new TuvaloError('unknown_match', 'the ID now belongs to another match');
    this.#ticketToken = token;
    return new CoordinatorClient(urls, 'relay');
  }
}

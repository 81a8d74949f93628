import { DEFAULT_COORDINATORS } from './hosting.js';
import { TuvaloError } from './protocol.js';

/** @import {PlayerEvents, TypedEventTarget} from './player-types.js' */

/** A server can import this module, although it has no DOM. */
const BaseElement = /** @type {new () => TypedEventTarget<PlayerEvents> & HTMLElement} */ (globalThis.HTMLElement ?? Object);

/** The members of <tuvalo-player> that only reflect its attributes. */
export class PlayerAttributes extends BaseElement {
  /** The `match` attribute. Null or undefined removes it. @returns {string | null} */
  get match() {
    return this.getAttribute('match');
  }

  /** @param {string | null | undefined} match */
  set match(match) {
    this.#reflectAttribute('match', match);
  }

  /** The URLs in the `coordinators` attribute, or else the default. @returns {string[]} */
  get coordinators() {
    return this.getAttribute('coordinators')?.match(/[^\s,]+/g) ?? [...DEFAULT_COORDINATORS];
  }

  /** @param {readonly string[] | string | null | undefined} urls */
  set coordinators(urls) {
    this.#reflectAttribute('coordinators', typeof urls === 'string' ? urls : urls?.join(' '));
  }

  /** The `site` attribute. Null or undefined removes it. @returns {string | null} */
  get site() {
    return this.getAttribute('site');
  }

  /** @param {string | null | undefined} site */
  set site(site) {
    this.#reflectAttribute('site', site);
  }

  /** Whether the `paused` attribute is present. @returns {boolean} */
  get paused() {
    return this.hasAttribute('paused');
  }

  /** React assigns `paused=""` to this property, so "" is true as it is in HTML. @param {boolean | ''} isPaused */
  set paused(isPaused) {
    this.toggleAttribute('paused', isPaused === '' || Boolean(isPaused));
  }

  play() {
    this.paused = false;
  }

  pause() {
    this.paused = true;
  }

  /** @param {string} name @param {string | null | undefined} value */
  #reflectAttribute(name, value) {
    if (value === null || value === undefined) this.removeAttribute(name);
    else this.setAttribute(name, value);
  }
}

/** @param {PlayerAttributes} player @returns {import('./player-types.js').SourceOptions} */
export function readSourceOptions(player) {
  const maxLayer = player.getAttribute('max-layer') ?? '2';
  if (!['0', '1', '2'].includes(maxLayer)) throw new TuvaloError('bad_request', `max-layer "${maxLayer}" must be 0, 1 or 2`);
  return {
    match: player.match ?? '',
    coordinators: player.coordinators,
    site: player.site ?? '',
    replay: player.hasAttribute('replay'),
    maxLayer: Number(maxLayer),
    waits: !player.hasAttribute('no-wait'),
  };
}

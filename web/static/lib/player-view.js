/** @import {PlayerState} from './player-types.js' */

/** What a viewer reads, by state or error code. @type {Record<string, string>} */
const MESSAGES = {
  connecting: 'Connecting…',
  reconnecting: 'Reconnecting…',
  full: 'The service is full. Video starts as soon as there is room.',
  waiting: 'Waiting for video…',
  too_slow: 'Your connection is too slow for this match. Video continues when it improves.',
  ended: 'The match has ended.',
  error: 'This match cannot be played.',
  unknown_match: 'This match does not exist.',
  data_loss: 'Part of this recording is lost.',
  unauthorized: 'You need a valid token to watch this match.',
  forbidden: 'You do not have access to this match.',
  unsupported_browser: 'This browser cannot play the match.',
  unsupported_codec: 'This browser does not support the video format of this match.',
};

const STYLE = `
  :host { display: block; position: relative; width: 100%; container-type: inline-size;
    aspect-ratio: 16 / 9; overflow: hidden; background: #05070c; color: #fff; }
  :host([hidden]), [hidden] { display: none; }
  canvas { position: absolute; width: 100%; height: 100%; object-fit: contain; }
  div { position: absolute; inset: 0; display: grid; place-content: center; gap: 6px; padding: 4%; text-align: center;
    font: 600 clamp(11px, 4cqw, 16px)/1.4 system-ui, sans-serif; background: #05070cb8; overflow-wrap: anywhere; animation: appear .2s .3s backwards; }
  small { font-weight: 400; opacity: .75; }
  @keyframes appear { from { opacity: 0; } }`;

/** The player's shadow tree: a canvas under a message. It needs no inline style or HTML, which a page's CSP may forbid. */
export class PlayerView {
  #canvas = document.createElement('canvas');
  #context = this.#canvas.getContext('2d');
  #overlay = document.createElement('div');
  #message = document.createElement('span');
  #detail = document.createElement('small');

  /** @param {HTMLElement} host */
  constructor(host) {
    const root = host.attachShadow({ mode: 'open' });
    if (root.adoptedStyleSheets) {
      const sheet = new CSSStyleSheet();
      sheet.replaceSync(STYLE);
      root.adoptedStyleSheets = [sheet];
    }
    this.#canvas.setAttribute('part', 'canvas');
    this.#canvas.setAttribute('role', 'img');
    this.#canvas.setAttribute('aria-label', 'Match video');
    this.#overlay.setAttribute('part', 'message');
    this.#overlay.setAttribute('role', 'status');
    this.#overlay.append(this.#message, this.#detail);
    root.append(this.#canvas, this.#overlay);
    this.showState('idle', '');
  }

  /** @param {VideoFrame} picture */
  drawPicture(picture) {
    const { displayWidth: width, displayHeight: height } = picture;
    if (this.#canvas.width !== width || this.#canvas.height !== height) Object.assign(this.#canvas, { width, height });
    this.#context?.drawImage(picture, 0, 0);
  }

  clearPicture() {
    this.#context?.clearRect(0, 0, this.#canvas.width, this.#canvas.height);
  }

  /** @param {PlayerState} state @param {string} detail @param {string} [code] */
  showState(state, detail, code = '') {
    const message = MESSAGES[code] ?? MESSAGES[state] ?? '';
    this.#overlay.hidden = !message;
    this.#message.textContent = message;
    this.#detail.textContent = detail;
  }
}

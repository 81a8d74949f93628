import { ACTION_LABELS, describePlayer } from './messages.js';
import { PlayerControls } from './player-controls.js';
import { PLAYER_STYLE, createPart } from './player-style.js';

/**
 * @import {TuvaloPlayer} from '../player.js'
 * @import {Action} from './messages.js'
 */

/** Every browser supports a canvas of this width and height. */
const MAX_STRETCHED_SIZE = 4096;

/**
 * Returns the width and height of `picture` in square pixels.
 * @param {VideoFrame} picture @param {[number, number]} [pixelAspect] replaces the bitstream's.
 */
function getStretchedSize({ displayWidth, displayHeight, visibleRect }, pixelAspect) {
  if (!pixelAspect || !visibleRect) return [displayWidth, displayHeight];
  const ratio = pixelAspect[0] / pixelAspect[1];
  const size = [visibleRect.width * Math.max(ratio, 1), visibleRect.height / Math.min(ratio, 1)];
  const scale = Math.min(MAX_STRETCHED_SIZE / Math.max(...size), 1);
  return size.map((length) => Math.max(Math.round(length * scale), 1));
}

/** The player's shadow tree: a canvas under a message and the controls. It needs no inline style or HTML, which a page's CSP may forbid. */
export class PlayerView {
  #player;
  #controls;
  #canvas = createPart('canvas', 'canvas', { 'role': 'img', 'aria-label': 'Match video' });
  #context = this.#canvas.getContext('2d');
  #overlay = createPart('div', 'message');
  #text = createPart('span', 'text', { role: 'status' });
  #actionButton = createPart('button', 'action');

  /** @param {TuvaloPlayer} player @param {(action: Action) => void} runAction */
  constructor(player, runAction) {
    this.#player = player;
    const root = player.attachShadow({ mode: 'open', delegatesFocus: true });
    const actionSlot = Object.assign(document.createElement('slot'), { name: 'action' });
    actionSlot.append(this.#actionButton);
    this.#overlay.append(this.#text, actionSlot);
    const frame = root.appendChild(createPart('div', 'frame', { 'role': 'group', 'aria-label': 'Match player' }));
    frame.append(this.#canvas, this.#overlay);
    this.#controls = new PlayerControls(player, frame, runAction);
    this.#actionButton.onclick = () => {
      const action = describePlayer(this.#player)?.action;
      frame.focus(); // the button is about to be hidden
      if (action) runAction(action);
    };
    this.update(0);
  }

  /** A constructed style sheet belongs to one document, and is removed when the element moves to another. */
  adoptStyleSheet() {
    const { shadowRoot, ownerDocument: { defaultView } } = this.#player;
    if (!defaultView || shadowRoot?.adoptedStyleSheets?.length !== 0) return;
    const sheet = new defaultView.CSSStyleSheet();
    sheet.replaceSync(PLAYER_STYLE);
    shadowRoot.adoptedStyleSheets = [sheet];
  }

  /** @param {VideoFrame} picture @param {import('./protocol.js').Display} [display] */
  drawPicture(picture, { pixel_aspect: pixelAspect, rotation = 0, mirrored = false } = {}) {
    const [width, height] = getStretchedSize(picture, pixelAspect);
    const size = rotation % 180 === 0 ? { width, height } : { width: height, height: width };
    if (this.#canvas.width !== size.width || this.#canvas.height !== size.height) Object.assign(this.#canvas, size);
    const center = new DOMMatrix([mirrored ? -1 : 1, 0, 0, 1, size.width / 2, size.height / 2]);
    this.#context?.setTransform(center.rotate(rotation).translate(-width / 2, -height / 2));
    this.#context?.drawImage(picture, 0, 0, width, height);
    this.#context?.resetTransform();
  }

  clearPicture() {
    this.#context?.clearRect(0, 0, this.#canvas.width, this.#canvas.height);
  }

  /** Shows the player's current state. @param {number} positionSeconds is the target of a pending seek, or else the current time. */
  update(positionSeconds) {
    const { text = '', action } = describePlayer(this.#player) ?? {};
    this.#overlay.hidden = !text;
    // A screen reader announces every write.
    if (this.#text.textContent !== text) {
      this.#text.textContent = text;
      this.#actionButton.textContent = action ? ACTION_LABELS[action] : '';
    }
    // Without controls, only the page chooses what plays.
    this.#actionButton.hidden = !action || (action !== 'retry' && !this.#player.hasAttribute('controls'));
    this.#controls.update(positionSeconds);
  }
}

import { ACTION_LABELS, describeError, describeState } from './messages.js';
import { PlayerControls } from './player-controls.js';
import { PLAYER_STYLE, createPart } from './player-style.js';

/**
 * @import {TuvaloPlayer} from '../player.js'
 * @import {Action, SpectatorMessage} from './messages.js'
 */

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
    if (root.adoptedStyleSheets) {
      const sheet = new CSSStyleSheet();
      sheet.replaceSync(PLAYER_STYLE);
      root.adoptedStyleSheets = [sheet];
    }
    const actionSlot = Object.assign(document.createElement('slot'), { name: 'action' });
    actionSlot.append(this.#actionButton);
    this.#overlay.append(this.#text, actionSlot);
    const frame = root.appendChild(createPart('div', 'frame', { 'role': 'group', 'aria-label': 'Match player' }));
    frame.append(this.#canvas, this.#overlay);
    this.#controls = new PlayerControls(player, frame, runAction);
    this.#actionButton.onclick = () => {
      const action = this.#getMessage()?.action;
      frame.focus(); // the button is about to be hidden
      if (action) runAction(action);
    };
    this.update(0);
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

  /** Shows the player's current state. @param {number} positionSeconds is the target of a pending seek, or else the current time. */
  update(positionSeconds) {
    const { text = '', action } = this.#getMessage() ?? {};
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

  /** @returns {SpectatorMessage | undefined} */
  #getMessage() {
    const { error, state } = this.#player;
    return error ? describeError(error) : describeState(state, this.#player.hasAttribute('replay'));
  }
}

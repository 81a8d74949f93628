// Sockets and timers for the pure state machines, like internal/session/transport.

import { readClock } from './clock.js';
import { MILLISECOND, SUBPROTOCOL, encodeMessage } from './protocol.js';

/**
 * @import {Bytes, Endpoint, Message} from './protocol.js'
 *
 * @typedef {object} Transport Its methods never call the machine.
 * @property {(endpoint: Endpoint) => number} dial
 * @property {(id: number, message: Message) => void} send
 * @property {(id: number) => void} close
 *
 * @typedef {object} Machine
 * @property {(now: number, id: number) => void} handleOpen
 * @property {(now: number, id: number, bytes: Bytes) => void} handleMessage
 * @property {(now: number, id: number, error: unknown) => void} handleClose
 * @property {(now: number) => void} tick Runs the timers that are due.
 * @property {() => number} getDeadline Returns when `tick` is next due.
 */

/**
 * Returns a random delay between a half and the whole of min(initial * 2^exponent, limit).
 * @param {number} initial @param {number} limit @param {number} exponent
 */
export function getBackoff(initial, limit, exponent) {
  const delay = Math.min(initial * 2 ** exponent, limit);
  return delay - Math.floor(Math.random() * delay / 2);
}

/** @param {number} duration in microseconds */
export function sleep(duration) {
  return new Promise((resolve) => { setTimeout(resolve, duration / MILLISECOND); });
}

/** Runs one Machine on WebSockets, and is its Transport. */
export class Driver {
  /** @type {Machine | undefined} */
  #machine;
  /** @type {Map<number, WebSocket | undefined>} */
  #sockets = new Map();
  #lastID = 0;
  #timer = 0;
  #timerDue = Infinity;
  #deliver;

  /** @param {(size: number, callback: () => void) => void} deliver may delay socket events, in order */
  constructor(deliver = (_size, callback) => callback()) {
    this.#deliver = deliver;
  }

  /** @param {Machine} machine */
  start(machine) {
    this.#machine = machine;
    this.run((now) => machine.tick(now));
  }

  /** Calls `action`, then schedules the machine's next tick. @param {(now: number, machine: Machine) => void} action */
  run(action) {
    const machine = this.#machine;
    if (!machine) return;
    action(readClock(), machine);
    const deadline = machine.getDeadline();
    if (deadline >= this.#timerDue) return;
    clearTimeout(this.#timer);
    this.#timerDue = deadline;
    this.#timer = setTimeout(() => {
      this.#timerDue = Infinity;
      this.run((now) => machine.tick(now));
    }, Math.ceil((deadline - readClock()) / MILLISECOND));
  }

  /** Closes every connection. The machine is not called afterwards. */
  stop() {
    this.#machine = undefined;
    clearTimeout(this.#timer);
    for (const id of this.#sockets.keys()) this.close(id);
  }

  /** @param {Endpoint} endpoint */
  dial(endpoint) {
    const id = ++this.#lastID;
    /** @type {(size: number, action: (now: number, machine: Machine) => void) => void} */
    const dispatch = (size, action) => this.#deliver(size, () => this.#sockets.has(id) && this.run(action));
    const reportClose = (/** @type {unknown} */ error) => dispatch(0, (now, machine) => {
      this.close(id);
      machine.handleClose(now, id, error);
    });
    try {
      const socket = new WebSocket(endpoint.url, SUBPROTOCOL);
      socket.binaryType = 'arraybuffer';
      socket.onopen = () => dispatch(0, (now, machine) => machine.handleOpen(now, id));
      socket.onmessage = ({ data }) => dispatch(data.byteLength, (now, machine) => machine.handleMessage(now, id, new Uint8Array(data)));
      socket.onclose = ({ code }) => reportClose(`WebSocket closed with code ${code}`);
      this.#sockets.set(id, socket);
    } catch (error) {
      // For example, a ws URL on an https page.
      this.#sockets.set(id, undefined);
      queueMicrotask(() => reportClose(error));
    }
    return id;
  }

  /** @param {number} id @param {Message} message */
  send(id, message) {
    const socket = this.#sockets.get(id);
    if (socket?.readyState === WebSocket.OPEN) socket.send(encodeMessage(message));
  }

  /** Does not wait for the close event, which takes 60 s if the server is paused. @param {number} id */
  close(id) {
    const socket = this.#sockets.get(id);
    this.#sockets.delete(id);
    if (!socket) return;
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
  }
}

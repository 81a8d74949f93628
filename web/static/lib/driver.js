// Sockets and timers for the pure state machines, like internal/session/transport.

import { readClock } from './clock.js';
import { MILLISECOND, SUBPROTOCOL, encodeMessage, listJoinSubprotocols } from './protocol.js';
import { needsProbe, probeServer, recordHandshake, recordOpen } from './server-probe.js';

/**
 * @import {Bytes, Endpoint, Message} from './protocol.js'
 *
 * @typedef {object} Transport Its methods never call the machine.
 * @property {(endpoint: Endpoint, subscribe?: Message) => number} dial The handshake carries `subscribe`.
 * @property {(id: number, message: Message) => void} send
 * @property {(id: number) => void} close
 *
 * @typedef {{probe: AbortController, socket?: WebSocket}} Connection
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
  /** @type {Map<number, Connection>} */
  #connections = new Map();
  #lastID = 0;
  #timer = 0;
  #timerDue = Infinity;
  #deliver;

  /** @param {(size: number, callback: () => void, isOpen: () => boolean) => void} deliver may delay socket events, in order */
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
    for (const id of this.#connections.keys()) this.close(id);
  }

  /** @param {Endpoint} endpoint @param {Message} [subscribe] */
  dial({ url }, subscribe) {
    const id = ++this.#lastID;
    const connection = { probe: new AbortController() };
    this.#connections.set(id, connection);
    // The constructor throws, for example, for a ws URL on an https page.
    this.#openSocket(id, url, connection, subscribe ? listJoinSubprotocols(subscribe) : [SUBPROTOCOL])
      .catch((error) => this.#reportClose(id, error));
    return id;
  }

  /** @param {number} id @param {Message} message */
  send(id, message) {
    const socket = this.#connections.get(id)?.socket;
    if (socket?.readyState === WebSocket.OPEN) socket.send(encodeMessage(message));
  }

  /** Does not wait for the close event, which takes 60 s if the server is paused. @param {number} id */
  close(id) {
    const { probe, socket } = this.#connections.get(id) ?? {};
    this.#connections.delete(id);
    probe?.abort();
    if (!socket) return;
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
  }

  /** @param {number} id @param {string} url @param {Connection} connection @param {string[]} subprotocols */
  async #openSocket(id, url, connection, subprotocols) {
    if (needsProbe(url)) await probeServer(url, connection.probe.signal);
    connection.probe.signal.throwIfAborted();
    const socket = new WebSocket(url, subprotocols);
    connection.socket = socket;
    recordHandshake(url);
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => {
      recordOpen(url);
      this.#dispatch(id, 0, (now, machine) => machine.handleOpen(now, id));
    };
    socket.onmessage = ({ data }) => {
      this.#dispatch(id, data.byteLength, (now, machine) => machine.handleMessage(now, id, new Uint8Array(data)));
    };
    socket.onclose = ({ code }) => this.#reportClose(id, `WebSocket closed with code ${code}`);
  }

  /** @param {number} id @param {unknown} error */
  #reportClose(id, error) {
    this.#dispatch(id, 0, (now, machine) => {
      this.close(id);
      machine.handleClose(now, id, error);
    });
  }

  /** @param {number} id @param {number} size @param {(now: number, machine: Machine) => void} action */
  #dispatch(id, size, action) {
    const isOpen = () => this.#connections.has(id);
    this.#deliver(size, () => isOpen() && this.run(action), isOpen);
  }
}

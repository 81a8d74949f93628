// Enough of a DOM and a Worker for <tuvalo-player>. Import it before the player.

import { Buffer } from 'node:buffer';
import { setImmediate } from 'node:timers/promises';

/** Returns an object that accepts any call, and keeps the properties that are assigned to it. */
function createStub() {
  return new Proxy(function stub() {}, {
    get: (target, name) => name === Symbol.toPrimitive ? () => 0 : target[name] ??= createStub(),
    set: (target, name, value) => Reflect.defineProperty(target, name, { value, writable: true, configurable: true }),
    apply: createStub,
    construct: createStub,
  });
}

const workers = [];
Object.assign(globalThis, { document: createStub(), DOMMatrix: createStub(), VideoDecoder: createStub(), isSecureContext: true, addEventListener() {} });
globalThis.location = new URL('http://page/');
globalThis.Worker = class {
  messages = [];
  constructor() { workers.push(this); }
  postMessage(message) { this.messages.push(message); }
  terminate() {}
};
globalThis.HTMLElement = class extends EventTarget {
  isConnected = true;
  ownerDocument = Object.assign(new EventTarget(), { hidden: false });
  attachShadow = createStub();
  #attributes = new Map([['coordinators', 'http://coordinator']]);
  hasAttribute(name) { return this.#attributes.has(name); }
  removeAttribute(name) { this.#attributes.delete(name); }
  getAttribute(name) { return this.#attributes.get(name) ?? null; }
  setAttribute(name, value) {
    const oldValue = this.getAttribute(name);
    this.#attributes.set(name, value);
    this.attributeChangedCallback(name, oldValue, value);
  }
};

export const createToken = (claims) => `a.${Buffer.from(JSON.stringify(claims)).toString('base64url')}.c`;

/** Returns the workers that are created from now on, and a function that sends the player a message from the latest. */
export function recordWorkers() {
  workers.length = 0;
  const sendToPage = async (data, ports) => {
    workers.at(-1).onmessage({ data, ports });
    await setImmediate();
  };
  return { workers, sendToPage };
}

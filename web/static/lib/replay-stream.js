import { MAX_MESSAGE_SIZE, TuvaloError, parseMessage } from './protocol.js';

/** @import {Bytes, Message} from './protocol.js' */

const LENGTH_PREFIX_SIZE = 4;

/**
 * Yields the messages of a replay body before its ReplayEnd, and throws if the body
 * is truncated or carries an Error. It reads only as fast as its consumer.
 * @param {ReadableStream<Bytes>} body
 * @returns {AsyncGenerator<Message>}
 */
export async function* readReplayMessages(body) {
  const reader = body.getReader();
  let buffered = new Uint8Array();

  /** @param {number} size */
  async function readBytes(size) {
    const bytes = new Uint8Array(size);
    for (let offset = 0; offset < size;) {
      if (buffered.length === 0) {
        const { value } = await reader.read();
        if (!value) throw new TuvaloError('unavailable', 'replay response is truncated');
        buffered = value;
      }
      const part = buffered.subarray(0, size - offset);
      bytes.set(part, offset);
      offset += part.length;
      buffered = buffered.subarray(part.length);
    }
    return bytes;
  }

  try {
    for (;;) {
      const size = new DataView((await readBytes(LENGTH_PREFIX_SIZE)).buffer).getUint32(0);
      if (size > MAX_MESSAGE_SIZE) throw new TuvaloError('bad_request', `replay message has ${size} bytes; the limit is ${MAX_MESSAGE_SIZE}`);
      const message = parseMessage(await readBytes(size));
      if (message.type === 'Error') throw new TuvaloError(message.code, message.message);
      if (message.type === 'ReplayEnd') return;
      yield message;
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

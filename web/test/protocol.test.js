import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { FrameAssembler, TuvaloError, encodeMessage, parseMessage, splitFrame } from '../static/lib/protocol.js';
import { readReplayMessages } from '../static/lib/replay-stream.js';

const vectors = JSON.parse(readFileSync(new URL('../testdata/messages.json', import.meta.url), 'utf8'),
  (key, value) => (key === 'data' ? Uint8Array.from(value) : value));

function decodeHex(hex) {
  return Uint8Array.from(Buffer.from(hex, 'hex'));
}

for (const { name, hex, message, error } of vectors) {
  test(`vector: ${name}`, () => {
    if (error) {
      assert.throws(() => parseMessage(decodeHex(hex)), { code: error });
    } else {
      assert.deepEqual(parseMessage(decodeHex(hex)), message);
      assert.deepEqual(encodeMessage(message), decodeHex(hex));
    }
  });
}

test('a mutated message is refused with a TuvaloError or survives a round trip', () => {
  for (let seed = 0; seed < 20_000; seed++) {
    const random = createHash('sha256').update(String(seed)).digest();
    const bytes = decodeHex(vectors[seed % vectors.length].hex).subarray(0, random[0]);
    bytes[random[1] % bytes.length] = random[2];
    try {
      const message = parseMessage(bytes);
      if (message.type !== 'Unknown') assert.equal(JSON.stringify(parseMessage(encodeMessage(message))), JSON.stringify(message));
    } catch (error) {
      assert.ok(error instanceof TuvaloError, `seed ${seed}: ${error}`);
    }
  }
});

test('the assembler discards an abandoned frame and refuses a missing chunk', () => {
  const payload = Uint8Array.from({ length: 40_000 }, (_, index) => index % 251);
  const [abandoned] = splitFrame({ epoch: 1, sequence: 1, payload: new Uint8Array(40_000) });
  const chunks = [...splitFrame({ epoch: 1, sequence: 2, payload })];
  const assembler = new FrameAssembler();
  assert.deepEqual([abandoned, ...chunks].map((chunk) => assembler.addChunk(chunk)?.payload), [undefined, undefined, undefined, payload]);
  for (const [first, second] of [[chunks[0], chunks[2]], [abandoned, chunks[1]]]) {
    assembler.addChunk(first);
    assert.throws(() => assembler.addChunk(second), { code: 'bad_frame' });
  }
});

function encodeReplay(...messages) {
  return messages.map(encodeMessage).flatMap((bytes) => [0, 0, 0, bytes.length, ...bytes]);
}

async function readReplay(bytes, readSize) {
  const body = new ReadableStream({
    start(controller) {
      for (let offset = 0; offset < bytes.length; offset += readSize) controller.enqueue(Uint8Array.from(bytes.slice(offset, offset + readSize)));
      controller.close();
    },
  });
  const messages = [];
  for await (const message of readReplayMessages(body)) messages.push(message);
  return messages;
}

test('a replay is read at any read size, and refused at any truncation', async () => {
  const messages = vectors.filter(({ name }) => ['ReplayInfo', 'Chunk', 'ReplayGap'].includes(name)).map(({ message }) => message);
  const bytes = encodeReplay(...messages, { type: 'ReplayEnd' });
  for (let size = 1; size < bytes.length; size++) {
    assert.deepEqual(await readReplay(bytes, size), messages);
    await assert.rejects(readReplay(bytes.slice(0, size), 7), /truncated/);
  }
});

test('a replay reports an Error message and an oversized length', async () => {
  await assert.rejects(readReplay(encodeReplay({ type: 'Error', code: 'overloaded' }), 7), { code: 'overloaded' });
  await assert.rejects(readReplay([255, 255, 255, 255], 7), /the limit is 16380/);
});

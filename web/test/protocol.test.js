import assert from 'node:assert/strict';
import { Buffer } from 'node:buffer';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { FrameAssembler, TuvaloError, encodeMessage, parseMessage, splitFrame } from '../static/lib/protocol.js';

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

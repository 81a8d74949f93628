import { Buffer } from 'node:buffer';

export const encodeIntegers = (...values) => Buffer.from(Uint32Array.from(values).buffer).swap32();

export function encodeBox(type, ...children) {
  const content = Buffer.concat(children);
  return Buffer.concat([encodeIntegers(8 + content.length), Buffer.from(type), content]);
}

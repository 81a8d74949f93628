import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FrameSender } from '../static/lib/frame-sender.js';
import { FrameKind } from '../static/lib/protocol.js';
import { ResendBuffer } from '../static/lib/resend-buffer.js';

// The keyframe after a Discard may leave the full buffer before the next receipt.
test('backfill follows a Discard without another receipt', () => {
  const buffer = new ResendBuffer();
  buffer.droppedThrough = 10;
  for (const sequence of [11, 12, 13]) buffer.append({ sequence, kind: FrameKind.KEYFRAME, capture_time: 0, payload: new Uint8Array(1) });
  const messages = [];
  const link = {
    acceptsBackfill: true,
    sentBytes: 0,
    receipt: { byte_count: 0, delivered_through: 13, missing_first: 1, missing_last: 12 },
    clock: { minRTT: 0, toServer: (_now, time) => time },
    send: ({ type, through }) => messages.push(`${type} ${through}`),
    sendVideo(_now, { type, sequence }) {
      this.sentBytes++;
      messages.push(`${type} ${sequence}`);
    },
  };
  new FrameSender(0, link, buffer, 13).sendFrames(0, { sequence: 13, captureTime: 0, writtenAt: 0 });
  assert.deepEqual(messages, ['Discard 10', 'Backfill 11']);
});

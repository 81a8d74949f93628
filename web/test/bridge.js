// Runs a JavaScript state machine for the Go tests in web/. Each input line is one
// call, and each output line holds its effects and the machine's next deadline.

import { Buffer } from 'node:buffer';
import { stdin, stdout } from 'node:process';
import { createInterface } from 'node:readline';
import { encodeMessage } from '../static/lib/protocol.js';
import { Publication } from '../static/lib/publication.js';
import { Subscription } from '../static/lib/subscription.js';

let machine, effects, connectionCount, now;

function recordEffect(...words) {
  effects.push({ text: words.join(' ') });
}

const transport = {
  dial({ node }, subscribe) {
    recordEffect('dial', node || 'server');
    if (subscribe) effects.push({ id: connectionCount, data: Buffer.from(encodeMessage(subscribe)).toString('base64') });
    return connectionCount++;
  },
  send: (id, message) => effects.push({ id, data: Buffer.from(encodeMessage(message)).toString('base64') }),
  close: (id) => effects.push({ id }),
};

const handler = {
  getToken: () => 'token',
  handleConnect: ({ node }) => recordEffect('connect', node),
  handleChunk(chunk, markConsumed) {
    recordEffect('chunk', chunk.sequence, 'age', now - chunk.capture_time);
    markConsumed(now);
  },
  handleControl: ({ type, epoch }) => type === 'StreamConfig' && recordEffect('config', epoch),
  handleEvent: (type, detail) => recordEffect(type, ...(type === 'connectionerror' ? [detail.reason !== ''] : Object.values(detail))),
  requestOrigins: (unreachable) => recordEffect('request origins', ...unreachable),
  requestTicket: () => recordEffect('request ticket'),
  requestToken: () => recordEffect('request token'),
  handleFinish: (error) => recordEffect('finish', error?.code ?? 'ok'),
};

const methods = {
  startViewer({ value: options }) {
    machine = new Subscription(transport, handler, options);
  },
  join: ({ value: site }) => machine.join(now, 'http://server', 'final', site),
  setTicket: ({ value: ticket }) => machine.setTicket(now, ticket),
  setTicketError: ({ value: code }) => machine.setTicketError(now, code),
  startPublisher({ value: { Grant: grant, Stream: config } }) {
    machine = new Publication(grant, config, transport, handler);
    machine.tick(now);
  },
  setOrigins: ({ value: list }) => machine.setOrigins(now, list),
  reset({ value: randomNumbers }) {
    machine = undefined;
    connectionCount = 0;
    Math.random = () => randomNumbers.shift();
  },
  handleOpen: ({ id }) => machine.handleOpen(now, id),
  handleMessage: ({ id, value }) => machine.handleMessage(now, id, Buffer.from(value, 'base64')),
  handleClose: ({ id }) => machine.handleClose(now, id, 'reset'),
  tick: () => machine.tick(now),
  requestKeyframe: () => machine.requestKeyframe(),
  writeFrame: ({ value: { kind, size, age } }) => machine.writeFrame(now, { kind, timestamp: now, capture_time: now - age, payload: new Uint8Array(size) }),
  writeEvent({ value: [key, data] }) {
    try {
      machine.writeEvent(now, key, data, now);
    } catch (error) {
      recordEffect('refuse', error.code);
    }
  },
  endMatch: () => machine.endMatch(now),
};

for await (const line of createInterface({ input: stdin })) {
  const call = JSON.parse(line);
  effects = [];
  now = call.now;
  methods[call.method](call);
  stdout.write(`${JSON.stringify({ effects, deadline: machine?.getDeadline(), level: machine?.level, isFull: machine?.isFull })}\n`);
}

// The wire format of protocol/README.md. Message fields keep their wire names, and
// every time is in microseconds.

export const SUBPROTOCOL = 'tuvalo.v1';
export const MILLISECOND = 1000;
export const SECOND = 1000 * MILLISECOND;
export const MAX_FRAME_AGE = 2 * SECOND;
export const HEARTBEAT_INTERVAL = 100 * MILLISECOND;
export const MAX_FRAME_SIZE = 2 << 20;
export const MAX_LAYER_COUNT = 3;
export const MAX_MESSAGE_SIZE = 16380;
export const MAX_AUDIO_FRAME_SIZE = 8192;
/** The most by which a frame's timestamp may be below that of an earlier frame of the other track. */
export const MAX_TRACK_SKEW = 2 * SECOND;
/** Leaves space in one TLS record for the 4-byte mask of a client's WebSocket frame. */
const MAX_SENT_MESSAGE_SIZE = MAX_MESSAGE_SIZE - 4;
/** In a chunk's kind byte, it says that the header ends with `presentation_offset`. */
const PRESENTATION_OFFSET_FLAG = 0x80;
const MAX_TIME = 2 ** 51;

export const FrameKind = Object.freeze({ KEYFRAME: 0, T0: 1, T1: 2, T2: 3, AUDIO: 4, EVENT: 5 });
export const SourceState = Object.freeze({ HEALTHY: 0, CONNECTING: 1, STARVED: 2, DRAINING: 3 });

/**
 * @typedef {Uint8Array<ArrayBuffer>} Bytes
 * @typedef {{type: string} & Record<string, any>} Message `type` is the message's name, or "Unknown".
 * @typedef {{epoch: number, sequence: number}} FrameID
 * @typedef {FrameID & {kind: number, reference: number, timestamp: number, capture_time: number,
 *   presentation_offset?: number, display?: Display}} FrameHeader `timestamp` is the decode time, and an offset of 0
 *   is absent. FrameDecoder adds the `display` of the frame's epoch.
 * @typedef {FrameHeader & {payload: Bytes}} Frame
 * @typedef {FrameHeader & {type: string, frame_size: number, offset: number, data: Bytes}} Chunk
 * @typedef {FrameID & {base_sequence: number, timestamp_us: number, audio?: FrameID & {timestamp_us: number},
 *   event?: FrameID}} Cursor
 * @typedef {{epoch: number, codec: string, width: number, height: number,
 *   bitrate_kbps?: number, min_bitrate_kbps?: number, keyframe_interval_ms?: number, color_space?: ColorSpace, display?: Display,
 *   layer_count?: number, reorder_depth?: number, audio?: AudioConfig}} StreamConfig
 * @typedef {{codec: string, sample_rate: number, channel_count: number, description?: string,
 *   bitrate_kbps?: number}} AudioConfig `description` is base64.
 * @typedef {{pixel_aspect?: [number, number], rotation?: number, mirrored?: boolean}} Display
 * @typedef {Omit<VideoColorSpaceInit, 'fullRange'> & {full_range?: boolean | null}} ColorSpace
 * @typedef {{node: string, url: string, other_site?: boolean}} Endpoint
 * @typedef {{match: string, route: string, relays: Endpoint[], full?: boolean, stale?: boolean, incarnation?: string}} Ticket
 * @typedef {{match: string, epoch: number, timestamp_base_us: number, origins: Endpoint[], signed: string, id?: string,
 *   delay_ms?: number}} Grant
 */

/** An error with one of the codes of protocol/README.md or docs/browser.md. */
export class TuvaloError extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.name = 'TuvaloError';
    this.code = code;
  }

  /** Whether the same request may succeed later or on another node. */
  get isRetryable() {
    return ['overloaded', 'unavailable', 'rate_limited'].includes(this.code);
  }
}

/** Gives any other error the code "unavailable". @param {unknown} error */
export function toTuvaloError(error) {
  if (error instanceof TuvaloError) return error;
  return new TuvaloError('unavailable', error instanceof Error ? error.message : String(error));
}

/** @type {Record<string, number>} */
export const TYPE_NUMBERS = {
  Chunk: 1, Ack: 2, Heartbeat: 3, Ping: 4, Pong: 5, Saved: 6, KeyframeRequest: 7, Backfill: 8, Receipt: 9,
  Deadline: 10,
  Subscribe: 32, Accept: 33, StreamConfig: 34, Delivery: 35, Pause: 36, Resume: 37, End: 39, Error: 40,
  WarmUp: 48, Padding: 49, PeerAvailable: 50, JoinAnswer: 51,
  Publish: 41, Activate: 42, Bitrate: 43, OriginStatus: 44, Discard: 45, ReplayInfo: 64, ReplayGap: 65, ReplayEnd: 66,
};
const TYPE_NAMES = new Map(Object.entries(TYPE_NUMBERS).map(([name, number]) => [number, name]));

const CHUNK_LAYOUT = { kind: 1, epoch: 4, sequence: 4, reference: 4, timestamp: 8, capture_time: 8, frame_size: 4, offset: 4 };
/** A negative size marks a signed field. */
const REORDERED_CHUNK_LAYOUT = { ...CHUNK_LAYOUT, presentation_offset: -4 };
/** Field sizes in bytes of the binary messages, in wire order. @type {Record<string, Record<string, number>>} */
const LAYOUTS = {
  Chunk: CHUNK_LAYOUT,
  Ack: { byte_count: 8, receive_time: 8, delay: 8 },
  Heartbeat: { state: 1, epoch: 4, sequence: 4 },
  Ping: { client_time: 8 },
  Pong: { client_time: 8, server_time: 8, epoch: 4, sequence: 4 },
  Saved: { epoch: 4, first: 4, last: 4 },
  KeyframeRequest: { epoch: 4, sequence: 4 },
  Backfill: CHUNK_LAYOUT,
  Receipt: { byte_count: 8, activation_count: 4, delivered_through: 4, missing_first: 4, missing_last: 4 },
  Deadline: { time: 8 },
};

/** @param {Record<string, number>} layout */
function getLayoutSize(layout) {
  return Object.values(layout).reduce((total, size) => total + Math.abs(size), 1);
}

/** Returns the size of a chunk message without its data. @param {FrameHeader} header */
export function getChunkHeaderSize(header) {
  return getLayoutSize(header.presentation_offset ? REORDERED_CHUNK_LAYOUT : CHUNK_LAYOUT);
}

/** Returns the most payload that a publisher puts in one chunk. @param {FrameHeader} header */
export function getChunkDataSize(header) {
  return MAX_SENT_MESSAGE_SIZE - getChunkHeaderSize(header);
}

/** @param {Pick<FrameHeader, 'timestamp' | 'presentation_offset'>} header */
export function getPresentationTime(header) {
  return header.timestamp + (header.presentation_offset ?? 0);
}

/** @param {number} kind */
export function isVideo(kind) {
  return kind !== FrameKind.AUDIO && kind !== FrameKind.EVENT;
}

/** Whether a frame of `kind` depends on an earlier one. @param {number} kind */
export function hasReference(kind) {
  return isVideo(kind) && kind !== FrameKind.KEYFRAME;
}

/** @param {Message} message @returns {Bytes} */
export function encodeMessage({ type, ...fields }) {
  const layout = fields.presentation_offset ? REORDERED_CHUNK_LAYOUT : LAYOUTS[type] ?? {};
  if (fields.presentation_offset) fields.kind |= PRESENTATION_OFFSET_FLAG;
  const body = type in LAYOUTS ? (fields.data ?? []) : new TextEncoder().encode(JSON.stringify(fields));
  const bytes = new Uint8Array(getLayoutSize(layout) + body.length);
  const view = new DataView(bytes.buffer);
  bytes[0] = TYPE_NUMBERS[type];
  let offset = 1;
  for (const [name, size] of Object.entries(layout)) {
    if (size === 8) view.setBigInt64(offset, BigInt(fields[name]));
    else if (size === 1) bytes[offset] = fields[name];
    else view.setUint32(offset, fields[name]);
    offset += Math.abs(size);
  }
  bytes.set(body, offset);
  return bytes;
}

/** Decodes and validates a message. A chunk's data aliases `bytes`. @param {Bytes} bytes @returns {Message} */
export function parseMessage(bytes) {
  if (bytes.length === 0) throw new TuvaloError('bad_request', 'message is empty');
  const type = TYPE_NAMES.get(bytes[0]);
  if (!type) return { type: 'Unknown' };
  if (type in LAYOUTS) return parseBinaryMessage(type, bytes);
  try {
    return { ...JSON.parse(new TextDecoder().decode(bytes.subarray(1))), type };
  } catch {
    throw new TuvaloError('bad_request', `${type} message has an invalid JSON body`);
  }
}

/** @param {string} type @param {Bytes} bytes @returns {Message} */
function parseBinaryMessage(type, bytes) {
  const isChunk = LAYOUTS[type] === CHUNK_LAYOUT;
  const code = isChunk ? 'bad_frame' : 'bad_request';
  const layout = isChunk && bytes[1] & PRESENTATION_OFFSET_FLAG ? REORDERED_CHUNK_LAYOUT : LAYOUTS[type];
  const dataSize = bytes.length - getLayoutSize(layout);
  if (isChunk ? dataSize < 1 || bytes.length > MAX_MESSAGE_SIZE : dataSize !== 0) {
    throw new TuvaloError(code, `${type} message has the wrong length, ${bytes.length} bytes`);
  }
  const view = new DataView(bytes.buffer, bytes.byteOffset);
  /** @type {Message} */
  const message = { type };
  let offset = 1;
  for (const [name, size] of Object.entries(layout)) {
    if (size === 8) message[name] = Number(view.getBigInt64(offset));
    else if (size === -4) message[name] = view.getInt32(offset);
    else message[name] = size === 4 ? view.getUint32(offset) : bytes[offset];
    if (Math.abs(message[name]) > MAX_TIME) throw new TuvaloError(code, `${type} message has ${name} beyond 2^51`);
    offset += Math.abs(size);
  }
  if (isChunk) {
    message.kind &= ~PRESENTATION_OFFSET_FLAG;
    message.data = bytes.subarray(offset);
    validateChunk(/** @type {Chunk} */ (message));
  }
  return message;
}

/** @param {Chunk} chunk */
function validateChunk({ data, ...header }) {
  const { kind, epoch, sequence, reference, timestamp, frame_size: frameSize, offset } = header;
  const hasValidIdentity = epoch > 0 && Math.min(timestamp, getPresentationTime(header)) >= 0;
  const hasValidReference = hasReference(kind) === (reference !== 0) && reference < sequence;
  const hasValidSize = frameSize <= MAX_FRAME_SIZE && offset + data.length <= frameSize;
  const fitsKind = !isVideo(kind)
    ? data.length === frameSize && frameSize <= MAX_AUDIO_FRAME_SIZE && header.presentation_offset === undefined
    : kind <= FrameKind.T2 && header.presentation_offset !== 0;
  if (!hasValidIdentity || !hasValidReference || !hasValidSize || !fitsKind) {
    throw new TuvaloError('bad_frame', `chunk of ${data.length} bytes has the invalid header ${JSON.stringify(header)}`);
  }
}

/** Yields the chunk messages of a frame. @param {Frame} frame @returns {Generator<Chunk>} */
export function* splitFrame({ payload, ...header }) {
  const dataSize = getChunkDataSize(header);
  for (let offset = 0; offset < payload.length; offset += dataSize) {
    yield { ...header, type: 'Chunk', frame_size: payload.length, offset, data: payload.subarray(offset, offset + dataSize) };
  }
}

/** @param {Chunk} chunk */
export function isLastChunk(chunk) {
  return chunk.offset + chunk.data.length === chunk.frame_size;
}

/** Joins chunks into frames. */
export class FrameAssembler {
  /** @type {Frame | undefined} */
  #frame;
  #size = 0;

  /** Returns the frame if `chunk` completes it. @param {Chunk} chunk @returns {Frame | undefined} */
  addChunk(chunk) {
    if (!isVideo(chunk.kind)) return { ...chunk, payload: new Uint8Array(chunk.data) };
    if (chunk.offset === 0) {
      this.#frame = { ...chunk, payload: new Uint8Array(chunk.frame_size) };
      this.#size = 0;
    }
    const frame = this.#frame;
    if (frame?.payload.length !== chunk.frame_size || compareFrameIDs(chunk, frame) !== 0 || chunk.offset !== this.#size) {
      throw new TuvaloError('bad_frame', `chunk of frame ${chunk.sequence} at offset ${chunk.offset} continues no frame`);
    }
    frame.payload.set(chunk.data, chunk.offset);
    frame.capture_time = chunk.capture_time; // its translation improves with each Pong
    this.#size += chunk.data.length;
    return isLastChunk(chunk) ? frame : undefined;
  }
}

/** @param {FrameID} first @param {FrameID} second */
export function compareFrameIDs(first, second) {
  return first.epoch - second.epoch || first.sequence - second.sequence;
}

/** @type {Cursor} */
export const EMPTY_CURSOR = Object.freeze({ epoch: 0, sequence: 0, base_sequence: 0, timestamp_us: 0 });

/** Returns the latest epoch of any track, or 0 if there was no frame. @param {Cursor} cursor */
export function getCursorEpoch(cursor) {
  return Math.max(cursor.epoch, cursor.audio?.epoch ?? 0, cursor.event?.epoch ?? 0);
}

/** Returns the reference of a frame of `kind` that follows `cursor` without a gap. @param {Cursor} cursor @param {number} kind */
export function getReference(cursor, kind) {
  if (!hasReference(kind)) return 0;
  return kind === FrameKind.T2 ? cursor.sequence : cursor.base_sequence;
}

/**
 * Whether `header` is later than `cursor` in its track, and a decoder there holds its reference.
 * @param {Cursor} cursor @param {FrameHeader} header
 */
export function canFollowCursor(cursor, header) {
  if (header.kind === FrameKind.EVENT) return header.epoch >= getCursorEpoch(cursor) && compareFrameIDs(header, cursor.event ?? EMPTY_CURSOR) > 0;
  const position = header.kind === FrameKind.AUDIO ? cursor.audio : cursor;
  const isLater = !position?.epoch || (compareFrameIDs(header, position) > 0 && header.timestamp > position.timestamp_us);
  const isDecodable = !hasReference(header.kind) ||
    (header.epoch === cursor.epoch && cursor.base_sequence !== 0 && header.reference === getReference(cursor, header.kind));
  return isLater && isDecodable && header.epoch >= getCursorEpoch(cursor);
}

/** @param {FrameHeader} header @param {Cursor} previous Its positions in the other tracks stay. @returns {Cursor} */
export function getCursorAfter({ epoch, sequence, kind, reference, timestamp }, previous = EMPTY_CURSOR) {
  const position = { epoch, sequence, timestamp_us: timestamp };
  if (kind === FrameKind.EVENT) return { ...previous, event: { epoch, sequence } };
  if (kind === FrameKind.AUDIO) return { ...previous, audio: position };
  if (kind === FrameKind.T2) return { ...previous, ...position };
  return { ...previous, ...position, base_sequence: kind === FrameKind.T1 ? reference : sequence };
}

/** Returns what a WebSocket handshake offers in order to carry `subscribe`. @param {Message} subscribe */
export function listJoinSubprotocols(subscribe) {
  const base64 = btoa(String.fromCharCode(...encodeMessage(subscribe)));
  return [`${SUBPROTOCOL}.join`, `tuvalo.subscribe.${base64.replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '')}`];
}

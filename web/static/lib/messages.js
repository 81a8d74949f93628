// What a spectator reads for each state and error code, in the player and on every page.
// Technical causes stay in events and in the console.

/**
 * @typedef {keyof typeof ACTION_LABELS} Action
 * @typedef {{text: string, action?: Action}} SpectatorMessage
 */

export const ACTION_LABELS = { retry: 'Try again', replay: 'Watch the replay', restart: 'Watch again', live: 'Back to live' };

/** A state without an entry shows only the picture. @type {Record<string, SpectatorMessage | undefined>} */
const STATE_MESSAGES = {
  connecting: { text: 'Connecting…' },
  reconnecting: { text: 'Reconnecting…' },
  unreachable: { text: 'The service cannot be reached. It may be down, your network may block it, or this browser may not trust its certificate.' },
  full: { text: 'The service is full. Video starts as soon as there is capacity.' },
  waiting: { text: 'Waiting for video…' },
  not_found: { text: 'This match does not exist yet. If your link is right, video starts by itself when the match does.' },
  scheduled: { text: 'The match has not started yet. Video starts by itself.' },
  delayed: { text: 'This match is shown with a delay. Video starts by itself.' },
  interrupted: { text: 'The broadcast is interrupted. Video continues by itself when it is back.', action: 'replay' },
  too_slow: { text: 'Your connection is too slow for this match. Video continues when it improves.' },
  ended: { text: 'The match has ended.', action: 'replay' },
};

/** @type {Record<string, SpectatorMessage | undefined>} */
const REPLAY_STATE_MESSAGES = {
  ...STATE_MESSAGES,
  connecting: { text: 'Loading…' },
  scheduled: { text: 'The match has not started yet. Its replay starts by itself when it does.' },
  ended: { text: 'The replay has ended.', action: 'restart' },
};

/** A waiting viewer of a delayed match learns of its start only with the first picture. */
const DELAYED_START_MESSAGE = { text: 'This match is shown with a delay. Video starts by itself, some time after the match does.' };

/** Starts the message of an error of the page's token function. */
export const TOKEN_ERROR_PREFIX = 'get token: ';
const TOKEN_SOURCE_MESSAGE = { text: 'This site could not confirm your access. Video starts as soon as it does.' };

/**
 * These replace the message of a player that has stopped, by the state of its match.
 * @type {Record<string, SpectatorMessage | undefined>}
 */
const MATCH_STATE_MESSAGES = {
  scheduled: { text: 'The match has not started yet.', action: 'retry' },
  deleted: { text: 'This match was cancelled or deleted, and has no replay.' },
};

/** @type {Record<string, SpectatorMessage | undefined>} */
const ERROR_MESSAGES = {
  bad_request: { text: 'This link is not valid. Check its match ID.' },
  unknown_match: { text: 'This match does not exist. Check the link.', action: 'retry' },
  match_ended: { text: 'This match has ended. A new match needs another ID.' },
  data_loss: { text: 'Part of this recording is lost.', action: 'restart' },
  unauthorized: { text: 'Your access is missing or has expired. Sign in again, or ask for a new link.', action: 'retry' },
  forbidden: { text: 'You do not have access to this. Ask the organizer for a link.', action: 'retry' },
  revoked: { text: 'The organizer has removed you from the audience.' },
  unavailable: { text: 'The service cannot be reached. Check your connection.', action: 'retry' },
  overloaded: { text: 'The service is busy. Wait a moment.', action: 'retry' },
  unsupported_browser: { text: 'Video needs an https address and a current version of Chrome, Edge, Firefox or Safari.' },
  unsupported_codec: { text: 'This browser does not support the video format of this match. Try another browser.' },
  worker_failed: { text: 'This page does not allow the player to run. Tell its owner.' },
  encoder_active: { text: 'This match is already being published. Stop that broadcast, or choose another ID.' },
  encoder_replaced: { text: 'An operator has ended this match, or another broadcast has taken it over.' },
  encode_failed: { text: 'This browser could not encode the video. Try again, or use another browser.' },
};

/** Returns what `player` shows now. @param {import('../player.js').TuvaloPlayer} player @returns {SpectatorMessage | undefined} */
export function describePlayer(player) {
  const { error, state, statistics } = player;
  const hasStopped = state === 'ended' || error?.code === 'unknown_match';
  const cause = hasStopped ? MATCH_STATE_MESSAGES[statistics?.matchState ?? ''] : undefined;
  if (cause) return cause;
  if (state === 'scheduled' && statistics?.spectatorDelayMs) return DELAYED_START_MESSAGE;
  if (state === 'unreachable' && statistics?.detail.startsWith(TOKEN_ERROR_PREFIX)) return TOKEN_SOURCE_MESSAGE;
  const message = error ? describeError(error) : describeState(state, player.hasAttribute('replay'));
  return message?.action === 'replay' && statistics?.hasReplay === false ? { text: message.text } : message;
}

/** @param {import('./player-types.js').PlayerState} state @param {boolean} isReplay */
export function describeState(state, isReplay) {
  return (isReplay ? REPLAY_STATE_MESSAGES : STATE_MESSAGES)[state];
}

/** Labels a live player that is playing. @param {{spectatorDelayMs?: number} | undefined} statistics */
export function describeLiveness(statistics) {
  return statistics?.spectatorDelayMs ? `Delayed ${Math.round(statistics.spectatorDelayMs / 1000)} s` : 'Live';
}

/** @param {{code: string}} error @returns {SpectatorMessage} */
export function describeError({ code }) {
  return ERROR_MESSAGES[code] ?? { text: 'Something went wrong.', action: 'retry' };
}

/** Whether another token can resolve `error`. @param {{code: string} | undefined} error */
export function isTokenError(error) {
  return ['unauthorized', 'forbidden', 'revoked'].includes(error?.code ?? '');
}

/** A replay of a live match starts this long before what the viewer has just seen. */
const REWIND_SECONDS = 15;

/**
 * Returns where the replay of a live player starts. That of a match that has ended starts at its beginning.
 * @param {import('../player.js').TuvaloPlayer} player
 */
export function getRewindSeconds({ state, currentTime }) {
  return state === 'ended' ? 0 : Math.max(Math.floor(currentTime) - REWIND_SECONDS, 0);
}

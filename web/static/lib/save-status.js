import { TuvaloError } from './protocol.js';

/** Returns undefined if `unsavedCount` is 0. @param {number} unsavedCount @param {number} frameCount @param {string} reason */
export function createUnsavedError(unsavedCount, frameCount, reason) {
  return unsavedCount > 0 ? new TuvaloError('unsaved', `${unsavedCount} of ${frameCount} frames were not saved${reason && `: ${reason}`}`) : undefined;
}

/** Decides when a publisher reports a save error and its end, like reportSaveError in internal/session/publication. */
export class SaveStatus {
  /** Why nothing is being saved, or "". */
  reason = '';

  #savedThroughAtError = 0;

  /**
   * Takes the active origin's error, and returns whether `reason` has changed. An error ends only once a frame
   * is saved, or none waits. An origin without an error may not have tried to save yet.
   * @param {string} reason @param {number} savedThrough @param {number} newestSequence
   */
  updateReason(reason, savedThrough, newestSequence) {
    if (reason) this.#savedThroughAtError = savedThrough;
    else if (savedThrough === this.#savedThroughAtError && savedThrough < newestSequence) return false;
    const hasChanged = reason !== this.reason;
    this.reason = reason;
    return hasChanged;
  }
}

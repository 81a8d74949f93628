/**
 * Resumes `context` at each click or key in the page, until `signal` is aborted. A browser keeps it suspended before the first.
 * @param {AudioContext} context @param {AbortSignal} signal
 * @param {EventTarget[]} elements count as part of the page, also while they are in another window.
 */
export function resumeOnGesture(context, signal, ...elements) {
  const resumeContext = () => context.state !== 'running' && context.resume().catch(() => {}); // it rejects if the context is closed first
  for (const target of [globalThis, ...elements]) {
    for (const type of ['click', 'keydown']) target.addEventListener(type, resumeContext, { capture: true, signal });
  }
}

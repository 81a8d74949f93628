/**
 * Resumes `context` at each click or key in the page, until `signal` is aborted. A browser keeps it suspended before the first.
 * @param {AudioContext} context @param {AbortSignal} signal
 */
export function resumeOnGesture(context, signal) {
  const resumeContext = () => context.state !== 'running' && context.resume().catch(() => {}); // it rejects if the context is closed first
  for (const type of ['click', 'keydown']) addEventListener(type, resumeContext, { capture: true, signal });
}

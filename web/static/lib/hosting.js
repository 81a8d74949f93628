// What depends on the URL of these modules. It applies where a site hosts these sources as they are.
// web/bundle.go and the npm package replace this file.

/** The directory of player.js, which includes a proxy's path prefix. */
export const DEFAULT_COORDINATORS = [new URL('..', import.meta.url).href];

/** Returns the worker's URL if the page may use it directly, and otherwise its source. @param {string} name @returns {URL | string} */
export function getWorkerScript(name) {
  const url = new URL(`${name}-worker.js`, import.meta.url);
  return url.origin === globalThis.origin ? url : `import ${JSON.stringify(url)};`;
}

/** Returns the worklet's URL, or in the npm package its source. A page's `script-src` must allow it. @returns {URL | string} */
export function getWorkletScript() {
  return new URL('capture-worklet.js', import.meta.url);
}

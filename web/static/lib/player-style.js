const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const SPEAKER_PATH = 'M2 9h4l6-5v16l-6-5H2z';
/** SVG paths by accessible name. */
const ICONS = {
  'Play': 'M7 4l13 8-13 8z',
  'Pause': 'M6 4h4v16H6zM14 4h4v16h-4z',
  'Full screen': 'M3 3h7v2H5v5H3zM21 3v7h-2V5h-5V3zM21 21h-7v-2h5v-5h2zM3 21v-7h2v5h5v2z',
  'Exit full screen': 'M10 10H3V8h5V3h2zM14 10V3h2v5h5v2zM14 14h7v2h-5v5h-2zM10 14v7H8v-5H3v-2z',
  'Mute': `${SPEAKER_PATH}M14 8a4.3 4.3 0 0 1 0 8zM14 3a9.1 9.1 0 0 1 0 18v-2a7.1 7.1 0 0 0 0-14z`,
  'Unmute': `${SPEAKER_PATH}M15.9 8l2.6 2.6L21.1 8l1.4 1.4-2.6 2.6 2.6 2.6-1.4 1.4-2.6-2.6-2.6 2.6-1.4-1.4 2.6-2.6-2.6-2.6z`,
  'This browser cannot play the sound': `${SPEAKER_PATH}M17 6h2v8h-2zM17 16h2v2h-2z`,
};

/** The style sheet of the player's shadow tree. `:host::before` gives a natural width that can shrink. */
export const PLAYER_STYLE = `
  :host { display: block; position: relative; width: 100%; aspect-ratio: 16 / 9; overflow: hidden; background: #05070c; color: #fff; }
  :host::before { content: ""; display: grid; grid-template-columns: minmax(0, 640px); }
  :host([hidden]), [hidden] { display: none !important; }
  :focus-visible { outline: 2px solid #fff; outline-offset: -2px; }
  [part=frame], canvas { position: absolute; inset: 0; width: 100%; height: 100%; object-fit: contain; }
  [part=frame] { --accent: var(--tuvalo-accent, #34d8ae); container-type: inline-size; touch-action: manipulation;
    font: 600 14px/1.4 system-ui, sans-serif; font-variant-numeric: tabular-nums; -webkit-tap-highlight-color: transparent; }
  button { flex: none; min-width: 44px; height: 44px; padding: 0 10px; border: 0; border-radius: 10px; background: none; color: inherit;
    font: inherit; cursor: pointer; }
  svg { display: block; width: 24px; height: 24px; fill: currentcolor; }

  [part=message] { position: absolute; inset: 0; display: grid; place-content: center; justify-items: center; gap: 12px; padding: 4% 8%;
    text-align: center; font-size: clamp(11px, 4cqw, 17px); background: #05070cb8; overflow-wrap: anywhere; animation: appear .2s .3s backwards; }
  [part=action] { height: min(40px, 2.8em); padding: 0 1.1em; background: var(--accent); color: #04231b; }
  @keyframes appear { from { opacity: 0; } }

  [part=controls] { position: absolute; inset: auto 0 0; display: flex; align-items: center; gap: 4px; padding: 14px 6px 2px; direction: ltr;
    background: linear-gradient(transparent, #000c 60%); white-space: nowrap; user-select: none; transition: opacity .2s; pointer-events: none; }
  [part=controls]:not(.inactive) > * { pointer-events: auto; }
  .inactive:not(:has(:focus-visible)) { opacity: 0; }
  [part=frame]:has(.inactive:not([hidden])) { cursor: none; }
  @media (hover) { [part=controls] button:hover { background: #fff3; } }
  [part=time] { margin-right: auto; overflow: hidden; text-overflow: ellipsis; }
  .live::before { content: "● "; color: #ff7a88; }
  [part=timeline] { position: relative; display: flex; flex: 1; min-width: 0; margin: 0 8px; }
  input { width: 100%; height: 44px; margin: 0; accent-color: var(--accent); cursor: pointer; }
  [part=volume] { width: 80px; margin-right: 8px; }
  [aria-disabled=true] { opacity: .6; cursor: default; }
  [part=gaps] { position: absolute; inset: calc(50% + 8px) 8px auto; height: 4px; pointer-events: none; }
  [part~=gap] { position: absolute; height: 100%; min-width: 4px; border-radius: 2px; background: #ffc857; }
  [part~=lost] { background: #ff7a88; }
  @container (max-width: 620px) {
    [part=controls]:has([part=timeline]:not([hidden])) { flex-wrap: wrap; row-gap: 0; padding-top: 4px; }
    [part=controls]:has([part=timeline]:not([hidden]))::before { content: ""; order: -1; flex-basis: 100%; }
    [part=controls]:has([part=timeline]:not([hidden]))::after { content: ""; flex: 1; }
    [part=time]:has(+ :not([hidden])) { order: -2; margin-left: 12px; }
    [part=timeline] { order: -2; }
    [part=live], [part=fullscreen] { order: 1; }
    [part=message]:has(~ :not([hidden]) > [part=timeline]:not([hidden])) { padding-bottom: 72px; }
  }
  @container (max-width: 440px) { [part=volume] { display: none; } }
  @container (max-width: 240px) { [part=message] { gap: 4px; padding: 2%; line-height: 1.15; } }`;

/**
 * Creates an element that a page can style with `::part(part)`.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} part @param {Record<string, string>} attributes
 */
export function createPart(tag, part, attributes = {}) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries({ part, ...attributes })) element.setAttribute(name, value);
  return element;
}

/** @param {HTMLButtonElement} button @param {keyof typeof ICONS} name */
export function setIcon(button, name) {
  if (button.title === name) return;
  button.title = name;
  button.setAttribute('aria-label', name);
  const icon = document.createElementNS(SVG_NAMESPACE, 'svg');
  icon.appendChild(document.createElementNS(SVG_NAMESPACE, 'path')).setAttribute('d', ICONS[name]);
  icon.setAttribute('aria-hidden', 'true');
  button.replaceChildren(icon);
}

// The tab's access token, and the dialog that edits it. A change dispatches "tokenchange" on the window.

import { parseClaims, parseToken } from '../lib/api.js';
import { createElement, getElement } from './dom.js';

const TOKEN_KEY = 'tuvalo-token';

const dialog = getElement('token-dialog', HTMLDialogElement);
const input = getElement('token', HTMLInputElement);
/** The service's latest answer to the current token. @type {'accepted' | 'refused' | undefined} */
let tokenVerdict;

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? '';
}

/** @param {string} token */
function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  tokenVerdict = undefined;
  dialog.close();
  showTokenState();
  dispatchEvent(new Event('tokenchange'));
}

/** Ignores the answer to a token that has since been replaced. @param {unknown} token @param {boolean} isAccepted */
export function recordTokenVerdict(token, isAccepted) {
  if (!token || token !== getToken()) return;
  tokenVerdict = isAccepted ? 'accepted' : 'refused';
  showTokenState();
}

function describeToken() {
  if (!getToken()) return 'No token is set.';
  const claims = parseClaims(getToken());
  if (!claims) return 'The current token is malformed.';
  const expiry = new Date(claims.exp * 1000);
  return `The current token claims ${claims.scope} for ${claims.match === '*' ? 'all matches' : claims.match}. ` +
    `It ${expiry < new Date() ? 'expired' : 'expires'} on ${expiry.toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'short' })}.`;
}

function showTokenState() {
  getElement('open-token').dataset.verdict = tokenVerdict ?? '';
  getElement('token-refusal').hidden = tokenVerdict !== 'refused';
  getElement('remove-token').hidden = !getToken();
  getElement('token-state').textContent = describeToken();
}

function openDialog() {
  input.value = getElement('token-error').textContent = '';
  showTokenState();
  dialog.showModal();
}

export function createTokenButton() {
  return Object.assign(createElement('button', 'button primary', 'Enter a token'), { type: 'button', onclick: openDialog });
}

/** Stores the token of a #token= fragment, which browsers send to no server. */
function importFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (!token) return;
  history.replaceState(null, '', location.pathname + location.search);
  setToken(token);
}

getElement('open-token').onclick = openDialog;
getElement('remove-token').onclick = () => setToken('');
getElement('close-token').onclick = () => dialog.close();
getElement('token-form').onsubmit = (event) => {
  event.preventDefault();
  const token = parseToken(input.value.replace(/^.*#token=/, ''));
  if (token && parseClaims(token)) setToken(token);
  else getElement('token-error').textContent = 'This is not a token. Paste all of it: three parts, separated by dots.';
};
// Another page may have changed the token while this one was in the back/forward cache.
addEventListener('pageshow', ({ persisted }) => persisted && setToken(getToken()));
addEventListener('hashchange', importFragmentToken);
importFragmentToken();
showTokenState();

import { formatDuration } from '../lib/duration.js';
import { isTokenError } from '../lib/messages.js';
import { toTuvaloError } from '../lib/protocol.js';
import { showHealth, showOverallLevel } from './cluster-health.js';
import { createElement, getElement, showMetrics, updateChildren } from './dom.js';
import { formatBitrate, formatBytes, formatCount, formatNumber } from './format.js';
import { formatQuality } from './quality.js';
import { createTree, groupByMatch } from './relay-tree.js';
import { searchMatches } from './search.js';
import { fetchJSON, requestedMatch, startPolling } from './site.js';

/** @import {Health} from './cluster-health.js' */
/** @import {Quality} from './quality.js' */
/** @import {MatchTree, NodeStatus} from './relay-tree.js' */

const POLL_INTERVAL_MS = 2000;
/** The age of a status after two missed polls. */
const STALE_AGE_MS = 3 * POLL_INTERVAL_MS;
const AGE_UPDATE_INTERVAL_MS = 1000;
const MAX_TREE_COUNT = 6;
const WARNING_UTILIZATION = 0.8;
const TOKEN_HINT = 'This page needs an admin token for all matches. ' +
  "Create one with: tuvalo token --scope admin --match '*'";
/** @type {Record<string, string>} */
const DROP_LABELS = {
  congestion: 'Upper layer on a slow link',
  deadline: 'Could not arrive within 2 s',
  keyframe_skip: 'Skipped to a newer keyframe',
  missing_reference: 'Reference frame was dropped',
  evicted: 'Evicted from the ring',
  layer_limit: 'Viewer chose the base layer',
};
/** By node state. Any other state is a warning. @type {Record<string, string>} */
const SEVERITIES = { ready: 'healthy', stopped: 'muted', down: 'danger', disk_error: 'danger' };

const search = getElement('search', HTMLInputElement);
/** @type {MatchTree[]} */
let trees = [];
/** The Date.now() of the last status, or 0. Unlike performance.now(), it advances while the device sleeps. */
let updatedAtMs = 0;

/** @param {NodeStatus[]} nodes @param {(node: NodeStatus) => number | undefined} getValue */
function sumNodes(nodes, getValue) {
  return nodes.reduce((total, node) => total + (getValue(node) ?? 0), 0);
}

/** Returns "" if the rate of no relay is known. @param {NodeStatus[]} relays */
function formatEgress(relays) {
  const measured = relays.filter((relay) => relay.egress_bytes_per_second !== undefined);
  if (measured.length === 0) return '';
  return (measured.length < relays.length ? '≥ ' : '') + formatBitrate(sumNodes(measured, (relay) => relay.egress_bytes_per_second) * 8 / 1000);
}

/** @param {number} fraction */
function createMeter(fraction, severity = fraction >= WARNING_UTILIZATION ? 'warning' : 'healthy') {
  const bar = createElement('div', severity);
  bar.style.width = `${Math.ceil(Math.min(fraction, 1) * 100)}%`;
  return createElement('div', 'meter', bar);
}

/** @param {Node | string} title @param {string} summary @param {(Node | string)[]} details */
function createRow(title, summary, ...details) {
  return createElement('div', 'row', createElement('div', 'toolbar', title, createElement('span', 'muted', summary)), ...details);
}

/** @param {NodeStatus} node @param {string[]} facts @param {(Node | string)[]} details */
function createNodeRow(node, facts, ...details) {
  const badge = createElement('span', `badge ${SEVERITIES[node.state] ?? 'warning'}`, node.state.replace('_', ' '));
  const title = createElement('div', 'actions', createElement('strong', '', node.id), badge);
  if (node.site) title.append(createElement('span', 'muted', `Site ${node.site}`));
  const row = node.live ? createRow(title, facts.filter(Boolean).join(' · '), ...details) : createRow(title, 'No heartbeat');
  row.classList.toggle('stale', Boolean(node.stale));
  return row;
}

/** @param {NodeStatus} node */
function createRelayRow(node) {
  const { utilization, viewer_count: viewerCount = 0 } = node.load;
  const facts = [formatCount(viewerCount, 'viewer'), formatEgress([node]), `${formatNumber(utilization * 100)}% load`];
  return createNodeRow(node, facts, createMeter(utilization));
}

/** @param {NodeStatus} node */
function createArchiveRow(node) {
  const { stored_bytes: storedBytes = 0, free_bytes: freeBytes = 0, repair_backlog: backlog = 0, error = '' } = node.load.archive ?? {};
  const facts = [`${formatBytes(storedBytes)} stored`, `${formatBytes(freeBytes)} free`, `${formatNumber(backlog)} to repair`];
  return createNodeRow(node, facts, createMeter(storedBytes / (storedBytes + freeBytes) || 0), error && createElement('p', 'danger', error));
}

/** @param {NodeStatus} node */
function createOtherNodeRow(node) {
  if (node.role === 'ingest') return createNodeRow(node, [formatCount(node.load.matches?.length ?? 0, 'RTMP stream')]);
  const encoderCount = node.load.matches?.filter(({ publishing, silent }) => publishing && !silent).length ?? 0;
  return createNodeRow(node, node.role === 'origin' ? [formatCount(encoderCount, 'active encoder')] : []);
}

/** @param {NodeStatus[]} relays */
function createDropRows(relays) {
  const reasons = new Set(relays.flatMap(({ load }) => Object.keys(load.drops ?? {})));
  const drops = [...reasons].map((reason) => ({ reason, count: sumNodes(relays, ({ load }) => load.drops?.[reason]) }))
    .filter(({ count }) => count > 0).sort((first, second) => second.count - first.count);
  return drops.map(({ reason, count }) =>
    createRow(DROP_LABELS[reason] ?? reason, formatNumber(count), createMeter(count / drops[0].count, 'warning')));
}

/** @param {string} id @param {Element[]} rows @param {string} emptyText */
function showRows(id, rows, emptyText) {
  updateChildren(getElement(id), rows.length > 0 ? rows : [createElement('p', 'muted', emptyText)]);
}

function showTrees() {
  const shown = searchMatches(trees, search.value).slice(0, MAX_TREE_COUNT);
  updateChildren(getElement('trees'), shown.map(createTree));
  getElement('tree-summary').textContent =
    `Showing ${shown.length} of ${formatCount(trees.length, 'match', 'matches')}. A relay joins a tree when it is needed for a viewer.`;
}

/** Runs on a timer too, because a request that hangs reports no error. */
function showStatusAge() {
  const ageMs = Date.now() - updatedAtMs;
  const isStale = updatedAtMs > 0 && ageMs > STALE_AGE_MS;
  getElement('report').classList.toggle('stale', isStale);
  getElement('stale').textContent = isStale ? `Stale: last updated ${formatDuration(ageMs / 1000)} ago` : '';
  if (isStale) showOverallLevel('unknown');
}

/**
 * @param {{health: Health, nodes: NodeStatus[], quality?: Quality, match_quality?: Record<string, Quality>,
 *   audience?: {viewer_count: number, unprotected_viewer_count: number, by_match?: Record<string, number>},
 *   replication: {under_replicated_matches: number} | null}} status
 */
function showStatus({ health, nodes, quality, match_quality: qualityByMatch = {}, audience, replication }) {
  nodes.sort((first, second) => Number(first.state === 'ready') - Number(second.state === 'ready') || first.id.localeCompare(second.id, 'en', { numeric: true }));
  trees = groupByMatch(nodes, new Map(Object.entries(qualityByMatch)), new Map(Object.entries(audience?.by_match ?? {})));
  const listNodes = (/** @type {string} */ role) => nodes.filter((node) => node.role === role);
  const hasReport = (/** @type {string} */ role) => listNodes(role).some(({ live, stale }) => live && !stale);
  const relays = listNodes('relay').sort((first, second) => Number(first.live) - Number(second.live) || second.load.utilization - first.load.utilization);
  const liveRelays = relays.filter(({ live }) => live);
  const encoderCount = trees.filter(({ members }) => members.some(({ publishing, silent }) => publishing && !silent)).length;

  updatedAtMs = Date.now();
  getElement('report').hidden = false;
  showStatusAge();
  showHealth(health);
  showMetrics(getElement('quality'), formatQuality(quality));
  showMetrics(getElement('metrics'), {
    'Active encoders': hasReport('origin') ? formatNumber(encoderCount) : '',
    'Viewers': audience ? formatNumber(audience.viewer_count) : '',
    'Relay egress': formatEgress(liveRelays),
    'Without a standby': audience ? formatNumber(audience.unprotected_viewer_count) : '',
    'Nodes ready': `${nodes.filter(({ state }) => state === 'ready').length} of ${nodes.filter(({ state }) => state !== 'stopped').length}`,
    'Archive size': hasReport('archive') ? formatBytes(sumNodes(nodes, ({ load }) => load.archive?.stored_bytes)) : '',
    'Under-replicated': replication ? formatNumber(replication.under_replicated_matches) : '',
  });
  showTrees();
  showRows('relays', relays.map(createRelayRow), 'No relays.');
  showRows('archives', listNodes('archive').map(createArchiveRow), 'No archive nodes, so nothing is saved.');
  showRows('drops', createDropRows(liveRelays), hasReport('relay') ? 'None since the relays started.' : 'Unknown.');
  showRows('other-nodes', ['origin', 'ingest', 'coordinator'].flatMap(listNodes).map(createOtherNodeRow), 'No origins.');
}

/** Removes what the previous token was allowed to see. */
function clearStatus() {
  trees = [];
  updatedAtMs = 0;
  getElement('report').hidden = true;
  for (const list of document.querySelectorAll('#verdicts, #problems, #trees, .metrics, .rows')) list.replaceChildren();
  showOverallLevel('unknown');
  showStatusAge();
}

async function refreshStatus() {
  try {
    showStatus(await fetchJSON('/v1/status'));
  } catch (cause) {
    if (isTokenError(toTuvaloError(cause))) clearStatus();
    throw cause;
  }
}

search.value = requestedMatch;
search.oninput = showTrees;
setInterval(showStatusAge, AGE_UPDATE_INTERVAL_MS);
addEventListener('tokenchange', clearStatus);
startPolling(refreshStatus, () => POLL_INTERVAL_MS, TOKEN_HINT);

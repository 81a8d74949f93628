import { createElement, getElement, showMetrics, updateChildren } from './dom.js';
import { formatBitrate, formatBytes, formatCount, formatNumber } from './format.js';
import { createTree, groupByMatch } from './relay-tree.js';
import { fetchJSON, requestedMatch, startPolling } from './site.js';

/** @import {MatchTree, NodeStatus} from './relay-tree.js' */

const POLL_INTERVAL_MS = 2000;
/** Nodes report on their own schedule, so a rate needs several polls to be steady. */
const RATE_SAMPLE_COUNT = 6;
const MAX_TREE_COUNT = 6;
const WARNING_UTILIZATION = 0.8;
/** @type {Record<string, string>} */
const DROP_LABELS = {
  congestion: 'Upper layer on a slow link',
  deadline: 'Could not arrive within 2 s',
  keyframe_skip: 'Skipped to a newer keyframe',
  missing_reference: 'Reference frame was dropped',
  evicted: 'Evicted from the ring',
  layer_limit: 'Viewer chose the base layer',
};

const search = getElement('search', HTMLInputElement);
/** @type {MatchTree[]} */
let trees = [];
/** The latest polls, newest first. @type {{timeMs: number, bytesByNode: Map<string, number>}[]} */
let egressSamples = [];

/** @param {NodeStatus[]} nodes @param {(node: NodeStatus) => number | undefined} getValue */
function sumNodes(nodes, getValue) {
  return nodes.reduce((total, node) => total + (getValue(node) ?? 0), 0);
}

/** @param {NodeStatus} node */
function getEgressKbps({ id, load: { egress_bytes: egressBytes = 0 } }) {
  const oldest = egressSamples[egressSamples.length - 1];
  return Math.max(egressBytes - (oldest.bytesByNode.get(id) ?? egressBytes), 0) * 8 / (egressSamples[0].timeMs - oldest.timeMs) || 0;
}

/** @param {NodeStatus} node */
function getHealth({ live, ready, draining, load }) {
  if (!live) return { label: 'Down', severity: 'danger' };
  if (load.archive?.error) return { label: 'Disk error', severity: 'danger' };
  if (draining) return { label: 'Draining', severity: 'warning' };
  return ready ? { label: 'Ready', severity: 'healthy' } : { label: 'Not ready', severity: 'warning' };
}

/** @param {NodeStatus} node */
function isHealthy(node) {
  return getHealth(node).severity === 'healthy';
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
  const { label, severity } = getHealth(node);
  const title = createElement('div', 'actions', createElement('strong', '', node.id), createElement('span', `badge ${severity}`, label));
  return node.live ? createRow(title, facts.join(' · '), ...details) : createRow(title, 'No heartbeat');
}

/** @param {NodeStatus} node */
function createRelayRow(node) {
  const { utilization, viewer_count: viewerCount = 0 } = node.load;
  const facts = [formatCount(viewerCount, 'viewer'), formatBitrate(getEgressKbps(node)), `${formatNumber(utilization * 100)}% load`];
  return createNodeRow(node, facts, createMeter(utilization));
}

/** @param {NodeStatus} node */
function createArchiveRow(node) {
  const { stored_bytes: storedBytes = 0, free_bytes: freeBytes = 0, repair_backlog: backlog = 0, error = '' } = node.load.archive ?? {};
  const facts = [`${formatBytes(storedBytes)} stored`, `${formatBytes(freeBytes)} free`, `${formatNumber(backlog)} to repair`];
  return createNodeRow(node, facts, createMeter(storedBytes / (storedBytes + freeBytes) || 0), error && createElement('p', 'danger', error));
}

/** @param {NodeStatus} node */
function createOriginOrCoordinatorRow(node) {
  const encoderCount = node.load.matches?.filter(({ publishing }) => publishing).length ?? 0;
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
  const query = search.value.trim().toLowerCase();
  const results = trees.filter(({ match }) => match.toLowerCase().includes(query));
  // An ID that is a prefix of many others must still be reachable.
  results.sort((first, second) => Number(second.match.length === query.length) - Number(first.match.length === query.length));
  const shown = results.slice(0, MAX_TREE_COUNT);
  updateChildren(getElement('trees'), shown.map(createTree));
  getElement('tree-summary').textContent =
    `Showing ${shown.length} of ${formatCount(trees.length, 'match', 'matches')}. A relay joins a tree when it is needed for a viewer.`;
}

/** @param {string} label @param {string} severity */
function showClusterHealth(label, severity) {
  Object.assign(getElement('health'), { textContent: label, className: `badge ${severity}` });
}

/**
 * @param {{has_quorum: boolean, nodes: NodeStatus[],
 *   replication: {under_replicated_matches: number, matches_with_lost_frames: number} | null}} status
 */
function showStatus({ has_quorum: hasQuorum, nodes, replication }) {
  nodes.sort((first, second) => Number(isHealthy(first)) - Number(isHealthy(second)) || first.id.localeCompare(second.id, 'en', { numeric: true }));
  const bytesByNode = new Map(nodes.map(({ id, load }) => [id, load.egress_bytes ?? 0]));
  egressSamples = [{ timeMs: performance.now(), bytesByNode }, ...egressSamples].slice(0, RATE_SAMPLE_COUNT);
  trees = groupByMatch(nodes);
  const listNodes = (/** @type {string} */ role) => nodes.filter((node) => node.role === role);
  const liveRelays = listNodes('relay').filter(({ live }) => live);

  if (!hasQuorum) showClusterHealth('No quorum', 'danger');
  else if (replication?.matches_with_lost_frames) showClusterHealth('Frames lost', 'danger');
  else if (!nodes.every(isHealthy) || replication?.under_replicated_matches) showClusterHealth('Degraded', 'warning');
  else if (replication) showClusterHealth('Healthy', 'healthy');
  else showClusterHealth('Checking the archive', '');
  showMetrics(getElement('metrics'), {
    'Active encoders': formatNumber(trees.filter(({ members }) => members.some(({ publishing }) => publishing)).length),
    'Viewers': formatNumber(sumNodes(liveRelays, ({ load }) => load.viewer_count)),
    'Relay egress': egressSamples.length > 1 ? formatBitrate(sumNodes(liveRelays, getEgressKbps)) : '',
    'Nodes ready': `${nodes.filter(isHealthy).length} of ${nodes.length}`,
    'Archive size': formatBytes(sumNodes(nodes, ({ load }) => load.archive?.stored_bytes)),
    'Under-replicated': replication ? formatNumber(replication.under_replicated_matches) : 'Unknown',
  });
  showTrees();
  showRows('relays', listNodes('relay').map(createRelayRow), 'No relays.');
  showRows('archives', listNodes('archive').map(createArchiveRow), 'No archive nodes, so nothing is saved.');
  showRows('drops', createDropRows(liveRelays), 'None since the relays started.');
  showRows('other-nodes', [...listNodes('origin'), ...listNodes('coordinator')].map(createOriginOrCoordinatorRow), 'No origins.');
}

search.value = requestedMatch;
search.oninput = showTrees;
startPolling(() => fetchJSON('/v1/status').then(showStatus, (error) => {
  showClusterHealth('Unknown', '');
  throw error;
}), () => POLL_INTERVAL_MS);

import { createElement, showMetrics } from './dom.js';
import { formatCount } from './format.js';
import { formatQuality } from './quality.js';
import { getMatchURL } from './site.js';

/** @import {Quality} from './quality.js' */

/**
 * @typedef {{match: string, viewer_count?: number, parent?: string, state?: number, publishing?: boolean, silent?: boolean}} MatchLoad
 * @typedef {{stored_bytes: number, free_bytes: number, repair_backlog: number, error?: string}} ArchiveHealth
 * @typedef {{utilization: number, viewer_count?: number, drops?: Record<string, number>,
 *   matches?: MatchLoad[], archive?: ArchiveHealth}} Load
 * @typedef {{
 *   id: string, role: string, site?: string, live: boolean, state: string, stale?: boolean,
 *   egress_bytes_per_second?: number, load: Load,
 * }} NodeStatus
 * @typedef {MatchLoad & {node: NodeStatus}} Member
 * @typedef {{match: string, viewerCount: number, members: Member[], quality?: Quality}} MatchTree
 */

/** By SourceState. A healthy relay has no label. */
const STATE_LABELS = ['', 'Connecting', 'Starved', 'Draining'];

/**
 * Groups the live nodes by match, the most watched match first.
 * @param {NodeStatus[]} nodes
 * @param {Map<string, Quality>} qualityByMatch
 * @param {Map<string, number>} viewerCounts by match
 */
export function groupByMatch(nodes, qualityByMatch, viewerCounts) {
  /** @type {Map<string, MatchTree>} */
  const trees = new Map();
  for (const node of nodes.filter(({ live }) => live)) {
    for (const load of node.load.matches ?? []) {
      const tree = trees.get(load.match) ?? {
        match: load.match, viewerCount: viewerCounts.get(load.match) ?? 0, members: [], quality: qualityByMatch.get(load.match),
      };
      // A relay also reports the stream of a delayed match's casters, without their viewers.
      const previous = tree.members.at(-1);
      if (previous?.node !== node) tree.members.push({ ...load, node });
      else if (load.viewer_count) Object.assign(previous, load);
      trees.set(load.match, tree);
    }
  }
  return [...trees.values()].sort((first, second) => second.viewerCount - first.viewerCount || first.match.localeCompare(second.match));
}

/** @param {Member} member */
function createNodeLabel({ node, viewer_count: viewerCount = 0, state = 0, publishing, silent }) {
  const isRelay = node.role === 'relay';
  const originRole = publishing ? 'active' : 'standby';
  return createElement('div', `tree-node ${node.role}`,
    createElement('strong', '', node.id),
    createElement('span', 'muted', isRelay ? formatCount(viewerCount, 'viewer') : originRole),
    isRelay && STATE_LABELS[state] ? createElement('span', 'badge warning', STATE_LABELS[state]) : '',
    publishing && silent ? createElement('span', 'badge danger', 'Stalled') : '');
}

/** Moves the relays of `list` that feed no other into one item, in which they wrap. @param {HTMLElement} list */
function groupLeaves(list) {
  const leaves = [...list.children].filter((item) => !item.querySelector('li'));
  if (leaves.length === 0) return;
  for (const leaf of leaves) leaf.remove();
  list.append(createElement('li', 'leaves', ...leaves.map((leaf) => leaf.children[0])));
}

/** @param {MatchTree} tree */
export function createTree({ match, viewerCount, members, quality }) {
  const rootList = createElement('ul', '');
  const childLists = new Map(members.map(({ node }) => [node.id, createElement('ul', '')]));
  for (const member of members) {
    const item = createElement('li', '', createNodeLabel(member), childLists.get(member.node.id) ?? '');
    const parentList = childLists.get(member.parent ?? '');
    // Reports have different ages, so a parent may be missing or may close a cycle.
    (parentList && !item.contains(parentList) ? parentList : rootList).append(item);
  }
  for (const list of childLists.values()) groupLeaves(list);
  const link = Object.assign(createElement('a', '', match), { href: getMatchURL('watch', match) });
  const heading = createElement('div', 'toolbar', createElement('h3', '', link), createElement('span', 'muted', formatCount(viewerCount, 'viewer')));
  const metrics = createElement('dl', 'metrics');
  showMetrics(metrics, formatQuality(quality));
  return createElement('div', 'tree', heading, quality ? metrics : '', rootList);
}

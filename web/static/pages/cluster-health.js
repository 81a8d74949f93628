// Shows the coordinator's assessment. The page makes none of its own.

import { createElement, getElement, updateChildren } from './dom.js';

/**
 * @typedef {{level: string, summary: string}} Verdict
 * @typedef {{level: string, watching: Verdict, saving: Verdict, failover: Verdict,
 *   problems?: {summary: string, nodes: string[]}[], warnings?: {summary: string, matches: string[]}[]}} Health
 */

/** @type {Record<string, {label: string, severity: string}>} */
const LEVELS = {
  ok: { label: 'Healthy', severity: 'healthy' },
  unknown: { label: 'Unknown', severity: 'muted' },
  degraded: { label: 'Degraded', severity: 'warning' },
  outage: { label: 'Outage', severity: 'danger' },
};

/** @param {string} level */
export function showOverallLevel(level) {
  const { label, severity } = LEVELS[level];
  const badge = getElement('health');
  if (badge.textContent !== label) Object.assign(badge, { textContent: label, className: `badge ${severity}` });
}

/** @param {string} title @param {Verdict} verdict */
function createVerdict(title, { level, summary }) {
  const { label, severity } = LEVELS[level];
  const section = createElement('section', `panel verdict ${severity}`, createElement('h2', '', `${title}: ${label}`), createElement('p', '', summary));
  return Object.assign(section, { id: title.toLowerCase() });
}

/** @param {Health} health */
export function showHealth({ level, watching, saving, failover, problems = [], warnings = [] }) {
  showOverallLevel(level);
  updateChildren(getElement('verdicts'),
    [createVerdict('Watching', watching), createVerdict('Saving', saving), createVerdict('Failover', failover)]);
  const findings = [...problems, ...warnings];
  getElement('problems').hidden = findings.length === 0;
  updateChildren(getElement('problems'), findings.map((finding) => createElement('p', '',
    createElement('strong', 'warning', `${finding.summary}: `), ('nodes' in finding ? finding.nodes : finding.matches).join(', '))));
}

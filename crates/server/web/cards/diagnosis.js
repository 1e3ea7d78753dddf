// What made a run slow: the verdict, the findings with their gains, and a hang's chain of waits.

import { command, faint, h, meter, notes, table, withCode } from '../dom.js';
import { capitalized, counted, listed, quoted, share, time, unbroken } from '../words.js';

/** A longer list of shared cores is folded. */
const OPEN_BINDINGS = 8;
/** @type {Record<string, string>} */
const KINDS = { recurring: 'recurring stall', slow: 'slow ranks', io: 'file calls', binding: 'shared cores', start_up: 'start-up' };

/**
 * One line of a list of findings.
 * @param {{ price: Child, bar: Child, text: string, facts: Child[], actions: Child }} parts
 */
export function findingItem({ price, bar, text, facts, actions }) {
  const shown = facts.filter(Boolean).map((fact, at) => [at > 0 && ' · ', fact]);
  return h('li', {}, h('div', { class: 'price' }, price, bar),
    h('div', {}, h('p', {}, withCode(unbroken(capitalized(text)))), h('p', { class: 'faint' }, shown), h('div', { class: 'row' }, actions)));
}

/** Null for nodes that are known only by their numbers. @param {Placed} finding */
export const hostsOf = ({ nodes, hosts, node_count: all = hosts.length }) =>
  (hosts.some((host, at) => host !== `${nodes[at]}`) ? `on ${listed(hosts, all)}` : null);

/** @param {Hang | null} hang */
export function hangDetails(hang) {
  if (!hang) return null;
  const { places, chain, links, is_deadlock } = hang;
  const lines = chain.map(({ text }) => h('li', {}, unbroken(text)));
  if (links > chain.length) lines.splice(chain.length / 2, 0, h('li', { class: 'faint' }, `… and ${counted(links - chain.length, 'more wait')} …`));
  return [
    places.length > 1 && !is_deadlock && [h('h3', {}, 'The ranks that stand still'), h('ul', {}, places.map(({ text }) => h('li', {}, unbroken(text))))],
    lines.length > 0 && [h('h3', {}, is_deadlock ? 'The cycle of waits' : 'The longest chain of waits'), h('ul', {}, lines)],
  ];
}

/** @param {Finding[]} findings @param {number} judgedNs @param {(finding: Finding, index: number) => Child} actions */
export function findingList(findings, judgedNs, actions) {
  return findings.length > 0 && h('ol', { class: 'findings', 'aria-label': 'Findings' }, findings.map((finding, index) => {
    const { kind, text, farm_gain_ns: farmNs, gain_range_ns: range, alone_ns } = finding;
    // A farm's workers make up for each other, which the replay does not show.
    const gainNs = finding.judged_cost_ns ?? farmNs ?? finding.gain_ns;
    return findingItem({
      price: kind === 'hang' ? h('strong', { class: 'alarm' }, 'Hang') : [h('strong', {}, farmNs !== null || range ? '~' : '', time(gainNs)), ' ', faint(share(gainNs, judgedNs))],
      bar: kind !== 'hang' && meter(gainNs, judgedNs),
      text,
      facts: [
        KINDS[kind] ?? kind, hostsOf(finding),
        range && `the real job gains ${kind === 'binding' ? `at most ${time(range[1])}` : range.map(time).join(' to ')}`,
        alone_ns > 1.1 * finding.gain_ns && `costs ${time(alone_ns)} once the others are mended`,
      ],
      actions: actions(finding, index),
    });
  }));
}

/** @param {Finding[]} findings */
function bindingTable(findings) {
  const rows = findings.flatMap(({ binding }) => binding ?? []).map(({ host, cores, ranks, threads, cpu_ns, queued_ns }) =>
    [host, cores, listed(ranks.map(String)), `${threads}`, time(cpu_ns), time(queued_ns)]);
  return rows.length > 0 && h('details', { open: rows.length <= OPEN_BINDINGS }, h('summary', {}, 'The cores that were shared'),
    table(['Host', 'Cores', 'Ranks', '>Busy threads', '>On a core', '>Waiting for one'], rows));
}

/** @param {string[]} hosts */
export const excludeList = (hosts) => hosts.length > 0
  && h('div', { class: 'row' }, 'To avoid the slow nodes in Slurm:', command(`--exclude=${quoted(hosts.join(','))}`));

/** @param {Diagnosis} diagnosis @param {(finding: Finding, index: number) => Child} actions */
export function diagnosisParts({ answer, findings, judged_ns, hang, exclude, notes: sentences }, actions) {
  return [h('p', { class: 'answer' }, withCode(unbroken(answer))), findingList(findings, judged_ns, actions), hangDetails(hang), bindingTable(findings), excludeList(exclude), notes(sentences)];
}

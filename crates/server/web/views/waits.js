// Who waited, who made them, and the critical path, over a range of steps.

import { go, hereWith } from '../address.js';
import { ask } from '../api.js';
import { card, faint, form, h, meter, notes, table, terms } from '../dom.js';
import { later } from '../loading.js';
import { count, hostName, share, time } from '../words.js';

const LISTED = 12;
const OUTSIDE = 'outside every region';

/** @param {RunVisit} visit */
export function waitsView(visit) {
  const { query, trace } = visit;
  const settings = { steps: query.get('steps') };
  const by = query.get('by') === 'waited' ? 'waiting_ns' : 'caused_ns';
  const steps = h('input', { id: 'steps', size: 12, pattern: String.raw`\s*(\d+|\d+\.\.\d*|\.\.\d+)\s*`, title: 'A step, or a range such as 8..12', value: settings.steps, placeholder: trace.steps ? `${trace.first_step}..${trace.last_step}` : null });
  const order = h('select', { id: 'order' }, h('option', { value: '' }, 'caused most waiting'), h('option', { value: 'waited', selected: by === 'waiting_ns' }, 'waited most'));
  const apply = () => go(hereWith({ steps: steps.value.trim(), by: order.value }));
  order.addEventListener('change', apply);
  return [
    form({ class: 'row' }, apply, h('label', {}, 'Steps', steps), h('button', { id: 'show' }, 'Show'),
      !settings.steps && faint('All ranks over the whole run, with start-up and shut-down.'), h('label', { class: 'end' }, 'List those that', order)),
    later(visit, 'Adding up the waits', async () => [
      totalCards(await ask(visit, 'top-waits', { ...settings, no_path: true }), settings.steps ? null : trace.ranks, by),
      later(visit, 'Following the critical path', async () => pathCard(await ask(visit, 'top-waits', settings))),
    ], 'stack'),
  ];
}

/** @param {Waits} waits @param {number | null} ranks Null for a range of steps. @param {keyof Waited} by */
function totalCards({ total, elapsed_ns, compute_ns, ...lists }, ranks, by) {
  // Each rank spends a time of its own in a range of steps, which is not the time that they took.
  const headline = ranks === null
    ? `Ranks waited for ${share(total.waiting_ns, compute_ns + total.waiting_ns)} of the time that they computed or waited in these steps, which took ${time(elapsed_ns)}.`
    : `Ranks waited for ${share(total.waiting_ns, elapsed_ns * ranks)} of these ${time(elapsed_ns)}.`;
  /** @type {[string, number][]} */
  const kinds = [
    ['Late sender', total.late_sender_ns], ['Late receiver', total.late_receiver_ns],
    ['Collective', total.collective_ns], ['Scan', total.scan_ns], ['Progress by a peer', total.progress_ns],
  ];
  /** @template {Waited} Item @param {string} noun @param {Item[]} items @param {(item: Item) => Child} name */
  const top = (noun, items, name) => {
    const [other, headings] = by === 'caused_ns' ? /** @type {const} */ (['waiting_ns', ['>Waited', '>Caused']]) : /** @type {const} */ (['caused_ns', ['>Caused', '>Waited']]);
    // Another step group's ranks and nodes have no time at all in these steps.
    const involved = items.filter((item) => ranks !== null || item.waiting_ns || item.caused_ns);
    const listed = involved.toSorted((one, next) => next[by] - one[by] || next[other] - one[other]).slice(0, LISTED);
    const rows = listed.map((item) => [name(item), time(item[other]), time(item[by]), meter(item[by], listed[0][by])]);
    return card(`By ${noun.toLowerCase()}`, null, rows.length ? table([noun, ...headings, ''], rows) : faint('Nothing waited.'));
  };
  return h('div', { class: 'halves' },
    card('By kind', null,
      h('p', { class: 'answer' }, headline),
      table(['Kind', '>All ranks', '>Share', ''], kinds.map(([kind, ns]) => [kind, time(ns), share(ns, total.waiting_ns), meter(ns, total.waiting_ns)]))),
    top('Region', lists.regions, ({ region }) => region || faint(OUTSIDE)),
    top('Node', lists.nodes, (named) => [`${named.node} `, faint(hostName(named))]),
    top('Rank', lists.ranks, ({ rank, node }) => [`${rank} `, faint(`on node ${node}`)]));
}

/** @param {Waits} waits */
function pathCard({ efficiency, critical_path: path, notes: sentences }) {
  if (!efficiency || !path) return notes(sentences);
  /** @template {{ time_ns: number }} Item @param {string} noun @param {Item[]} items @param {(item: Item) => Child} name */
  const parts = (noun, items, name) => table([noun, '>On the path', ''], items.map((item) => [name(item), time(item.time_ns), meter(item.time_ns, items[0].time_ns)]));
  return card('Efficiency and the critical path', null, h('div', { class: 'stack' },
    terms('figures', [
      ['Parallel efficiency of MPI', share(efficiency.parallel)], ['Load balance', share(efficiency.load_balance)],
      ['Serialisation', share(efficiency.serialisation)], ['Transfer', share(efficiency.transfer)],
      ['Compute on the path', share(path.compute_ns, path.length_ns)], ['Hops on the path', count(path.hops)],
    ]),
    faint('These are of MPI alone. Any time outside MPI counts as useful work, even if threads are idle or share a core.'),
    h('div', { class: 'halves wide-gap' },
      parts('Region', path.regions, ({ region }) => region || faint(OUTSIDE)),
      parts('Rank', path.ranks, ({ rank, node }) => [`${rank} `, faint(`on node ${node}`)]))),
  notes(sentences));
}

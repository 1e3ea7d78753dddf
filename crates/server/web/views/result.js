// What a what-if found, against the recording and over its seeds.

import { runAddress } from '../address.js';
import { faint, h, link, notes, table } from '../dom.js';
import { counted, signedPercent, signedTime, time } from '../words.js';

/** @type {[Figure, string][]} */
const FIGURES = [['mean_step', 'Mean step'], ['median_step', 'Median step'], ['p99_step', '99th percentile'], ['total', 'Whole run']];

/** @param {Run} run */
export function resultCard({ run, against_recording: against, spread, variants, notes: sentences }) {
  if (!against) return null;
  const recorded = ['Recorded', ...FIGURES.map(([figure]) => time(against[figure].base_ns))];
  const predicted = spread.length
    ? spread.map((own) => [
      [own.value ?? 'Predicted', own.seeds > 1 && h('div', { class: 'faint' }, `over ${counted(own.seeds, 'seed')}`)],
      ...FIGURES.map(([figure]) => scatter(own[figure], own.seeds)),
    ])
    : [
      ['Predicted', ...FIGURES.map(([figure]) => time(against[figure].other_ns))],
      ['Change', ...FIGURES.map(([figure]) => [signedTime(against[figure].change_ns), ' ', faint(signedPercent(against[figure].change_percent))])],
    ];
  // Each value's first seed stands for it.
  const ranges = (variants ?? []).filter(({ value }, at, all) => at === 0 || value !== all[at - 1].value).flatMap(({ value, range }) => (range
    ? [[`Range that the trace allows${value === null ? '' : `, ${value}`}`, ...FIGURES.map(([figure]) => [...new Set(range[`${figure}_ns`].map(time))].join(' to '))]]
    : []));
  return h('section', { class: 'card', 'aria-label': 'Result' },
    h('div', { class: 'row' }, h('p', { class: 'answer' }, headline(against, spread)),
      h('span', { class: 'row end' }, link(runAddress(run, 'what-if'), 'Change the scenario'), link(runAddress(against.base), 'The recording'))),
    table(['', ...FIGURES.map(([, name]) => `>${name}`)], [recorded, ...predicted, ...ranges]),
    notes(sentences));
}

/** @param {Scatter} figure @param {number} seeds */
function scatter({ mean_ns, min_ns, max_ns, change_percent }, seeds) {
  return [time(mean_ns), ' ', faint(signedPercent(change_percent)), seeds > 1 && h('div', { class: 'faint' }, `${time(min_ns)} to ${time(max_ns)}`)];
}

/** @param {Record<Figure, Change>} against @param {Spread[]} spread */
function headline(against, spread) {
  const [subject, figure] = against.mean_step.base_ns ? /** @type {const} */ (['The mean step', 'mean_step']) : /** @type {const} */ (['The run', 'total']);
  const { base_ns, other_ns, change_percent } = against[figure];
  const means = spread.map((own) => own[figure].mean_ns);
  if (spread.length > 1) return `${subject} would take ${time(Math.min(...means))} to ${time(Math.max(...means))} instead of ${time(base_ns)}.`;
  const percent = spread.length ? spread[0][figure].change_percent : change_percent;
  const ns = means[0] ?? other_ns;
  if (ns === base_ns) return `${subject} would stay at ${time(base_ns)}.`;
  if (time(ns) === time(base_ns)) return `${subject} of ${time(base_ns)} would change by ${signedTime(ns - base_ns)} (${signedPercent(percent)}).`;
  return `${subject} would take ${time(ns)} instead of ${time(base_ns)} (${signedPercent(percent)}).`;
}

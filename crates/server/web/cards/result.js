// What a what-if found, against the recording and over its seeds.

import { faint, h, notes, table } from '../dom.js';
import { counted, signedPercent, signedTime, throughput, time, unbroken } from '../words.js';

/** How a run's note begins that says its figures are group 0's. A card that names each group needs none. */
const SEVERAL_GROUPS = 'The job has several step groups.';

/** @type {[Figure, string][]} */
const FIGURES = [['mean_step', 'Mean step'], ['median_step', 'Median step'], ['p99_step', '99th percentile'], ['total', 'Whole run']];

/**
 * @param {Run} run
 * @param {GroupChange[]} groups Empty unless the job has several step groups. The table is about the first.
 * @param {Child} links
 */
export function resultCard(run, [shown, ...others], links) {
  // A run keeps its ranges for the main group alone.
  const { against_recording: against, spread, variants = [] } = shown?.group ? { against_recording: shown.against, spread: shown.spread ?? [] } : run;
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
  const ranges = [...new Set(variants.map(({ value }) => value))].flatMap((value) => {
    const allowed = variants.flatMap((own) => (own.value === value && own.range) || []);
    return allowed.length ? [[`Range that the trace allows${value === null ? '' : `, ${value}`}`, ...FIGURES.map(([figure]) => meanRange(allowed, figure))]] : [];
  });
  const spreadOf = (/** @type {GroupChange} */ group) => (group.group ? group.spread ?? [] : run.spread);
  const lacking = [shown, ...others].filter((group) => group && run.spread.length > 0 && !spreadOf(group).length);
  const sentences = [
    headline(against, spread, shown), spread.length < 2 && rangeSentence(variants.flatMap((own) => own.range ?? []), against),
    !shown?.group && !spread.length && run.simulated_years_per_day !== null && `That is ${throughput(run.simulated_years_per_day)} simulated years a day.`,
    ...others.map((group) => headline(group.against, spreadOf(group), group)),
  ];
  return h('section', { class: 'card', 'aria-label': 'Result' },
    h('div', { class: 'row' }, h('p', { class: 'answer' }, unbroken(sentences.filter(Boolean).join(' '))), h('span', { class: 'row end' }, links)),
    table([shown ? `Step group ${shown.group}` : '', ...FIGURES.map(([, name]) => `>${name}`)], [recorded, ...predicted, ...ranges]),
    (run.variants ?? []).length > 1 && notes(lacking.map(({ members }) => `The figures of ${members} are those of the first timeline.`)),
    notes(shown ? run.notes?.filter((note) => !note.startsWith(SEVERAL_GROUPS)) : run.notes));
}

/** @param {Allowed[]} seeds @param {Comparison} against */
function rangeSentence(seeds, against) {
  const ends = seeds.length ? meanRange(seeds, against.mean_step.base_ns ? 'mean_step' : 'total') : '';
  return ends.includes(' to ') && `The trace allows ${ends}.`;
}

/** Each end is a mean over the seeds, as the prediction is. @param {Allowed[]} seeds @param {Figure} figure */
function meanRange(seeds, figure) {
  const ends = [0, 1].map((end) => Math.floor(seeds.reduce((sum, own) => sum + own[`${figure}_ns`][end], 0) / seeds.length));
  return [...new Set(ends.map(time))].join(' to ');
}

/** @param {Scatter} figure @param {number} seeds */
function scatter({ mean_ns, min_ns, max_ns, change_percent }, seeds) {
  return [time(mean_ns), ' ', faint(signedPercent(change_percent)), seeds > 1 && h('div', { class: 'faint' }, `${time(min_ns)} to ${time(max_ns)}`)];
}

/** @param {Comparison} against @param {Spread[]} spread @param {GroupSteps} [group] */
function headline(against, spread, group) {
  const step = group ? `The mean step of ${group.members}` : 'The mean step';
  const [subject, figure] = against.mean_step.base_ns ? /** @type {const} */ ([step, 'mean_step']) : /** @type {const} */ (['The run', 'total']);
  const { base_ns, other_ns, change_percent } = against[figure];
  const means = spread.map((own) => own[figure].mean_ns);
  if (spread.length > 1) {
    const [least, most] = [Math.min(...means), Math.max(...means)].map(time);
    if (least !== most) return `${subject} would take ${least} to ${most} instead of ${time(base_ns)}.`;
    return `With every value, ${subject.charAt(0).toLowerCase()}${subject.slice(1)} would take ${least}${least === time(base_ns) ? ', as recorded' : ` instead of ${time(base_ns)}`}.`;
  }
  const percent = spread.length ? spread[0][figure].change_percent : change_percent;
  const ns = means[0] ?? other_ns;
  if (ns === base_ns) return `${subject} would stay at ${time(base_ns)}.`;
  if (time(ns) === time(base_ns)) return `${subject} of ${time(base_ns)} would change by ${signedTime(ns - base_ns)} (${signedPercent(percent)}).`;
  return `${subject} would take ${time(ns)} instead of ${time(base_ns)} (${signedPercent(percent)}).`;
}

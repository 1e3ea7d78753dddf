// Why one recording's steps are slower than another's: each cause's part, and the two runs side by side.

import { stepChart } from '../charts/steps.js';
import { card, command, faint, h, meter, notes, table, withCode } from '../dom.js';
import { count, runCommand, signedPercent, signedTime, throughput, time, unbroken } from '../words.js';
import { findingItem, hostsOf } from './diagnosis.js';

const START_UP_REGIONS = 8;

/** Whole runs are compared as one step each. @param {Diff} diff */
const unit = (diff) => (Math.max(diff.old.steps, diff.new.steps) > 1 ? ' a step' : ' in the run');

/** @param {Diff} diff @param {DiffFinding} finding */
function item(diff, finding) {
  const { cause, text, step_ns, gain_ns, replayed, scenario, old_scenario } = finding;
  const commands = /** @type {const} */ ([[diff.new, scenario], [diff.old, old_scenario]]);
  return findingItem({
    price: [h('strong', { class: step_ns < 0 && 'good' }, replayed ? '' : '~', signedTime(step_ns)), faint(unit(diff))],
    bar: meter(Math.abs(step_ns), Math.max(...diff.findings.map((other) => Math.abs(other.step_ns)))),
    text,
    facts: [cause, hostsOf(finding), `${signedTime(gain_ns)} in all`],
    actions: commands.map(([side, words]) => words && words.length > 0 && h('div', { class: 'faint' }, command(runCommand(side.trace, words)))),
  });
}

/** @param {StartUpDiff} startUp */
function startUpCard({ old_ns, new_ns, text, regions }) {
  const rows = regions.slice(0, START_UP_REGIONS).map((it) =>
    [it.region || faint('outside every region'), time(it.old_ns), time(it.new_ns), signedTime(it.new_ns - it.old_ns)]);
  return rows.length > 0 && card('Start-up', null,
    h('p', {}, unbroken(text ?? `Start-up took ${time(new_ns)} against ${time(old_ns)}.`)),
    table(['On its critical path', '>Old', '>New', '>Change'], rows));
}

/** @param {Diff} diff @param {(side: DiffSide) => Child} name */
export function diffCards(diff, name = (side) => side.trace) {
  const isTimed = [diff.old, diff.new].some((side) => side.simulated_years_per_day !== null);
  const rows = [diff.old, diff.new].map((side) => [
    name(side), ...[side.ranks, side.nodes, side.steps].map(count), ...[side.mean_step_ns, side.median_step_ns, side.outside_steps_ns, side.total_ns].map(time),
    ...(isTimed ? [throughput(side.simulated_years_per_day)] : []),
  ]);
  return [
    card('What changed', null,
      h('p', { class: 'answer' }, withCode(unbroken(diff.answer))),
      diff.findings.length > 0 && h('ol', { class: 'findings', 'aria-label': 'Findings' }, diff.findings.map((finding) => item(diff, finding))),
      h('p', {}, `Unexplained: ${signedTime(diff.unexplained_ns / Math.max(1, diff.new.steps))}${unit(diff)}, of ${signedTime(diff.mean_step_change_ns)}.`),
      notes(diff.notes)),
    diff.start_up && startUpCard(diff.start_up),
    card('The two runs', null, table(['Trace', '>Ranks', '>Nodes', '>Steps', '>Mean step', '>Median step', '>Outside the steps', '>Whole run',
      ...(isTimed ? ['>Simulated years a day'] : [])], rows)),
    diff.baseline && card(`Recordings with ${diff.baseline.label}`, null, table(['Trace', `>Change of the step in ${diff.new.trace}`],
      diff.baseline.recordings.map(({ trace, change_percent }) => [trace, signedPercent(change_percent)]))),
  ];
}

/**
 * The two may have other numbers of steps, so each has a chart of its own, on one scale.
 * @param {Visit} visit @param {Diff} diff @param {(StepChart | null)[]} charts OLD's and NEW's.
 * @param {(side: DiffSide, step: number) => void} [open]
 */
export function diffCharts(visit, diff, charts, open) {
  return h('div', { class: 'halves' }, [diff.old, diff.new].map((side, at) => {
    const [chart, beside] = [charts[at], charts[1 - at]];
    return chart && chart.columns.length > 0
      && card(`Step time of ${side.trace}`, null, stepChart(visit, chart, null, { id: `step-chart-${at}`, beside, open: open && ((step) => open(side, step)) }));
  }));
}

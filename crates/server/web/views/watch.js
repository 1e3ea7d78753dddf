// A running job: whether it moves, and what has slowed it lately. Asking keeps its findings coming.

import { go, runAddress, traceAddress } from '../address.js';
import { newKey, post } from '../api.js';
import { excludeList, findingList, hangDetails } from '../cards/diagnosis.js';
import { stepChart } from '../charts/steps.js';
import { card, h, link, notes, terms, withCode } from '../dom.js';
import { live } from '../loading.js';
import { count, share, span, throughput, time, unbroken } from '../words.js';
import { actionButton } from './actions.js';
import { badge } from './runs.js';
import { getOfJob } from './traces.js';

const LOOKS = /** @type {const} */ ({ running: 'good', stuck: 'alarm', silent: 'faint', ended: 'faint' });

/** @param {Visit} visit @param {StepSpan[]} history */
function historyChart(visit, history) {
  const columns = history.map(({ first_step: first, last_step: last, mean_step_ns: ns }) =>
    ({ first, last, min_ns: ns, mean_ns: ns, max_ns: ns, worst: first, worst_ns: ns, unusual: 0 }));
  return card('Step time', null, stepChart(visit, { columns, bands: [], groups: [] }, null, { onlyMeans: true }));
}

/** @param {JobStatus} status */
function figures({ state, step, counts_rounds, age_ns, trend, lost_ns, judged_ns, simulated_years_per_day: years }) {
  const mean = (/** @type {StepSpan | null} */ steps) =>
    /** @type {[string, Child]} */ (steps ? [`Mean of ${span('step', steps.first_step, steps.last_step)}`, time(steps.mean_step_ns)] : ['', null]);
  return trend && h('section', { class: 'card' }, terms('figures', [
    [counts_rounds ? 'Last round of a loop' : 'Last complete step', count(step ?? undefined)], mean(trend.before), mean(trend.judged), ['Lost in those', share(lost_ns, judged_ns)],
    ['Simulated years a day', throughput(years)], ['Behind the job by', state !== 'ended' && time(age_ns)],
  ]));
}

/** @param {Visit} visit @param {string} name As it stands in the address. */
export function watchView(visit, name) {
  // What the findings come from is not kept, so a closer look takes a snapshot.
  const keep = actionButton('Keep a snapshot to look closer', async () => go(traceAddress((await post(visit, `traces/${name}/snapshots`, { key: newKey() })).trace)));
  /** The chart outlasts a refresh that brings no step, and so does its cursor. @type {{ of: string | null, drawn: AbortController, card: Child }} */
  let chart = { of: null, drawn: new AbortController(), card: null };
  return live(visit, () => getOfJob(visit, `traces/${name}/watch`), (/** @type {JobStatus} */ status, isStale) => {
    const { trace, state, run, trend } = status;
    const of = `${run} ${status.step}`;
    if (of !== chart.of) {
      chart.drawn.abort();
      const drawn = new AbortController();
      chart = { of, drawn, card: trend && historyChart({ ...visit, signal: AbortSignal.any([visit.signal, drawn.signal]) }, trend.history) };
    }
    const further = run && status.snapshot === trace ? h('a', { class: 'button primary', href: runAddress(run) }, 'Open the recording') : trend && keep;
    return [
      h('div', { class: 'row' }, h('h1', {}, trace), isStale ? badge('unknown', 'faint') : badge(state, LOOKS[state]), h('div', { class: 'row end' }, link(traceAddress(trace), 'About the trace'), further)),
      card('Diagnosis', null, h('p', { class: 'answer' }, withCode(unbroken(status.answer))), findingList(status.findings, status.judged_ns, () => null),
        hangDetails(status.stuck), excludeList(status.exclude), notes(status.notes)),
      figures(status),
      chart.card,
    ];
  });
}

// A run at a glance: its step times, its stalls, and where it waited.

import { go, hereWith, range, stepRange, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { stepChart } from '../charts/steps.js';
import { card, faint, h, link, notes, table, terms } from '../dom.js';
import { later } from '../loading.js';
import { count, flags, signedTime, time, unbroken } from '../words.js';
import { heatCard } from './heat.js';
import { resultCard } from './result.js';

const STALLS_A_PAGE = 5;

/** @param {RunVisit} visit */
export function stepsView(visit) {
  const { run, trace, query } = visit;
  const recording = flags(run.scenario) ? run.against_recording?.base : undefined;
  // A run's own figures are those of its main group.
  const summary = visit.group ? null : recording ? resultCard(run) : h('section', { class: 'card' }, terms('figures', [
    ['Median step', time(run.step_times?.median_ns)], ['Mean step', time(run.step_times?.mean_ns)],
    ['99th percentile', time(run.step_times?.p99_ns)], ['Whole run', time(run.total_ns)], ['Events', count(run.events)],
  ]), notes(run.notes));
  if (!trace.steps) return [summary, noSteps()];
  const steps = query.get('steps');
  const subject = stepRange(steps || '..', trace);
  const chart = later(visit, 'Reading the steps', async () => {
    const [own, recorded] = await Promise.all([ask(visit, 'step-chart', { steps }), recording ? ask(visit, 'step-chart', { steps }, recording) : null]);
    return stepChart(visit, own, recorded, {
      open: (step) => go(viewAddress(visit, 'why', { step })),
      zoom: (first, last) => go(hereWith({ steps: `${first}..${last}`, span: null, frame: null, offset: null })),
    });
  });
  return [
    summary,
    card(steps ? `Step time, steps ${steps}` : 'Step time', allSteps(visit, '', 'step-chart'), chart),
    subject && [stallsCard(visit), heatCard(visit, subject, null)],
  ];
}

/** Clears the range of steps, if there is one. @param {RunVisit} visit @param {string} view @param {string} heir What then gets the keyboard. */
export const allSteps = (visit, view, heir) => visit.query.get('steps') && h('a', { href: viewAddress(visit, view), 'data-heir': heir }, 'All steps');

export function noSteps() {
  return card('This trace has no steps', null, h('p', {}, 'Choose them with ', h('code', {}, 'ripplecast restep'),
    '. Waits and what-ifs work without steps.'));
}

/** @param {RunVisit} visit @param {Child} [actions] */
export function stallsCard(visit, actions) {
  const steps = visit.query.get('steps');
  const within = steps ? ` in steps ${steps}` : '';
  const offset = range(visit.query.get('offset'))?.[0] ?? 0;
  return card(`Stalls${within}, worst first`, actions, later(visit, 'Tracing each stall to its origin', async () => {
    const { stalls, found, notes: sentences } = await ask(visit, 'stalls', { steps, offset, limit: STALLS_A_PAGE });
    if (!found) return [h('p', {}, `No stall was found${within}.`), notes(sentences)];
    const rows = stalls.map(({ step, rank, excess_ns, answer }) => [
      link(viewAddress(visit, 'why', { step, rank }), `Step ${step}${rank === null ? '' : `, rank ${rank}`}`), signedTime(excess_ns), unbroken(answer),
    ]);
    return [table(['Where', '>Lost', 'Why'], rows), pager('offset', offset, STALLS_A_PAGE, found), notes(sentences)];
  }));
}

/** @param {string} setting @param {number} offset @param {number} size @param {number} total @param {Settings} also */
export function pager(setting, offset, size, total, also = {}) {
  const to = (/** @type {number} */ at, /** @type {string} */ text) => {
    const remaining = at === 0 ? 'Next' : at + size >= total && 'Previous';
    return h('a', { id: `${setting}-${text}`, href: hereWith({ ...also, [setting]: at || null }), 'data-heir': remaining && `${setting}-${remaining}` }, text);
  };
  return (offset > 0 || total > size) && h('div', { class: 'row' },
    faint(`${count(Math.min(offset + 1, total))} to ${count(Math.min(offset + size, total))} of ${count(total)}`),
    offset > 0 && [to(0, 'First'), to(Math.max(0, offset - size), 'Previous')],
    offset + size < total && [to(offset + size, 'Next'), to(Math.floor((total - 1) / size) * size, 'Last')]);
}

// A run at a glance: its diagnosis or prediction, its step times, its stalls, and where it waited.

import { go, hereWith, range, runAddress, stepRange, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { resultCard } from '../cards/result.js';
import { figuresCard } from '../cards/run.js';
import { stepChart } from '../charts/steps.js';
import { card, faint, h, link, notes, table, withCode } from '../dom.js';
import { later } from '../loading.js';
import { count, flags, signedTime, unbroken } from '../words.js';
import { adviceCard } from './advice.js';
import { diagnosisCard, STALLS_A_PAGE } from './diagnosis.js';
import { heatCard } from './heat.js';

const MOST_GROUPS = 8;

/** @param {RunVisit} visit */
export function stepsView(visit) {
  const { run, trace, query } = visit;
  const recording = flags(run.scenario) ? run.against_recording?.base : undefined;
  // A run's own figures are those of its main group.
  const summary = recording ? [prediction(visit, recording), diagnosisCard(visit)] : [diagnosisCard(visit), adviceCard(visit), !visit.group && figuresCard(run)];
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

/** @param {RunVisit} visit @param {string} recording */
function prediction(visit, recording) {
  const { run, groups } = visit;
  const links = [link(viewAddress(visit, 'what-if', { scenario: JSON.stringify(run.scenario) }), 'Change the scenario'), link(runAddress(recording, '', { group: visit.group }), 'The recording')];
  if (groups.length < 2) return resultCard(run, [], links);
  const shown = groups[visit.group ?? 0];
  const compare = async (/** @type {GroupSteps} */ group) => {
    const [against, { spread }] = await Promise.all([ask(visit, 'compare', { group: group.group }), ask(visit, 'step-chart', { group: group.group, columns: 1 })]);
    return { ...group, against, spread };
  };
  return later(visit, 'Comparing each step group', async () =>
    resultCard(run, await Promise.all([shown, ...groups.filter((group) => group !== shown)].slice(0, MOST_GROUPS).map(compare)), links));
}

/** Clears the range of steps, if there is one. @param {RunVisit} visit @param {string} view @param {string} heir What then gets the keyboard. */
export const allSteps = (visit, view, heir) => visit.query.get('steps') && h('a', { href: viewAddress(visit, view), 'data-heir': heir }, 'All steps');

export function noSteps() {
  return card('This trace has no steps', null, h('p', {}, 'Choose them with ', h('code', {}, 'ripplecast restep'),
    '. Waits and what-ifs work without steps.'));
}

/** What a stall's excess is of. Its sentence gives the origin's, which may be another. @param {number | null} rank @param {Pick<Stall, 'kind' | 'alike'>} stall */
const measured = (rank, { kind, alike }) => (rank !== null ? 'in one wait' : kind === 'work' ? 'in one piece' : alike ? `in the worst of ${count(alike.steps)} steps` : 'in the step');

/** @param {RunVisit} visit @param {Child} [actions] */
export function stallsCard(visit, actions) {
  const steps = visit.query.get('steps');
  const within = steps ? ` in steps ${steps}` : '';
  const offset = range(visit.query.get('offset'))?.[0] ?? 0;
  return card(`Stalls${within}, worst first`, actions, later(visit, 'Tracing each stall to its origin', async () => {
    const { stalls, found, notes: sentences } = await ask(visit, 'stalls', { steps, offset, limit: STALLS_A_PAGE });
    if (!found) return [h('p', {}, `No stall was found${within}.`), notes(sentences)];
    // Every step of a recurring stall ends with the same sentence about them all.
    const told = new Set();
    const untold = (/** @type {string} */ answer) => answer.split(/(?<=\.) (?=[A-Z])/).filter((sentence) => !told.has(sentence) && told.add(sentence)).join(' ');
    const rows = stalls.map(({ step, rank, why_group: group, why_step = null, excess_ns, answer, ...stall }) => [
      link(viewAddress(visit, 'why', why_step === null ? { step, rank } : { step: why_step, rank, group }), `Step ${step}${rank === null ? '' : `, rank ${rank}`}`),
      [signedTime(excess_ns), h('div', { class: 'faint' }, measured(rank, stall))], withCode(unbroken(untold(answer))),
    ]);
    return [table(['Where', '>Over the usual', 'Why'], rows, true), pager('offset', offset, STALLS_A_PAGE, found), notes(sentences)];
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

// Lists of runs, and how far a job has come.

import { here, runAddress, search, traceAddress } from '../address.js';
import { get, post } from '../api.js';
import { scenarioText } from '../cards/run.js';
import { button, card, faint, fill, h, link, table } from '../dom.js';
import { errorNotice, live } from '../loading.js';
import { flags, signedPercent, time } from '../words.js';

const MOST_LISTED = 200;

/** The page of a list that the address names. @param {Visit} visit */
export const pageOf = ({ query }) => ({ limit: MOST_LISTED, before: query.get('before') });

/** @param {Visit} visit @param {string | null} earlier */
export function pageLinks({ query }, earlier) {
  const address = (/** @type {string | null} */ before) => `#${here().path}${search({ ...Object.fromEntries(query), before })}`;
  return (earlier || query.has('before')) && h('p', { class: 'row' }, query.has('before') && link(address(null), 'Newest'), earlier && link(address(earlier), 'Older'));
}

/** @param {Run} run */
export const isPending = (run) => run.state === 'queued' || run.state === 'running';

/** A state in a word and a sign, so that colour is never the only cue. @param {string} word @param {'good' | 'alarm' | 'faint'} look */
export const badge = (word, look) => h('span', { class: `state ${look}` }, { good: '✓ ', alarm: '! ', faint: '' }[look], word);

/** @param {Progress | null} progress */
export function progressBar(progress) {
  if (!progress) return null;
  const { doing, done, total } = progress;
  return [total ? h('progress', { max: total, value: done, 'aria-label': doing }) : ' ', faint(doing)];
}

/** @param {Run} run */
export function runState({ state, queue_position, progress, attempt }) {
  const look = state === 'published' ? 'good' : state === 'failed' ? 'alarm' : 'faint';
  const detail = queue_position ? `, number ${queue_position}` : state === 'running' && attempt > 1 ? `, attempt ${attempt}` : '';
  return [badge(state + detail, look), progressBar(progress)];
}

/** Each visit's controls for cancelling, by run. They outlast a refresh, and so does a refusal in them. @type {WeakMap<AbortSignal, Map<string, HTMLElement>>} */
const cancelControls = new WeakMap();

/** @param {Visit} visit @param {Run} run */
export function cancelButton(visit, run) {
  const controls = cancelControls.get(visit.signal) ?? new Map();
  cancelControls.set(visit.signal, controls);
  if (!controls.has(run.permanent_id)) controls.set(run.permanent_id, newCancelButton(visit, run));
  return controls.get(run.permanent_id);
}

/** @param {Visit} visit @param {Run} run */
function newCancelButton(visit, { run, permanent_id }) {
  const element = h('div');
  const cancel = () => {
    control.disabled = true;
    fill(element, control);
    post(visit, `runs/${permanent_id}/cancel`).catch((error) => fill(element, errorNotice(error, cancel)));
  };
  const control = Object.assign(button('Cancel', cancel), { id: `cancel-${run}`, ariaLabel: `Cancel ${run}` });
  fill(element, control);
  return element;
}

/** @param {Run} run */
const runCells = (run) => [
  h('a', { id: run.run, href: runAddress(run.permanent_id) }, run.run), link(traceAddress(run.trace), run.trace), scenarioText(run.scenario), run.owner, runState(run),
];
const HEADINGS = ['Run', 'Trace', 'Scenario', 'Owner', 'State'];

/** @param {Visit} visit @param {Run[]} queue */
export function queueCard(visit, queue) {
  const rows = queue.map((run) => [...runCells(run), cancelButton(visit, run)]);
  return card('Queue', null, rows.length ? table([...HEADINGS, ''], rows) : h('p', { class: 'faint' }, 'No run is going or waiting.'));
}

/** One of a run's figures and its change, over all its seeds. Of a sweep, the least and the most. @param {Run} run @param {'mean_step' | 'total'} figure */
function figureCells({ scenario, step_times, total_ns, against_recording, spread }, figure) {
  const means = spread.map((own) => own[figure]).sort((one, other) => one.mean_ns - other.mean_ns);
  const ns = figure === 'total' ? total_ns : step_times?.mean_ns;
  if (!means.length) return [time(ns), flags(scenario) && against_recording && signedPercent(against_recording[figure].change_percent)];
  const ends = (/** @type {(mean: Scatter) => string} */ word) =>
    [...new Set([means[0], means[means.length - 1]].map(word))].map((end, at) => [at > 0 && [' to ', h('wbr')], end]);
  return [ends((mean) => time(mean.mean_ns)), ends((mean) => signedPercent(mean.change_percent))];
}

/** The runs that have ended, newest first. @param {Visit} visit @param {RunList} list @param {Trace} [trace] */
export function endedCard(visit, { runs, earlier }, trace) {
  const number = (/** @type {Run} */ run) => Number(run.run.replace(/\D/g, ''));
  const ended = runs.filter((run) => !isPending(run)).sort((one, other) => number(other) - number(one));
  // A job's other step groups can lengthen it while the mean step of the main one stays.
  const cell = (/** @type {Child[]} */ [value, change]) => [value, change && h('div', { class: 'faint' }, change)];
  const rows = ended.map((run) => [...runCells(run), cell(figureCells(run, 'mean_step')), cell(figureCells(run, 'total'))]);
  const none = trace?.state === 'expired' ? 'None. Its events have expired, and what is left serves only to compare it with others.'
    : trace?.error ? 'None, since the trace cannot be run.' : 'None yet. A trace gets its first run by itself, once it is in.';
  return card('Finished runs', null, rows.length ? table([...HEADINGS, '>Mean step', '>Whole run'], rows) : h('p', { class: 'faint' }, none), pageLinks(visit, earlier));
}

/** @param {Run[]} runs */
export const inQueueOrder = (runs) => runs.filter(isPending).sort((one, other) => (one.queue_position ?? 0) - (other.queue_position ?? 0));

/** @param {Visit} visit */
export function runsView(visit) {
  /** @returns {Promise<[RunList, RunList]>} */
  const load = () => Promise.all([get(visit, 'runs', pageOf(visit)), get(visit, 'runs', { unfinished: true })]);
  return live(visit, load, ([page, { runs }]) => [h('h1', {}, 'Runs'), queueCard(visit, inQueueOrder(runs)), endedCard(visit, page)]);
}

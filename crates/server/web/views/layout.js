// How to split ranks among a coupled job's components.

import { go, hereWith, runAddress, traceAddress } from '../address.js';
import { Failure, get, post } from '../api.js';
import { card, command, faint, form, h, link, notes, table, withCode } from '../dom.js';
import { later } from '../loading.js';
import { count, quoted, time, unbroken } from '../words.js';

/** @param {string | null} text */
const words = (text) => text?.split(/[\s,]+/).filter(Boolean) ?? [];

/** @param {string} text */
function wholeNumber(text) {
  if (!/^\d{1,9}$/.test(text)) throw new Failure({ kind: 'invalid', cause: `“${text}” is no number of ranks`, cure: 'give a whole number, such as 1024' });
  return Number(text);
}

/** @param {Visit} visit @param {string[]} traces */
async function answer(visit, traces) {
  const [ranks, split] = [visit.query.get('ranks'), words(visit.query.get('split'))];
  /** @type {Layout} */
  const layout = await post(visit, 'layout', { traces, ranks: ranks ? wholeNumber(ranks.replace(/,(?=\d{3}\b)/g, '')) : null, split: split.length ? split.map(wholeNumber) : null });
  const components = layout.components.map((own) =>
    [h('code', {}, own.name), `${own.first_rank}`, count(own.ranks), [...new Set(own.recorded_ranks)].map(count).join(' to '), time(own.compute_ns), time(own.calls_ns)]);
  const recordings = layout.recordings.map((own) => [link(traceAddress(own.trace), own.trace), own.split.join(','), time(own.total_ns), time(own.replayed_ns)]);
  return [
    card('Components', link(runAddress(layout.run), 'See the prediction'),
      h('p', { class: 'answer' }, withCode(unbroken(layout.answer))),
      table(['Component', '>First rank', '>Ranks', '>Recorded', '>Compute a step', '>Calls a step'], components),
      notes(layout.notes),
      layout.scenario.length > 0 && h('div', { class: 'faint' }, command(layout.scenario.map(quoted).join(' ')))),
    card('Recordings', null, table(['Trace', 'Split', '>Took', '>Replayed'], recordings)),
  ];
}

/** @param {Visit} visit */
export async function layoutView(visit) {
  /** @type {{ traces: Trace[] }} */
  const { traces: known } = await get(visit, 'traces');
  const traces = words(visit.query.get('traces'));
  const field = (/** @type {string} */ id, /** @type {Settings} */ more) => h('input', { id, value: visit.query.get(id), autocomplete: 'off', ...more });
  const fields = {
    traces: field('traces', { required: true, size: 32, list: 'trace-names', placeholder: 'two or more, with commas' }),
    ranks: field('ranks', { size: 8, inputmode: 'numeric', placeholder: 'as the first' }),
    split: field('split', { size: 14, placeholder: 'the best' }),
  };
  const ask = () => go(hereWith(Object.fromEntries(Object.entries(fields).map(([name, own]) => [name, own.value.trim()]))));
  return [
    h('h1', {}, 'Layout of a coupled job'),
    form({ class: 'row' }, ask, h('label', {}, 'Recordings', fields.traces), h('label', {}, 'Ranks', fields.ranks), h('label', {}, 'Split', fields.split),
      h('button', { id: 'predict', class: 'primary' }, 'Predict'), h('datalist', { id: 'trace-names' }, known.map(({ trace }) => h('option', { value: trace })))),
    traces.length > 0
      ? later(visit, 'Replaying splits', () => answer(visit, traces), 'stack')
      : faint('Name recordings of one coupled job with other numbers of ranks, to see how best to split ranks among its components.'),
  ];
}

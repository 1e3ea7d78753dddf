// Why one recording is slower than another.

import { go, hereWith, runAddress } from '../address.js';
import { get } from '../api.js';
import { diffCards, diffCharts } from '../cards/diff.js';
import { faint, fill, form, h, link } from '../dom.js';
import { later } from '../loading.js';
import { reportButton } from './actions.js';

/** @param {Visit} visit @param {{ old: string } | { baseline: string }} against @param {string} now */
async function answer(visit, against, now) {
  /** @type {Diff} */
  const diff = await get(visit, 'diff', { ...against, new: now });
  const charts = later(visit, 'Reading the steps', async () => {
    const both = await Promise.all([diff.old, diff.new].map(({ run, group }) => run && get(visit, `runs/${run}/step-chart`, { group })));
    return diffCharts(visit, diff, both, ({ run, group }, step) => run && go(runAddress(run, 'why', { step, group: group || null })));
  });
  return { against: diff.old.trace, cards: [diffCards(diff, ({ trace, run }) => (run ? link(runAddress(run), trace) : trace)), charts] };
}

/** @param {Visit} visit */
export async function diffView(visit) {
  const [old, now] = [visit.query.get('old'), visit.query.get('new')];
  /** @type {{ traces: Trace[] }} */
  const { traces } = await get(visit, 'traces');
  const fields = [['old', old], ['new', now]].map(([id, value]) => h('input', { id, value, list: 'trace-names', required: true, autocomplete: 'off' }));
  const compare = () => go(hereWith({ old: fields[0].value.trim(), new: fields[1].value.trim() }));
  const report = h('div', { class: 'row end' });
  const compared = async (/** @type {string} */ one, /** @type {string} */ other) => {
    const isLabel = one.includes('=') && !traces.some(({ trace }) => trace === one);
    const { against, cards } = await answer(visit, isLabel ? { baseline: one } : { old: one }, other);
    fill(report, reportButton(visit, other, `${other}-against-${against}`, { against }));
    return cards;
  };
  return [
    h('div', { class: 'row' }, h('h1', {}, old && now ? `${now} against ${old}` : 'Compare two recordings'), report),
    form({ class: 'row' }, compare, h('label', {}, 'Old', fields[0]), h('label', {}, 'New', fields[1]), h('button', { id: 'compare', class: 'primary' }, 'Compare'),
      h('datalist', { id: 'trace-names' }, traces.map(({ trace }) => h('option', { value: trace })))),
    old && now
      ? later(visit, 'Pricing each change by a replay', () => compared(old, now), 'stack')
      : faint('Name two traces of one program, to see what made its steps slower or faster. Old may also be a label, such as branch=main, for all recordings that have it.'),
  ];
}

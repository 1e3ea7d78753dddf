// Why a step was slow: the answer, beside the wave and the chain that carried it.

import { go, hereWith, range, rewrite, showAgain, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { button, card, faint, fill, form, h, notes, table, terms } from '../dom.js';
import { later } from '../loading.js';
import { counted, flags, hostName, spaced, time, unbroken } from '../words.js';
import { chainCards } from './chain.js';
import { heatCard, isLarge } from './heat.js';
import { allSteps, noSteps, stallsCard } from './steps.js';
import { submit } from './what-if.js';

/** @param {RunVisit} visit */
export function whyView(visit) {
  const { query, trace } = visit;
  if (!trace.steps) return noSteps();
  if (!query.has('step')) return [questionCard(visit), stallsCard(visit, allSteps(visit, 'why', 'step'))];
  // A rank's wait is in a step of its own group, which the whole view then turns to.
  const asked = ask(visit, 'why', { step: query.get('step'), rank: query.get('rank'), ...(query.get('rank') && { group: null }) });
  asked.then(({ group }) => {
    if (group === (visit.group ?? 0) || visit.signal.aborted) return;
    rewrite(hereWith({ group: group || null }));
    showAgain();
  }, () => {});
  const answer = later(visit, 'Following the waits back', async () => answerCards(visit, await asked), 'stack');
  const pictures = later(visit, 'Looking for the wave', async () => {
    // A failure shows once, in place of the answer.
    const why = await asked.catch(() => null);
    if (!why) return null;
    const first = Math.min(why.step, why.origin?.step ?? why.step);
    const last = Math.max(why.step, why.reach?.last_hit_step ?? 0);
    return [heatCard(visit, [first, last], { why }), chainCards(visit, why)];
  }, 'stack');
  // The map needs no answer, so it need not wait for a slow one.
  const step = range(query.get('step'));
  if (step && isLarge(trace)) fill(pictures, heatCard(visit, step, { why: null }));
  return h('div', { class: 'beside' }, h('div', { class: 'stack' }, answer, questionCard(visit)), pictures);
}

/** @param {RunVisit} visit */
function questionCard(visit) {
  const { trace, query } = visit;
  const step = h('input', { id: 'step', type: 'number', required: true, min: trace.first_step, max: trace.last_step, value: query.get('step') });
  const rank = h('input', { id: 'rank', type: 'number', min: 0, max: trace.ranks - 1, value: query.get('rank'), placeholder: 'any' });
  for (const input of [step, rank]) input.style.width = '76px';
  const open = () => go(viewAddress(visit, 'why', { step: step.value, rank: rank.value }));
  return card('Ask about a step, or a rank’s longest wait', null,
    form({ class: 'row' }, open, h('label', {}, 'Step', step), h('label', {}, 'Rank', rank), h('button', { id: 'ask' }, 'Ask')));
}

/** Where time is no rank's, a cause's rank is only the one that the path went through. @param {Cause} cause */
function whose({ kind, rank, ranks }) {
  if (['all_ranks', 'more_work', 'slow_transfers', 'one_after_another', 'io', 'polling'].includes(kind)) return '';
  return `, on ${ranks > 1 && kind !== 'always_slow' ? `${counted(ranks, 'rank')}, most on ` : ''}rank ${rank}`;
}

/** @param {RunVisit} visit @param {Why} why */
function answerCards(visit, why) {
  const { origin, causes, runners_up: others } = why;
  const trouble = h('div');
  /** @type {() => void} */
  const remove = () => submit(visit, { remove_stalls: [{ step: why.step, rank: why.rank, group: why.group }] }, remove).then((notice) => fill(trouble, notice));
  return [
    h('section', { class: 'card', 'aria-label': 'Answer' },
      h('p', { class: 'answer' }, unbroken(why.answer)),
      origin && terms('facts', [
        ['Origin', `rank ${origin.rank}, ${origin.step === null ? 'outside the steps' : `step ${origin.step}`}`],
        ['Node', [`${origin.node} `, faint(hostName(origin))]],
        ['Region', origin.region_path],
        ['Excess', `${time(origin.excess_ns)} of ${spaced(origin.kind)}`],
        ['Chain', why.chain_summary],
        ['Reach', why.reach && unbroken(why.reach.text)],
      ]),
      notes(why.notes),
      (origin || why.verdict === 'undecided') && !flags(visit.run.scenario) && [button('Run without this stall', remove), trouble]),
    causes.length > 0 && card('Where the time went', null, table(['Cause', '>Time'], causes.map((cause) => [
      `${spaced(cause.kind)}${cause.region_path && ` in ${cause.region_path}`}${whose(cause)}`, time(cause.excess_ns),
    ]))),
    others.length > 0 && card('Also long, but not the origin', null, table(['Rank', '>Excess', '>Gives back'], others.map((other) => [
      `${other.rank}${other.region && ` in ${other.region}`}`, time(other.excess_ns), time(other.gain_ns),
    ]))),
  ];
}

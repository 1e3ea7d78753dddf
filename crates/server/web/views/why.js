// Why a step was slow: the answer, beside the wave and the chain that carried it.

import { go, hereWith, range, rewrite, showAgain, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { answerCards } from '../cards/why.js';
import { card, fill, form, h } from '../dom.js';
import { later } from '../loading.js';
import { flags } from '../words.js';
import { actionButton, submit } from './actions.js';
import { chainCards } from './chain.js';
import { heatCard, isLarge, UNZOOMED } from './heat.js';
import { allSteps, noSteps, stallsCard } from './steps.js';

/** The question that was last answered. */
let answered = '';

/** A zoom keeps the reader's place, but a new answer must be seen. @param {RunVisit} visit @param {HTMLElement} answer */
function bringIntoSight({ query }, answer) {
  const question = `${['step', 'rank', 'at'].map((name) => query.get(name))}`;
  if (question !== answered) requestAnimationFrame(() => answer.getBoundingClientRect().top < 0 && answer.scrollIntoView());
  answered = question;
}

/** Marks the ranks that count their steps in another group than the answer's. @param {RunVisit} visit @param {Why} why @returns {Promise<Why>} */
async function withGroups(visit, why) {
  if (visit.groups.length < 2) return why;
  const { step_groups: firsts } = await ask(visit, 'names');
  /** @template {{ rank: number }} Item @param {Item} item */
  const marked = (item) => {
    const group = firsts.findLast(([first]) => first <= item.rank)?.[1];
    return group === why.group ? item : { ...item, other_group: group };
  };
  return { ...why, origin: why.origin && marked(why.origin), chain: why.chain.map(marked) };
}

/** @param {RunVisit} visit */
export function whyView(visit) {
  const { query, trace } = visit;
  if (!trace.steps) return noSteps();
  if (!query.has('step')) return [questionCard(visit), stallsCard(visit, allSteps(visit, 'why', 'step'))];
  // A rank's wait is in a step of its own group, which the whole view then turns to.
  const asked = ask(visit, 'why', { step: query.get('step'), rank: query.get('rank'), at_ns: query.get('at'), ...(query.get('rank') && { group: null }) })
    .then((why) => withGroups(visit, why));
  asked.then(({ group }) => {
    if (group === (visit.group ?? 0) || visit.signal.aborted) return;
    rewrite(hereWith({ ...UNZOOMED, group: group || null }));
    showAgain();
  }, () => {});
  /** @type {HTMLElement} */
  const answer = later(visit, 'Following the waits back', async () => {
    const why = await asked.finally(() => bringIntoSight(visit, answer));
    return answerCards(why, removeButton(visit, why));
  }, 'stack');
  const pictures = later(visit, 'Looking for the wave', async () => {
    // A failure shows once, in place of the answer.
    const why = await asked.catch(() => null);
    if (!why) return null;
    const first = Math.min(why.step, (why.origin?.other_group === undefined ? why.origin?.step : null) ?? why.step);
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

/** @param {RunVisit} visit @param {Why} why */
function removeButton(visit, { origin, verdict, doubt, step, rank, group }) {
  // The server would take a rank's longest wait, and not the one that was chosen.
  const isChosen = visit.query.has('at');
  if (flags(visit.run.scenario) || !(isChosen ? origin?.scenario.length : origin || (verdict === 'undecided' && !doubt))) return null;
  return actionButton('Run without this stall', () => submit(visit, origin && isChosen ? { flags: origin.scenario } : { remove_stalls: [{ step, rank, group }] }));
}

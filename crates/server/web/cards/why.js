// The answer about one step or wait, and the waits on its chain.

import { card, faint, h, notes, table, terms, withCode } from '../dom.js';
import { counted, hostName, spaced, time, unbroken } from '../words.js';

/** Where time is no rank's, a cause's rank is only the one that the path went through. @param {Cause} cause */
function whose({ kind, rank, node, ranks }) {
  if (['all_ranks', 'more_work', 'slow_transfers', 'usual_transfers', 'unmodelled_calls', 'one_after_another', 'io', 'polling'].includes(kind)) return '';
  return `, on ${ranks > 1 ? `${counted(ranks, 'rank')}${kind === 'always_slow' ? ` of node ${node}` : ''}, most on ` : ''}rank ${rank}`;
}

/** Folds the ranks of a node that are always slow into the row of its slowest, which comes first. @param {Cause[]} causes */
function byNode(causes) {
  return causes.flatMap((cause) => {
    if (cause.kind !== 'always_slow') return cause;
    const alike = causes.filter(({ kind, node }) => kind === cause.kind && node === cause.node);
    return alike[0] === cause ? { ...cause, ranks: alike.length } : [];
  });
}

/** @param {Origin | ChainEntry} item */
const ownStep = ({ step, other_group: group }) => `${step}${group === undefined ? '' : ` of group ${group}`}`;

/** @param {Why} why @param {Child} action */
export function answerCards(why, action) {
  const { origin, causes, runners_up: others } = why;
  return [
    h('section', { class: 'card', 'aria-label': 'Answer' },
      h('p', { class: 'answer' }, withCode(unbroken(why.answer))),
      origin && terms('facts', [
        ['Origin', `rank ${origin.rank}, ${origin.step === null ? 'outside the steps' : `step ${ownStep(origin)}`}`],
        ['Node', [`${origin.node} `, faint(hostName(origin))]],
        ['Region', origin.region_path],
        ['Excess', `${time(origin.excess_ns)} of ${spaced(origin.kind)}`],
        ['Chain', why.chain_summary],
        ['Reach', why.reach && unbroken(why.reach.text)],
      ]),
      notes(why.notes),
      action),
    causes.length > 0 && card('Where the time went', null, table(['Cause', '>Time'], byNode(causes).map((cause) => [
      `${spaced(cause.kind)}${cause.region_path && ` in ${cause.region_path}`}${whose(cause)}`, time(cause.excess_ns),
    ]))),
    others.length > 0 && card('Also long, but not the origin', null, table(['Rank', '>Excess', '>Gives back'], others.map((other) => [
      `${other.rank}${other.region && ` in ${other.region}`}`, time(other.excess_ns), time(other.gain_ns),
    ]))),
  ];
}

/** @param {Why} why */
export const chainTitle = ({ chain }) => (chain.at(-1)?.is_origin ? 'The chain, from origin to victim' : 'The chain of waits, which has no single origin');

/** @param {ChainEntry[]} entries From the origin's side to the victim's. @param {number} offset The first one's hop. */
export function chainTable(entries, offset) {
  return table(['Hop', '>Rank', '>Node', '>Its step', 'Call', 'Region', '>Waited', 'Kind'], entries.map((entry, at) => [
    entry.is_origin ? 'origin' : `${offset + at}`, `${entry.rank}`, `${entry.node}`, entry.step === null ? '-' : ownStep(entry), entry.op, entry.region,
    entry.wait && time(entry.waited_ns), entry.wait && spaced(entry.wait),
  ]));
}

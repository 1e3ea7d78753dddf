// The chain of waits, a page at a time, as timelines and as a table.

import { go, hereWith, range } from '../address.js';
import { ask } from '../api.js';
import { chainTable, chainTitle } from '../cards/why.js';
import { timelineChart } from '../charts/timelines.js';
import { card, h } from '../dom.js';
import { later } from '../loading.js';
import { pager } from './steps.js';

const HOPS_A_PAGE = 20;

/** A span of time with some room on each side. @param {number[]} timesNs */
export function around(timesNs) {
  const [low, high] = [Math.min(...timesNs), Math.max(...timesNs)];
  const room = Math.ceil((high - low) * 0.07) + 100;
  return [Math.max(0, low - room), high + room];
}

/** @param {RunVisit} visit @param {Why} why */
export function chainCards(visit, why) {
  if (!why.chain.length) return null;
  const hops = why.chain.length - 1;
  const offset = Math.min(range(visit.query.get('hop'))?.[0] ?? 0, Math.max(0, hops - 1));
  const page = why.chain.toReversed().slice(offset, offset + HOPS_A_PAGE + 1);
  const whole = around(page.flatMap((entry) => [entry.start_ns, entry.end_ns, entry.released_ns ?? entry.end_ns]));
  const handOver = around(page.flatMap((entry) => [entry.end_ns, entry.released_ns ?? entry.end_ns]));
  const zoomed = range(visit.query.get('time'));
  const [from_ns, to_ns] = zoomed ?? whole;

  const picture = later(visit, 'Simulating these ranks again', async () => {
    const ranks = [...new Set(page.map((entry) => entry.rank))].join(',');
    const timelines = await ask(visit, 'timelines', { ranks, from_ns, to_ns, columns: 900 });
    return timelineChart(visit, timelines, why.origin, page, (from, to) => go(hereWith({ time: `${from}..${to}` })));
  });
  const zoom = hops > 0 || zoomed
    ? h('a', { id: 'chain-zoom', 'data-heir': !hops && 'timelines', href: hereWith({ time: zoomed ? null : handOver.join('..') }) }, zoomed ? 'Zoom out' : 'Zoom to the hand-overs')
    : null;
  return [
    card(chainTitle(why), [pager('hop', offset, HOPS_A_PAGE, hops, { time: null }), zoom], picture),
    card('The waits on the chain', null, chainTable(page, offset)),
  ];
}

// The heat map and its zoom: nodes by step from a run's totals, then ranks by time from its detail.

import { go, hereWith, range, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { heatChart } from '../charts/heat.js';
import { card, fill, h, link } from '../dom.js';
import { errorNotice, later } from '../loading.js';
import { span } from '../words.js';
import { around } from './chain.js';

/** @import { Cell } from '../charts/plot.js' */

/** A map of ranks is simulated again. It is the first to be shown if it takes no more events than this. */
const PROMPT_EVENTS = 4e6;
/** A zoom goes on to ranks if that takes no more events than this, or has come down to one step. */
const ZOOM_EVENTS = 40e6;
/** How many steps a map of nodes shows on each side of a stall. */
const CONTEXT_STEPS = 6;
/** How many nodes on each side count as near the origin. */
const NEAR_NODES = 16;
const [ROWS, COLUMNS] = [256, 400];
export const UNZOOMED = { span: null, nodes: null, ranks: null, frame: null, by: null, own: null };

/** @param {Trace} trace @param {number[]} steps */
const eventsIn = (trace, [first, last]) => ((last - first + 1) * (trace.events ?? 0)) / (trace.steps ?? 1);

/** @param {Trace} trace @param {number[]} steps */
const hasRanks = (trace, steps) => steps[0] === steps[1] || eventsIn(trace, steps) <= ZOOM_EVENTS;

/** @param {[number, number] | null} ends @param {number} item */
const holds = (ends, item) => !ends || (ends[0] <= item && item <= ends[1]);

/** Whether even one step is slow to simulate. @param {Trace} trace */
export const isLarge = (trace) => eventsIn(trace, [0, 0]) > PROMPT_EVENTS;

/** From the origin until the wave has reached its last rank. @param {Why | null} why */
function waveFrame(why) {
  if (!why?.origin) return null;
  const { start_ns, end_ns } = why.origin;
  return around([start_ns, end_ns + (why.reach?.spread_ns ?? 0), why.chain[0]?.end_ns ?? end_ns]);
}

/**
 * @param {RunVisit} visit @param {[number, number]} subject The steps that the view is about.
 * @param {{ why: Why | null } | null} stall Null in a view of the whole run.
 */
export function heatCard(visit, subject, stall) {
  const { query, trace } = visit;
  const why = stall?.why ?? null;
  const [zoomed, nodes] = [range(query.get('span')), range(query.get('nodes'))];
  const prompt = eventsIn(trace, subject) <= PROMPT_EVENTS && (stall !== null || trace.nodes === 1);
  const byRank = query.has('by') ? query.get('by') === 'rank' : prompt;
  const ranks = byRank ? range(query.get('ranks')) : null;
  const frame = byRank ? (range(query.get('frame')) ?? (zoomed ? null : waveFrame(why))) : null;
  const context = frame ? 1 : stall && !byRank ? CONTEXT_STEPS : 0;
  const steps = zoomed ?? [Math.max(0, subject[0] - context), Math.min(subject[1] + context, trace.last_step ?? 0)];

  const body = later(visit, byRank ? 'Simulating these steps again' : 'Reading the totals', async () => {
    const settings = { steps: steps.join('..'), nodes: nodes?.join('..'), ranks: ranks?.join('..'), by_rank: byRank, own_steps: byRank ? query.get('own') : null, from_ns: frame?.[0], to_ns: frame?.[1] };
    const read = (/** @type {Settings} */ more) => ask(visit, 'heat-map', { ...settings, rows: ROWS, columns: COLUMNS, ...more });
    let map = await read({});
    /** A map of nodes has only those of its step group. @param {{ rank: number, node: number, other_group?: number }} item */
    const shown = ({ node, rank, other_group: other }) =>
      holds(nodes, node) && holds(ranks, rank) && (byRank || (other === undefined && map.rows.some(({ first, last }) => holds([first, last], node))));
    const { origin } = why ?? {};
    // The ranks' own steps span only their waits, and an origin does not wait.
    if (settings.own_steps && !frame && origin && shown(origin) && holds(zoomed, origin.step ?? -1)) {
      map = await read({ from_ns: Math.min(map.edges_ns[0], origin.start_ns), to_ns: Math.max(map.edges_ns[map.edges_ns.length - 1], origin.end_ns) });
    }
    const trouble = h('div');
    return [heatChart(visit, map, why, shown, actions(visit, map, steps, trouble)), trouble];
  });

  const action = (/** @type {string} */ text, /** @type {Settings} */ changes) =>
    h('a', { href: hereWith(changes), 'data-heir': 'heat-map' }, text);
  const near = why?.origin && !nodes && (trace.nodes ?? 0) > 4 * NEAR_NODES && hasRanks(trace, subject)
    && `${Math.max(0, why.origin.node - NEAR_NODES)}..${why.origin.node + NEAR_NODES}`;
  return card(`Waiting by ${byRank ? 'rank' : 'node'}${nodes ? `, on ${span('node', ...nodes)}` : ''}`, [
    near && action('Ranks near the origin', { nodes: near, ranks: null, by: 'rank' }),
    (zoomed || nodes) && action('Zoom out', UNZOOMED),
    byRank ? action('By node', { by: 'node' }) : hasRanks(trace, zoomed ?? subject) && action('By rank', { by: 'rank' }),
  ], body);
}

/** What a click and a drag do. @param {RunVisit} visit @param {HeatMap} map @param {number[]} steps @param {HTMLElement} trouble */
function actions(visit, { by_rank, rows, column_steps, column_last_steps, edges_ns }, steps, trouble) {
  /** @param {Cell} first @param {Cell} last */
  const zoom = (first, last) => {
    const [low, high] = [rows[first.row].first, rows[last.row].last];
    const [from, to] = [column_steps[first.column], column_last_steps[last.column]];
    go(hereWith({
      span: `${from}..${to}`,
      ...(by_rank ? { ranks: `${low}..${high}` } : { nodes: `${low}..${high}`, ranks: null }),
      frame: by_rank ? `${edges_ns[first.column]}..${edges_ns[last.column + 1]}` : null,
      by: by_rank || hasRanks(visit.trace, [from, to]) ? 'rank' : 'node',
      // A node's cell holds the waits of its ranks' own steps, whenever the slowest rank reached those.
      ...(!by_rank && { own: true }),
    }));
  };
  /** The longest wait in a cell of one rank, or else what it did there. @param {Cell} cell */
  const barAt = async ({ row, column }) => {
    const { ranks: [{ bars, longest_wait }] } = await ask(visit, 'timelines', { ranks: rows[row].first, from_ns: edges_ns[column], to_ns: edges_ns[column + 1], columns: 1 });
    return longest_wait ?? bars.at(0);
  };
  const stepAt = async (/** @type {Cell} */ cell) => (await barAt(cell))?.step ?? null;
  const [nodes, ranks, own] = ['nodes', 'ranks', 'own'].map((name) => visit.query.get(name));
  const shown = { span: steps.join('..'), nodes, ranks, frame: `${edges_ns[0]}..${edges_ns.at(-1)}`, by: 'rank', own };
  /** @param {Cell} cell @returns {Promise<void>} */
  const explain = (cell) => barAt(cell).then((bar) => {
    const [step, rank] = [bar?.step ?? column_steps[cell.column], rows[cell.row].first];
    const address = (/** @type {number | null} */ at) => viewAddress(visit, 'why', { ...shown, at, step, rank });
    if (bar?.kind !== 'waiting') fill(trouble, h('p', { role: 'status' }, `Rank ${rank} did not wait there. `, link(address(null), `Ask about its longest wait in step ${step}`)));
    else if (bar.step === null) fill(trouble, h('p', { role: 'status' }, `That wait of rank ${rank} lies outside the steps. `, link(viewAddress(visit, 'waits'), 'See the waits of the whole run')));
    else if (!visit.signal.aborted) go(address(Math.floor((bar.start_ns + bar.end_ns) / 2)));
  }, (error) => fill(trouble, errorNotice(error, () => explain(cell))));
  if (!by_rank) return { zoom, hint: 'Click or drag to zoom to ranks.', open: (/** @type {Cell} */ cell) => zoom(cell, cell) };
  if (rows.every((row) => row.first === row.last)) return { zoom, hint: 'Click a wait to see why. Drag to zoom.', open: explain, stepAt };
  const open = (/** @type {Cell} */ { row }) => zoom({ row, column: 0 }, { row, column: column_steps.length - 1 });
  return { zoom, hint: 'Click or drag to zoom.', open };
}

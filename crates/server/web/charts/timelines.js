// Ranks' timelines, origin first, with an arrow for each wait that passed the delay on.

import { count, time } from '../words.js';
import { chainLine, clipped, key, leftAxis, swatch, timeAxis, write } from './marks.js';
import { clamp, evenEdges, plot } from './plot.js';

/** @import { Surface } from './plot.js' */

const CURSOR_COLUMNS = 250;
const LEAST_SPAN_NS = 10;
const KINDS = { compute: 'Compute', waiting: 'Waiting', transfer: 'In MPI', tracer: 'Tracer' };

/**
 * @param {Visit} visit @param {Timelines} timelines @param {Origin | null} origin
 * @param {ChainEntry[]} chain From the origin's side to the victim's.
 * @param {(fromNs: number, toNs: number) => void} [zoom]
 */
export function timelineChart(visit, timelines, origin, chain, zoom) {
  const { from_ns: fromNs, to_ns: toNs, ranks } = timelines;
  const at = (/** @type {number} */ column) => Math.round(fromNs + ((toNs - fromNs) * column) / CURSOR_COLUMNS);
  const zoomTo = (/** @type {number} */ first, /** @type {number} */ end) => {
    // Past the picture's end there may be nothing of the run.
    const to = Math.min(toNs, Math.max(at(end), at(first) + LEAST_SPAN_NS));
    zoom?.(Math.max(0, Math.min(at(first), to - LEAST_SPAN_NS)), to);
  };
  const picture = plot(visit, {
    id: 'timelines',
    label: 'Timelines of the ranks on the chain',
    height: ranks.length * clamp(Math.floor(320 / ranks.length), 15, 40),
    edges: evenEdges(CURSOR_COLUMNS),
    rows: ranks.length,
    draw: (surface) => draw(surface, timelines, origin, chain),
    describe: ({ column, row }) => {
      const { rank, node, bars } = ranks[row];
      const bar = bars.find(({ start_ns, end_ns }) => start_ns <= at(column + 0.5) && at(column + 0.5) < end_ns);
      if (!bar) return [`Rank ${rank} on node ${node}`, 'Nothing recorded'];
      const cut = bar.start_ns <= fromNs || bar.end_ns >= toNs;
      const [what, length] = [`${KINDS[bar.kind]}${bar.kind === 'compute' ? '' : ` (${bar.op})`}`, time(bar.end_ns - bar.start_ns)];
      return [
        `Rank ${rank} on node ${node}${bar.step === null ? '' : `, step ${bar.step}`}`,
        ...(bar.pieces > 1
          ? [`${count(bar.pieces)} short pieces over ${length}`, `Mostly ${what}, the longest for ${time(bar.longest_ns)}`]
          : [`${what} for ${cut ? 'at least ' : ''}${length}`]),
        bar.region,
      ];
    },
    open: zoom && (({ column }) => zoomTo(column - CURSOR_COLUMNS / 10, column + 1 + CURSOR_COLUMNS / 10)),
    zoom: (first, last) => zoomTo(first.column, last.column + 1),
  });
  const present = new Set(ranks.flatMap(({ bars }) => bars.map((bar) => `${bar.kind}`)));
  const entries = [
    Object.entries(KINDS).map(([kind, name]) => present.has(kind) && swatch(kind, name)),
    origin && swatch('origin', 'Origin'),
    chain.length > 1 && swatch('chain', 'Chain', 'line'),
  ];
  return [picture, key(entries, zoom && 'Click or drag to zoom in time.')];
}

/** @param {Surface} surface @param {Timelines} timelines @param {Origin | null} origin @param {ChainEntry[]} chain */
function draw(surface, { from_ns, to_ns, ranks }, origin, chain) {
  const { pen, box, colour } = surface;
  const scale = timeAxis(surface, from_ns, to_ns);
  // A deep zoom would put far ends past what a canvas can place.
  const x = (/** @type {number} */ ns) => clamp(scale(ns), -1e6, 1e6);
  const lane = box.height / ranks.length;
  const thick = Math.round(lane * 0.74);
  const y = (/** @type {number} */ rank) => box.top + (ranks.findIndex((own) => own.rank === rank) + 0.5) * lane;
  const inks = Object.fromEntries([...Object.keys(KINDS), 'origin'].map((kind) => [kind, colour(kind)]));
  /** @param {number} rank @param {{ start_ns: number, end_ns: number }} bar @param {string} ink */
  const block = (rank, bar, ink, least = 0) => {
    const [left, right] = [bar.start_ns, bar.end_ns].map((ns) => Math.round(x(ns) * devicePixelRatio) / devicePixelRatio);
    pen.fillStyle = inks[ink];
    pen.fillRect(left, Math.round(y(rank) - thick / 2), Math.max(right - left, least), thick);
  };
  /** Writes on a bar, if it fits. @param {string} text @param {number} rank @param {number} startNs @param {number} endNs @param {string} ink */
  const caption = (text, rank, startNs, endNs, ink) => {
    const [left, right] = [Math.max(x(startNs), box.left), Math.min(x(endNs), box.left + box.width)];
    if (thick >= 11 && pen.measureText(text).width + 20 < right - left) write(surface, text, (left + right) / 2, y(rank) + 0.5, 'center', ink);
  };
  leftAxis(surface, 'rank', ranks.map(({ rank }) => [y(rank), `${rank}`]));
  clipped(surface, () => {
    for (const { rank, bars } of ranks) for (const bar of bars) block(rank, bar, bar.kind);
    if (origin && ranks.some(({ rank }) => rank === origin.rank)) {
      block(origin.rank, origin, 'origin', 2);
      const text = `${time(origin.excess_ns)} too long${origin.region && ` in ${origin.region}`}`;
      caption(text, origin.rank, origin.start_ns, origin.end_ns, 'card');
    }
    chain.forEach((entry, at) => {
      if (entry.wait) caption(`waited ${time(entry.waited_ns)} in ${entry.op}`, entry.rank, entry.start_ns, entry.end_ns, 'on-waiting');
      const next = chain[at + 1];
      if (!next) return;
      const [own, released] = [y(entry.rank), x(entry.released_ns ?? entry.end_ns)];
      chainLine(surface, [[Math.min(x(entry.end_ns), released), own], [released, own], [x(next.end_ns), y(next.rank)]]);
    });
  });
}

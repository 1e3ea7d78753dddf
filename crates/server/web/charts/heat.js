// Waiting as a map of nodes by step or of ranks over time, with a stall's origin and chain drawn on it.

import { h } from '../dom.js';
import { share, span, time } from '../words.js';
import { chainLine, clipped, key, leftAxis, plate, roundValues, stepAxis, swatch, timeAxis, write } from './marks.js';
import { clamp, evenEdges, plot, themeColour } from './plot.js';

/** @import { Cell, Surface } from './plot.js' */

/**
 * @typedef {(ns: number, step: number | null) => number} Across Places a moment in a rank's step.
 * @typedef {object} Columns How a kind of map lays out, colours and words its cells.
 * @property {number[]} edges
 * @property {number[][]} levels From 0 to 1.
 * @property {[string, string]} scale The key's two ends.
 * @property {(surface: Surface) => Across} drawAxis
 * @property {(cell: Cell) => string} waited
 */

/** Each cell is a share of a span of time. @param {HeatMap} map @returns {Columns} */
function columnsOfTime(map) {
  const { edges_ns: edges, rows } = map;
  const [fromNs, toNs] = [edges[0], Math.max(edges[edges.length - 1], edges[0] + 1)];
  const shares = rows.map((row) => row.waiting_ns.map((ns, at) => clamp(ns / Math.max(1, edges[at + 1] - edges[at]), 0, 1)));
  const most = Math.max(...shares.map((row) => Math.max(...row)), 0.001);
  return {
    edges: edges.map((ns) => (ns - fromNs) / (toNs - fromNs)),
    levels: shares.map((row) => row.map((value) => value / most)),
    scale: ['Time spent waiting: 0%', share(most)],
    drawAxis: (surface) => {
      const x = timeAxis(surface, fromNs, toNs);
      drawSteps(surface, map, x);
      return x;
    },
    waited: ({ column, row }) => `waiting ${share(shares[row][column])} of ${time(edges[column + 1] - edges[column])}`,
  };
}

/** Each cell holds its ranks' own steps, which lie at another time on each node. @param {HeatMap} map @returns {Columns} */
function columnsOfSteps({ edges_ns: edges, rows, column_steps: firsts, column_last_steps: lasts }) {
  const perStep = (/** @type {number} */ ns, /** @type {number} */ at) => ns / (lasts[at] - firsts[at] + 1);
  const lengths = firsts.map((_, at) => perStep(edges[at + 1] - edges[at], at)).sort((one, other) => one - other);
  const waits = rows.map((row) => row.waiting_ns.map(perStep));
  const [top, usualNs] = [Math.max(...waits.map((row) => Math.max(...row)), 1), Math.max(1, lengths[(lengths.length - 1) >> 1])];
  // On a linear scale, a stall would hide all ordinary waiting.
  const isLog = top > usualNs;
  const place = (/** @type {number} */ ns) => (isLog ? Math.log1p((20 * ns) / usualNs) : ns);
  return {
    edges: evenEdges(firsts.length),
    levels: waits.map((row) => row.map((ns) => place(ns) / place(top))),
    scale: ['A rank’s waiting in a step: 0', `${time(top)}${isLog ? ', log scale' : ''}`],
    drawAxis: (surface) => {
      const x = stepAxis(surface, firsts.map((first, at) => ({ first, last: lasts[at] })));
      return (ns, step) => x(step ?? (ns < edges[1] ? -1 : Infinity));
    },
    waited: ({ column, row }) => `its mean rank waited ${time(rows[row].waiting_ns[column])}`,
  };
}

/**
 * @param {Visit} visit @param {HeatMap} map
 * @param {Why | null} why
 * @param {(item: { rank: number, node: number }) => boolean} shown Whether the map has this rank.
 * @param {{ hint?: string, open?: (cell: Cell) => void, zoom?: (first: Cell, last: Cell) => void, stepAt?: (cell: Cell) => Promise<number | null> }} actions
 *   `stepAt` gives a single rank's own step, which may be ahead of the slowest rank's that names the column.
 */
export function heatChart(visit, map, why, shown, { hint, open, zoom, stepAt } = {}) {
  const { rows } = map;
  const { edges, levels, scale, drawAxis, waited } = map.by_rank ? columnsOfTime(map) : columnsOfSteps(map);
  const noun = map.by_rank ? 'Rank' : 'Node';
  /** @param {Cell} cell @param {string | null} steps */
  const lines = (cell, steps) => [`${span(noun, rows[cell.row].first, rows[cell.row].last)}${steps ? `, ${steps}` : ''}`, waited(cell)];
  /** @param {Cell} cell */
  const stepsOf = ({ column }) => `${map.by_rank ? 'the slowest rank’s ' : ''}${span('step', map.column_steps[column], map.column_last_steps[column])}`;
  const picture = plot(visit, {
    id: 'heat-map',
    label: map.by_rank ? 'Waiting by rank over time' : 'Waiting by node and step',
    height: clamp(rows.length * 20, 60, 320),
    edges,
    rows: rows.length,
    draw: (surface) => {
      drawCells(surface, edges, levels);
      const [x, y] = [drawAxis(surface), rowAxis(surface, map)];
      if (why) clipped(surface, () => drawChain(surface, why, x, (item) => y(map.by_rank ? item.rank : item.node), shown));
    },
    describe: (cell) => lines(cell, stepAt ? null : stepsOf(cell)),
    describeFully: stepAt && (async (cell) => lines(cell, await stepAt(cell).then((step) => (step === null ? 'outside the steps' : `step ${step}`), () => null))),
    open,
    zoom,
  });
  const ramp = h('span', { class: 'swatch ramp' });
  const paint = () => (ramp.style.background = `linear-gradient(to right, ${themeColour('heat').split(/\s+/)})`);
  paint();
  matchMedia('(prefers-color-scheme: dark)').addEventListener('change', paint, { signal: visit.signal });
  const entries = [h('span', {}, scale[0], ramp, scale[1]), why?.origin && swatch('chain', 'Origin and chain', 'line')];
  return [picture, key(entries, hint)];
}

/** 256 colours as red, green, blue and alpha, blended between the theme's. @param {Surface} surface */
function palette({ colour }) {
  const stops = colour('heat').split(/\s+/).map((hex) => [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16)));
  const bytes = Array.from({ length: 256 }, (_, level) => {
    const place = (level / 255) * (stops.length - 1);
    const [below, above] = [stops[Math.floor(place)], stops[Math.ceil(place)]];
    return [...below.map((part, at) => part + (above[at] - part) * (place % 1)), 255];
  });
  return new Uint32Array(new Uint8ClampedArray(bytes.flat()).buffer);
}

/** One image with a pixel for each row, since a rectangle for each cell takes too long. @param {Surface} surface @param {number[]} edges @param {number[][]} levels */
function drawCells(surface, edges, levels) {
  const { pen, box } = surface;
  const width = Math.max(1, Math.round(box.width * devicePixelRatio));
  const [image, colours] = [new ImageData(width, levels.length), palette(surface)];
  const pixels = new Uint32Array(image.data.buffer);
  const starts = edges.map((edge) => Math.round(edge * width));
  levels.forEach((cells, row) => cells.forEach((value, at) => {
    pixels.fill(colours[Math.round(255 * value)], row * width + starts[at], row * width + starts[at + 1]);
  }));
  const sheet = new OffscreenCanvas(width, levels.length);
  sheet.getContext('2d')?.putImageData(image, 0, 0);
  pen.imageSmoothingEnabled = false;
  pen.drawImage(sheet, box.left, box.top, box.width, box.height);
}

/** Marks where steps begin, as far as there is room. @param {Surface} surface @param {HeatMap} map @param {(ns: number) => number} x */
function drawSteps(surface, { column_steps: steps, column_last_steps: lastSteps, edges_ns: edges }, x) {
  const { pen, box, colour } = surface;
  const { values, spacing } = roundValues(steps[0], steps[steps.length - 1], box.width / 80);
  const start = (/** @type {number} */ step) => Math.round(x(edges.at(steps.findIndex((own) => own >= step)) ?? 0));
  const width = (/** @type {number} */ step) => start(step + 1) - start(step);
  const room = (/** @type {number} */ step) => 4 + pen.measureText(`step ${step}`).width;
  const whole = [...new Set(steps.filter((step, at) => step === lastSteps[at]))];
  /** @type {number[][]} */
  const taken = [];
  for (const step of [...whole.filter((own) => width(own) >= room(own)), ...values]) {
    const [left, right] = [start(step), start(step) + room(step)];
    // A label that ran on over a much wider step would seem to name it.
    const misleads = whole.some((other) => other > step && start(other) < right && width(other) > Math.max(2 * width(step), room(step) / 3));
    if (misleads || right > start(step + spacing) || taken.some(([from, to]) => left < to && from < right)) continue;
    taken.push([left, right]);
    pen.fillStyle = colour('faint');
    pen.fillRect(left, box.top - 14, 1, 14);
    write(surface, `step ${step}`, left + 4, box.top - 8, 'left');
  }
}

/** Draws the axis of nodes or ranks, and gives its scale. @param {Surface} surface @param {HeatMap} map */
function rowAxis(surface, { rows, by_rank }) {
  const { top, height } = surface.box;
  const [lowest, highest] = [rows[0].first, rows[rows.length - 1].last];
  const y = (/** @type {number} */ item) => {
    const at = Math.max(0, rows.findLastIndex((row) => row.first <= item));
    const { first, last } = rows[at];
    return top + (height * (at + (clamp(item, first, last) - first + 0.5) / (last - first + 1))) / rows.length;
  };
  const single = rows.every((row) => row.first === row.last);
  const gaps = single && highest - lowest >= rows.length;
  const labels = gaps || (single && rows.length <= 16)
    ? rows.filter((_, at) => at % Math.ceil(rows.length / 16) === 0).map((row) => row.first)
    : roundValues(lowest, highest, height / 30).values;
  leftAxis(surface, by_rank ? 'rank' : 'node', labels.map((item) => [y(item), `${item}`]));
  return y;
}

/**
 * @param {Surface} surface @param {Why} why @param {Across} x
 * @param {(item: { rank: number, node: number }) => number} y
 * @param {(item: { rank: number, node: number }) => boolean} shown
 */
function drawChain(surface, { origin, chain }, x, y, shown) {
  if (!origin) return;
  const [start, end] = [origin.start_ns, origin.end_ns].map((ns) => x(ns, origin.step));
  /** The chain breaks where it leaves the map. @type {number[][][]} */
  const pieces = [shown(origin) ? [[start, y(origin)]] : []];
  for (const entry of chain.toReversed()) {
    if (!shown(entry)) pieces.push([]);
    else pieces[pieces.length - 1].push([x(entry.end_ns, entry.step), y(entry)], [x(entry.released_ns ?? entry.end_ns, entry.step), y(entry)]);
  }
  pieces.forEach((points, at) => points.length && chainLine(surface, points, at === pieces.length - 1));
  const { box } = surface;
  const isWithin = (/** @type {number} */ from, /** @type {number} */ to) => to >= box.left && from <= box.left + box.width;
  if (shown(origin) && isWithin(start, end)) return mark(surface, `origin: rank ${origin.rank}`, start, y(origin));
  const entering = pieces.flat().find(([at]) => isWithin(at, at));
  if (entering) mark(surface, `from rank ${origin.rank}, off the map`, entering[0], entering[1]);
}

/** A dot with a label. @param {Surface} surface @param {string} text @param {number} at @param {number} level */
function mark(surface, text, at, level) {
  const { pen, box } = surface;
  pen.beginPath();
  pen.arc(at, level, 4, 0, 2 * Math.PI);
  pen.fill();
  const half = pen.measureText(text).width / 2 + 16;
  if (at - 2 * half > box.left) plate(surface, text, at - half, level);
  else plate(surface, text, at + half, level + (level - box.top > 30 ? -16 : 16));
}

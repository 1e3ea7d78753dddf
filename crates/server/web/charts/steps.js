// Step times over a run with its stalls marked, and for a what-if the recording beneath them.

import { counted, signedTime, span, tick, time } from '../words.js';
import { key, leftAxis, roundValues, stepAxis, swatch, write } from './marks.js';
import { clamp, evenEdges, plot } from './plot.js';

/** @import { Surface } from './plot.js' */

/** Past this ratio of longest to shortest, a linear axis would flatten the usual steps. */
const LOG_RATIO = 12;
const MOST_LABELS = 5;
/** Room at the top for the mark of a stall that is off the scale. */
const MARK_PX = 8;
const LABEL_PX = 13;

/**
 * @param {Visit} visit @param {StepChart} chart @param {StepChart | null} recording
 * @param {{ open?: (step: number) => void, zoom?: (first: number, last: number) => void, id?: string, beside?: StepChart | null, onlyMeans?: boolean }} options
 *   The axis also holds the chart `beside`, so that the two have one scale. With `onlyMeans`, nothing is known of single steps.
 */
export function stepChart(visit, chart, recording, { open, zoom, id = 'step-chart', beside, onlyMeans } = {}) {
  const { columns, bands } = chart;
  const stalls = columns.flatMap((column, at) => (column.unusual ? at : []));
  stalls.sort((one, other) => columns[other].worst_ns - columns[one].worst_ns);
  const picture = plot(visit, {
    id,
    label: 'Step times',
    height: 230,
    edges: evenEdges(columns.length),
    rows: 1,
    start: { column: stalls[0] ?? 0, row: 0 },
    draw: (surface) => draw(surface, chart, recording, stalls, [...fitted(chart, recording), ...(beside ? fitted(beside, null) : [])]),
    describe: ({ column }) => describe(chart, recording, column, onlyMeans),
    open: open && (({ column }) => open(columns[column].worst)),
    zoom: zoom && ((first, last) => zoom(columns[first.column].first, columns[last.column].last)),
  });
  const merged = columns.some((column) => column.first < column.last);
  const entries = [
    swatch('transfer', recording ? `Predicted${bands.length ? `, first ${bands[0].value === null ? 'seed' : 'value and seed'}` : ''}` : merged ? 'Mean step' : 'Step time', 'line'),
    recording && swatch('waiting', 'Recorded', 'line'),
    bands.length ? bands.some((band) => `${band.low_ns}` !== `${band.high_ns}`) && swatch('transfer', 'Range over the seeds', 'band') : merged && swatch('transfer', 'Shortest to longest step', 'band'),
    chart.unmarked ? 'Stalls are not marked in this run of an earlier release' : swatch('origin', 'Stall', 'mark'),
  ];
  return [picture, key(onlyMeans ? entries[0] : entries, [open && 'Click a step to see why.', zoom && ' Drag to zoom.'])];
}

/** @param {StepChart} chart @param {StepChart | null} recording @param {number} at */
function describe({ columns, bands }, recording, at, onlyMeans = false) {
  const [{ first, last, mean_ns, max_ns, worst, worst_ns, unusual }, before] = [columns[at], recording?.columns[at]];
  const one = first === last;
  return [
    span('Step', first, last),
    one ? time(mean_ns) : `mean ${time(mean_ns)}${onlyMeans ? '' : `, longest ${time(max_ns)}`}`,
    before && `recorded ${time(before.mean_ns)} (${signedTime(mean_ns - before.mean_ns)})`,
    ...bands.slice(0, 8).map((band) => `${band.value ?? 'seeds'}: ${[...new Set([band.low_ns[at], band.high_ns[at]])].map(time).join(' to ')}`),
    unusual && (one ? 'A stall' : `${counted(unusual, 'stall')}, the worst ${time(worst_ns)} in step ${worst}`),
  ].filter((line) => typeof line === 'string');
}

/**
 * The times that the axis must hold. A stall that both runs have would hide how they differ elsewhere.
 * @param {StepChart} chart @param {StepChart | null} recording
 */
function fitted({ columns, bands }, recording) {
  const shared = (/** @type {number} */ at) => columns[at].unusual && recording?.columns[at].unusual;
  const rare = columns.filter((_, at) => shared(at)).length <= columns.length / 4;
  return columns.flatMap((column, at) => {
    if (rare && shared(at)) return [];
    const before = recording?.columns[at] ?? column;
    return [column.min_ns, column.max_ns, before.min_ns, before.max_ns, ...bands.flatMap((band) => [band.low_ns[at], band.high_ns[at]])];
  });
}

/** Draws the axis of step time, and gives its scale. @param {Surface} surface @param {number[]} valuesNs @param {boolean} fromZero */
function durationAxis(surface, valuesNs, fromZero) {
  const { pen, box, colour } = surface;
  const least = Math.max(1, valuesNs.reduce((a, b) => Math.min(a, b)));
  const most = valuesNs.reduce((a, b) => Math.max(a, b), least);
  const log = most / least > LOG_RATIO;
  const room = Math.max((most - (fromZero ? 0 : least)) * 0.14, most * 1e-4, 2);
  const [low, high] = log ? [least / 1.6, most * 2] : [fromZero ? 0 : Math.max(0, least - room), most + room];
  const place = log ? Math.log : Number;
  const y = (/** @type {number} */ ns) => box.top + box.height * (1 - (place(Math.max(ns, low)) - place(low)) / (place(high) - place(low)));
  const { values, spacing } = roundValues(low, high, 6);
  const factors = high / low > 1e3 ? [1] : [1, 2, 5];
  const decades = Array.from({ length: 14 }, (_, power) => factors.map((factor) => factor * 10 ** power)).flat();
  /** @type {[number, string][]} */
  const ticks = log
    ? decades.filter((ns) => low <= ns && ns <= high).map((ns) => [y(ns), tick(ns, ns, ns)])
    : values.map((ns) => [y(ns), tick(ns, spacing, high)]);
  pen.fillStyle = colour('line');
  for (const level of [...ticks.map(([at]) => at), box.top + box.height]) pen.fillRect(box.left, Math.round(level), box.width, 1);
  leftAxis(surface, log ? 'log scale' : '', ticks);
  return y;
}

/** Names each line at its end. Lines that end together share a label. @param {Surface} surface @param {StepBand[]} bands @param {(ns: number) => number} y */
function labelSweep(surface, bands, y) {
  const ends = bands.flatMap(({ value, high_ns }) => (value === null ? [] : { level: y(high_ns[high_ns.length - 1]), values: [value] }));
  /** @type {typeof ends} */
  const labels = [];
  for (const end of ends.sort((one, other) => one.level - other.level)) {
    const above = labels.at(-1);
    if (above && end.level - above.level < LABEL_PX) above.values.push(...end.values);
    else labels.push(end);
  }
  for (const { level, values } of labels) {
    const text = values.length > MOST_LABELS ? `${values[0]} and ${values.length - 1} more` : values.join(', ');
    write(surface, text, surface.box.left + surface.box.width - 2, level - 8, 'right', 'ink');
  }
}

/** @param {Surface} surface @param {StepChart} chart @param {StepChart | null} recording @param {number[]} stalls @param {number[]} fittedNs */
function draw(surface, chart, recording, stalls, fittedNs) {
  const { columns, bands } = chart;
  const { pen, box, colour } = surface;
  const scale = durationAxis(surface, fittedNs, !recording);
  const y = (/** @type {number} */ ns) => Math.max(scale(ns), box.top + MARK_PX);
  const x = (/** @type {number} */ at) => box.left + (at * box.width) / columns.length;
  stepAxis(surface, columns);

  const stairs = (/** @type {number[]} */ heights) => heights.flatMap((ns, at) => [at, at + 1].map((edge) => [Math.round(x(edge)), Math.round(y(ns))]));
  const path = (/** @type {number[][]} */ points) => {
    pen.beginPath();
    for (const point of points) pen.lineTo(point[0], point[1]);
  };
  /** @param {number[]} heights @param {string} ink @param {number} lineWidth */
  const line = (heights, ink, lineWidth) => {
    path(stairs(heights));
    Object.assign(pen, { strokeStyle: colour(ink), lineWidth, lineJoin: 'round' }).stroke();
  };
  /** @param {number[]} lows @param {number[]} highs @param {number} globalAlpha */
  const band = (lows, highs, globalAlpha, ink = 'transfer') => {
    path([...stairs(highs), ...stairs(lows).reverse()]);
    Object.assign(pen, { fillStyle: colour(ink), globalAlpha }).fill();
    pen.globalAlpha = 1;
  };
  const of = (/** @type {'min_ns' | 'mean_ns' | 'max_ns'} */ field, source = columns) => source.map((column) => column[field]);

  if (recording) {
    band(of('min_ns', recording.columns), of('max_ns', recording.columns), 0.35, 'waiting');
    line(of('mean_ns', recording.columns), 'waiting', 4);
  } else band(columns.map(() => 0), of('mean_ns'), 0.08);
  if (!bands.length) band(of('min_ns'), of('max_ns'), 0.3);
  for (const { value, low_ns, high_ns } of bands) {
    band(low_ns, high_ns, 0.25);
    if (value !== null) line(high_ns, 'transfer', 0.75);
  }
  line(of('mean_ns'), 'transfer', 2);
  labelSweep(surface, bands, y);

  /** @type {number[]} */
  const labelled = [];
  for (const at of stalls) {
    const { worst, mean_ns, worst_ns } = columns[at];
    const [middle, top] = [x(at + 0.5), y(worst_ns)];
    pen.fillStyle = colour('origin');
    pen.fillRect(middle - 0.75, top, 1.5, y(mean_ns) - top);
    path([[middle - 5, top - 12], [middle + 5, top - 12], [middle, top - 3]]);
    pen.fill();
    if (labelled.length === MOST_LABELS || labelled.some((other) => Math.abs(other - middle) < 190)) continue;
    labelled.push(middle);
    const text = `step ${worst}: ${time(worst_ns)}${scale(worst_ns) < top ? ', off the scale' : ''}`;
    const half = pen.measureText(text).width / 2;
    write(surface, text, clamp(middle, box.left + half, box.left + box.width - half), top - 21, 'center', 'ink');
  }
}

// The list of traces, and one trace with its health and its runs.

import { runAddress, search, traceAddress } from '../address.js';
import { Failure, get } from '../api.js';
import { partialNotice } from '../cards/run.js';
import { card, faint, h, link, notes, table, terms, withCode } from '../dom.js';
import { failureNotice, live } from '../loading.js';
import { bytes, count, counted, moment, time } from '../words.js';
import { badge, endedCard, inQueueOrder, pageLinks, pageOf, progressBar, queueCard } from './runs.js';

const FIRST_COMMANDS = `ripplecast import scorep-run/ --name ocean
ripplecast record --name ocean -- mpirun -n 12 ./model
ripplecast generate split --name wave --ranks 1024 --steps 30 --seed 1 --stall rank=500,step=12,for=8ms`;

/** An open trace does not say whether its job still moves, or how much it will send. @param {Trace} trace @param {number} [chunks] */
function traceState({ state, progress, error }, chunks) {
  if (error) return badge('failed', 'alarm');
  if (state === 'uploading') return [badge('open', 'faint'), ' ', chunks ? faint(counted(chunks, 'chunk').replace(' ', '\u00a0')) : null];
  if (state === 'expired') return badge(state, 'faint');
  if (state === 'ready' && !progress) return badge(state, 'good');
  return [badge(state === 'ready' ? 'first run' : state, 'faint'), progressBar(progress)];
}

/** @param {Trace} trace */
function healthInBrief({ health, partial, error }) {
  if (!health) return error && 'See the cause';
  const warnings = health.findings.filter((finding) => finding.affects_answers).length;
  if (partial || warnings) return badge(partial ? 'partial' : counted(warnings, 'warning'), 'alarm');
  return health.findings.length ? counted(health.findings.length, 'note') : 'clean';
}

/** @param {Trace} trace */
const mainAddress = ({ trace, run, state }) => (run ? runAddress(run) : `${traceAddress(trace)}${state === 'uploading' ? '/watch' : ''}`);

/** Each leads to the traces that have it. @param {Trace} trace */
function labelLinks({ labels }) {
  const all = Object.entries(labels).map((pair) => pair.join('='));
  return all.length > 0 && h('div', { class: 'row labels' }, all.map((label) => link(`#/${search({ label })}`, label)));
}

/** @param {Trace[]} traces @param {Map<string, number>} uploads */
function traceTable(traces, uploads) {
  return table(['Trace', '>Ranks', '>Nodes', '>Steps', '>Events', '>Length', 'Recorded', 'Owner', 'State', 'Health'], traces.map((trace) => [
    [h('a', { id: `trace-${trace.trace}`, href: mainAddress(trace) }, trace.trace), labelLinks(trace)],
    ...[trace.ranks, trace.nodes, trace.steps, trace.events].map(count),
    time(trace.total_ns),
    moment(trace.recorded_at),
    trace.owner,
    traceState(trace, uploads.get(trace.trace)),
    trace.state === 'uploading' ? link(mainAddress(trace), 'Is it moving?') : healthInBrief(trace) && link(traceAddress(trace.trace), healthInBrief(trace)),
  ]));
}

/** @param {Trace[]} traces */
const newestFirst = (traces) => traces.toSorted((one, other) => Date.parse(one.recorded_at) - Date.parse(other.recorded_at)).reverse();

/** The first page also has the open traces that began before its own. @param {Visit} visit @param {string | null} label */
async function listed(visit, label) {
  const page = await get(visit, 'traces', { label, ...pageOf(visit) });
  if (!page.earlier || visit.query.has('before')) return page;
  const open = await get(visit, 'traces', { label, ...pageOf(visit), before: page.earlier, state: 'uploading' });
  return { ...page, traces: [...open.traces, ...page.traces] };
}

/** @param {Visit} visit */
export function tracesView(visit) {
  const label = visit.query.get('label');
  /** @returns {Promise<[{ traces: Trace[], earlier: string | null }, Cluster]>} */
  const load = () => Promise.all([listed(visit, label), get(visit, 'cluster')]);
  return live(visit, load, ([{ traces, earlier }, cluster]) => [
    // On the title's line, since a notice that came and went would move the buttons below it.
    h('div', { class: 'row' }, h('h1', {}, label ? `Traces with ${label}` : 'Traces'), label && link('#/', 'All traces'),
      !cluster.healthy && h('a', { class: 'end', href: '#/cluster', title: cluster.problems.join('\n') }, badge('The cluster needs attention', 'alarm'))),
    traces.length || label
      ? h('section', { class: 'card' }, traceTable(newestFirst(traces), new Map(Object.entries(cluster.uploads))), pageLinks(visit, earlier))
      : card('No traces yet', null, h('p', {}, 'Import one, record an MPI job, or generate one to try. It appears here by itself.'), h('pre', {}, h('code', {}, FIRST_COMMANDS))),
    queueCard(visit, cluster.queue),
  ]);
}

/** @param {Trace} trace */
function healthCard({ health, steps_from }) {
  if (!health) return null;
  const findings = health.findings.map(({ text, affects_answers }) => h('li', {}, affects_answers && [badge('Bears on the answers:', 'alarm'), ' '], withCode(text)));
  return card('Health', null,
    terms('figures', [['Messages', count(health.messages)], ['Unmatched', count(health.unmatched)], ['Repaired', count(health.repaired)]]),
    findings.length ? h('ul', {}, findings) : h('p', {}, 'Nothing was repaired, left out or not modelled.'),
    notes(steps_from ? [steps_from] : []));
}

/** `record` takes back the trace of a job that it cannot finish. @param {Visit} visit @param {string} path */
export const getOfJob = (visit, path) => get(visit, path).catch((error) => {
  if (!(error instanceof Failure && error.failure.kind === 'not_found')) throw error;
  const spool = 'if its job was killed, `ripplecast record` has kept a spool and named it, and `ripplecast import SPOOL --partial` makes the trace';
  throw new Failure({ ...error.failure, cure: [error.failure.cure, spool].filter(Boolean).join('; ') });
});

/** @param {Visit} visit @param {string} name As it stands in the address. */
export function traceView(visit, name) {
  /** @returns {Promise<[Trace, RunList, RunList]>} */
  const load = async () => {
    const trace = await getOfJob(visit, `traces/${name}`);
    return Promise.all([trace, get(visit, 'runs', { trace: trace.trace, ...pageOf(visit) }), get(visit, 'runs', { trace: trace.trace, unfinished: true })]);
  };
  return live(visit, load, ([trace, page, { runs }]) => [
    h('div', { class: 'row' }, h('h1', {}, trace.trace), traceState(trace), faint(trace.source),
      (trace.run || trace.state === 'uploading') && h('a', { class: 'button primary end', href: mainAddress(trace) }, trace.run ? 'Open the recording' : 'Watch the job')),
    labelLinks(trace),
    trace.error && failureNotice(trace.error),
    partialNotice(trace.partial),
    h('section', { class: 'card' }, terms('figures', [
      ['Ranks', count(trace.ranks)], ['Nodes', count(trace.nodes)], ['Steps', count(trace.steps)], ['Events', count(trace.events)],
      ['Length', time(trace.total_ns)], ['Stored', trace.stored_bytes > 0 && bytes(trace.stored_bytes)], ['Owner', trace.owner],
      ['Recorded', moment(trace.recorded_at)],
    ])),
    healthCard(trace),
    inQueueOrder(runs).length > 0 && queueCard(visit, inQueueOrder(runs)),
    endedCard(visit, page, trace),
  ]);
}

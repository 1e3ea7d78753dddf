// The program's functions and lines by their time on the critical path, and its threads.

import { go, hereWith } from '../address.js';
import { ask } from '../api.js';
import { card, faint, form, h, link, meter, notes, table, terms, withCode } from '../dom.js';
import { later } from '../loading.js';
import { count, counted, kindsOf, share, time, unbroken } from '../words.js';

const LISTED = 25;
/** @type {Record<string, string>} */
const ACTIVITIES = { file_io: 'file I/O', thread_wait: 'waiting for threads', sleeping: 'sleeping', kernel: 'kernel' };

/** The changes that make another graph. */
const RESHAPING = ['overlap', 'drop', 'merge', 'place', 'switch'];

/** Only the recorder samples a job's code, and only in the recorded graph. @param {RunVisit} visit */
export const hasSamples = ({ trace, run }) => trace.source.startsWith('recorded under ') && !kindsOf(run.scenario).some((kind) => RESHAPING.includes(kind));

/** @param {RunVisit} visit */
export function profileView(visit) {
  const { query, trace } = visit;
  const isStartUp = query.get('part') === 'start-up';
  const settings = isStartUp ? { start_up: true } : { steps: query.get('steps') };
  const steps = h('input', { id: 'steps', size: 12, pattern: String.raw`\s*(\d+|\d+\.\.\d*|\.\.\d+)\s*`, title: 'A step, or a range such as 8..12', value: settings.steps, placeholder: trace.steps ? `${trace.first_step}..${trace.last_step}` : null });
  return [
    form({ class: 'row' }, () => go(hereWith({ steps: steps.value.trim(), part: null })), h('label', {}, 'Steps', steps), h('button', { id: 'show' }, 'Show'),
      isStartUp ? faint('From the end of MPI_Init to the first step.') : !settings.steps && faint('The whole run, with start-up and shut-down.'),
      Boolean(trace.steps) && h('div', { class: 'row end' }, link(hereWith({ steps: null, part: isStartUp ? null : 'start-up' }), isStartUp ? 'Profile the whole run' : 'Profile start-up'))),
    later(visit, 'Laying the samples on the critical path', async () => {
      const profile = await ask(visit, 'profile', settings);
      return [functionsCard(profile, query), threadsCard(profile.threads)];
    }, 'stack'),
  ];
}

/** The line that costs most, which opens to the others. @param {ProfiledFunction} it */
function place({ file, lines }) {
  const name = file?.split('/').at(-1);
  if (lines.length < 2) return h('span', { title: file }, name, lines.length > 0 && `:${lines[0].line}`);
  const items = lines.map(({ line, critical_ns }) => h('li', {}, `Line ${line}: ${time(critical_ns)}`));
  return h('details', {}, h('summary', { title: file }, `${name}:${lines[0].line}`), h('ul', {}, items));
}

/** @param {Profile} profile @param {URLSearchParams} query */
function functionsCard({ answer, functions, path_ns, total_ns, mpi_ns, file_io_ns, samples, notes: sentences }, query) {
  const [isFlat, showsAll] = [query.get('by') === 'total', query.has('all')];
  const by = isFlat ? 'total_ns' : 'critical_ns';
  const listed = functions.toSorted((one, next) => next[by] - one[by]).slice(0, showsAll ? undefined : LISTED);
  const rows = listed.map((it) => [
    [it.function, it.activity in ACTIVITIES && [' ', faint(ACTIVITIES[it.activity])]], place(it),
    time(it.critical_ns), share(it.critical_ns, path_ns), time(it.total_ns), share(it.total_ns, total_ns), meter(it[by], listed[0][by]),
  ]);
  const order = rows.length > 1 && link(hereWith({ by: isFlat ? null : 'total' }), isFlat ? 'Order by the critical path' : 'Order by all ranks\' time');
  return card('Functions', order, h('div', { class: 'stack' },
    h('p', { class: 'answer' }, withCode(unbroken(answer))),
    terms('figures', [['Critical path', time(path_ns)], ['In MPI', share(mpi_ns, path_ns)], ['Plain file I/O', share(file_io_ns, path_ns)], ['Samples on it', count(samples)]]),
    rows.length > 0 && table(['Function', 'Where', '>On the path', '>Share of it', '>All ranks', '>Share of that', ''], rows),
    functions.length > rows.length && h('p', {}, link(hereWith({ all: 1 }), `List all ${counted(functions.length, 'function')}`))),
  notes(sentences));
}

/** @param {RankThreads[]} ranks */
function threadsCard(ranks) {
  const rows = ranks.map(({ rank, host, threads }) => {
    const [cpuNs, queuedNs] = /** @type {const} */ (['cpu_ns', 'queued_ns']).map((field) => threads.reduce((sum, thread) => sum + thread[field], 0));
    const each = threads.map((thread, at) => h('li', {}, `${at ? `Thread ${at}` : 'Main thread'}: ran ${time(thread.cpu_ns)} and waited ${time(thread.queued_ns)}, on ${thread.cores}`));
    return [
      [`${rank} `, faint(`on ${host}`)], h('details', {}, h('summary', {}, counted(threads.length, 'thread')), h('ul', {}, each)),
      [...new Set(threads.map(({ cores }) => cores))].join('; '), time(cpuNs), time(queuedNs), meter(queuedNs, cpuNs + queuedNs),
    ];
  });
  return rows.length > 0 && card('Threads and cores', null,
    h('p', { class: 'faint' }, 'Over the whole run, for up to 64 ranks. Those whose threads waited longest for a core come first.'),
    table(['Rank', 'Threads', 'May run on', '>On a core', '>Waiting for one', ''], rows));
}

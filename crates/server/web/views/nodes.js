// Hosts by the harm that they did across jobs.

import { go, hereWith, range, traceAddress } from '../address.js';
import { get } from '../api.js';
import { excludeList } from '../cards/diagnosis.js';
import { card, faint, form, h, link, notes, table, withCode } from '../dom.js';
import { later } from '../loading.js';
import { capitalized, count, counted, time, unbroken } from '../words.js';
import { badge } from './runs.js';
import { pager } from './steps.js';

const HOSTS_A_PAGE = 50;

/** @param {HostHarm['worst_jobs']} jobs */
const jobLinks = (jobs) => jobs.map((job) => h('p', {}, link(traceAddress(job.trace), job.trace), ' ', faint(unbroken(time(job.lost_ns)))));

/** @param {Nodes} reply */
const switchesCard = ({ switches }) => switches.length > 0 && card('Switches and links, worst first', null,
  table(['Switch', 'Link to', '>Time lost', '>Jobs hurt', 'Worst jobs'], switches.slice(0, HOSTS_A_PAGE).map((own) =>
    [h('code', {}, own.switch), own.link_to && h('code', {}, own.link_to), time(own.lost_ns), count(own.jobs_hurt), jobLinks(own.worst_jobs)])));

/** @param {HostHarm} harm */
const row = ({ host, jobs_seen, jobs_hurt, lost_ns, excluded, reason, worst_jobs }) => [
  h('code', {}, host), time(lost_ns), `${count(jobs_hurt)} of ${count(jobs_seen)}`,
  [excluded && [badge('Avoid it.', 'alarm'), ' '], reason && withCode(capitalized(reason))],
  jobLinks(worst_jobs),
];

/** @param {Visit} visit @param {Nodes} reply */
function hostsCard({ query }, { answer, nodes, exclude, notes: sentences }) {
  const [isAll, offset] = [query.has('all'), range(query.get('offset'))?.[0] ?? 0];
  const isByJobs = query.get('by') === 'jobs';
  const shown = nodes.filter((harm) => isAll || harm.jobs_hurt > 0).sort((one, other) => (isByJobs ? other.jobs_hurt - one.jobs_hurt : 0));
  const order = shown.length > 1 && link(hereWith({ by: isByJobs ? null : 'jobs', offset: null }), isByJobs ? 'Sort by time lost' : 'Sort by jobs hurt');
  const other = (isAll || shown.length < nodes.length)
    && link(hereWith({ all: isAll ? null : true, offset: null }), isAll ? 'Only those that hurt a job' : `All ${counted(nodes.length, 'host')}`);
  return card('Hosts, worst first', h('span', { class: 'row' }, order, other),
    h('p', { class: 'answer' }, withCode(unbroken(answer))),
    excludeList(exclude),
    shown.length > 0 && table(['Host', '>Time lost', '>Jobs hurt', 'Verdict', 'Worst jobs'], shown.slice(offset, offset + HOSTS_A_PAGE).map(row)),
    pager('offset', offset, HOSTS_A_PAGE, shown.length),
    notes(sentences));
}

/** @param {Visit} visit */
export async function nodesView(visit) {
  const since = visit.query.get('since');
  const field = h('input', { id: 'since', size: 12, value: since, placeholder: 'such as 30d' });
  return [
    h('h1', {}, 'Nodes'),
    form({ class: 'row' }, () => go(hereWith({ since: field.value.trim(), offset: null })),
      h('label', {}, 'Only jobs of the last', field), h('button', { id: 'show' }, 'Show')),
    later(visit, 'Reading each job’s findings', async () => {
      const reply = await get(visit, 'nodes', { since });
      return [hostsCard(visit, reply), switchesCard(reply)];
    }, 'stack'),
  ];
}

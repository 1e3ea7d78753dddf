// The frame around every view of one run. It pins the run: a trace's name becomes a run's id.

import { go, range, rewrite, runAddress, search, showAgain, traceAddress, viewAddress } from '../address.js';
import { ask, get } from '../api.js';
import { jobSize, partialNotice, scenarioText, shownVariant } from '../cards/run.js';
import { card, faint, h, link } from '../dom.js';
import { failureNotice, live, watch } from '../loading.js';
import { counted, kindsOf, time } from '../words.js';
import { reportButton } from './actions.js';
import { hasSamples, profileView } from './profile.js';
import { cancelButton, isPending, runState } from './runs.js';
import { stepsView } from './steps.js';
import { waitsView } from './waits.js';
import { whatIfView } from './what-if.js';
import { whyView } from './why.js';

/** @type {Record<string, [string, (visit: RunVisit) => Child]>} */
const TABS = { '': ['Overview', stepsView], why: ['Why', whyView], waits: ['Waits', waitsView], profile: ['Profile', profileView], 'what-if': ['What if', whatIfView] };

/** @param {Visit} visit @param {string} name As it stands in the address. @param {string} tab */
export async function runView(visit, name, tab = '') {
  /** @type {Run} */
  const run = await get(visit, `runs/${name}`);
  /** @type {Trace} */
  const trace = await get(visit, `traces/${encodeURIComponent(run.trace)}`);
  const own = await inGroup(await asPlaced({ ...visit, run, trace, groups: [], group: range(visit.query.get('group'))?.[0] || null }));
  if (visit.signal.aborted) return null;
  rewrite(runAddress(run.permanent_id, tab, Object.fromEntries(visit.query)));
  const tabs = Object.entries(TABS).filter(([view]) => view !== 'profile' || view === tab || hasSamples(own)).map(([view, [title]]) =>
    h('a', { href: viewAddress(own, view, { steps: visit.query.get('steps') }), 'aria-current': view === tab && 'page' }, title));
  const warned = trace.health?.findings.some((finding) => finding.affects_answers);
  return [
    h('div', {},
      h('div', { class: 'row' }, h('h1', {}, run.trace, ' ', faint(run.run)), scenarioText(run.scenario),
        h('div', { class: 'row end' }, faint(jobSize(own.trace)), link(traceAddress(run.trace), warned ? 'Health warnings and runs' : 'Health and runs'),
          run.run === trace.run && link(`#/diff${search({ new: run.trace })}`, 'Compare with another'),
          run.state === 'published' && reportButton(visit, run.permanent_id, `${run.trace}-${run.run}`))),
      run.state === 'published' && h('nav', { 'aria-label': 'Views of this run' }, tabs)),
    !isPending(run) && watchTrace(own),
    partialNotice(run.partial),
    tab !== 'what-if' && shownVariant(run, tab ? 'This view shows ' : 'The diagnosis, the stalls and the heat map are those of '),
    own.groups.length > 1 && tab !== 'what-if' && groupPicker(own, tab),
    run.state === 'published' ? TABS[tab][1](own) : await unpublished(own),
  ];
}

/** A finished run's views make no calls by themselves, so this finds out that its server or trace has gone. @param {RunVisit} visit */
function watchTrace(visit) {
  return watch(visit, async () => {
    /** @type {Trace} */
    const now = await get(visit, `traces/${encodeURIComponent(visit.trace.trace)}`);
    if (now.id !== visit.trace.id && !visit.signal.aborted) showAgain();
  });
}

/** The visit with the run's own count of nodes, or none until that is known. @param {RunVisit} visit @returns {Promise<RunVisit>} */
async function asPlaced(visit) {
  const { scenario, state } = visit.run;
  if (!kindsOf(scenario).includes('place')) return visit;
  return { ...visit, trace: { ...visit.trace, nodes: state === 'published' ? (await ask(visit, 'names')).placed_nodes : undefined } };
}

/** The visit with its group's steps, and all the groups. @param {RunVisit} visit @returns {Promise<RunVisit>} */
async function inGroup(visit) {
  if (visit.run.state !== 'published' || !visit.trace.steps) return visit;
  const { columns: [all], groups } = await ask(visit, 'step-chart', { columns: 1 });
  const { steps } = groups[visit.group ?? 0];
  const trace = { ...visit.trace, steps, first_step: all.first, last_step: all.last };
  return { ...visit, trace, groups };
}

/** @param {RunVisit} visit @param {string} tab */
function groupPicker({ run, group: shown, groups }, tab) {
  const picker = h('select', { id: 'group' }, groups.map(({ group, members, steps, median_step_ns, unusual }) =>
    h('option', { value: group || '', selected: group === (shown ?? 0) },
      `${group}: ${members}, ${counted(steps, 'step')} of ${time(median_step_ns)}${unusual ? `, ${unusual} unusual` : ''}`)));
  picker.addEventListener('change', () => go(runAddress(run.permanent_id, tab, { group: picker.value })));
  return h('div', { class: 'row' }, h('label', {}, 'Step group', picker), faint('Parts of this job step apart. Steps are timed by the ranks of one group.'));
}

/** Follows a run until it ends. @param {RunVisit} visit */
function unpublished(visit) {
  const { run, trace } = visit;
  const again = trace.run && h('p', {}, link(runAddress(trace.run, 'what-if', { scenario: JSON.stringify(run.scenario) }), 'Open its scenario in the form'));
  if (run.error) return [failureNotice(run.error), again];
  if (!isPending(run)) return [h('p', { class: 'notice' }, 'This run was cancelled, so it has no result.'), again];
  /** @returns {Promise<Run>} */
  const load = async () => {
    const now = await get(visit, `runs/${run.permanent_id}`, { wait_ms: 400 });
    if (!isPending(now) && !visit.signal.aborted) showAgain();
    return now;
  };
  return live(visit, load, (now) => card('Not finished yet', cancelButton(visit, now),
    h('p', { role: 'status' }, runState(now)), h('p', { class: 'faint' }, 'The result appears here. The run goes on if you leave.')));
}

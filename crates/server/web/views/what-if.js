// The what-if form. It starts from the run's own scenario, and keeps what is typed in the address.
// It checks the form of each value, and the server checks what they mean.

import { go, hereWith, rewrite, viewAddress } from '../address.js';
import { ask, post } from '../api.js';
import { button, card, faint, fill, form, h } from '../dom.js';
import { errorNotice, later } from '../loading.js';
import { CLAUSE_KINDS, flags, hostName, quoted, span } from '../words.js';

const SELECTORS = { node: 'Node', rank: 'Ranks', step: 'Steps', region: 'Region' };
/** How long a submit waits, so that a quick run opens on its result. */
const WAIT_MS = 700;

/** @type {Record<ClauseKind, { title: string, fields: Clause, start?: Clause }>} */
const KINDS = {
  jitter: { title: 'OS jitter', fields: { share: 'Share of time', detour: 'Detour length', ...SELECTORS }, start: { share: '2%', detour: '1ms' } },
  slow_comm: { title: 'Slower communication', fields: { by: 'Slower by', kind: 'Kind', ...SELECTORS }, start: { by: '20%' } },
  slow_compute: { title: 'Slower compute', fields: { by: 'Slower by', ...SELECTORS }, start: { by: '10%' } },
  delay: { title: 'A delay', fields: { for: 'Length', ...SELECTORS }, start: { for: '300ms', rank: '0' } },
  network: { title: 'Another network', fields: { latency: 'Latency', bandwidth: 'Bandwidth' }, start: { latency: '+1us', bandwidth: '50%' } },
  shorten: { title: 'Time taken out', fields: {} },
  loggp: { title: 'LogGPS parameters', fields: {} },
};

const TIME = { pattern: String.raw`\s*[+\-]?(0|[\d.]+(e[+\-]?\d+)?\s*([pnuµμm]?s|min))\s*`, title: 'A time with its unit, such as 300ms' };
const PERCENT = { pattern: String.raw`\s*[+\-]?(0|[\d.]+(e[+\-]?\d+)?\s*%)\s*`, title: 'A percentage, such as 20%' };
const NUMBERS = { pattern: String.raw`[\d.,\s]+`, title: 'Numbers and ranges, such as 3,8..12' };
/** What the browser checks in each field, so that it marks the wrong one itself. @type {Record<string, Settings>} */
const CHECKS = { for: { ...TIME, required: true }, by: { ...PERCENT, required: true }, share: PERCENT, detour: TIME, rank: NUMBERS, step: NUMBERS };
const SWEEPS = ['jitter.share=1%,2%,4%', 'jitter.detour=100us,1ms,10ms', 'slow-comm.by=10%,50%,100%', 'slow-compute.by=5%,10%,20%',
  'network.latency=+1us,+10us,+100us', 'network.bandwidth=50%,25%'];
/** What a new form holds until it is edited, or another setting is swept. */
const SUGGESTED = 'suggested';

/** Queues a run and opens it, or gives a notice of why not. @param {RunVisit} visit @param {object} request @param {() => void} retry */
export async function submit(visit, request, retry) {
  try {
    const key = crypto.getRandomValues(new Uint32Array(4)).join('-');
    const run = await post(visit, `runs?wait_ms=${WAIT_MS}`, { trace: visit.run.trace, key, ...request });
    go(viewAddress({ ...visit, run }));
    return null;
  } catch (error) {
    return errorNotice(error, retry);
  }
}

/** @param {RunVisit} visit */
export function whatIfView(visit) {
  return card('What if the job had…', null, later(visit, 'Reading the nodes and regions', async () => scenarioForm(visit, await ask(visit, 'names'))));
}

/** @param {Names} names */
function suggestions({ nodes, regions }) {
  const parts = [...new Set(regions.flatMap((path) => path.split('/')))].sort();
  return [
    h('datalist', { id: 'node-names' }, nodes.map((named) => h('option', { value: named.node }, hostName(named) || span('rank', named.first_rank, named.last_rank)))),
    h('datalist', { id: 'region-names' }, parts.map((value) => h('option', { value }))),
    h('datalist', { id: 'sweeps' }, SWEEPS.map((value) => h('option', { value }))),
    h('datalist', { id: 'kind-names' }, ['p2p', 'collective'].map((value) => h('option', { value }))),
  ];
}

/** Settings that the form has no field for get one, so that none is lost. @param {ClauseKind} kind @param {Clause} clause @param {() => void} changed */
function clauseFields(kind, clause, changed) {
  const { title, fields } = KINDS[kind];
  const inputs = [...new Set([...Object.keys(fields), ...Object.keys(clause)])].map((name) => {
    const selects = name in SELECTORS || name === 'kind';
    const list = ['node', 'region', 'kind'].includes(name) && `${name}-names`;
    const input = name === 'detours'
      ? h('textarea', { name }, clause[name])
      : h('input', { name, value: clause[name], list, size: name === 'region' ? 20 : 9, placeholder: selects && 'all', autocomplete: 'off', ...(name in fields && CHECKS[name]) });
    return h('label', {}, fields[name] ?? name, input);
  });
  const fieldset = h('fieldset', { name: kind }, h('legend', {}, title), inputs, button('Remove', () => {
    fieldset.remove();
    changed();
  }));
  return fieldset;
}

/** The scenario that the address holds, if it holds one. @param {Visit} visit @returns {Scenario | null} */
function typedScenario({ query }) {
  try {
    const scenario = JSON.parse(query.get('scenario') ?? 'null');
    return scenario && typeof flags(scenario) === 'string' ? scenario : null;
  } catch {
    return null;
  }
}

/** @param {RunVisit} visit @param {Names} names */
function scenarioForm(visit, names) {
  const [typed, { trace }] = [typedScenario(visit), visit.run];
  const own = typed ?? visit.run.scenario;
  const [clauses, command, trouble] = [h('div', { class: 'stack' }), h('code'), h('div', { hidden: true })];
  const seeds = h('input', { type: 'number', min: 1, max: 256, required: true, value: own.seeds ?? (own.jitter ? 1 : 8) });
  const sweep = h('input', { size: 26, placeholder: 'such as jitter.share=1%,2%,4%', list: 'sweeps', value: own.sweep && `${own.sweep.setting}=${own.sweep.values}` });
  const costs = h('select', {}, h('option', { value: '' }, 'anchored to the recording'), h('option', { value: 'model', selected: own.costs === 'model' }, 'LogGPS alone'));
  const run = h('button', { class: 'primary' }, 'Run');

  const read = () => {
    /** @type {Scenario} */
    const scenario = { seed: own.seed, costs: costs.value || undefined };
    for (const fieldset of clauses.querySelectorAll('fieldset')) {
      const given = [...fieldset.querySelectorAll('input'), ...fieldset.querySelectorAll('textarea')].filter((input) => input.value.trim());
      (scenario[/** @type {ClauseKind} */ (fieldset.name)] ??= []).push(Object.fromEntries(given.map((input) => [input.name, input.value.trim()])));
    }
    const [setting, values] = sweep.value.split(/=(.*)/);
    if (values) scenario.sweep = { setting: setting.trim(), values: values.split(',').map((value) => value.trim()) };
    if (!seeds.disabled && seeds.valueAsNumber > 1) scenario.seeds = seeds.valueAsNumber;
    return scenario;
  };
  let noisySeeds = seeds.value;
  const show = () => {
    // Without noise there is one seed, and the field must not say otherwise.
    const quiet = !read().jitter && !/^\s*jitter\./.test(sweep.value);
    if (quiet !== seeds.disabled) [noisySeeds, seeds.value, seeds.disabled] = quiet ? [seeds.value, '1', true] : [noisySeeds, noisySeeds, false];
    const scenario = read();
    const bare = scenario.sweep?.values.find((value) => /^[+-]?[\d.]+$/.test(value) && Number(value) !== 0 && !/\.(rank|node|step|S)$/.test(scenario.sweep?.setting ?? ''));
    sweep.setCustomValidity(bare ? `Give ${bare} a unit, such as ${bare}us or ${bare}%.` : sweep.value.trim() && !scenario.sweep ? `Give a setting and its values, such as ${SWEEPS[0]}` : '');
    command.textContent = `ripplecast run ${quoted(trace)} ${flags(scenario)}`;
    return scenario;
  };
  const changed = () => {
    const swept = read().sweep?.setting;
    if (swept && !swept.startsWith('jitter.')) clauses.querySelector(`.${SUGGESTED}`)?.remove();
    rewrite(hereWith({ scenario: JSON.stringify(show()) }));
  };
  const add = (/** @type {ClauseKind} */ kind, /** @type {Clause} */ clause) => clauses.appendChild(clauseFields(kind, clause, changed));
  const adders = CLAUSE_KINDS.map((kind) => {
    const { title, start } = KINDS[kind];
    return start && button(`+ ${title}`, () => {
      add(kind, kind === 'delay' && visit.trace.steps ? { ...start, step: `${visit.trace.first_step}` } : start).querySelector('input')?.focus();
      changed();
    });
  });
  const send = async () => {
    run.disabled = true;
    const notice = await submit(visit, { scenario: read() }, send);
    fill(trouble, notice);
    [run.disabled, trouble.hidden] = [false, !notice];
    run.focus();
  };

  for (const kind of CLAUSE_KINDS) own[kind]?.forEach((clause) => add(kind, clause));
  if (!typed && !flags(own)) {
    const suggested = Object.assign(add('jitter', KINDS.jitter.start ?? {}), { className: SUGGESTED });
    suggested.addEventListener('input', () => suggested.classList.remove(SUGGESTED));
  }
  show();
  const element = form({ class: 'stack' }, send, clauses, h('div', { class: 'row' }, adders),
    h('fieldset', {}, h('legend', {}, 'How to run it'), h('label', {}, 'Seeds of the noise', seeds), h('label', {}, 'Sweep a setting', sweep), h('label', {}, 'Costs', costs)),
    trouble,
    h('div', { class: 'row' }, run, faint('Nodes, ranks and steps take lists and ranges, such as 3,8..12. Nodes also go by host name.')),
    h('pre', { 'aria-label': 'The same as a command' }, command), suggestions(names));
  element.addEventListener('input', changed);
  return element;
}

// The what-if form. It starts from the run's own scenario, and keeps what is typed in the address.
// It checks the form of each value, and the server checks what they mean.

import { hereWith, rewrite } from '../address.js';
import { ask, Failure, get, identity, parse } from '../api.js';
import { isNoisy } from '../cards/run.js';
import { button, card, faint, fill, form, h } from '../dom.js';
import { errorNotice, later } from '../loading.js';
import { clausesOf, FILES, flags, hostName, quoted, span } from '../words.js';
import { submit } from './actions.js';
import { markRefused } from './refusal.js';

const SELECTORS = { node: 'Node', rank: 'Ranks', step: 'Steps', region: 'Region' };

/** The form's words for settings, by kind where they differ. Any other goes by its own name. @type {Record<string, string>} */
const LABELS = {
  ...SELECTORS, only: 'Whole path', share: 'Share of time', detour: 'Detour length', period: 'Period', pattern: 'Pattern', shared: 'Shared by',
  detours: 'Measured detours', by: 'Slower by', kind: 'Kind', for: 'Length', latency: 'Latency', bandwidth: 'Bandwidth',
  'shorten.by': 'Shorter by', 'mend.by': 'Shorter by', 'mend.over': 'If it lost over', under: 'If it lost under',
  event: 'Event', part: 'Part', to: 'Cut to', over: 'If longer than', of: 'Of', times: 'Goes by times',
  call: 'Calls', 'overlap.share': 'Share of the compute', keep: 'Keep every', comm: 'Communicators', every: 'Exchanges in one', 'per-node': 'Ranks to a node', order: 'Order',
  hosts: 'A host for each rank', switch: 'Switch', switches: 'Switches', topology: 'Topology',
};
/** Stands for a setting that is given and empty, since an empty field leaves its setting out. */
const EMPTY = '""';

const TIME = { pattern: String.raw`\s*[+\-]?(0|[\d.]+(e[+\-]?\d+)?\s*([pnuµμm]?s|min|h))\s*`, title: 'A time with its unit, such as 300ms' };
const PERCENT = { pattern: String.raw`\s*[+\-]?(0|[\d.]+(e[+\-]?\d+)?\s*%)\s*`, title: 'A percentage, such as 20%' };
const NUMBERS = { pattern: String.raw`[\d.,\s]+`, title: 'Numbers and ranges, such as 3,8..12' };
const COUNT = { pattern: String.raw`\s*\d+\s*`, title: 'A whole number, such as 4' };
/** What the browser checks in each field, so that it marks the wrong one itself. @type {Record<string, Settings>} */
const CHECKS = { for: TIME, by: PERCENT, 'shorten.by': {}, share: PERCENT, detour: TIME, period: TIME, to: TIME, over: TIME, rank: NUMBERS, step: NUMBERS, keep: COUNT, every: COUNT, 'per-node': COUNT };
/** @template Entry @param {Record<string, Entry>} table @param {string} kind @param {string} name @returns {Entry | undefined} */
const forSetting = (table, kind, name) => table[`${kind}.${name}`] ?? table[name];
const SWEEPS = ['jitter.share=1%,2%,4%', 'jitter.detour=100us,1ms,10ms', 'slow-comm.by=10%,50%,100%', 'slow-compute.by=5%,10%,20%',
  'network.latency=+1us,+10us,+100us', 'network.bandwidth=50%,25%', 'merge.every=2,4,8', 'drop.keep=2,5,10'];
/** The settings whose values have a unit. */
const MEASURED = /\.(for|by|share|detour|period|to|over|latency|bandwidth)$/;
/** The noise that a new form holds. Unless it or its seeds are edited, any other change takes its place. */
const SUGGESTED = 'suggested';

/** What was typed in each run's form, and has not been run. @type {Map<string, { scenario: string, suggested: string | null }>} */
const drafts = new Map();

/** @param {RunVisit} visit */
export function whatIfView(visit) {
  return card('What if the job had…', null, later(visit, 'Reading the nodes and regions', async () => {
    const [names, { kinds }] = await Promise.all([ask(visit, 'names'), get(visit, 'scenario-kinds')]);
    return scenarioForm(visit, names, kinds);
  }));
}

/** @param {string} id @param {string[]} values */
const datalist = (id, values) => h('datalist', { id }, values.map((value) => h('option', { value })));

/** @param {Names} names */
function suggestions({ nodes, regions }) {
  return [
    h('datalist', { id: 'node-names' }, nodes.map((named) => h('option', { value: named.node }, hostName(named) || span('rank', named.first_rank, named.last_rank)))),
    datalist('region-names', [...new Set(regions.flatMap((path) => path.split('/')))].sort()),
    datalist('only-names', [EMPTY, ...regions]),
    datalist('sweeps', SWEEPS),
  ];
}

/** @param {string} kind @param {ClauseSetting} setting @param {string | undefined} given */
function field(kind, { name, required, choices }, given) {
  const value = given === '' ? EMPTY : given;
  if (name in FILES) return h('textarea', { name }, value);
  if (choices.length) return h('select', { name }, [...new Set(['', ...choices, value ?? ''])].map((choice) => h('option', { value: choice, selected: choice === value }, choice || 'default')));
  const path = ['region', 'only'].includes(name);
  return h('input', { name, value, 'data-required': required, list: (path || name === 'node') && `${name}-names`, size: path ? 20 : 9,
    placeholder: name === 'event' ? 'for a time' : (name in SELECTORS || name === 'call') && !required && 'all', autocomplete: 'off', ...forSetting(CHECKS, kind, name) });
}

const selects = (/** @type {string} */ name) => name in SELECTORS || name === 'only';

/** Every setting that the clause gives has a field, so that none is lost. @param {ClauseKind} kind @param {Clause} clause @param {() => void} changed */
function clauseFields(kind, clause, changed) {
  const unknown = Object.keys(clause).filter((name) => !kind.settings.some((setting) => setting.name === name));
  const settings = kind.settings.toSorted((one, other) => Number(selects(one.name)) - Number(selects(other.name)));
  const labels = [...settings, ...unknown.map((name) => ({ name, required: false, choices: [] }))].map((setting) => {
    const { name, required } = setting;
    const hidden = !(required || name in clause || name in kind.example || name in SELECTORS || ['event', 'call', 'per-node', 'switch'].includes(name));
    return h('label', { hidden }, forSetting(LABELS, kind.kind, name) ?? name, field(kind.kind, setting, clause[name]));
  });
  const rare = labels.filter((label) => label.hidden);
  const more = button('More settings', () => {
    for (const label of rare) label.hidden = false;
    rare[0].control?.focus();
    more.remove();
  });
  const fieldset = h('fieldset', { name: kind.kind }, h('legend', {}, kind.title), labels, h('span', { class: 'row' }, rare.length > 0 && more, button('Remove', () => {
    fieldset.remove();
    changed();
  })));
  return fieldset;
}

/** @param {HTMLFieldSetElement} fieldset @returns {Clause} */
function readClause({ elements }) {
  const given = /** @type {HTMLInputElement[]} */ ([...elements]).filter(({ name, value }) => name && value.trim());
  return Object.fromEntries(given.map(({ name, value }) => [name, value.trim() === EMPTY ? '' : value.trim()]));
}

/** A sweep gives its setting to the last clause of its kind, which then need not have it. @param {HTMLElement} clauses @param {string} swept */
function markRequired(clauses, swept) {
  const [kind, setting] = swept.replace('-', '_').split('.');
  const last = [...clauses.querySelectorAll('fieldset')].findLast(({ name }) => name === kind);
  for (const input of clauses.querySelectorAll('input')) {
    input.required = input.hasAttribute('data-required') && !(input.name === setting && last?.contains(input));
  }
}

/** A new clause changes one thing, in one place. @param {Trace} trace @param {string} kind @param {Clause} example @returns {Clause} */
function firstClause({ steps, first_step }, kind, example) {
  if (kind === 'network') return { latency: example.latency };
  if (kind === 'place') return {};
  return kind === 'delay' && steps ? { ...example, step: `${first_step}` } : example;
}

/** What the address holds, or was left in this form. @param {RunVisit} visit */
function draftOf(visit) {
  const [scenario, suggested] = ['scenario', SUGGESTED].map((name) => visit.query.get(name));
  return scenario === null ? drafts.get(identity(visit)) : { scenario, suggested };
}

/** @param {RunVisit} visit @returns {Scenario | null} */
function typedScenario(visit) {
  try {
    const scenario = parse(draftOf(visit)?.scenario ?? 'null');
    return scenario && typeof flags(scenario) === 'string' ? scenario : null;
  } catch {
    return null;
  }
}

/** @param {RunVisit} visit @param {Names} names @param {ClauseKind[]} kinds */
function scenarioForm(visit, names, kinds) {
  const [typed, { trace }] = [typedScenario(visit), visit.run];
  const own = typed ?? visit.run.scenario;
  const [clauses, command, trouble] = [h('div', { class: 'stack' }), h('code'), h('div', { hidden: true })];
  const seeds = h('input', { type: 'number', min: 1, max: 256, required: true, value: own.seeds ?? (isNoisy(own) ? 1 : 8) });
  const sweep = h('input', { size: 26, placeholder: 'such as jitter.share=1%,2%,4%', list: 'sweeps', value: own.sweep && `${own.sweep.setting}=${own.sweep.values}` });
  const costs = h('select', {}, h('option', { value: '' }, 'anchored to the recording'), h('option', { value: 'model', selected: own.costs === 'model' }, 'LogGPS alone'));
  const run = h('button', { class: 'primary' }, 'Run');

  const read = () => {
    /** @type {Scenario} */
    const scenario = { seed: own.seed, noise_clock: own.noise_clock, costs: costs.value || undefined };
    for (const fieldset of clauses.querySelectorAll('fieldset')) {
      /** @type {Clause[]} */ (scenario[fieldset.name] ??= []).push(readClause(fieldset));
    }
    const [setting, values] = sweep.value.split(/=(.*)/);
    // A value that came over HTTP may hold commas.
    if (sweep.value === sweep.defaultValue) scenario.sweep = own.sweep;
    else if (values) scenario.sweep = { setting: setting.trim(), values: values.split(',').map((value) => value.trim()) };
    if (!seeds.disabled && seeds.valueAsNumber > 1) scenario.seeds = seeds.valueAsNumber;
    return scenario;
  };
  let noisySeeds = seeds.value;
  const show = () => {
    // Without noise there is one seed, and the field must not say otherwise.
    const quiet = !isNoisy(read());
    if (quiet !== seeds.disabled) [noisySeeds, seeds.value, seeds.disabled] = quiet ? [seeds.value, '1', true] : [noisySeeds, noisySeeds, false];
    const scenario = read();
    const { setting, values } = scenario.sweep ?? { setting: '', values: [] };
    markRequired(clauses, setting);
    const bare = MEASURED.test(setting) && values.find((value) => /^[+-]?[\d.]+$/.test(value) && Number(value) !== 0);
    sweep.setCustomValidity(bare ? `Give ${bare} a unit, such as ${bare}us or ${bare}%.` : sweep.value.trim() && !scenario.sweep ? `Give a setting and its values, such as ${SWEEPS[0]}` : '');
    command.textContent = `ripplecast run ${quoted(trace)} ${flags(scenario)}`;
    return scenario;
  };
  /** The costs before LogGPS parameters were added, which need LogGPS alone. @type {string | null} */
  let earlierCosts = null;
  costs.addEventListener('input', () => (earlierCosts = null));
  const changed = () => {
    const { sweep: swept, loggp } = read();
    if (!loggp && earlierCosts !== null) [costs.value, earlierCosts] = [earlierCosts, null];
    if (clauses.children.length > 1 || costs.value || (swept && !swept.setting.startsWith('jitter.'))) clauses.querySelector(`.${SUGGESTED}`)?.remove();
    for (const input of element.querySelectorAll('[aria-invalid]')) input.ariaInvalid = null;
    trouble.hidden = true;
    const draft = { scenario: JSON.stringify(show()), suggested: clauses.querySelector(`.${SUGGESTED}`) && 'jitter' };
    drafts.set(identity(visit), draft);
    rewrite(hereWith(draft));
  };
  /** Without a clause, it adds the kind's example. @param {string} name @param {Clause} [clause] */
  const add = (name, clause) => {
    const kind = kinds.find((known) => known.kind === name) ?? { kind: name, title: name, example: {}, settings: [] };
    return clauses.appendChild(clauseFields(kind, clause ?? kind.example, changed));
  };
  const adders = kinds.map(({ kind, title, example }) => button(`+ ${title}`, () => {
    add(kind, firstClause(visit.trace, kind, example)).querySelector('input')?.focus();
    if (kind === 'loggp') [earlierCosts, costs.value] = [earlierCosts ?? costs.value, 'model'];
    changed();
  }));
  const send = async () => {
    run.disabled = true;
    try {
      await submit(visit, { scenario: read() });
      drafts.delete(identity(visit));
    } catch (error) {
      fill(trouble, errorNotice(error, send));
      [run.disabled, trouble.hidden] = [false, false];
      const isRefusal = error instanceof Failure && error.failure.kind === 'invalid';
      ((isRefusal && markRefused(error.message, clauses, sweep)) || run).focus();
    }
  };

  for (const [kind, clause] of clausesOf(own)) add(kind, clause);
  const suggested = typed ? draftOf(visit)?.suggested && clauses.querySelector('[name=jitter]') : !flags(own) && add('jitter');
  if (suggested) {
    suggested.classList.add(SUGGESTED);
    for (const part of [suggested, seeds]) part.addEventListener('input', () => suggested.classList.remove(SUGGESTED));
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

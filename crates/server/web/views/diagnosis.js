// The diagnosis that a run's overview leads with. Each finding leads on to its cause and its what-if.

import { hereWith, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { diagnosisParts } from '../cards/diagnosis.js';
import { card, command, h, link } from '../dom.js';
import { later } from '../loading.js';
import { counted, flags, quoted, time, unbroken } from '../words.js';
import { actionButton, submit } from './actions.js';
import { hasSamples } from './profile.js';

/** The value of the setting `judge` for the whole run, and for the time before the first step. */
const WHOLE = 'all';
const START_UP = 'start-up';
export const STALLS_A_PAGE = 5;
const FAULTS = ['stall', 'recurring', 'slow', 'slowdown', 'hang', 'binding'];

/** @param {RunVisit} visit @param {Finding} finding */
function actions(visit, { kind, group, first_step: first, last_step: last, scenario }) {
  const own = { ...visit, group: group || null };
  const isDelay = first !== null && ['stall', 'recurring', 'slowdown'].includes(kind);
  /** @type {Record<string, Child>} */
  const inside = {
    binding: hasSamples(visit) && link(viewAddress(own, 'profile'), 'See the threads'),
    start_up: hasSamples(visit) && link(viewAddress(own, 'profile', { part: START_UP }), 'See the functions'),
  };
  return scenario && [
    inside[kind] ?? (isDelay
      ? link(viewAddress(own, 'why', { step: first }), 'See how it spread')
      : link(viewAddress(own, 'waits', { steps: first === null ? null : `${first}..${last}` }), 'See who waited')),
    actionButton('Predict without it', () => submit(own, { flags: scenario })),
    h('div', { class: 'faint' }, command(scenario.map(quoted).join(' '))),
  ];
}

/** A diagnosis goes by what the run would gain, and the list of stalls by what stands out. @param {RunVisit} visit @param {string | null} steps */
function unpricedStalls(visit, steps) {
  return Boolean(visit.trace.steps) && later(visit, 'Looking for stalls', async () => {
    const { stalls: [worst], found } = await ask(visit, 'stalls', { steps, offset: 0, limit: STALLS_A_PAGE });
    return worst && h('p', { class: 'answer' }, unbroken(`It still has ${counted(found, 'stall')} that no finding covers, of up to ${time(worst.excess_ns)} in step ${worst.step}.`));
  });
}

/** A prediction's may have to read the whole trace again, so it waits to be asked for. @param {RunVisit} visit */
export function diagnosisCard(visit) {
  const { query, run } = visit;
  const [zoomed, judged] = [query.get('steps'), query.get('judge') ?? (flags(run.scenario) ? null : WHOLE)];
  const judge = (/** @type {string} */ steps, /** @type {string} */ text) => judged !== steps && link(hereWith({ judge: steps }), text);
  const choices = [zoomed && judge(zoomed, `Diagnose only steps ${zoomed}`), judge(WHOLE, judged ? 'Diagnose the whole run' : 'Diagnose this prediction'), judged && judge(START_UP, 'Diagnose start-up')];
  if (!judged) return h('div', { class: 'row' }, choices);
  if (judged === START_UP) {
    return card('Diagnosis of start-up', choices, later(visit, 'Following the path to the first step', async () =>
      diagnosisParts(await ask(visit, 'diagnose', { start_up: true }), (finding) => actions(visit, finding))));
  }
  const steps = judged === WHOLE ? null : judged;
  return card(steps ? `Diagnosis of steps ${steps}` : 'Diagnosis', choices,
    later(visit, 'Pricing each finding by a replay', async () => {
      const diagnosis = await ask(visit, 'diagnose', { steps });
      const [answer, ...rest] = diagnosisParts(diagnosis, (finding) => actions(visit, finding));
      return [answer, !diagnosis.findings.some(({ kind }) => FAULTS.includes(kind)) && unpricedStalls(visit, steps), rest];
    }));
}

// The diagnosis that a run's overview leads with. Each finding leads on to its cause and its what-if.

import { hereWith, viewAddress } from '../address.js';
import { ask } from '../api.js';
import { diagnosisParts } from '../cards/diagnosis.js';
import { card, command, h, link } from '../dom.js';
import { later } from '../loading.js';
import { flags, quoted } from '../words.js';
import { actionButton, submit } from './actions.js';

/** The value of the setting `judge` for the whole run. */
const WHOLE = 'all';

/** @param {RunVisit} visit @param {Finding} finding */
function actions(visit, { kind, group, first_step: first, last_step: last, scenario }) {
  const own = { ...visit, group: group || null };
  const isDelay = first !== null && ['stall', 'recurring', 'slowdown'].includes(kind);
  return scenario && [
    isDelay
      ? link(viewAddress(own, 'why', { step: first }), 'See how it spread')
      : link(viewAddress(own, 'waits', { steps: first === null ? null : `${first}..${last}` }), 'See who waited'),
    actionButton('Predict without it', () => submit(own, { flags: scenario })),
    h('div', { class: 'faint' }, command(scenario.map(quoted).join(' '))),
  ];
}

/** A prediction's may have to read the whole trace again, so it waits to be asked for. @param {RunVisit} visit */
export function diagnosisCard(visit) {
  const { query, run } = visit;
  const [zoomed, judged] = [query.get('steps'), query.get('judge') ?? (flags(run.scenario) ? null : WHOLE)];
  const judge = (/** @type {string} */ steps, /** @type {string} */ text) => judged !== steps && link(hereWith({ judge: steps }), text);
  const choices = [zoomed && judge(zoomed, `Diagnose only steps ${zoomed}`), judge(WHOLE, judged ? 'Diagnose the whole run' : 'Diagnose this prediction')];
  if (!judged) return h('div', { class: 'row' }, choices);
  const steps = judged === WHOLE ? null : judged;
  return card(steps ? `Diagnosis of steps ${steps}` : 'Diagnosis', choices,
    later(visit, 'Pricing each finding by a replay', async () => diagnosisParts(await ask(visit, 'diagnose', { steps }), (finding) => actions(visit, finding))));
}

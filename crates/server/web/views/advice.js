// The advice on a recording's overview. It makes runs, so it waits to be asked for.

import { hereWith, runAddress } from '../address.js';
import { post } from '../api.js';
import { adviceParts } from '../cards/advice.js';
import { card, command, fill, h, link, meter } from '../dom.js';
import { later } from '../loading.js';
import { quoted } from '../words.js';

const WAIT_MS = 700;

/** @param {TriedChange} change */
const actions = ({ run, scenario }) =>
  [link(runAddress(run, ''), 'See the prediction'), scenario && h('div', { class: 'faint' }, command(scenario.map(quoted).join(' ')))];

/** @param {RunVisit} visit */
export function adviceCard(visit) {
  if (visit.run.run !== visit.trace.run) return null;
  if (!visit.query.get('advise')) return h('div', { class: 'row' }, link(hereWith({ advise: 'all' }), 'Find the changes that pay'));
  const bar = h('div', {});
  return card('Advice', null, later(visit, 'Replaying each change', async () => {
    try {
      for (;;) {
        /** @type {Advice} */
        const advice = await post(visit, `advise?wait_ms=${WAIT_MS}`, { trace: visit.run.trace });
        if (!advice.progress) return adviceParts(advice, visit.groups, actions);
        fill(bar, meter(advice.progress.done, advice.progress.total));
      }
    } finally {
      bar.remove();
    }
  }), bar);
}

// The changes to a job that pay, best first.

import { faint, h, meter, notes, withCode } from '../dom.js';
import { share, signedPercent, time, unbroken } from '../words.js';

const MOST_FRAMES = 4;

/** @param {CallSite} site */
const frame = ({ function: name, file, line }) => (file && line ? `${name} (${file.split('/').at(-1)}:${line})` : name);

/** @param {TriedChange} own @param {number} totalNs @param {string} whose @param {Child} actions */
function item({ kind, change, assumes, call_paths: paths, gain_ns: gainNs, mean_step: step, range, may_not_pay: mayNotPay }, totalNs, whose, actions) {
  const near = ['overlap', 'drop', 'merge'].includes(kind) ? '' : 'at or before ';
  const facts = [
    step.change_percent !== null && `Mean step${whose} ${signedPercent(step.change_percent)}.`,
    range && `The trace allows a gain of ${range.gain_ns.map(time).join(' to ')}${mayNotPay ? ', so it may not pay at all' : ''}.`,
  ];
  return h('li', {}, h('div', { class: 'price' }, h('strong', {}, time(gainNs)), ' ', faint(share(gainNs, totalNs)), meter(gainNs, totalNs)),
    h('div', {}, h('p', {}, withCode(unbroken(change))),
      notes([...paths.map((path) => `Source: ${near}${path.slice(0, MOST_FRAMES).map(frame).join(', from ')}`), `Assumes: ${assumes}`, unbroken(facts.filter(Boolean).join(' '))]),
      h('div', { class: 'row' }, actions)));
}

/** @param {Advice} advice @param {GroupSteps[]} groups A change's mean step is that of the first. @param {(change: TriedChange) => Child} actions */
export function adviceParts({ answer, total_ns: totalNs, advice, notes: sentences }, groups, actions) {
  const whose = groups.length > 1 ? ` of ${groups[0].members} alone:` : '';
  return [
    h('p', { class: 'answer' }, withCode(unbroken(answer))),
    advice.length > 0 && h('ol', { class: 'findings', 'aria-label': 'Changes' }, advice.map((own) => item(own, totalNs, whose, actions(own)))),
    notes(sentences),
  ];
}

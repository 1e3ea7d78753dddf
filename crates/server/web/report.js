// Draws a report from the answers that its file holds, with the pages' own cards and charts.

import { adviceParts } from './cards/advice.js';
import { diagnosisParts } from './cards/diagnosis.js';
import { diffCards, diffCharts } from './cards/diff.js';
import { resultCard } from './cards/result.js';
import { figuresCard, jobSize, partialNotice } from './cards/run.js';
import { answerCards, chainTable, chainTitle } from './cards/why.js';
import { heatChart } from './charts/heat.js';
import { stepChart } from './charts/steps.js';
import { timelineChart } from './charts/timelines.js';
import { card, command, faint, fill, h, notes, withCode } from './dom.js';
import { counted, runCommand } from './words.js';

/** As many as have a timeline in the file. */
const TIMELINE_HOPS = 20;

/** A report is one view, which is never left. @type {Visit} */
const visit = { query: new URLSearchParams(), signal: new AbortController().signal };

/** @param {Why} why @param {Timelines} timelines */
function chainCards(why, timelines) {
  const entries = why.chain.toReversed().slice(0, TIMELINE_HOPS + 1);
  const part = why.chain_length > entries.length && faint(`The first ${TIMELINE_HOPS} of ${counted(why.chain_length - 1, 'hop')}`);
  return [card(chainTitle(why), part, timelineChart(visit, timelines, why.origin, entries)), card('The waits on the chain', null, chainTable(entries, 0))];
}

/** @param {Wave} wave */
function waveCards({ why = null, map, nodes, timelines }) {
  const picture = card(`Waiting by ${map.by_rank ? 'rank' : 'node'}${nodes ? `, on nodes ${nodes}` : ''}`, null, heatChart(visit, map, why, () => true));
  return why
    ? [h('h2', {}, 'The worst stall'), h('div', { class: 'beside' },
      h('div', { class: 'stack' }, answerCards(why, null)), h('div', { class: 'stack' }, picture, timelines && chainCards(why, timelines)))]
    : picture;
}

/** @param {RunReport} report */
function ofRun({ run, flags, size, warnings, diagnosis, advice, steps, recorded = null, wave }) {
  const groups = steps?.groups.filter((group) => group.against) ?? [];
  const timelines = run.variants?.length ?? 1;
  const toRun = (/** @type {{ scenario: string[] | null }} */ { scenario }) => scenario && h('div', { class: 'faint' }, command(runCommand(run.trace, scenario)));
  return [
    h('div', { class: 'row' }, h('h1', {}, run.trace, ' ', faint(run.run)), flags ? command(flags) : faint('as recorded'), h('span', { class: 'end faint' }, jobSize(size))),
    partialNotice(run.partial),
    flags && resultCard(run, groups, null),
    timelines > 1 && notes([`What follows is about the first of this run’s ${counted(timelines, 'timeline')}.`]),
    card('Diagnosis', null, diagnosisParts(diagnosis, toRun)),
    advice && card('Advice', null, adviceParts(advice, steps?.groups ?? [], toRun)),
    !flags && figuresCard(run),
    steps && card('Step time', null, stepChart(visit, steps, recorded)),
    wave && waveCards(wave),
    warnings.length > 0 && card('What bears on these answers', null, h('ul', {}, warnings.map((text) => h('li', {}, withCode(text))))),
  ];
}

/** @param {DiffReport} report */
const ofDiff = ({ title, diff, charts }) => [h('h1', {}, title), diffCards(diff), diffCharts(visit, diff, charts)];

/** @type {RunReport | DiffReport} */
const report = JSON.parse(document.getElementById('data')?.textContent ?? '');
fill(/** @type {HTMLElement} */ (document.querySelector('main')), [
  'diff' in report ? ofDiff(report) : ofRun(report), notes([`Written by Ripplecast ${report.version}.`]),
]);

// What names a run, and its figures in brief.

import { command, faint, h, notes, terms, withCode } from '../dom.js';
import { count, counted, flags, throughput, time } from '../words.js';

/** @param {Scenario} scenario */
export const scenarioText = (scenario) => (flags(scenario) ? command(flags(scenario)) : faint('as recorded'));

/** Whether seeds matter to it. @param {Scenario} scenario */
export const isNoisy = ({ jitter, sweep }) => Boolean(jitter || sweep?.setting.startsWith('jitter.'));

/** @param {{ ranks: number, nodes?: number, steps?: number }} job */
export const jobSize = ({ ranks, nodes, steps = 0 }) => `${counted(ranks, 'rank')}${nodes ? ` on ${counted(nodes, 'node')}` : ''}, ${counted(steps, 'step')}`;

/** @param {string | null | undefined} partial */
export const partialNotice = (partial) => partial && h('p', { class: 'notice' }, h('strong', {}, 'Partial trace: '), withCode(partial));

/** @param {Run} run */
export const figuresCard = (run) => h('section', { class: 'card' }, terms('figures', [
  ['Median step', time(run.step_times?.median_ns)], ['Mean step', time(run.step_times?.mean_ns)],
  ['99th percentile', time(run.step_times?.p99_ns)], ['Whole run', time(run.total_ns)], ['Events', count(run.events)],
  ['Simulated years a day', throughput(run.simulated_years_per_day)],
]), notes(run.notes));

/** Questions are answered from the first of a run's timelines. @param {Run} run @param {string} lead */
export function shownVariant({ scenario, variants = [] }, lead) {
  if (variants.length < 2) return null;
  const { seed, value } = variants[0];
  const parts = [scenario.sweep && `${scenario.sweep.setting}=${value}`, isNoisy(scenario) && `seed ${JSON.stringify(seed)}`].filter(Boolean);
  return h('p', { class: 'faint', role: 'note' }, lead, h('strong', {}, parts.join(' with ')),
    `, the first of this run’s ${counted(variants.length, 'timeline')}. To ask about another, run it by itself.`);
}

// Numbers and scenarios as people read them, spelt as the command line spells them.

/** Four significant digits in the unit that fits. @param {number | undefined} ns */
export function time(ns) {
  if (ns === undefined) return '';
  const size = Math.abs(ns);
  if (size < 1e3) return `${Math.round(ns)} ns`;
  const [scale, unit] = size < 999_950 ? [1e3, 'us'] : size < 999_950_000 ? [1e6, 'ms'] : [1e9, 's'];
  const value = ns / scale;
  return `${Math.abs(value) < 999.95 ? value.toPrecision(4) : count(Math.round(value))} ${unit}`;
}

/** An axis label, with just the digits that tell it from the next. @param {number} ns @param {number} spacingNs @param {number} largestNs */
export function tick(ns, spacingNs, largestNs) {
  const [scale, unit] = largestNs < 1e3 ? [1, 'ns'] : largestNs < 1e6 ? [1e3, 'us'] : largestNs < 1e9 ? [1e6, 'ms'] : [1e9, 's'];
  return `${(ns / scale).toFixed(Math.max(0, Math.ceil(-Math.log10(spacingNs / scale) - 1e-9)))} ${unit}`;
}

const COUNTS = new Intl.NumberFormat('en');

/** @param {number | undefined} number */
export const count = (number) => (number === undefined ? '' : COUNTS.format(number));

/** @param {number} number @param {string} noun */
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

/** @param {number} part @param {number} whole */
export const share = (part, whole = 1) => (whole > 0 ? `${((100 * part) / whole).toFixed(1)}%` : '-');

/** @param {number} ns */
export const signedTime = (ns) => `${ns > 0 ? '+' : ''}${time(ns)}`;

/** With more decimals where a change would otherwise read as none. @param {number | null} percent */
export function signedPercent(percent) {
  if (!percent) return percent === 0 ? '0%' : '-';
  const decimals = 2 + [1e-2, 1e-3, 1e-4, 1e-5].filter((bound) => Math.abs(percent) < bound).length;
  return `${percent > 0 ? '+' : ''}${percent.toFixed(decimals)}%`;
}

/** @param {number} size */
export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${(size / 1024 ** power).toFixed(power && 1)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

/** To the minute, in the reader's time zone. @param {string} timestamp */
export const moment = (timestamp) => new Date(timestamp).toLocaleString('sv', { dateStyle: 'short', timeStyle: 'short' });

/** "Step 8" or "Steps 8..12". @param {string} noun @param {number} first @param {number} last */
export const span = (noun, first, last) => (first === last ? `${noun} ${first}` : `${noun}s ${first}..${last}`);

/** Keeps each time of a server's sentence on one line with its unit. @param {string} sentence */
export const unbroken = (sentence) => sentence.replace(/(\d) (?=[num]?s\b)/g, '$1\u00a0');

/** Empty for a node that is known only by its number. @param {{ node: number, host: string }} named */
export const hostName = ({ node, host }) => (host === `${node}` ? '' : host);

/** @param {string} name An identifier such as `late_sender`. */
export const spaced = (name) => name.replaceAll('_', ' ');

/** @param {string} clause */
export const capitalized = (clause) => `${clause.charAt(0).toUpperCase()}${clause.slice(1)}`;

/** The first few of `all` names. @param {string[]} names @param {number} all */
export const listed = (names, all = names.length) => `${names.slice(0, 4).join(', ')}${all > 4 ? ` and ${count(all - 4)} more` : ''}`;

/** Quoted so that a shell takes it as text. @param {string} text */
export const quoted = (text) => (/^[\w%+=:,./@-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

/** Every clause with its kind, whichever kinds the server has. @param {Scenario} scenario @returns {[string, Clause][]} */
export const clausesOf = (scenario) =>
  Object.entries(scenario).flatMap(([kind, list]) => (Array.isArray(list) ? list.map((clause) => /** @type {[string, Clause]} */ ([kind, clause])) : []));

/** The kinds of its clauses and of its sweep, with `switch` for a change of one. @param {Scenario} scenario */
export const kindsOf = (scenario) =>
  [...clausesOf(scenario).map(([kind, clause]) => ('switch' in clause ? 'switch' : kind)), ...(scenario.sweep?.setting.split('.') ?? [])];

/** In double quotes if a flag would not read it back as it is. @param {string} value @param {RegExp} divider */
const plain = (value, divider) => (divider.test(value) || /^["\s]|\s$|\p{Cc}/u.test(value) ? JSON.stringify(value) : value);

/** The settings that hold a file's text, and what a command line calls that file. @type {Record<string, string>} */
export const FILES = { detours: 'DETOURS', hosts: 'MAP', topology: 'TOPOLOGY' };

/** The flags that would make a scenario. Empty for the recording. @param {Scenario} scenario */
export function flags(scenario) {
  const { costs, noise_clock: clock, seed, seeds, sweep } = scenario;
  const setting = (/** @type {[string, string]} */ [key, value]) => (key in FILES ? `file=${FILES[key]}` : `${key}=${plain(value, /,\s*\p{Alphabetic}*\s*=/u)}`);
  const pairs = [
    ...clausesOf(scenario).map(([kind, clause]) => [kind, Object.entries(clause).map(setting).join(',')]),
    ['costs', costs === 'model' ? costs : undefined],
    ['noise-clock', clock === 'exact' ? clock : undefined],
    ['seed', JSON.stringify(seed)],
    ['seeds', seeds?.toString()],
    ['sweep', sweep && `${sweep.setting}=${sweep.values.map((value) => plain(value, /,/)).join(',')}`],
  ];
  return pairs.flatMap(([flag = '', text]) => (text === undefined ? [] : `--${flag.replaceAll('_', '-')} ${quoted(text)}`)).join(' ');
}

/** @param {string} trace @param {string[]} words The arguments of a scenario. */
export const runCommand = (trace, words) => ['ripplecast', 'run', trace, ...words].map(quoted).join(' ');

/** Simulated years a day, with three significant digits. @param {number | null} years */
export const throughput = (years) => years !== null && years.toLocaleString('en-US', { maximumSignificantDigits: 3 });

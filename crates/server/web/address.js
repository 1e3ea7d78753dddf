// The address after `#` holds all of a view's state, so any view can be linked to and reloaded.

/** @param {Settings} settings Those that are null, undefined or empty are left out. */
export function search(settings) {
  const given = Object.entries(settings).filter(([, value]) => value != null && value !== '');
  const text = new URLSearchParams(given.map(([name, value]) => [name, `${value}`])).toString();
  return text && `?${text}`;
}

export function here() {
  const [path = '', query = ''] = location.hash.slice(1).split(/\?(.*)/);
  return { path: path || '/', query: new URLSearchParams(query) };
}

/** This view with some settings changed. @param {Settings} changes */
export function hereWith(changes) {
  const { path, query } = here();
  return `#${path}${search({ ...Object.fromEntries(query), ...changes })}`;
}

/** @param {string} run @param {string} view @param {Settings} settings */
export const runAddress = (run, view = '', settings = {}) => `#/runs/${run}${view && `/${view}`}${search(settings)}`;

/** Another view of the same run and step group. @param {RunVisit} visit @param {string} view @param {Settings} settings */
export const viewAddress = ({ run, group }, view = '', settings = {}) => runAddress(run.permanent_id, view, { group, ...settings });

/** @param {string} name */
export const traceAddress = (name) => `#/traces/${encodeURIComponent(name)}`;

/** Shows a view, anew if it is the one that is shown. @param {string} address */
export function go(address) {
  const before = location.href;
  location.hash = address;
  if (location.href === before) showAgain();
}

/** The address of the view that is shown. The browser's changes a moment before it tells of that. */
let shown = location.hash;
addEventListener('hashchange', () => (shown = location.hash));

/** Changes the address without showing the view again, unless the reader has just left it. @param {string} address */
export function rewrite(address) {
  if (location.hash !== shown) return;
  history.replaceState(null, '', address);
  shown = location.hash;
}

export function showAgain() {
  dispatchEvent(new Event('hashchange'));
}

/** Reads steps as the server does, with open ends such as `20..`. @param {string} text @param {Trace} trace @returns {[number, number] | null} */
export function stepRange(text, { first_step: first, last_step: last }) {
  const ends = range(text.trim().replace(/^\.\./, '0..').replace(/\.\.$/, `..${last}`));
  const [from, to] = ends ? [Math.max(ends[0], first ?? 0), Math.min(ends[1], last ?? 0)] : [1, 0];
  return from <= to ? [from, to] : null;
}

/** Reads `8..12`, or one number. @param {string | null} text @returns {[number, number] | null} */
export function range(text) {
  const match = /^(\d+)(?:\.\.(\d+))?$/.exec(text ?? '');
  return match && [Number(match[1]), Number(match[2] ?? match[1])];
}

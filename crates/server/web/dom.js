// Builds elements. Strings become text nodes and never markup, so a trace's names stay text.

/** A table with more columns wraps each row where there is little room. */
const NARROW_COLUMNS = 4;
/** A longer command is folded. */
const COMMAND_LETTERS = 160;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Settings} attributes Those that are false, null or undefined are left out.
 * @param {Child[]} children
 */
export function h(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) element.setAttribute(name, value === true ? '' : `${value}`);
  }
  fill(element, children);
  return element;
}

/** @param {Child} child @returns {(Node | string)[]} */
const flatten = (child) => (Array.isArray(child) ? child.flatMap(flatten) : child ? [child] : []);

/** @param {Element} element @param {Child} content */
export function fill(element, content) {
  element.replaceChildren(...flatten(content));
}

/** @param {string} href @param {Child[]} children */
export const link = (href, ...children) => h('a', { href }, children);

/** @param {Child[]} children */
export const faint = (...children) => h('span', { class: 'faint' }, children);

/** A command or its flags, of any length. @param {string} text */
export function command(text) {
  if (text.length <= COMMAND_LETTERS) return h('code', {}, text);
  return h('details', { class: 'folded' }, h('summary', {}, h('code', {}, `${text.slice(0, COMMAND_LETTERS / 2)}…`)), h('pre', {}, h('code', {}, text)));
}

/** @param {string} label @param {() => void} act */
export function button(label, act) {
  const element = h('button', { type: 'button' }, label);
  element.addEventListener('click', act);
  return element;
}

/** @param {Settings} attributes @param {() => void} submit @param {Child[]} children */
export function form(attributes, submit, ...children) {
  const element = h('form', attributes, children);
  element.addEventListener('submit', (event) => {
    event.preventDefault();
    submit();
  });
  return element;
}

/** @param {string} title @param {Child} actions @param {Child[]} children */
export function card(title, actions, ...children) {
  const head = h('div', { class: 'row' }, h('h2', {}, title), h('div', { class: 'row end' }, actions));
  return h('section', { class: 'card', 'aria-label': title }, head, children);
}

/** @param {'figures' | 'facts'} look @param {[string, Child][]} pairs Those with no value are left out. */
export function terms(look, pairs) {
  const shown = pairs.filter(([, value]) => value);
  return h('dl', { class: look }, shown.map(([name, value]) => h('div', {}, h('dt', {}, name), h('dd', {}, value))));
}

/** @param {string[]} headings One that starts with `>` heads numbers. @param {Child[][]} rows */
export function table(headings, rows, isWide = headings.length > NARROW_COLUMNS) {
  const looks = headings.map((heading) => ({ class: heading.startsWith('>') && 'number' }));
  const head = headings.map((heading, at) => h('th', { scope: 'col', ...looks[at] }, heading.replace(/^>/, '')));
  const body = rows.map((cells) => h('tr', {}, cells.map((cell, at) => h('td', { ...looks[at], 'data-heading': head[at].textContent || null }, cell))));
  return h('div', { class: 'scroll' }, h('table', { class: isWide && 'wide' }, h('thead', {}, h('tr', {}, head)), h('tbody', {}, body)));
}

/** A bar beside a number in a table. @param {number} part @param {number} whole */
export function meter(part, whole) {
  const bar = h('span');
  bar.style.width = `${whole > 0 ? Math.max(0, Math.min(100, (100 * part) / whole)) : 0}%`;
  return h('span', { class: 'meter', 'aria-hidden': 'true' }, bar);
}

/** Sets commands, flags and their settings as code. Any other backtick may be part of a name. @param {string} text */
export const withCode = (text) =>
  text.split(/(?<![^\s(])`((?:ripplecast|--[a-z]|[a-z-]+(?=[ =`]))[^`]*)`/).map((part, at) => (at % 2 ? h('code', {}, part) : part));

/** @param {string[] | undefined} sentences */
export const notes = (sentences) => sentences?.map((text) => h('p', { class: 'faint' }, withCode(text)));

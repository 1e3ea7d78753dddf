// Parts of a view that wait for the server. Each fills in, or fails, without holding up the others.

import { showAgain } from './address.js';
import { Failure, pause } from './api.js';
import { button, fill, h } from './dom.js';

const REFRESH_MS = 1500;

/** The id of the control that had the keyboard before the view was shown again. */
let focusedId = '';

export function rememberFocus() {
  focusedId = document.activeElement?.id ?? '';
}

/** @param {HTMLElement} element @param {Child} content */
export function replace(element, content) {
  if (element.contains(document.activeElement)) rememberFocus();
  fill(element, content);
  const control = document.getElementById(focusedId);
  if (control && element.contains(control)) {
    control.focus({ preventScroll: true });
    focusedId = '';
  }
}

/** Sets `backticks` as code. @param {string} clause */
function sentence(clause) {
  const text = `${clause.charAt(0).toUpperCase()}${clause.slice(1)}${clause.endsWith('.') ? '' : '.'}`;
  return text.split('`').map((part, at) => (at % 2 ? h('code', {}, part) : part));
}

/** @param {ApiFailure} failure @param {() => void} retry */
export function failureNotice({ kind, cause, cure }, retry = showAgain) {
  const passing = ['unavailable', 'full'].includes(kind);
  return h('div', { class: 'notice', role: 'alert' },
    h('p', {}, h('strong', {}, sentence(cause)), ' ', cure && sentence(cure)),
    passing && h('p', {}, button('Try again', retry)));
}

/** @param {unknown} error @param {() => void} [retry] */
export function errorNotice(error, retry) {
  if (error instanceof Failure) return failureNotice(error.failure, retry);
  reportError(error);
  return failureNotice({ kind: 'internal', cause: `this page hit a bug: ${error}`, cure: 'please report it' });
}

/** @param {Visit} visit @param {string} doing @param {() => Promise<Child>} load */
export function later({ signal }, doing, load, look = '') {
  const element = h('div', { class: look, 'aria-busy': 'true' }, h('p', { class: 'busy' }, `${doing}…`));
  load().catch(errorNotice).then((content) => {
    if (signal.aborted) return;
    replace(element, content);
    element.removeAttribute('aria-busy');
  });
  return element;
}

/**
 * Keeps something up to date while it is in sight. The first load's failure is the caller's.
 * @template Data
 * @param {Visit} visit @param {() => Promise<Data>} load @param {(data: Data) => Child} show
 */
export async function live({ signal }, load, show) {
  const first = await load();
  const [body, trouble] = [h('div', { class: 'stack' }, show(first)), h('div', { hidden: true })];
  let shown = JSON.stringify(first);
  const refresh = async () => {
    const data = await load();
    // Replacing a control between press and release would lose the click.
    if (body.matches(':active')) return;
    if (JSON.stringify(data) !== shown) replace(body, show(data));
    shown = JSON.stringify(data);
    trouble.hidden = true;
  };
  (async () => {
    for (await pause(REFRESH_MS); !signal.aborted; await pause(REFRESH_MS)) {
      if (document.hidden) continue;
      await refresh().catch((error) => {
        if (trouble.hidden) fill(trouble, [errorNotice(error), h('p', { class: 'faint' }, 'What follows may be out of date.')]);
        trouble.hidden = false;
      });
    }
  })();
  return [trouble, body];
}

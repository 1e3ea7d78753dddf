// Parts of a view that wait for the server. Each fills in, or fails, without holding up the others.

import { showAgain } from './address.js';
import { Failure, get, needsSignIn, pause } from './api.js';
import { button, fill, h, link, withCode } from './dom.js';
import { keepingPlace } from './place.js';
import { capitalized } from './words.js';

const REFRESH_MS = 1500;
/** A cluster that has lost its majority takes 4.5 s to describe itself. */
const LATE_MS = 6000;
/** The event by which a part of a view asks for the sign-in form. */
export const SIGNED_OUT = 'signed-out';

/** The id of the control that had the keyboard before the view was shown again, or of its `data-heir`. */
let focusedId = '';

export function rememberFocus() {
  focusedId = document.activeElement?.getAttribute('data-heir') ?? document.activeElement?.id ?? '';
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

/** @param {Failure} error */
const askToSignIn = (error) => dispatchEvent(new CustomEvent(SIGNED_OUT, { detail: error }));

/** A view that has loaded gives up the height that kept the reader's place, if that place is now empty. */
export function keepInSight() {
  const main = document.querySelector('main');
  const bottom = main?.lastElementChild?.getBoundingClientRect().bottom ?? 0;
  if (main && bottom < innerHeight / 4 && !document.querySelector('[aria-busy]')) main.style.minHeight = '';
}

/** @param {string} clause */
const sentence = (clause) => withCode(`${capitalized(clause)}${clause.endsWith('.') ? '' : '.'}`);

/** @param {ApiFailure} failure @param {() => void} retry */
export function failureNotice({ kind, cause, cure }, retry = showAgain) {
  const passing = ['unavailable', 'full'].includes(kind);
  return h('div', { class: 'notice', role: 'alert' },
    h('p', {}, h('strong', {}, sentence(cause)), ' ', cure && sentence(cure)),
    passing && h('p', {}, button('Try again', retry)),
    kind === 'unauthenticated' && h('p', {}, button('Sign in', () => askToSignIn(new Failure({ kind, cause, cure })))));
}

/** Servers that have lost their majority hold every call but the one that asks what they last knew. @param {Visit} visit */
export function lateNotice(visit) {
  const notice = h('div', { class: 'notice', role: 'status' },
    h('strong', {}, 'The server does not answer.'), ' It may be down, paused or very busy. This page goes on waiting.');
  const explain = (/** @type {string[]} */ causes) =>
    notice.append(h('ul', {}, causes.map((cause) => h('li', {}, sentence(cause)))), link('#/cluster', 'See the servers'));
  get(visit, 'cluster', { stale: true }).then(
    (/** @type {Cluster} */ { healthy, problems }) => healthy || explain(problems),
    (error) => /majority/.test(error.message) && explain([error.message]));
  return notice;
}

/** A paused server looks just like a busy one, so a call is not given up. @template Reply @param {Promise<Reply>} reply @param {() => void} warn */
export function whenLate(reply, warn) {
  const timer = setTimeout(warn, LATE_MS);
  return reply.finally(() => clearTimeout(timer));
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
  load().catch((error) => {
    if (needsSignIn(error) && !signal.aborted) askToSignIn(error);
    return errorNotice(error);
  }).then((content) => {
    if (signal.aborted) return;
    replace(element, content);
    element.removeAttribute('aria-busy');
    keepInSight();
  });
  return element;
}

/**
 * Calls the server again and again while the page is in sight. Gives a notice that shows while that fails or is late.
 * @param {Visit} visit @param {() => Promise<void>} refresh @param {() => void} [outdate] Called when the notice appears.
 */
export function watch(visit, refresh, outdate) {
  const { signal } = visit;
  const trouble = h('div', { hidden: true });
  let said = '';
  /** @param {string} cause @param {() => Child} notice */
  const warn = (cause, notice) => {
    if (trouble.hidden) outdate?.();
    if (trouble.hidden || cause !== said) fill(trouble, [notice(), h('p', { class: 'faint' }, 'What follows may be out of date.')]);
    [trouble.hidden, said] = [false, cause];
  };
  (async () => {
    for (await pause(REFRESH_MS); !signal.aborted; await pause(REFRESH_MS)) {
      if (document.hidden) continue;
      await whenLate(refresh(), () => trouble.hidden && warn('', () => lateNotice(visit))).then(() => (trouble.hidden = true), (error) => {
        if (signal.aborted) return;
        if (needsSignIn(error)) askToSignIn(error);
        else warn(`${error}`, () => errorNotice(error));
      });
    }
  })();
  return trouble;
}

/**
 * Keeps something up to date while it is in sight. The first load's failure is the caller's.
 * @template Data
 * @param {Visit} visit @param {() => Promise<Data>} load @param {(data: Data, isStale: boolean) => Child} show
 */
export async function live(visit, load, show) {
  let data = await load();
  let shown = JSON.stringify([data, false]);
  const body = h('div', { class: 'stack' }, show(data, false));
  const update = (/** @type {boolean} */ isStale) => {
    // Replacing a control between press and release would lose the click.
    if (!isStale && body.matches(':active')) return;
    const now = JSON.stringify([data, isStale]);
    if (now !== shown) keepingPlace(body, () => replace(body, show(data, isStale)));
    shown = now;
  };
  const refresh = async () => {
    data = await load();
    update(false);
  };
  return [watch(visit, refresh, () => update(true)), body];
}

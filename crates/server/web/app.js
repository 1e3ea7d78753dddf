// Shows the view that the address names, and abandons the calls of the one before.

import { here } from './address.js';
import { hasToken, needsSignIn, signOut, takeKey } from './api.js';
import { button, fill, h, link } from './dom.js';
import { errorNotice, keepInSight, lateNotice, rememberFocus, replace, SIGNED_OUT, whenLate } from './loading.js';
import { clusterView } from './views/cluster.js';
import { diffView } from './views/diff.js';
import { layoutView } from './views/layout.js';
import { nodesView } from './views/nodes.js';
import { runView } from './views/run.js';
import { runsView } from './views/runs.js';
import { signInView } from './views/sign-in.js';
import { traceView, tracesView } from './views/traces.js';
import { watchView } from './views/watch.js';

/** @type {[RegExp, (visit: Visit, ...parts: string[]) => Promise<Child>][]} */
const VIEWS = [
  [/^\/$/, tracesView],
  [/^\/traces\/([^/]+)$/, traceView],
  [/^\/traces\/([^/]+)\/watch$/, watchView],
  [/^\/runs$/, runsView],
  [/^\/runs\/([^/]+)(?:\/(why|waits|profile|what-if))?$/, runView],
  [/^\/diff$/, diffView],
  [/^\/layout$/, layoutView],
  [/^\/nodes$/, nodesView],
  [/^\/cluster$/, clusterView],
];

const main = /** @type {HTMLElement} */ (document.querySelector('main'));
const leave = Object.assign(button('Sign out', () => {
  signOut();
  show();
}), { className: 'end' });
document.querySelector('header')?.append(leave);
let leaving = new AbortController();
let shownPlace = '';

/** Each page of a list is a place of its own. */
const place = () => `${here().path} ${here().query.get('before')}`;

/** @param {string} path @param {Visit} visit */
async function view(path, visit) {
  for (const [pattern, show] of VIEWS) {
    const match = pattern.exec(path);
    if (match) return show(visit, ...match.slice(1));
  }
  return [h('h1', {}, 'There is no such page'), h('p', {}, link('#/', 'Go to the traces'))];
}

/** @param {unknown} error */
function failedView(error) {
  if (needsSignIn(error)) return signInView(error.failure);
  return [h('h1', {}, 'This cannot be shown'), errorNotice(error), h('p', {}, link('#/', 'Go to the traces'))];
}

/** @param {Event} [event] One that carries a failure shows that, in place of the view. */
async function show(event) {
  takeKey();
  leave.hidden = !hasToken();
  leaving.abort();
  leaving = new AbortController();
  const [{ path, query }, { signal }] = [here(), leaving];
  const section = `#${/^\/(runs|diff|layout|nodes|cluster)/.exec(path)?.[0] ?? '/'}`;
  for (const tab of document.querySelectorAll('header nav a')) {
    tab.ariaCurrent = tab.getAttribute('href') === section ? 'page' : null;
  }
  // A zoom keeps the reader's place, even while its parts are still loading.
  const moved = place() !== shownPlace;
  main.style.minHeight = moved ? '' : `${scrollY + innerHeight - main.offsetTop}px`;
  main.ariaBusy = 'true';
  rememberFocus();
  if (moved) fill(main, h('p', { class: 'busy' }, 'Loading…'));
  const wanted = event instanceof CustomEvent ? Promise.reject(event.detail) : view(path, { query, signal });
  const content = await whenLate(wanted, () => signal.aborted || main.prepend(lateNotice({ query, signal }))).catch(failedView);
  if (signal.aborted) return;
  if (moved && shownPlace) main.focus();
  replace(main, content);
  document.getElementById('token')?.focus();
  if (moved) scrollTo(0, 0);
  main.ariaBusy = null;
  keepInSight();
  shownPlace = place();
  document.title = `${main.querySelector('h1')?.textContent} · Ripplecast`;
}

addEventListener('hashchange', show);
addEventListener(SIGNED_OUT, show);
// Another tab has opened a new `ripplecast ui`, which may show another home.
addEventListener('storage', show);
show();

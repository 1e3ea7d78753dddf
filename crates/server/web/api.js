// Calls the server that served the page, with the browser's key or the user's token.

import { here, hereWith, rewrite, search } from './address.js';

const ANSWERS_KEPT = 40;
const BUSY_TRIES = 4;
const BUSY_PAUSE_MS = 700;

/** A published run's answers never change. @type {Map<string, unknown>} */
const answers = new Map();

export class Failure extends Error {
  /** @param {ApiFailure} failure */
  constructor(failure) {
    super(failure.cause);
    this.failure = failure;
  }
}

/** Moves the key of `ripplecast ui` out of the address. It ends with that command, so all tabs may have it. */
export function takeKey() {
  const key = here().query.get('key');
  if (key === null) return;
  localStorage.setItem('key', key);
  sessionStorage.removeItem('token');
  rewrite(hereWith({ key: null }));
}

/** A token does not expire, so it is kept only while the tab is open. @param {string} token */
export function signIn(token) {
  sessionStorage.setItem('token', token);
}

export function signOut() {
  sessionStorage.removeItem('token');
}

export const hasToken = () => sessionStorage.getItem('token') !== null;

const secret = () => sessionStorage.getItem('token') ?? localStorage.getItem('key');

/** Whether another token or key could mend a failure to read. @param {unknown} error @returns {error is Failure} */
export const needsSignIn = (error) =>
  error instanceof Failure && (error.failure.kind === 'unauthenticated' || (error.failure.kind === 'forbidden' && hasToken()));

export const hasSecret = () => secret() !== null;

/** Tells a run from any of its name that another home or cluster has at this address. @param {RunVisit} visit */
export const identity = ({ run, trace }) => JSON.stringify([localStorage.getItem('key'), trace.id, trace.trace, run.run, run.digest]);

/** Makes a request safe to repeat. */
export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join('-');

/** @param {number} ms */
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Reads JSON. A seed past the precision of a number keeps its digits. @param {string} text */
export function parse(text) {
  /** @type {(key: string, value: unknown, context?: { source: string }) => unknown} */
  const exact = (key, value, context) => (key === 'seed' && context && !Number.isSafeInteger(value) ? JSON.rawJSON(context.source) : value);
  return JSON.parse(text, /"seed":\d{16}/.test(text) ? exact : undefined);
}

const END = 'Ripplecast-End';

/** A reply that repeats the call's mark is whole only if it ends with it. @param {Response} response */
async function wholeFile(response) {
  const [file, mark] = [await response.blob(), response.headers.get(END) ?? ''];
  const length = Math.max(file.size - mark.length, 0);
  if (await file.slice(length).text() !== mark) throw new Error('the reply was cut short');
  return file.slice(0, length, file.type);
}

/** Every call is safe to repeat. @param {string} path @param {AbortSignal} signal @param {object} [body] @returns {Promise<any>} */
async function call(path, signal, body, isFile = false) {
  const headers = { 'Content-Type': 'application/json', ...(isFile && { [END]: newKey() }), ...(hasSecret() && { Authorization: `Bearer ${secret()}` }) };
  const request = { signal, headers, ...(body && { method: 'POST', body: JSON.stringify(body) }) };
  for (let tries = 1; ; tries++) {
    const { status, reply } = await fetch(`v1/${path}`, request)
      .then(async (response) => ({ status: response.status, reply: isFile && response.ok ? await wholeFile(response) : parse(await response.text()) }))
      .catch(() => {
        const cure = 'check that the server, or `ripplecast ui`, is still running';
        throw new Failure({ kind: 'unavailable', cause: 'the server does not answer', cure });
      });
    if (status === 200) return reply;
    if (tries === BUSY_TRIES || !(status === 503 || reply.refusal?.retry_after_ms)) throw new Failure(reply);
    await pause(BUSY_PAUSE_MS);
  }
}

/** @param {Visit} visit @param {string} path @param {Settings} settings */
export const get = ({ signal }, path, settings = {}) => call(path + search(settings), signal);

/** @param {Visit} visit @param {string} path @param {Settings} settings @returns {Promise<Blob>} */
export const getFile = ({ signal }, path, settings = {}) => call(path + search(settings), signal, undefined, true);

/** @param {Visit} visit @param {string} path @param {object} body */
export const post = ({ signal }, path, body = {}) => call(path, signal, body);

/**
 * @typedef {{ 'step-chart': StepChart, stalls: Stalls, why: Why, 'heat-map': HeatMap,
 *   timelines: Timelines, 'top-waits': Waits, profile: Profile, names: Names, diagnose: Diagnosis, compare: Comparison }} Answers
 */

/**
 * Asks the visit's run, or another, a question about the visit's step group.
 * @template {keyof Answers} Question
 * @param {RunVisit} visit @param {Question} question @param {Settings} settings
 * @returns {Promise<Answers[Question]>}
 */
export async function ask(visit, question, settings = {}, run = visit.run.permanent_id) {
  const group = ['timelines', 'names', 'diagnose'].includes(question) ? null : visit.group;
  const path = `runs/${run}/${question}${search({ group, ...settings })}`;
  const key = identity(visit) + path;
  const answer = answers.get(key) ?? (await call(path, visit.signal));
  answers.delete(key);
  answers.set(key, answer);
  for (const old of [...answers.keys()].slice(0, -ANSWERS_KEPT)) answers.delete(old);
  return answer;
}

// Finds the fields of the what-if form that a server's refusal is about.
//
// A refusal begins with the clause, as in `--jitter share=200%: ...`, or names what the trace lacks, as in `no rank 999`.
// If the clause has several settings, one that cannot be read is named at the end, as in `(in share)`.

import { FILES } from '../words.js';

/** @typedef {HTMLInputElement} Field */

/** @param {string} cause @param {HTMLElement} clauses @param {Field} sweep */
function refused(cause, clauses, sweep) {
  const [, flag, clause = '', reason = cause] = /^--([\w-]+) (.*?): (.*)/s.exec(cause) ?? [];
  const lacked = /has no (\w+)(?: path)? "?([^";]*)/.exec(reason) ?? /no (region) has the whole path "?([^";]*)/.exec(reason);
  const all = /** @type {Field[]} */ ([...clauses.querySelectorAll(`${flag ? `[name=${flag.replaceAll('-', '_')}]` : 'fieldset'} [name]`)]);
  // A clause shows only the length of a file's text.
  const given = all.filter(({ name, value }) => value.trim() && (!flag || clause.includes(name in FILES ? `${name}=` : value.trim())));
  const unread = /\(in ([\w-]+)\)$/.exec(reason)?.[1];
  const words = reason.split(/[\s",;]+/);
  const named = given.filter(({ name }) => (lacked ? lacked[1] === (name === 'only' ? 'region' : name) : words.includes(name)));
  const [setting, ...values] = sweep.value.split(/[=,]/).map((part) => part.trim());
  const [kind, swept] = setting.split('.');
  const isOfValue = lacked ? values.includes(lacked[2]) : values.some((value) => words.includes(value)) || (flag === kind && words.includes(swept));
  const isSwept = setting && (flag === 'sweep' || /^a scenario has no|sweep/.test(reason) || isOfValue);
  // From the surest sign to the weakest.
  const guesses = [
    unread && flag === kind && unread === swept ? [sweep] : given.filter(({ name }) => name === unread),
    named.filter(({ value }) => lacked && value.includes(lacked[2])),
    flag ? given.filter(({ value }) => value.trim() === words.find(Boolean)) : [],
    isSwept ? [sweep] : [],
    named,
    flag && flag !== kind && given.length === 1 ? given : [],
    setting ? [sweep] : [],
  ];
  return guesses.find((fields) => fields.length) ?? [];
}

/** Marks them, and gives the first. @param {string} cause @param {HTMLElement} clauses @param {Field} sweep */
export function markRefused(cause, clauses, sweep) {
  const fields = refused(cause, clauses, sweep);
  for (const field of fields) field.ariaInvalid = 'true';
  return fields.at(0);
}

// Asks for a token, on a server that was opened directly.

import { showAgain } from '../address.js';
import { hasSecret, signIn } from '../api.js';
import { form, h } from '../dom.js';

/** @param {ApiFailure} failure */
export function signInView(failure) {
  const token = h('input', { id: 'token', type: 'password', required: true, size: 40, autocomplete: 'off', pattern: '\\s*[!-~]+\\s*' });
  const submit = () => {
    signIn(token.value.trim());
    showAgain();
  };
  return [
    h('h1', {}, 'Sign in'),
    form({ class: 'card stack' }, submit,
      hasSecret() && h('p', { class: 'notice', role: 'alert' }, `That did not work: ${failure.cause}.`),
      h('div', { class: 'row' }, h('label', {}, 'Token', token), h('button', { class: 'primary' }, 'Sign in')),
      h('p', { class: 'faint' }, 'It is the value of ', h('code', {}, 'RIPPLECAST_TOKEN'), ', and is kept until this tab closes. ',
        'With ', h('code', {}, 'ripplecast ui'), ', give the token to that command instead, and open the address that it prints.')),
  ];
}

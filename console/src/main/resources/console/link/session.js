// The token, which stays in this tab unless the reader asks to be remembered.
import { observable } from '../view.js';

export const session = observable({ token: sessionStorage.getItem('token') ?? localStorage.getItem('token') });

export function signIn(token, remember) {
  sessionStorage.setItem('token', token);
  if (remember) localStorage.setItem('token', token);
  session.set({ token });
}

export function signOut(reason) {
  sessionStorage.removeItem('token');
  localStorage.removeItem('token');
  session.set({ token: null, reason });
}

/** A link may bring a token after its #, which no server sees. It is taken out of the address at once. */
function takeFromLink() {
  const token = /^#token=([\w.~+/=-]+)$/.exec(location.hash)?.[1];
  if (!token) return;
  location.replace('#/');
  signIn(token, false);
}

addEventListener('hashchange', takeFromLink);
takeFromLink();

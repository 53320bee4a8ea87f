// The token, which stays in this tab unless the reader asks to be remembered.
import { observable } from '../view.js';

export const session = observable({ token: sessionStorage.getItem('token') ?? localStorage.getItem('token') });

/** Carries each token that is signed out to the browser's other tabs. */
const signedOut = new BroadcastChannel('signed-out');
signedOut.onmessage = ({ data: tokens }) => session.get().token && tokens.includes(session.get().token) && forget('You signed out in another tab.');

/** A remembered token is kept in one place only, so that no sleeping tab has it after a sign-out. */
export function signIn(token, remember) {
  sessionStorage.clear();
  (remember ? localStorage : sessionStorage).setItem('token', token);
  session.set({ token });
}

function forget(reason) {
  sessionStorage.clear();
  session.set({ token: null, reason });
}

/** The cluster has refused this tab's token. Another that the browser remembers may be good. */
export function dropRefused(reason) {
  if (localStorage.getItem('token') === session.get().token) localStorage.removeItem('token');
  forget(reason);
}

export function signOut() {
  const tokens = [session.get().token, localStorage.getItem('token')];
  localStorage.removeItem('token');
  signedOut.postMessage(tokens);
  forget();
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

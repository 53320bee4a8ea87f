// The token, which stays in this tab unless the reader asks to be remembered.
import { observable } from '../view.js';

export const session = observable({ token: sessionStorage.getItem('token') ?? localStorage.getItem('token') });

const SIGNED_OUT_ELSEWHERE = 'You signed out in another tab.';
/** Beside a token: the cluster's count of its sign-outs when it was signed in. */
const SIGN_OUTS = 'sign-outs';

/** Carries each token that is signed out to the browser's other tabs. */
const signedOut = new BroadcastChannel('signed-out');
signedOut.onmessage = ({ data: tokens }) => session.get().token && tokens.includes(session.get().token) && forget(SIGNED_OUT_ELSEWHERE);

/** A remembered token is kept in one place only, so that no sleeping tab has it after a sign-out. */
export function signIn(token, remember) {
  sessionStorage.clear();
  const storage = remember ? localStorage : sessionStorage;
  storage.setItem('token', token);
  storage.removeItem(SIGN_OUTS);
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

/** A browser keeps each coordinator's address apart, so a sign-out at another is known only to the cluster. */
export function noteSignOuts(count = 0) {
  const { token } = session.get();
  const storage = [sessionStorage, localStorage].find((each) => token && each.getItem('token') === token);
  if (storage?.getItem(SIGN_OUTS) === null) storage.setItem(SIGN_OUTS, count);
  else if (storage && count > Number(storage.getItem(SIGN_OUTS))) dropRefused(SIGNED_OUT_ELSEWHERE);
}

/** The token leaves storage at once. The form waits for the cluster, or this sign-out could end the next sign-in. */
export async function signOut(tellCluster) {
  const tokens = [session.get().token, localStorage.getItem('token')];
  localStorage.removeItem('token');
  sessionStorage.clear();
  signedOut.postMessage(tokens);
  const trouble = await tellCluster().then(() => undefined, (error) => `You are signed out here, but maybe not at other coordinators' addresses: ${error.message}`);
  if (session.get().token === tokens[0]) forget(trouble);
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

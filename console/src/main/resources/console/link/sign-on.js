// Sign-on by OpenID Connect: a trip to the provider, which sends the reader back with a code.
import { pause } from './api.js';
import { session, signIn } from './session.js';

const redirect = `${location.origin}/`;
const TRIES = 8;

/** An overloaded coordinator has not passed the request on, so even a code is still good. */
async function post(path, body, tries = TRIES) {
  const reply = await fetch(path, { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(body) });
  const json = await reply.json();
  if (json.code === 'overloaded' && tries > 1) return pause(500 + 1000 * Math.random()).then(() => post(path, body, tries - 1));
  if (!reply.ok) throw new Error(json.detail);
  return json;
}

const fail = (error) => session.set({ token: null, reason: error.message });

export const isOffered = () => fetch('/sign-on').then((reply) => reply.json()).then(({ offered }) => offered, () => false);

export function beginSignOn(team, remember) {
  return post('/sign-on/browser', { redirect_uri: redirect }).then(({ url, state, verifier }) => {
    sessionStorage.setItem('sign-on', JSON.stringify({ state, verifier, team, remember, page: location.hash }));
    location.assign(url);
  }, fail);
}

/** A code is used only in the tab that asked for it, so that no link can sign a reader on as someone else. */
function finishSignOn() {
  const begun = JSON.parse(sessionStorage.getItem('sign-on'));
  const said = new URLSearchParams(location.search);
  if (!begun || said.get('state') !== begun.state) return;
  sessionStorage.removeItem('sign-on');
  history.replaceState(null, '', '/');
  location.replace(begun.page || '#/');
  if (!said.has('code')) return fail(new Error(`The provider refused: ${said.get('error_description') ?? said.get('error')}`));
  const body = { code: said.get('code'), verifier: begun.verifier, redirect_uri: redirect, team: begun.team };
  post('/sign-on', body).then(({ token }) => signIn(token, begun.remember), fail);
}

finishSignOn();

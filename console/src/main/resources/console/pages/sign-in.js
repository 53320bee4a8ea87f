import { signIn } from '../link/session.js';
import { beginSignOn, isOffered } from '../link/sign-on.js';
import { Field, Notice } from '../parts/basics.js';
import { html, useEffect, useState } from '../view.js';

function SignOn() {
  const [offered, setOffered] = useState(false);
  useEffect(() => void isOffered().then(setOffered), []);
  const begin = (event) => {
    const { team, remember } = event.target.form.elements;
    beginSignOn(team.value.trim(), remember.checked);
  };
  return offered && html`
    <${Field} label="Or sign on for a team" hint="Name it only if you are in several."><input name="team" autocomplete="off" /><//>
    <button type="button" onClick=${begin}>Use your organisation's account</button>
  `;
}

export function SignInPage({ reason }) {
  const submit = (event) => {
    event.preventDefault();
    const { token, remember } = event.target.elements;
    signIn(token.value.trim(), remember.checked);
  };
  return html`
    <main class="sign-in">
      <form class="card padded stack" onSubmit=${submit}>
        <h1 class="brand"><img src="icon.svg" alt="" width="32" height="32" />Highwater</h1>
        ${reason && html`<${Notice} tone="bad" title="Not signed in">${reason}<//>`}
        <${Field} label="Your token" hint="An administrator can issue you one.">
          <input name="token" type="password" required autofocus pattern="\\s*[!-~]+\\s*" autocomplete="current-password" />
        <//>
        <label class="row"><input name="remember" type="checkbox" />Remember it in this browser</label>
        <button class="primary">Sign in</button>
        <${SignOn} />
      </form>
    </main>
  `;
}

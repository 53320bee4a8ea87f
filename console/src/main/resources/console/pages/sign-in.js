import { signIn } from '../link/session.js';
import { Field, Notice } from '../parts/basics.js';
import { html } from '../view.js';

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
        ${reason && html`<${Notice} tone="bad" title="Signed out">${reason}<//>`}
        <${Field} label="Your token" hint="An administrator can issue you one.">
          <input name="token" type="password" required autofocus pattern="\\s*[!-~]+\\s*" autocomplete="current-password" />
        <//>
        <label class="row"><input name="remember" type="checkbox" />Remember it in this browser</label>
        <button class="primary">Sign in</button>
      </form>
    </main>
  `;
}

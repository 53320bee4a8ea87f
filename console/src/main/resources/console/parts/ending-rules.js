// The alert rules that would end with some queries, for whoever is about to cancel them.
import { counted } from '../format.js';
import { useRead } from '../link/hooks.js';
import { html } from '../view.js';
import { Failure, Notice } from './basics.js';

export function EndingRules({ ids }) {
  const { data, error } = useRead('/v1/alerts/rules');
  if (!data) return error ? html`<${Failure} error=${error} />` : html`<p>Looking for its alert rules…</p>`;
  const rules = data.rules.filter((rule) => ids.includes(rule.query) && rule.state === 'standing');
  if (!rules.length) return html`<p>${ids.length > 1 ? 'They have' : 'It has'} no alert rules.</p>`;
  return html`
    <${Notice} tone="warn" title="${counted(rules.length, 'alert rule')} will be removed">
      ${rules.map((rule) => html`<div key=${rule.id}><b>${rule.id}</b> of ${rule.owner}, to ${rule.destination}${rule.firing > 0 && `, with ${rule.firing} firing`}</div>`)}
      <p>Their alerts are resolved, and any routes withdrawn. To change the query and keep them, use Edit.</p>
    <//>
  `;
}

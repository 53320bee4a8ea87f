// An incident's routes: their states, and operators' decisions on them.
import { EPOCH_MS, counted, words } from '../../format.js';
import { request } from '../../link/api.js';
import { useRead } from '../../link/hooks.js';
import { Badge, Card, Failure, FormDialog, Notice, mayChange } from '../../parts/basics.js';
import { html, useState } from '../../view.js';

const TONES = { announced: 'good', unconfirmed: 'bad', awaiting_approval: 'warn', refused: 'warn', undelivered: 'bad' };
const CONSEQUENCES = {
  Approve: 'Routers will drop this traffic until the alert is resolved.',
  Withdraw: 'The traffic will get through, and the alert will go on firing.',
};

const verbFor = ({ state }) => (['awaiting_approval', 'withdrawn'].includes(state) ? 'Approve' : 'Withdraw');

export const RouteState = ({ state }) => html`<${Badge} tone=${TONES[state]}>${words(state)}<//>`;

/** An incident is shown as mitigated only while all of its routes are announced. */
export const RouteBadges = ({ states }) => states.map((state) => {
  if (state !== 'announced') return html`<${Badge} tone=${TONES[state]}>route ${words(state).toLowerCase()}<//>`;
  return states.length === 1 ? html`<${Badge} tone="good">mitigated<//>` : html`<${Badge} tone="warn">partly mitigated<//>`;
});

/**
 * Asks about the routes as they were when the button was pressed, and never changes its question.
 *
 * @param now the same mitigation as it was last read; absent once its alert is resolved
 */
function Decision({ seen, now, onDecided, onClose }) {
  const verb = verbFor(seen);
  const hasChanged = now?.version !== seen.version;
  const decide = () => request('POST', `/v1/mitigations/${seen.id}/${verb.toLowerCase()}`, { body: { version: seen.version } }).then(onDecided);
  return html`
    <${FormDialog} title="${verb} the routes for ${seen.key}?" confirm=${verb} danger disabled=${hasChanged} onSubmit=${decide} onClose=${onClose}>
      ${seen.routes.map((route) => html`<code>${route}</code>`)}
      <p>${CONSEQUENCES[verb]}</p>
      ${hasChanged && html`
        <${Notice} tone="warn" title="These routes have changed meanwhile">
          ${now?.decision && `They were ${now.decision} by ${now.decided_by}. `}
          ${now ? `Their state is now: ${words(now.state).toLowerCase()}. Go back, and look again.` : 'Their alert is resolved.'}
        <//>
      `}
    <//>
  `;
}

/** The routes that can be decided on now. */
export function Mitigations({ incident, me }) {
  const firing = incident.alerts.filter((alert) => !alert.resolved);
  const { data, error, reload } = useRead(firing.length ? '/v1/mitigations' : null, EPOCH_MS / 5);
  const [seen, setSeen] = useState(null);
  const own = data?.mitigations.filter((one) => firing.some((alert) => alert.rule === one.rule && alert.key === one.key)) ?? [];
  const refused = own.filter((one) => one.state === 'refused');
  return html`
    <${Failure} error=${error} />
    ${seen && html`<${Decision} seen=${seen} now=${own.find((one) => one.id === seen.id)} onDecided=${reload} onClose=${() => setSeen(null)} />`}
    ${own.length > 0 && html`
      <${Card} title="Mitigation" flush>
        ${own.filter((one) => !refused.includes(one)).map((one) => html`
          <div class="entry mitigation" key=${one.id}>
            <${RouteState} state=${one.state} />
            <code class="grow">${one.routes.join('; ') || one.key}</code>
            ${one.state === 'unconfirmed' && html`<small>The destination ${one.destination} does not confirm that a BGP peer has this route. Check that mitigate and gobgpd are running, and that a session is established.</small>`}
            ${one.decision && html`<small>${one.decision} by ${one.decided_by}</small>`}
            ${one.trouble && html`<small>${one.trouble}</small>`}
            ${mayChange(me, one.owner) && html`<button onClick=${() => setSeen(one)}>${verbFor(one)}</button>`}
          </div>
        `)}
        ${refused.length > 0 && html`
          <details class="padded"><summary>${counted(refused.length, 'alert')} got no route</summary>${refused.map((one) => html`<p><code>${one.key}</code>: ${one.trouble}</p>`)}</details>
        `}
      <//>
    `}
  `;
}

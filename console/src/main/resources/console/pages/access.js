// For administrators: tokens, and who changed what.
import { dateTime, matches, percent, words } from '../format.js';
import { request } from '../link/api.js';
import { useRead } from '../link/hooks.js';
import { Badge, Card, Empty, Failure, Field, FormButton, Notice, Table, isAdministrator } from '../parts/basics.js';
import { html, useState } from '../view.js';

const AUDIT_ENTRIES = 500;
const DAY_SECONDS = 86_400;

function IssueToken({ onIssued }) {
  const issue = ({ owner, role, queries, share, days }) => {
    const body = { owner, role, max_queries: Number(queries), max_share: share / 100, expires_in_seconds: days ? days * DAY_SECONDS : undefined };
    return request('POST', '/v1/tokens', { body }).then(onIssued);
  };
  return html`
    <${FormButton} label="Issue a token" small onSubmit=${issue}>
      <${Field} label="Owner" hint="Queries belong to this name, whichever of its tokens submits them."><input name="owner" required autocomplete="off" /><//>
      <${Field} label="Role"><select name="role"><option>operator</option><option>viewer</option><option>administrator</option></select><//>
      <${Field} label="Most standing queries"><input name="queries" type="number" min="1" defaultValue="50" required /><//>
      <${Field} label="Largest share of the fleet, in percent"><input name="share" type="number" min="1" max="100" defaultValue="25" required /><//>
      <${Field} label="Days until it expires" hint="Empty for a year."><input name="days" type="number" min="1" /><//>
    <//>
  `;
}

function Token({ token, me, nowMs, onDone }) {
  const state = token.revoked_at_ms ? 'revoked' : token.expires_at_ms <= nowMs ? 'expired' : token.suspended ? 'suspended' : 'valid';
  return html`
    <tr>
      <td><b>${token.owner}</b> <span title=${token.person_id}>${token.person}</span> ${token.id === me.id && html`<small>this one</small>`}</td>
      <td class="mono muted">${token.id}</td>
      <td>${token.role}</td>
      <td><${Badge} tone=${state === 'valid' ? 'good' : 'plain'}>${state}<//></td>
      <td>${token.role === 'viewer' ? '–' : token.unlimited ? 'none' : `${token.max_queries} queries, ${percent(token.max_share)}`}</td>
      <td>${dateTime(token.created_at_ms)}</td>
      <td>${token.expires_at_ms ? dateTime(token.expires_at_ms) : 'never'}</td>
      <td class="actions">
        ${['valid', 'suspended'].includes(state) && html`
          <${FormButton} label="Revoke" title="Revoke this token of ${token.owner}?" small danger onSubmit=${() => request('DELETE', `/v1/tokens/${token.id}`).then(onDone)}>
            <p>It stops working at once, for good. Its owner's queries stand.</p>
          <//>
        `}
      </td>
    </tr>
  `;
}

function Access({ me, status, queries }) {
  const tokens = useRead('/v1/tokens', 30_000);
  const audit = useRead(`/v1/audit?limit=${AUDIT_ENTRIES}`, 10_000);
  const [issued, setIssued] = useState(null);
  const [search, setSearch] = useState('');
  const reload = () => (tokens.reload(), audit.reload());
  const owners = new Map(tokens.data?.tokens.map((token) => [token.id, token.owner]));
  const nameOf = (subject) => (queries.has(subject) ? queries.get(subject).name : owners.has(subject) && `token of ${owners.get(subject)}`);
  const textOf = (item) => [...Object.values(item), words(item.action ?? ''), nameOf(item.subject) || '', dateTime(item.time_ms ?? item.created_at_ms)].join(' ');
  const found = (items) => items?.filter((item) => matches(textOf(item), search));
  return html`
    <div class="row">
      <h1 class="grow">Access</h1>
      <input type="search" aria-label="Search" placeholder="Search tokens and the log" value=${search} onInput=${(event) => setSearch(event.target.value)} />
    </div>
    <${Failure} error=${tokens.error ?? audit.error} />
    ${issued && !tokens.data?.tokens.some((token) => token.id === issued.id && token.revoked_at_ms) && html`
      <${Notice} tone="good" title="The token of ${issued.owner}">
        <code class="secret">${issued.token}</code> Copy it now: it is shown this once.${' '}
        ${isSecureContext && html`<button class="small" onClick=${() => navigator.clipboard.writeText(issued.token)}>Copy</button>`}
      <//>
    `}
    <${Card} title="Tokens" aside=${html`<${IssueToken} onIssued=${(token) => (setIssued(token), reload())} />`} flush>
      <div class="scrolled">
        <${Table} name="tokens" columns=${['Owner', 'Id', 'Role', 'State', 'Quota', 'Issued', 'Expires', '']}>
          ${found(tokens.data?.tokens)?.reverse().map((token) => html`<${Token} key=${token.id} token=${token} me=${me} nowMs=${status.time_ms} onDone=${reload} />`)}
        <//>
      </div>
    <//>
    <${Card} title="Audit log" aside="the newest ${AUDIT_ENTRIES} changes; highwater audit has the rest" flush>
      <div class="scrolled" tabindex="0">
        <${Table} name="audit" columns=${['Time', 'Owner', 'Token', 'From', 'Action', 'Subject', 'Outcome']}>
          ${found(audit.data?.entries)?.reverse().map((entry) => html`
            <tr key=${entry.sequence}>
              <td>${dateTime(entry.time_ms)}</td><td>${entry.owner} ${entry.person && html`<small title=${entry.person_id}>${entry.person}</small>`}</td>
              <td class="mono muted">${entry.token_id}</td><td class="mono muted">${entry.address}</td>
              <td>${words(entry.action)}</td><td>${entry.subject} <small><bdi>${nameOf(entry.subject)}</bdi></small></td><td>${words(entry.outcome)}</td>
            </tr>
          `)}
        <//>
      </div>
    <//>
  `;
}

export const AccessPage = (props) => (isAdministrator(props.me) ? html`<${Access} ...${props} />` : html`<${Empty} title="This page is for administrators" />`);

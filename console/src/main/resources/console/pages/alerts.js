// What is firing, the rules that raise alerts, and where they may send.
import { EPOCH_MS, dateTime, duration, keyLabel, keyText, matches, titleOf, unitsOf, unitsOver, whole } from '../format.js';
import { Problem, request } from '../link/api.js';
import { useRead } from '../link/hooks.js';
import { Badge, Card, Empty, Failure, Field, FormButton, Notice, Table, isAdministrator, mayChange } from '../parts/basics.js';
import { href } from '../route.js';
import { html, useState } from '../view.js';
import { FOLLOW_UP_OWNER, FollowUpButton } from './follow-up.js';

const FIRING_ROWS = 50;
const KINDS = ['webhook', 'alertmanager', 'blackhole', 'flowspec'];
const epochsIn = (seconds) => Math.ceil((1000 * seconds) / EPOCH_MS);
const destinationPath = (name) => `/v1/alerts/destinations/${encodeURIComponent(name)}`;

/** Keeps the choices that it opened with, since a browser replaces a chosen one that goes with another. */
function SteadySelect({ name, options }) {
  const [offered] = useState(options);
  return html`<select name=${name} required>${offered.map(([value, label]) => html`<option value=${value}>${label}</option>`)}</select>`;
}

function AddRule({ owner, queries, destinations, preferred, onDone }) {
  const add = async ({ query, destination, on, after, hold }) => {
    const body = { query, destination, on_keys: on !== 'degraded', on_degraded: on !== 'keys', for_epochs: epochsIn(after), hold_down_epochs: epochsIn(hold) };
    const { rules } = await request('GET', '/v1/alerts/rules');
    const same = rules.find((rule) => rule.state === 'standing' && rule.owner === owner && Object.keys(body).every((field) => rule[field] === body[field]));
    if (same) throw new Problem({ title: 'You have that rule already', detail: `It is ${same.id}.` });
    return request('POST', '/v1/alerts/rules', { body }).then(onDone);
  };
  const standing = [...queries.values()].filter((saved) => saved.state === 'standing' && saved.owner !== FOLLOW_UP_OWNER && (!preferred || saved.id === preferred));
  return html`
    <${FormButton} label="Add a rule" small onSubmit=${add}>
      <${Field} label="Query" hint="An incident's follow-ups last only minutes, so they take no rules.">
        <${SteadySelect} name="query" options=${standing.map((saved) => [saved.id, `${titleOf(saved)} (${saved.id})`])} />
      <//>
      <${Field} label="Send to"><${SteadySelect} name="destination" options=${destinations.map(({ name }) => [name, name])} /><//>
      <${Field} label="When">
        <select name="on">
          <option value="both">a key is listed, or the query is degraded</option><option value="keys">a key is listed</option>
          <option value="degraded">the query is degraded</option>
        </select>
      <//>
      <${Field} label="Fire after, in seconds" hint="How long it must hold without a break."><input name="after" type="number" min="5" step="5" defaultValue="5" required /><//>
      <${Field} label="Hold down, in seconds" hint="How long it must be gone before the alert is resolved."><input name="hold" type="number" min="5" step="5" defaultValue="60" required /><//>
    <//>
  `;
}

/** @param before the destination to change, if there is one */
function SetDestination({ before, onDone }) {
  const set = ({ name, kind, url, secret, open, authority }) => {
    const token = open ? {} : { bearer_token: secret || undefined, keep_bearer_token: true };
    return request('PUT', destinationPath(name), { body: { kind, url, ...token, ca_certificates: authority.trim() || undefined } }).then(onDone);
  };
  return html`
    <${FormButton} label=${before ? 'Change' : 'Set a destination'} title=${before ? `Change ${before.name}` : 'Set a destination'} small onSubmit=${set}>
      <${Field} label="Name" hint=${!before && 'A destination of the same name is replaced.'}><input name="name" required autocomplete="off" defaultValue=${before?.name} readonly=${!!before} /><//>
      <${Field} label="Kind"><select name="kind">${KINDS.map((kind) => html`<option key=${kind} selected=${kind === before?.kind}>${kind}</option>`)}</select><//>
      <${Field} label="URL" hint="Every voter must be able to reach it."><input name="url" type="url" required defaultValue=${before?.url} /><//>
      <${Field} label="Bearer token, if it needs one" hint="Left empty, it keeps the one that it has."><input name="secret" type="password" autocomplete="new-password" /><//>
      <label class="row"><input name="open" type="checkbox" />Send no bearer token</label>
      <${Field} label="Certificates to trust, if its HTTPS is from a private authority"><textarea name="authority" class="mono" rows="2" defaultValue=${before?.ca_certificates} /><//>
    <//>
  `;
}

const Rule = ({ rule, saved, me, onDone }) => html`
  <tr class=${rule.trouble ? 'troubled' : ''}>
    <td><a data-row href=${href(`queries/${rule.query}`)}>${saved ? titleOf(saved) : rule.query}</a> <small>${rule.id} · ${rule.owner}</small></td>
    <td>
      <div class="badges">
        ${rule.firing ? html`<${Badge} tone="warn">${rule.firing} firing<//>` : !rule.trouble && html`<${Badge} tone="good">quiet<//>`}
        ${rule.state === 'ending' && html`<${Badge}>ending<//>`} ${rule.trouble && html`<${Badge} tone="bad">not delivered<//>`}
      </div>
      <small>${rule.trouble}</small>
    </td>
    <td>${[rule.on_keys && 'keys', rule.on_degraded && 'degraded'].filter(Boolean).join(', ')}</td>
    <td>${rule.destination}</td>
    <td class="number">${rule.gets_early_notices ? 'early notice' : duration(rule.for_epochs * EPOCH_MS)}</td>
    <td class="number">${duration(rule.hold_down_epochs * EPOCH_MS)}</td>
    <td class="actions">
      ${rule.state === 'standing' && mayChange(me, rule.owner) && html`
        <${FormButton} label="Remove" title="Remove ${rule.id}?" small danger onSubmit=${() => request('DELETE', `/v1/alerts/rules/${rule.id}`).then(onDone)}>
          <p>Its firing alerts are resolved.</p>
        <//>
      `}
    </td>
  </tr>
`;

/** An alert gives every part of its key as text, and answers give ports and protocols as numbers. */
const keyOf = (alert, { key: fields }) => keyText(Object.values(alert.key).map((part, i) => (/_ip/.test(fields[i]) ? part : Number(part))));

/** As incidents and routes name an alert's key. Only two labels need their spaces marked. */
function nameOf(alert, { key: fields }) {
  const hasTwoLabels = fields.filter((field) => field.includes('@')).length > 1;
  return Object.values(alert.key).map((part) => (hasTwoLabels ? part.replace(/[\\ ]/g, '\\$&') : part)).join(' ') || 'total';
}

/** Its rate tells how much of the window its figures cover. */
const unitsOfAlert = ({ estimate, rate }, query) =>
  unitsOver(query, rate ? (estimate * unitsOf({ ...query, window_seconds: 1 }).factor) / rate : query.window_seconds);

const textOf = (alert, saved) =>
  [alert.summary, alert.key && saved && keyLabel(keyOf(alert, saved.query), saved.query.key), alert.query_name, alert.rule, dateTime(Date.parse(alert.since))].join(' ');

function FiringAlert({ alert, me, queries }) {
  const saved = queries.get(alert.query);
  const key = alert.key && saved && keyOf(alert, saved.query);
  const units = saved && unitsOfAlert(alert, saved.query);
  return html`
    <tr>
      <td colspan=${key ? 1 : 3}>
        ${key ? html`<a class="mono" data-row href=${href(`queries/${alert.query}`, { key })}><bdi>${keyLabel(key, saved.query.key)}</bdi></a>` : alert.summary}
      </td>
      ${key && html`
        ${alert.early
          ? html`<td class="number" title="An early notice gives only a lower bound"><b>at least ${units.amount(alert.lower)}</b></td>`
          : html`<td class="number" title="${units.amount(alert.lower)} to ${units.amount(alert.upper)}"><b>${units.amount(alert.estimate)}</b></td>`}
        <td class="number muted">${units.threshold(alert.threshold)}</td>
      `}
      <td>
        <a href=${href(`queries/${alert.query}`)}>${alert.query_name || alert.query}</a> <small>${alert.rule}</small>${' '}
        ${alert.holding_down && html`<${Badge}>no longer listed<//>`}
        ${alert.undelivered && html`<${Badge} tone="bad">undelivered<//>`}
        ${alert.no_route && html`<${Badge} tone="warn">no route<//> <small>${alert.no_route}</small>`}
      </td>
      <td>${dateTime(Date.parse(alert.since))} ${key && html`<a class="to-incident" href=${href('incidents', { state: 'open', target: nameOf(alert, saved.query), rule: alert.rule })}>incident</a>`}</td>
      <td class="actions">${key && html`<${FollowUpButton} parent=${saved} keyText=${key} me=${me} queries=${queries} />`}</td>
    </tr>
  `;
}

/** The furthest above its threshold comes first, so that keys which hover there cannot bury a flood. An early notice may be of any size. */
function Firing({ alerts, me, queries }) {
  const [most, setMost] = useState(FIRING_ROWS);
  const excess = (alert) => (alert.holding_down ? 0 : alert.key && !alert.early ? alert.estimate / alert.threshold : Number.MAX_VALUE);
  const [search, setSearch] = useState('');
  const tools = html`
    figures are up to a minute old
    <input type="search" aria-label="Search alerts" placeholder="Search" value=${search} onInput=${(event) => setSearch(event.target.value)} />
  `;
  const sorted = alerts.filter((alert) => !search || matches(textOf(alert, queries.get(alert.query)), search)).sort((a, b) => excess(b) - excess(a) || b.since_epoch - a.since_epoch);
  return html`
    <${Card} title=${alerts.length ? `${whole(alerts.length)} firing` : 'Firing'} aside=${alerts.length > 0 && tools} flush>
      ${alerts.length ? html`
        <${Table} name="firing" columns=${['Key', 'Estimate>', 'Threshold>', 'Query', 'Since', '']}>
          ${sorted.slice(0, most).map((alert) => html`<${FiringAlert} key=${alert.incident} alert=${alert} me=${me} queries=${queries} />`)}
        <//>
      ` : html`<${Empty} title="Nothing is firing" />`}
      ${sorted.length > most && html`<footer><button class="small" onClick=${() => setMost(5 * most)}>Show more</button></footer>`}
    <//>
  `;
}

export function AlertsPage({ me, queries, params }) {
  const rules = useRead('/v1/alerts/rules', EPOCH_MS);
  const firing = useRead('/v1/alerts', EPOCH_MS);
  const places = useRead('/v1/alerts/destinations', 6 * EPOCH_MS);
  const destinations = places.data?.destinations ?? [];
  const only = queries.get(params.query);
  const shown = rules.data?.rules.filter((rule) => !only || rule.query === only.id);
  const tools = html`
    ${only && html`<a href="#/alerts">Show every query's</a>`}
    ${me.role !== 'viewer' && destinations.length > 0 && html`<${AddRule} owner=${me.owner} queries=${queries} destinations=${destinations} preferred=${only?.id} onDone=${rules.reload} />`}
  `;
  return html`
    <h1>Alerts</h1>
    <${Failure} error=${firing.error ?? rules.error ?? places.error} />
    ${shown?.some((rule) => rule.trouble && rule.state === 'standing') && html`
      <${Notice} tone="bad" title="Alerts are not being delivered">A destination's last request failed, so nobody there has been told of those marked undelivered. It is tried again within 30 s.<//>
    `}
    ${shown?.filter((rule) => rule.trouble && rule.state === 'ending').map((rule) => html`
      <${Notice} key=${rule.id} tone="warn" title="${rule.id} is removed, but ${rule.destination} has yet to hear that its alerts are over">
        It goes once ${rule.destination} accepts them, or an administrator removes that destination.
      <//>
    `)}
    ${firing.data && shown?.length > 0 && html`
      <${Firing} alerts=${firing.data.alerts.filter((alert) => !only || alert.query === only.id)} me=${me} queries=${queries} />
    `}
    <${Card} title=${only ? `Rules of ${titleOf(only)}` : 'Rules'} aside=${tools} flush>
      ${shown?.length ? html`
        <${Table} name="rules" columns=${['Query', 'State', 'Alerts on', 'Sends to', 'Fires after>', 'Holds down>', '']}>
          ${shown.map((rule) => html`<${Rule} key=${rule.id} rule=${rule} saved=${queries.get(rule.query)} me=${me} onDone=${rules.reload} />`)}
        <//>
      ` : shown && html`<${Empty} title="No rules">A rule tells a destination when a key enters or leaves a query's answers, or the query is degraded.<//>`}
    <//>
    <${Card} title="Destinations" aside=${isAdministrator(me) && html`<${SetDestination} onDone=${places.reload} />`} flush>
      ${destinations.length ? html`
        <${Table} name="destinations" columns=${['Name', 'Kind', 'URL', 'Bearer token', '']}>
          ${destinations.map(({ name, kind, url, has_bearer_token: hasToken }, i) => html`
            <tr key=${name}>
              <td><b>${name}</b></td><td>${kind}</td><td class="mono muted">${url ?? 'shown to administrators'}</td><td>${hasToken ? 'set' : 'none'}</td>
              <td class="actions">
                ${isAdministrator(me) && html`
                  <${SetDestination} before=${destinations[i]} onDone=${places.reload} />${' '}
                  <${FormButton} label="Remove" title="Remove ${name}?" small danger onSubmit=${() => request('DELETE', destinationPath(name)).then(places.reload)}>
                    <p>This is refused while a standing rule sends there.</p>
                  <//>
                `}
              </td>
            </tr>
          `)}
        <//>
      ` : places.data && html`<${Empty} title="No destinations">An administrator sets a webhook or an Alertmanager here before anyone can add a rule.<//>`}
    <//>
  `;
}

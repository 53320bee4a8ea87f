// The attacks of the last 90 days.
import { EPOCH_MS, dateTime, duration } from '../../format.js';
import { get } from '../../link/api.js';
import { useRead } from '../../link/hooks.js';
import { Card, Choice, Empty, Failure } from '../../parts/basics.js';
import { adjust, href } from '../../route.js';
import { html, useEffect } from '../../view.js';
import { peakOf } from './figures.js';
import { Report, StateBadges } from './report.js';

const ROWS = 50;
const CANDIDATES = 8;
const STATES = [['', 'All'], ['open', 'Open'], ['ended', 'Ended']];

const Row = ({ incident }) => html`
  <a class="incident" data-row href=${href(`incidents/${incident.id}`)}>
    <b class="mono"><bdi>${incident.title}</bdi></b>
    <b class="number">${peakOf(incident)}</b>
    <span>${incident.vector}</span>
    <${StateBadges} incident=${incident} />
    <small>${incident.id} · ${dateTime(Date.parse(incident.start))} · ${duration(1000 * incident.seconds)}</small>
  </a>
`;

/** What the API selects for a search: an id, the first octets of an address, or else a target as it is written. */
function selectionOf(search) {
  const id = /^i-([1-9]\d{0,14})$/i.exec(search);
  if (id) return { before: `i-${Number(id[1]) + 1}`, limit: 1 };
  const octets = /^\d{1,3}(\.\d{1,3}){0,2}\.?$/.test(search) && search.includes('.') && search.split('.').filter(Boolean);
  return { target: octets ? `${[...octets, 0, 0, 0].slice(0, 4).join('.')}/${8 * octets.length}` : search };
}

/** A day in this browser's zone. */
const epochsOf = (day) => ({ from_epoch: new Date(`${day}T00:00:00`) / EPOCH_MS, to_epoch: new Date(`${day}T23:59:55`) / EPOCH_MS });

/** Opens the one of these incidents that has a rule's firing alert for the key, once there is one. */
function useIncidentOf(rule, key, incidents) {
  useEffect(() => {
    const controller = new AbortController();
    const open = ({ id, alerts }) => alerts.some((alert) => alert.rule === rule && alert.key === key && !alert.resolved) && location.replace(href(`incidents/${id}`));
    // If that fails, the list is there to choose from.
    if (rule) incidents?.slice(0, CANDIDATES).forEach(({ id }) => get(`/v1/incidents/${id}`, controller.signal).then(open, () => {}));
    return () => controller.abort();
  }, [rule, key, incidents]);
}

function List({ params: { state = '', target = '', day = '', rule, rows } }) {
  const limit = /^[1-9]\d{0,5}$/.test(rows) ? Number(rows) : ROWS;
  const selection = new URLSearchParams(Object.entries({ state, limit, ...selectionOf(target.trim()), ...(day && epochsOf(day)) }).filter(([, value]) => value));
  const { data, error } = useRead(`/v1/incidents?${selection}`, EPOCH_MS);
  const incidents = data?.incidents.filter(({ id }) => !selection.has('before') || id === target.trim().toLowerCase());
  useIncidentOf(rule, target, data?.incidents);
  return html`
    <div class="row">
      <h1 class="grow">Incidents</h1>
      <${Choice} label="State" options=${STATES} value=${state} onChange=${(chosen) => adjust({ state: chosen })} />
      <input type="date" aria-label="Day" min="2000-01-01" value=${day} onChange=${(event) => adjust({ day: event.target.validity.valid ? event.target.value : '' })} />
      <input type="search" aria-label="Target" placeholder="Address, prefix, label or id" value=${target} onInput=${(event) => adjust({ target: event.target.value })} />
    </div>
    <${Failure} error=${error} />
    <${Card} flush>
      ${incidents?.map((incident) => html`<${Row} key=${incident.id} incident=${incident} />`)}
      ${incidents?.length === 0 && html`<${Empty} title=${state || target || day ? 'No incident matches' : 'No incidents'}>One begins when <a href="#/alerts">an alert rule</a> fires for a key.<//>`}
      ${incidents?.length === limit && html`<footer><button class="small" onClick=${() => adjust({ rows: 4 * limit })}>Show more</button></footer>`}
    <//>
  `;
}

export const IncidentsPage = ({ id, me, params }) => (id ? html`<${Report} id=${id} me=${me} forCustomer=${params.for === 'customer'} />` : html`<${List} params=${params} />`);

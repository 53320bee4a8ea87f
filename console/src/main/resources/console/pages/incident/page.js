// The attacks of the last 90 days.
import { EPOCH_MS, dateTime, duration } from '../../format.js';
import { useRead } from '../../link/hooks.js';
import { Card, Choice, Empty, Failure } from '../../parts/basics.js';
import { adjust, href } from '../../route.js';
import { html, useState } from '../../view.js';
import { Report, StateBadges, peakOf } from './report.js';

const ROWS = 50;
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

function List({ state = '', target = '' }) {
  const [limit, setLimit] = useState(ROWS);
  const selection = new URLSearchParams(Object.entries({ state, target: target.trim(), limit }).filter(([, value]) => value));
  const { data, error } = useRead(`/v1/incidents?${selection}`, EPOCH_MS);
  return html`
    <div class="row">
      <h1 class="grow">Incidents</h1>
      <${Choice} label="State" options=${STATES} value=${state} onChange=${(chosen) => adjust({ state: chosen })} />
      <input type="search" aria-label="Target" placeholder="Address, prefix or label" value=${target} onInput=${(event) => adjust({ target: event.target.value })} />
    </div>
    <${Failure} error=${error} />
    <${Card} flush>
      ${data?.incidents.map((incident) => html`<${Row} key=${incident.id} incident=${incident} />`)}
      ${data?.incidents.length === 0 && html`<${Empty} title=${state || target ? 'No incident matches' : 'No incidents'}>One begins when <a href="#/alerts">an alert rule</a> fires for a key.<//>`}
      ${data?.incidents.length === limit && html`<footer><button class="small" onClick=${() => setLimit(4 * limit)}>Show more</button></footer>`}
    <//>
  `;
}

export const IncidentsPage = ({ id, me, params }) => (id ? html`<${Report} id=${id} me=${me} />` : html`<${List} state=${params.state} target=${params.target} />`);

// One incident: its course, its routes, what its traffic was, and the alerts that it raised.
import { EPOCH_MS, clock, counted, duration, percent, words, zonedTime } from '../../format.js';
import { useRead } from '../../link/hooks.js';
import { Badge, Card, Empty, Failure, Figure, Meter, Notice, Table } from '../../parts/basics.js';
import { href } from '../../route.js';
import { html } from '../../view.js';
import { CustomerReport } from './customer.js';
import { intervalOf, peakOf, rate, rowsByMoment } from './figures.js';
import { SeriesPlot } from './plot.js';
import { Mitigations, RouteBadges, RouteState } from './routes.js';

const NO_BREAKDOWNS = {
  running: 'Its follow-up queries have yet to see it.',
  waiting: 'Its follow-up queries wait for those of other incidents.',
  ended: 'It ended before follow-up queries could see it.',
};

const timeOf = (text) => clock(Date.parse(text));

export const StateBadges = ({ incident }) => html`
  <div class="badges">
    <${Badge} tone=${incident.state === 'open' ? 'bad' : 'plain'}>${incident.state}<//>
    <${RouteBadges} states=${incident.route_states} />
  </div>
`;

function Breakdown({ name, breakdown }) {
  const lacking = breakdown.missing_switches ? `, without ${counted(breakdown.missing_switches, 'switch', 'switches')}` : '';
  const { shares, others } = rowsByMoment(breakdown);
  return html`
    <${Card} title=${words(name)} aside="of ${rate(breakdown.total, breakdown.unit)} at ${timeOf(breakdown.at)}${lacking}">
      <div class="budgets">
        ${shares.map((row) => html`
          <div key=${row.text}>
            <b class="mono"><bdi>${row.text}</bdi></b>
            <b>${percent(row.share)}</b>
            <${Meter} parts=${[['info', row.share]]} />
            <small>${rate(row.value, row.unit)} (${intervalOf(row)})</small>
          </div>
        `)}
        ${!shares.length && `Widely spread: none has over ${percent(breakdown.listed_above)}.`}
        ${others.length > 0 && html`<small>At other moments, and no part of that total:</small>`}
        ${others.map((row) => html`<small key=${row.text}><b class="mono"><bdi>${row.text}</bdi></b> ${rate(row.value, row.unit)} (${intervalOf(row)}) at ${timeOf(row.at)}</small>`)}
      </div>
    <//>
  `;
}

export function Report({ id, me, forCustomer }) {
  const { data: incident, error } = useRead(`/v1/incidents/${encodeURIComponent(id)}`, EPOCH_MS / 2);
  if (!incident) return error ? html`<${Failure} error=${error} />` : html`<${Empty} title="Reading…" />`;
  if (forCustomer) return html`<${Failure} error=${error} /><${CustomerReport} incident=${incident} />`;
  const { peak, alerts, routes, missing_switches: missing } = incident;
  const breakdowns = Object.entries(incident.breakdowns);
  return html`
    <div class="row">
      <h1><bdi>${incident.title}</bdi></h1>
      <${StateBadges} incident=${incident} />
      <span class="grow">${incident.vector}</span>
      <small>${incident.id}</small>
      <a class="button" href=${href(`incidents/${incident.id}`, { for: 'customer' })}>Report for a customer</a>
    </div>
    <${Failure} error=${error} />
    <div class="figures">
      <${Figure} label="Peak, at ${timeOf(peak.at)}" value=${peakOf(incident)} tone=${missing ? 'warn' : ''}>
        ${intervalOf(peak)}${missing > 0 && ` at the switches that reported. Up to ${counted(missing, 'switch was', 'switches were')} missing.`}
      <//>
      <${Figure} label=${incident.end ? `Until ${timeOf(incident.end)}` : `Last seen at ${clock(Date.parse(incident.start) + 1000 * incident.seconds)}`} value=${duration(1000 * incident.seconds)}>from ${zonedTime(Date.parse(incident.start))}<//>
    </div>
    <${Mitigations} incident=${incident} me=${me} />
    ${incident.series.map((series) => html`<${Card} key=${series.peak.unit}><${SeriesPlot} series=${series} /><//>`)}
    ${incident.follow_up_trouble
      ? html`<${Notice} tone="warn" title="A follow-up query was refused">${incident.follow_up_trouble}<//>`
      : !breakdowns.length && html`<${Notice} tone="info" title="Nothing is known of its traffic">${NO_BREAKDOWNS[incident.follow_ups]}<//>`}
    <div class="breakdowns">${breakdowns.map(([name, breakdown]) => html`<${Breakdown} key=${name} name=${name} breakdown=${breakdown} />`)}</div>
    ${routes.length > 0 && html`
      <${Card} title="Routes" flush>
        ${routes.map((route) => html`
          <div class="entry">
            <${RouteState} state=${route.state} /><code class="grow">${route.route}</code>
            <small>${timeOf(route.from)} to ${route.until ? timeOf(route.until) : 'now'}${route.decided_by && `, by ${route.decided_by}`}</small>
          </div>
        `)}
      <//>
    `}
    <${Card} title=${counted(alerts.length, 'alert')} aside=${incident.truncated && 'it had more alerts or routes than are kept'} flush>
      <div class="scrolled" tabindex="0">
        <${Table} columns=${['Key', 'Rule', 'First fired', 'Last resolved']}>
          ${alerts.map((alert) => html`
            <tr>
              <td class="mono"><bdi>${alert.key}</bdi></td>
              <td><a href=${href(`queries/${alert.query}`)}>${alert.query_name || alert.query}</a> <small>${alert.rule} to ${alert.destination}</small></td>
              <td>${timeOf(alert.since)}</td>
              <td>${alert.resolved ? timeOf(alert.resolved) : 'firing now'}</td>
            </tr>
          `)}
        <//>
      </div>
    <//>
  `;
}

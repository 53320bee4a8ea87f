// The sites of a cluster that has several.
import { idsIn, whole } from '../format.js';
import { html } from '../view.js';
import { Card, Table } from './basics.js';

/** Counts a list of switches, as in " (1,333 in fra, 2 in nyc)". It is empty unless there are several sites. */
export function bySite(list, sites = []) {
  if (sites.length < 2 || !list) return '';
  const wanted = new Set(idsIn(list));
  const counts = sites.map((site) => [site.name, idsIn(site.switch_ids).filter((id) => wanted.has(id)).length]).filter(([, count]) => count);
  return counts.length ? ` (${counts.map(([name, count]) => `${whole(count)} in ${name}`).join(', ')})` : '';
}

function Site({ site, sites }) {
  const trips = new Map(Object.entries(site.round_trips_ms));
  return html`
    <tr class=${site.missing || site.connected < site.switches ? 'troubled' : ''}>
      <td><b>${site.name}</b></td>
      <td>${site.coordinators.join(', ')}</td>
      <td class="number">${whole(site.connected)} of ${whole(site.switches)}</td>
      <td class="number">${whole(site.homed_elsewhere)}</td>
      <td class="number">${site.missing == null ? '–' : whole(site.missing)}</td>
      ${sites.map(({ name }) => html`<td class="number">${trips.has(name) ? `${whole(trips.get(name))} ms` : '–'}</td>`)}
    </tr>
  `;
}

export function SitesCard({ sites = [] }) {
  const columns = ['Site', 'Coordinators', 'Switches connected>', 'Homed elsewhere>', 'Missing>', ...sites.map(({ name }) => `To ${name}>`)];
  return sites.length > 1 && html`
    <${Card} title="Sites" aside="with the round trips between their coordinators" flush>
      <${Table} name="sites" columns=${columns}>${sites.map((site) => html`<${Site} key=${site.name} site=${site} sites=${sites} />`)}<//>
    <//>
  `;
}

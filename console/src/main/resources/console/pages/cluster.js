// The coordinators, and how much room is left. It needs only the status, which a coordinator gives even without a majority.
import { clock, counted, duration, epochTime, whole } from '../format.js';
import { Badge, Card, Figure, Notice, Table } from '../parts/basics.js';
import { Room } from '../parts/room.js';
import { SitesCard } from '../parts/sites.js';
import { html } from '../view.js';

const works = (member) => member.reachable && member.in_log !== false;

/** @param asked the coordinator whose status this is; false if none gives one */
function Member({ member, asked }) {
  const offset = member.clock_offset_ms;
  return html`
    <tr class=${works(member) ? '' : 'troubled'}>
      <td><b>${member.name}</b> ${member.name === asked && html`<small>serves this page's data</small>`}</td>
      <td><${Badge} tone=${works(member) ? 'good' : 'bad'}>${works(member) ? 'reachable' : !member.reachable ? 'unreachable' : asked ? 'out of the log' : 'not ready'}<//></td>
      <td>${member.leader ? html`<${Badge} tone="info">leader<//>` : member.voter ? 'voter' : 'non-voter'}${member.aggregator ? '' : ', takes no reports'}</td>
      <td class="number">${whole(member.home_to_switches)}</td>
      <td class="number ${Math.abs(offset) > 250 ? 'bad-text' : ''}">${asked && member.reachable && offset != null ? `${whole(offset)} ms` : '–'}</td>
      <td class="mono muted">${member.api}</td>
    </tr>
  `;
}

export function ClusterPage({ status, queries, recent }) {
  const voters = status.coordinators.filter((member) => member.voter);
  const up = voters.filter((member) => member.reachable).length;
  const working = voters.filter(works).length;
  const spare = working - (Math.floor(voters.length / 2) + 1);
  const firsts = [...recent.values()].flat().filter((answer) => answer.revision === 0);
  const delays = Float64Array.from(firsts, (answer) => answer.delayMs).sort();
  const behind = status.unpublished_epochs > 1;
  return html`
    <h1>Cluster</h1>
    ${status.unanswered && html`<${Notice} tone="bad" title=${status.refusal ? 'The coordinators that answer are not ready' : 'No coordinator answers this browser'}>${status.refusal && `One says: ${status.refusal}. `}The other figures are from ${clock(status.time_ms)}.<//>`}
    ${!status.ready && !status.unanswered && html`<${Notice} tone="bad" title="${status.name} is not ready">${status.waiting_for}<//>`}
    <div class="figures">
      <${Figure} label="Voters reachable" value="${up} of ${voters.length}" tone=${spare < 0 ? 'bad' : working < voters.length ? 'warn' : ''}>
        ${status.unanswered ? 'from this browser' : spare < 0 ? 'no majority: nothing can be published' : spare ? `${spare} more may fail` : 'no more may fail'}
      <//>
      <${Figure} label="Newest answer" value=${status.newest_published_epoch ? epochTime(status.newest_published_epoch) : '–'} tone=${behind ? 'bad' : ''}>
        ${behind ? `${counted(status.unpublished_epochs, 'epoch')} unpublished` : 'no epoch is waiting'}
      <//>
      <${Figure} label="Published after" value=${delays.length ? duration(delays[delays.length >> 1]) : '–'} tone=${delays.at(-1) > 3000 ? 'warn' : ''}>
        ${delays.length ? `median of recent answers; slowest ${duration(delays.at(-1))}` : 'no answers yet'}
      <//>
      <${Figure} label="Standing queries" value=${whole(status.standing_queries)}>in ${counted(status.capacity.measurements, 'measurement')}<//>
    </div>
    <${Card} title="Coordinators" aside="as ${status.unanswered ? 'this browser' : status.name} sees them" flush>
      <${Table} name="coordinators" columns=${['Name', 'State', 'Role', 'Home to switches>', 'Clock offset>', 'API']}>
        ${status.coordinators.map((member) => html`<${Member} key=${member.name} member=${member} asked=${!status.unanswered && status.name} />`)}
      <//>
    <//>
    <${SitesCard} sites=${status.sites} />
    <${Room} status=${status} queries=${queries} />
  `;
}

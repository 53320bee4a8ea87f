// Every switch at a glance: who is missing, and where counters and uplink go.
import { EPOCH_MS, bitRate, epochTime, idsIn, percent, scaled, titleOf, whole } from '../../format.js';
import { useRead } from '../../link/hooks.js';
import { currentOf } from '../../link/live.js';
import { Badge, Card, Choice, Empty, Failure, Figure, Meter, Notice, Table } from '../../parts/basics.js';
import { bySite } from '../../parts/sites.js';
import { SwitchMap } from '../../parts/switch-map.js';
import { adjust, href } from '../../route.js';
import { html, useMemo, useState } from '../../view.js';
import { COUNTERS, GAUGES, UPLINK_BITS, heatOf, troubleOf } from './gauges.js';
import { SwitchCard } from './switch.js';

const ROWS = 8;
/** A switch is about 50 bytes of these columns, so a large fleet is read less often. */
const LARGE_FLEET = 10_000;
const COLUMNS = ['name', 'connected', 'problem', 'clock_offset_ms', 'upstream_bits_per_second_peak'];
const STATS = ['bytes', 'counters_needed', 'report_bytes', 'throttled'];
const FLEET = `/v1/fleet?columns=${[...COLUMNS, ...STATS.map((name) => `stats.${name}`)]}`;

/** Switches as /v1/devices gives them, but with only the fields that the map and the rankings need. */
function devicesIn({ ids, columns }) {
  return idsIn(ids).map((id, index) => {
    const device = { id, stats: {} };
    for (const name of COLUMNS) device[name] = columns[name][index];
    for (const name of STATS) device.stats[name] = columns[`stats.${name}`][index];
    return device;
  });
}

function ChosenSwitch({ id, trouble }) {
  const { data, error } = useRead(`/v1/devices/${id}`, EPOCH_MS);
  const device = data?.devices.find((each) => each.id === id);
  return device ? html`<${SwitchCard} device=${device} trouble=${trouble} />` : html`<${Failure} error=${error} />`;
}

const largest = (items, of) => [...items].sort((a, b) => of(b) - of(a)).slice(0, ROWS);
const select = (id) => adjust({ switch: id });
const switchLink = (device) => html`<button class="link" data-row onClick=${() => select(device.id)}>${device.name ?? `Switch ${device.id}`}</button>`;

/** The switches that any standing query's current answer lacks. */
function useMissing(recent, queries) {
  const current = [...recent].filter(([id]) => queries.get(id)?.state === 'standing').flatMap(([id, answers]) => currentOf(id, answers) ?? []);
  const epoch = Math.max(0, ...current.map((answer) => answer.epoch));
  const lists = [...new Set(current.filter((answer) => answer.missing).map((answer) => answer.missing))].join(',');
  return [useMemo(() => new Set(idsIn(lists)), [lists]), epoch];
}

function MostExpensive({ queries, capacity }) {
  const [budget, setBudget] = useState('counters');
  const { limit } = capacity.budgets.find((each) => each.budget === budget);
  const ranked = largest([...queries.values()].filter((saved) => saved.state === 'standing'), (saved) => saved.cost[budget]);
  const choice = html`<${Choice} label="Budget" options=${[['counters', 'Counters'], ['uplink', 'Uplink']]} value=${budget} onChange=${setBudget} />`;
  return html`
    <${Card} title="Most expensive queries" aside=${choice} flush>
      <${Table} name="ranking" columns=${['Query', 'Reserved at admission', 'Of a switch>']}>
        ${ranked.map((saved) => html`
          <tr>
            <td class="clipped"><a href=${href(`queries/${saved.id}`)}>${titleOf(saved)}</a></td>
            <td><${Meter} parts=${[['info', saved.cost[budget] / ranked[0].cost[budget]]]} /></td>
            <td class="number">${percent(saved.cost[budget] / limit)}</td>
          </tr>
        `)}
      <//>
    <//>
  `;
}

function Troubled({ troubled, missing }) {
  const [most, setMost] = useState(ROWS);
  return html`
    <${Card} title="Needs a look" aside=${troubled.length > 0 && whole(troubled.length)} flush>
      ${troubled.length ? html`
        <${Table} name="troubled-switches" columns=${['Switch', 'Trouble']}>
          ${troubled.slice(0, most).map((device) => {
            const [tone, text] = troubleOf(device, missing);
            return html`<tr key=${device.id}><td>${switchLink(device)}</td><td><${Badge} tone=${tone}>${text}<//> ${device.connected && html`<small>${device.problem}</small>`}</td></tr>`;
          })}
        <//>
      ` : html`<${Empty} title="All is well">Every switch is connected, on time and within its budgets.<//>`}
      ${troubled.length > most && html`<footer><button class="small" onClick=${() => setMost(8 * most)}>Show more</button></footer>`}
    <//>
  `;
}

function Fleet({ devices, status, queries, recent, params }) {
  const gaugeName = Object.hasOwn(GAUGES, params.by) ? params.by : 'traffic';
  const gauge = GAUGES[gaugeName];
  const [missing, answeredEpoch] = useMissing(recent, queries);
  const fleet = useMemo(() => {
    const connected = devices.filter((device) => device.connected);
    const most = ({ of }) => connected.reduce((max, device) => Math.max(max, of(device)), 0);
    const sum = ({ of }) => connected.reduce((total, device) => total + of(device), 0);
    return {
      ids: devices.map((device) => device.id),
      connected: connected.length,
      troubled: devices.filter((device) => troubleOf(device, missing)).sort((a, b) => a.connected - b.connected),
      ranked: largest(connected, gauge.of),
      full: gauge.limit ?? most(gauge),
      traffic: sum(GAUGES.traffic),
      reports: sum(GAUGES.reports),
      counters: most(GAUGES.counters),
      peak: most(GAUGES.peak),
    };
  }, [devices, missing, gauge]);
  const chosen = params.switch ? devices.find((device) => String(device.id) === params.switch) : (fleet.ranked[0] ?? devices[0]);
  const away = devices.length - fleet.connected;
  const caption = (id, index) => (devices[index].connected ? gauge.show(gauge.of(devices[index])) : 'not connected');
  const tell = (id, index) => `Switch ${id}: ${troubleOf(devices[index], missing)?.[1] ?? caption(id, index)}`;
  const choice = html`<${Choice} label="Colour by" options=${Object.entries(GAUGES).map(([name, { label }]) => [name, label])} value=${gaugeName} onChange=${(by) => adjust({ by })} />`;
  return html`
    <div class="figures">
      <${Figure} label="Connected" value="${whole(fleet.connected)} of ${whole(devices.length)}" tone=${away ? 'bad' : ''}>${away ? `${whole(away)} disconnected` : 'every switch'}<//>
      <${Figure} label="Missing from answers" value=${answeredEpoch ? whole(missing.size) : '–'} tone=${missing.size ? 'warn' : ''}>
        ${answeredEpoch ? `at ${epochTime(answeredEpoch)}${bySite([...missing].join(), status.sites)}` : 'no answers yet'}
      <//>
      <${Figure} label="Traffic" value=${bitRate(fleet.traffic)}>their reports take ${bitRate(fleet.reports)}<//>
      <${Figure} label="Most counters needed" value=${whole(fleet.counters)}>${percent(fleet.counters / COUNTERS)} of a switch's ${whole(COUNTERS)}<//>
      <${Figure} label="Highest uplink peak" value=${scaled(fleet.peak, 'bps')}>${percent(fleet.peak / UPLINK_BITS)} of a switch's 2 Mbps<//>
    </div>
    <div class="columns wide">
      <div class="stack">
        <${Card} title="Switches" aside=${choice}>
          <${SwitchMap} ids=${fleet.ids} version=${fleet} height=${460} selected=${chosen?.id} onSelect=${select} tell=${tell} caption=${caption}
            label="Map of the switches. The arrow keys choose one; ${chosen ? `switch ${chosen.id}` : 'none'} is chosen."
            fill=${(id, index) => ({ bad: 'bad', warn: 'amber' })[troubleOf(devices[index], missing)?.[0]] ?? heatOf(gauge.of(devices[index]) / fleet.full)} />
          <div class="legend">
            <span>0<i class="ramp" />${gauge.show(fleet.full)}, ${gauge.about}</span>
            <span><i class="swatch amber" />needs a look</span><span><i class="swatch bad" />not connected</span>
          </div>
        <//>
        <div class="columns even">
          <${Card} title="Highest by ${gauge.label.toLowerCase()}" flush>
            <${Table} name="ranking" columns=${['Switch', '', `${gauge.label}>`]}>
              ${fleet.ranked.map((device) => html`
                <tr key=${device.id}>
                  <td>${switchLink(device)}</td>
                  <td><${Meter} parts=${[['info', gauge.of(device) / fleet.full]]} /></td>
                  <td class="number">${gauge.show(gauge.of(device))}</td>
                </tr>
              `)}
            <//>
          <//>
          <${MostExpensive} queries=${queries} capacity=${status.capacity} />
        </div>
      </div>
      <div class="stack">
        ${chosen
          ? html`<${ChosenSwitch} id=${chosen.id} trouble=${troubleOf(chosen, missing)} />`
          : html`<${Notice} tone="bad" title="There is no switch ${params.switch}">It is not enrolled. Choose one on the map.<//>`}
        <${Troubled} troubled=${fleet.troubled} missing=${missing} />
      </div>
    </div>
  `;
}

export function FleetPage(props) {
  const { data, error } = useRead(FLEET, props.status.switches.enrolled > LARGE_FLEET ? 2 * EPOCH_MS : EPOCH_MS);
  const devices = useMemo(() => data && devicesIn(data), [data]);
  const find = (event) => {
    const typed = event.target.value.trim().toLowerCase().replace(/^switch\s+(?=\d+$)/, '');
    const named = (test) => devices?.find((device) => test(device.name?.toLowerCase() ?? '', String(device.id)));
    const known = typed && (named((name, id) => [name, id].includes(typed)) ?? (/\D/.test(typed) && named((name) => name.includes(typed))));
    event.target.setAttribute('aria-invalid', !known && event.target.value !== '');
    if (known) select(known.id);
  };
  return html`
    <div class="row">
      <h1 class="grow">Fleet</h1>
      <input type="search" aria-label="Find a switch" placeholder="Find a switch by id or name" onInput=${find} />
    </div>
    <${Failure} error=${error} />
    ${devices?.length ? html`<${Fleet} ...${props} devices=${devices} />` : !error && html`<${Empty} title=${data ? 'No switch is enrolled' : 'Reading…'} />`}
  `;
}

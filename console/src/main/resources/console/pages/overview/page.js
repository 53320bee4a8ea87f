// The first page: how much traffic there is, and where it goes, over any range of time.
import { closeOf, dateTime } from '../../format.js';
import { request } from '../../link/api.js';
import { useChange, useRead } from '../../link/hooks.js';
import { dueEpoch, isLost } from '../../link/live.js';
import { Card, Empty, Failure, FormButton, Notice, isAdministrator } from '../../parts/basics.js';
import { adjust, go } from '../../route.js';
import { html, useState } from '../../view.js';
import { TopPanel, TotalPanel } from './panels.js';
import { RangeTools, fixedRange, rangeOf } from './range.js';
import { oldestKeptBy } from './series.js';

const PANELS = [
  ['bits', TotalPanel, 'Traffic'],
  ['packets', TotalPanel, 'Packets'],
  ['destinations', TopPanel, 'Top destinations', 'Prefix'],
  ['sources', TopPanel, 'Top sources', 'Prefix'],
  ['services', TopPanel, 'Top services', 'Protocol · source port'],
  ['entry_points', TopPanel, 'Top entry points', 'Switch · interface'],
  ['customers', TopPanel, 'Top customers', 'Customer'],
];
const READ_AGAIN_MS = 10_000;
const NOTHING = [];

const zoom = (from, to) => go('', fixedRange(from, to));

function Invitation({ me, change, turnOn }) {
  return html`
    <${Card}><${Empty} title="See what the network carries">
      <p>The overview plots all traffic, and its largest destinations, sources, services, entry points and customers.</p>
      <p>It takes up to seven standing queries, whose thresholds the cluster chooses.</p>
      ${isAdministrator(me)
        ? html`<button class="button primary" disabled=${change.busy} onClick=${() => turnOn()}>${change.busy ? 'Turning it on…' : 'Turn the overview on'}</button>`
        : html`<p>An administrator can turn it on. Meanwhile, <a href="#/queries">see the queries</a>.</p>`}
    <//><//>
  `;
}

/** In place of a panel whose query does not stand. Customers need a prefix list that labels them. */
function AbsentPanel({ name, title, refused, change, turnOn }) {
  const lists = useRead(name === 'customers' ? '/v1/lists' : null).data?.lists ?? [];
  const button = (label, customers) => html`<button disabled=${change.busy} onClick=${() => turnOn(customers)}>${label}</button>`;
  return html`
    <${Card} title=${title}>
      ${refused && html`<${Notice} tone="warn" title="Its query was refused">${refused}<//>`}
      <div class="empty">
        ${name !== 'customers' ? html`<div>${button('Submit its query')}</div>`
          : lists.length ? html`<p>Which prefix list labels your customers?</p><div>${lists.map((list) => button(list.name, list.name))}</div>`
          : html`<p>Import a prefix list that labels your customers, with <code>highwater lists import</code>, and choose it here.</p>`}
      </div>
    <//>
  `;
}

export function OverviewPage({ me, status, queries, recent, lostAtMs, params }) {
  const { data, error, reload } = useRead('/v1/overview', READ_AGAIN_MS);
  const [refusals, setRefusals] = useState([]);
  const change = useChange();
  const turnOn = (customers) =>
    change.run(async () => {
      setRefusals((await request('PUT', `/v1/overview${customers ? `?customers=${encodeURIComponent(customers)}` : ''}`)).panels);
      reload();
    });
  const turnOff = () => request('DELETE', '/v1/overview').then(reload);

  const ids = new Map(data?.panels.map(({ panel, id }) => [panel, id]));
  const shown = [...ids.values()].map((id) => queries.get(id)).filter(Boolean);
  if (!shown.length) {
    return html`
      <h1>Overview</h1>
      <${Failure} error=${change.error ?? error} />
      ${data?.panels.length === 0 ? html`<${Invitation} me=${me} change=${change} turnOn=${turnOn} />` : !error && html`<${Empty} title="Reading…" />`}
    `;
  }
  const oldest = Math.min(...shown.map(oldestKeptBy));
  const newest = Math.max(dueEpoch(), ...shown.map(({ id }) => recent.get(id)?.at(-1)?.epoch ?? 0));
  const range = { ...rangeOf(params, oldest, newest, '180'), oldestAnswer: status.oldest_epoch };
  return html`
    <div class="row">
      <h1>Overview</h1>
      <small class="grow">${range.isLive ? (isLost({ lostAtMs }) ? 'Not live' : 'Live') : `Not live: ${dateTime(closeOf(range.from))} to ${dateTime(closeOf(range.to))}`}</small>
      <${RangeTools} range=${range} oldest=${oldest} onChange=${adjust} />
    </div>
    <${Failure} error=${change.error} />
    ${shown.some(({ query }) => !query.keep_days) && html`
      <${Notice} tone="warn" title="This overview keeps no history">An earlier release turned it on. Once an administrator turns it off and on again, it keeps 400 days.<//>
    `}
    <div class="overview">
      ${PANELS.map(([name, Panel, title, heading]) => {
        const saved = queries.get(ids.get(name));
        if (saved) {
          return html`<${Panel} key=${saved.id} title=${title} heading=${heading} saved=${saved} recent=${recent.get(saved.id) ?? NOTHING} range=${range} onZoom=${zoom} me=${me} queries=${queries} />`;
        }
        const refused = refusals.find(({ panel }) => panel === name)?.refused;
        return !ids.has(name) && isAdministrator(me) && html`<${AbsentPanel} key=${name} name=${name} title=${title} refused=${refused} change=${change} turnOn=${turnOn} />`;
      })}
    </div>
    <div class="row">
      <div class="legend grow">
        <span><i class="swatch bounds" />where the true sum of the layers lies</span><span><i class="swatch lacking" />lacks switches</span><span><i class="swatch degraded" />degraded</span>
        <span>A long range shows the means of steps of a minute or more, and then the newest answers.</span>
      </div>
      ${isAdministrator(me) && html`
        <${FormButton} label="Turn off" title="Turn the overview off?" danger small onSubmit=${turnOff}>
          <p>Its queries are cancelled, with any alert rules on them. Their series stay readable through the API. Turned on again, its plots begin anew.</p>
        <//>
      `}
    </div>
  `;
}

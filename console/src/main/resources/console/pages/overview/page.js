// The first page: how much traffic there is, and where it goes, over any range of the answers that are kept.
import { EPOCH_MS, closeOf, dateTime } from '../../format.js';
import { request } from '../../link/api.js';
import { useChange, useRead } from '../../link/hooks.js';
import { dueEpoch } from '../../link/live.js';
import { Card, Choice, Empty, Failure, Field, FormButton, Notice, isAdministrator } from '../../parts/basics.js';
import { adjust, go } from '../../route.js';
import { html, useState } from '../../view.js';
import { TopPanel, TotalPanel } from './panels.js';

const PANELS = [
  ['bits', TotalPanel, 'Traffic'],
  ['packets', TotalPanel, 'Packets'],
  ['destinations', TopPanel, 'Top destinations', 'Prefix'],
  ['sources', TopPanel, 'Top sources', 'Prefix'],
  ['services', TopPanel, 'Top services', 'Protocol · source port'],
  ['entry_points', TopPanel, 'Top entry points', 'Switch · interface'],
  ['customers', TopPanel, 'Top customers', 'Customer'],
];
const SPANS = [['60', '5 min'], ['180', '15 min'], ['720', '1 hour'], ['all', 'All kept']];
const SHORTEST_EPOCHS = 6;
const READ_AGAIN_MS = 10_000;
const NOTHING = [];

const epochIn = (text) => (/^\d{1,12}$/.test(text) ? Number(text) : null);
const epochAt = (time) => Math.ceil(new Date(time) / EPOCH_MS) - 1;
const localTime = (epoch) => dateTime(closeOf(epoch)).replace(' ', 'T');
const zoom = (from, to) => go('', { from, to: Math.max(to, from + SHORTEST_EPOCHS) });

/** The range that the address names, or else the last span. A new overview's plots begin where its answers do. */
function rangeOf(params, oldest, newest) {
  const [from, to] = [epochIn(params.from), epochIn(params.to)];
  if (from !== null && to > from) return { from, to, isLive: false };
  const span = SPANS.find(([value]) => value === params.span)?.[0] ?? SPANS[1][0];
  const start = Math.max(oldest, span === 'all' ? 0 : newest - span);
  return { from: Math.min(start, newest - SHORTEST_EPOCHS), to: newest, isLive: true, span };
}

function RangeTools({ range, oldest }) {
  const choose = async ({ from, to }) => {
    if (from >= to) throw new Error('The range must end after it begins.');
    zoom(epochAt(from), epochAt(to));
  };
  const time = (name, label, epoch) => html`<${Field} label=${label}><input name=${name} type="datetime-local" step="1" required defaultValue=${localTime(epoch)} /><//>`;
  return html`
    <${Choice} label="Time shown" options=${SPANS} value=${range.span} onChange=${(span) => adjust({ span, from: null, to: null })} />
    <${FormButton} label="Choose a range" confirm="Show" onSubmit=${choose}>
      ${time('from', 'From', range.from)} ${time('to', 'To', range.to)}
      <small>Times are in this browser's zone. Answers are kept from ${dateTime(closeOf(oldest))} on. Dragging across a plot chooses a range too.</small>
    <//>
  `;
}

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

export function OverviewPage({ me, status, queries, recent, params }) {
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
  const oldest = Math.max(status.oldest_epoch, Math.min(...shown.map((saved) => saved.first_epoch)));
  const range = rangeOf(params, oldest, Math.max(dueEpoch(), ...shown.map(({ id }) => recent.get(id)?.at(-1)?.epoch ?? 0)));
  return html`
    <div class="row">
      <h1>Overview</h1>
      <small class="grow">${range.isLive ? 'Live' : `Not live: ${dateTime(closeOf(range.from))} to ${dateTime(closeOf(range.to))}`}</small>
      <${RangeTools} range=${range} oldest=${oldest} />
    </div>
    <${Failure} error=${change.error} />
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
        <span>Top keys are means over 30 s. A long range shows evenly spaced answers, and can miss a short peak.</span>
      </div>
      ${isAdministrator(me) && html`
        <${FormButton} label="Turn off" title="Turn the overview off?" danger small onSubmit=${turnOff}>
          <p>Its queries are cancelled, with any alert rules on them. Turned on again, its plots begin anew.</p>
        <//>
      `}
    </div>
  `;
}

// Every query with its newest answer, and those that need a look counted above them.
import { epochTime, keyLabel, keyText, matches, percent, scaled, thresholdOf, titleOf, unitsIn, whole } from '../format.js';
import { RECENT_EPOCHS, currentOf, dueEpoch, peakOf } from '../link/live.js';
import { Badge, Card, Choice, Empty, Table } from '../parts/basics.js';
import { budgetName } from '../parts/budgets.js';
import { AnswerBadges, Legend, cellOf, describe, flawsOf, partOfEnvelope } from '../parts/condition.js';
import { QueryText } from '../parts/query-text.js';
import { partOf } from '../parts/room.js';
import { adjust, href } from '../route.js';
import { Component, html } from '../view.js';
import { isFollowUp } from './follow-up.js';

const PAGE_ROWS = 50;
const NOTHING = [];

const VIEWS = {
  all: { label: 'Standing', holds: () => true },
  listing: { label: 'Listing keys', holds: (row) => row.listing?.key_count > 0 },
  degraded: { label: 'Degraded', tone: 'bad', holds: (row) => row.answer && row.answer.status !== 'ok' },
  outside: { label: 'Outside envelope', tone: 'warn', holds: (row) => partOfEnvelope(row.saved, row.answer) > 1 },
  late: { label: 'Late or overdue', tone: 'warn', holds: (row) => row.overdue || row.answer?.late },
  missing: { label: 'Switches missing', tone: 'warn', holds: (row) => row.answer?.missingCount > 0 },
  revised: { label: 'Recently revised', tone: 'revised', holds: (row) => row.recent.some((answer) => answer.revision > 0) },
  cancelled: { label: 'Cancelled', holds: () => true },
};

const excess = ({ listing: answer }) => (answer?.keys[0] ? answer.keys[0].estimate / thresholdOf(answer.keys[0], answer) : 0);
const trouble = ({ overdue, answer }) => (overdue ? 100 : !answer ? 0 : (answer.status === 'ok' ? 0 : 10) + flawsOf(answer).length);

/** Sorting is stable, and rows start newest first, with follow-ups after all others. */
const ORDERS = {
  trouble: ['Trouble first', (a, b) => trouble(b) - trouble(a)],
  newest: ['Newest first', () => 0],
  name: ['By name', (a, b) => titleOf(a.saved).localeCompare(titleOf(b.saved))],
  excess: ['Furthest above threshold', (a, b) => excess(b) - excess(a)],
};

const ordersWith = (budgets) => ({
  ...ORDERS,
  ...Object.fromEntries(budgets.map((each) => [each.budget, [`Most ${budgetName(each.budget).toLowerCase()}`, (a, b) => partOf(b.saved, each) - partOf(a.saved, each)]])),
});

function rowOf(saved, catchingUp, recent = NOTHING) {
  const answer = currentOf(saved.id, recent);
  const overdue = !catchingUp && saved.state === 'standing' && (recent.at(-1)?.epoch ?? saved.first_epoch - 1) < dueEpoch();
  // The largest key is the current answer's, unless another key was larger in the last minute.
  const peak = peakOf(recent);
  const isSameKey = answer?.keys[0] && peak && keyText(answer.keys[0].key) === keyText(peak.keys[0].key);
  return { saved, recent, answer, listing: isSameKey ? answer : (peak ?? answer), overdue };
}

function textOf({ saved, listing }) {
  const largest = listing?.keys[0]?.key;
  return `${saved.id} ${saved.owner} ${saved.name ?? ''} ${saved.text} ${largest ?? ''} ${largest ? keyLabel(keyText(largest), saved.query.key) : ''}`;
}

/** Bars for the largest key, in the colour of each answer's condition. */
function Strip({ recent, newest }) {
  const tallest = Math.max(...recent.map((answer) => answer.keys[0]?.estimate ?? 0));
  const bars = Array.from({ length: RECENT_EPOCHS }, (_, i) => {
    const answer = recent.find((each) => each.epoch === newest - RECENT_EPOCHS + 1 + i);
    const cell = cellOf(answer);
    const share = answer?.keys[0] ? answer.keys[0].estimate / tallest || 0 : 0;
    const height = ['ok', 'revised', 'none'].includes(cell) ? 12 + 88 * share : 100;
    return html`<i class="cell ${cell}" style=${{ height: `${height}%` }} title=${answer && `${epochTime(answer.epoch)}: ${describe(answer)}`} />`;
  });
  return html`<div class="strip" aria-hidden="true">${bars}</div>`;
}

class Row extends Component {
  shouldComponentUpdate(next) {
    return ['saved', 'recent', 'answer', 'listing', 'overdue', 'cost'].some((name) => next[name] !== this.props[name]);
  }

  render({ saved, recent, answer, listing, overdue, cost }) {
    const top = listing?.keys[0];
    const cancelled = saved.state === 'cancelled';
    return html`
      <tr class=${overdue || (answer && answer.status !== 'ok') ? 'troubled' : ''}>
        <td class="clipped">
          <a data-row href=${href(`queries/${saved.id}`)}><bdi>${titleOf(saved)}</bdi></a> <small>${saved.id} · ${saved.owner}</small>
          ${cost && html` <${Badge} tone="info">${cost}<//>`}
          <div class="clipped" title=${saved.text}><${QueryText} text=${saved.text} /></div>
        </td>
        <td><div class="badges">
          ${overdue && html`<${Badge} tone="bad">overdue<//>`}
          ${cancelled ? html`<${Badge}>cancelled<//>` : !overdue && (answer ? html`<${AnswerBadges} answer=${answer} />` : html`<${Badge}>waiting<//>`)}
          ${!cancelled && partOfEnvelope(saved, answer) > 1 && html`<${Badge} tone="warn">outside envelope<//>`}
        </div></td>
        <td><${Strip} recent=${recent} newest=${answer?.epoch} /></td>
        <td class="number">${answer && whole(answer.key_count)}</td>
        <td class="clipped mono">${top ? keyLabel(keyText(top.key), saved.query.key) : answer && html`<small>none</small>`}${listing !== answer && html`<br /><small>at ${epochTime(listing.epoch)}</small>`}</td>
        <td class="number">
          ${top && html`${unitsIn(listing, saved.query).amount(top.estimate)}<br /><small>${scaled(top.estimate / thresholdOf(top, listing))}× threshold</small>`}
        </td>
      </tr>
    `;
  }
}

export function QueriesPage({ me, status, queries, recent, catchingUp, params }) {
  if (!queries.size) {
    return html`
      <h1>Queries</h1>
      <${Card}><${Empty} title="Nobody has asked anything yet">
        <p>A query watches every switch, and lists what crosses a threshold every 5 seconds.</p>
        <a class="button primary" href="#/new">Write the first one</a>
      <//><//>
    `;
  }
  const view = Object.hasOwn(VIEWS, params.view) ? params.view : 'all';
  const orders = ordersWith(status.capacity.budgets);
  const order = Object.hasOwn(orders, params.order) ? params.order : 'trouble';
  const budget = status.capacity.budgets.find((each) => each.budget === order);
  const owner = params.mine ? me.owner : params.owner;
  const found = [...queries.values()]
    .reverse()
    .sort((a, b) => isFollowUp(a) - isFollowUp(b))
    .map((saved) => rowOf(saved, catchingUp, recent.get(saved.id)))
    .filter((row) => (!owner || row.saved.owner === owner) && matches(textOf(row), params.search ?? ''));
  const inView = (name) => found.filter((row) => (row.saved.state === 'cancelled') === (name === 'cancelled') && VIEWS[name].holds(row));
  const rows = inView(view).sort(orders[order][1]);
  const first = PAGE_ROWS * Math.max(0, Math.min(Number(params.page) || 0, Math.ceil(rows.length / PAGE_ROWS) - 1));
  const narrow = (changes) => adjust({ ...changes, page: null });
  const turn = (step) => (adjust({ page: first / PAGE_ROWS + step }), scrollTo(0, 0));
  return html`
    <div class="row">
      <h1 class="grow">Queries</h1>
      <input type="search" aria-label="Search queries" placeholder="Search name, owner, text or largest key" size="36"
        value=${params.search ?? ''} onInput=${(event) => narrow({ search: event.target.value })} />
      <${Choice} label="Owner" options=${[['', "Everyone's"], [me.owner, 'Mine'], ...(owner && owner !== me.owner ? [[owner, `${owner}'s`]] : [])]} value=${owner ?? ''}
        onChange=${(chosen) => narrow({ owner: chosen === me.owner ? null : chosen, mine: chosen === me.owner ? 1 : null })} />
      <select aria-label="Order" value=${order} onChange=${(event) => narrow({ order: event.target.value })}>
        ${Object.entries(orders).map(([name, [label]]) => html`<option value=${name}>${label}</option>`)}
      </select>
    </div>
    <div class="figures">
      ${Object.entries(VIEWS).map(([name, { label, tone = '' }]) => {
        const count = inView(name).length;
        return html`
          <button class="figure ${count ? tone : 'idle'}" aria-pressed=${name === view} onClick=${() => narrow({ view: name })}>
            <span>${label}</span><strong>${whole(count)}</strong>
          </button>
        `;
      })}
    </div>
    <${Card} flush>
      <${Table} name="queries" columns=${['Query', 'Newest answer', 'Last 2 minutes', 'Keys>', 'Largest key', 'Its estimate>']}>
        ${rows.slice(first, first + PAGE_ROWS).map((row) => html`<${Row} key=${row.saved.id} ...${row} cost=${budget && `${percent(partOf(row.saved, budget))} of ${budgetName(order).toLowerCase()}`} />`)}
      <//>
      ${!rows.length && html`<${Empty} title="No query matches" />`}
      <footer class="row">
        <div class="grow"><${Legend} /></div>
        ${rows.length > PAGE_ROWS && html`
          <small>${first + 1} to ${Math.min(rows.length, first + PAGE_ROWS)} of ${whole(rows.length)}</small>
          <button class="small" disabled=${!first} onClick=${() => turn(-1)}>Previous</button>
          <button class="small" disabled=${first + PAGE_ROWS >= rows.length} onClick=${() => turn(1)}>Next</button>
        `}
      </footer>
    <//>
  `;
}

// Which budget is the limit, how many more queries fit, and whose queries take the room.
import { counted, percent, whole } from '../format.js';
import { FOLLOW_UP_OWNER, isFollowUp } from '../pages/follow-up.js';
import { href } from '../route.js';
import { html } from '../view.js';
import { Card, Meter, Table } from './basics.js';
import { Capacity, budgetName } from './budgets.js';

const NEWEST = 50;
/** The parts of each budget that admission keeps for incidents' follow-ups and for cheap queries, as in `BudgetLimits`. */
const [FOLLOW_UP_PART, RESERVE_PART] = [0.05, 0.04];

const usedOf = ({ reserved, limit }) => reserved / Math.max(1, limit);
const largest = (items, size) => items.reduce((most, each) => (size(each) > size(most) ? each : most));

/** The part of a budget that a query added when it was last priced. */
export const partOf = (saved, { budget, limit }) => Math.max(0, saved.cost[budget] ?? 0) / Math.max(1, limit);

const sumOf = (queries, budget) => queries.reduce((sum, saved) => sum + partOf(saved, budget), 0);

/** A first query pays for much that later ones share, so the newest say best what the next will cost. Follow-ups say nothing of that. */
function Outlook({ budgets, fullest, standing }) {
  const asked = standing.filter((saved) => !isFollowUp(saved));
  if (!asked.length) return null;
  const newest = asked.toSorted((a, b) => b.submitted_at_ms - a.submitted_at_ms).slice(0, Math.min(NEWEST, Math.ceil(asked.length / 2)));
  const ofIncidents = standing.filter(({ owner }) => owner === FOLLOW_UP_OWNER);
  const keptIn = (budget) => RESERVE_PART + Math.max(0, FOLLOW_UP_PART - sumOf(ofIncidents, budget));
  const roomIn = (budget) => (newest.length * Math.max(0, 1 - keptIn(budget) - usedOf(budget))) / Math.max(1e-12, sumOf(newest, budget));
  const limit = largest(budgets, (budget) => -roomIn(budget));
  const more = Math.floor(roomIn(limit));
  return html`
    <p class="outlook">
      The fullest budget is <b>${budgetName(fullest.budget)}</b>, at ${percent(usedOf(fullest))}.${' '}
      If new queries cost as much as the newest ${newest.length > 1 ? whole(newest.length) : 'one'},${' '}
      <b>${more > 1000 ? 'over 1,000' : more ? `roughly ${whole(Number(more.toPrecision(1)))}` : 'no'} more</b> fit, and the limit is ${budgetName(limit.budget).toLowerCase()}.
      ${' '}Costs differ a thousandfold, so the editor has the last word.
    </p>
  `;
}

function Owners({ queries, budgets, fullest }) {
  const rows = [...Map.groupBy(queries, ({ owner }) => owner)].map(([owner, owned]) => {
    const part = (budget) => sumOf(owned, budget);
    const most = largest(budgets, part);
    return { owner, count: owned.length, ofFullest: part(fullest), most: most.budget, ofMost: part(most) };
  });
  const rest = usedOf(fullest) - sumOf(queries, fullest);
  return html`
    <${Card} title="Who uses the room" aside="by what each query added when it was priced" flush>
      <${Table} name="owners" columns=${['Owner', budgetName(fullest.budget), 'Its largest part']}>
        ${rows.sort((a, b) => b.ofFullest - a.ofFullest).map(({ owner, count, ofFullest, most, ofMost }) => html`
          <tr key=${owner}>
            <td><a data-row href=${href('queries', { owner, order: fullest.budget })}><bdi>${owner}</bdi></a> <small>${counted(count, 'query', 'queries')}</small></td>
            <td>${percent(ofFullest)}<${Meter} parts=${[['info', ofFullest]]} /></td>
            <td>${percent(ofMost)} of <a href=${href('queries', { owner, order: most })}>${budgetName(most).toLowerCase()}</a></td>
          </tr>
        `)}
      <//>
      ${rest >= 0.01 && html`<footer><small>Another ${percent(rest)} is in no query's price. It was reserved since, as traffic grew, or is for what queries share.</small></footer>`}
    <//>
  `;
}

/** @param queries null while the cluster cannot list them */
export function Room({ status: { capacity }, queries }) {
  const standing = [...(queries?.values() ?? [])].filter(({ state }) => state === 'standing');
  const fullest = capacity.budgets.length > 0 && largest(capacity.budgets, usedOf);
  return html`
    <${Card} title="Room for queries" aside="a query is refused when a budget would pass 100%">
      <div class="capacity stack">${fullest && standing.length > 0 && html`<${Outlook} budgets=${capacity.budgets} fullest=${fullest} standing=${standing} />`}<${Capacity} capacity=${capacity} /></div>
    <//>
    ${fullest && standing.length > 0 && html`<${Owners} queries=${standing} budgets=${capacity.budgets} fullest=${fullest} />`}
  `;
}

// How full each budget is, and what a query would add.
import { percent, scaled, whole, words } from '../format.js';
import { href } from '../route.js';
import { html } from '../view.js';
import { Meter } from './basics.js';

const NAMES = {
  counters: 'Counters',
  uplink: 'Uplink',
  closing_burst: 'Closing burst',
  merge: 'Merging',
  answer_keys: 'Listed keys',
  plan_entries: 'Plan entries',
  window_memory: 'Memory for windows',
  history: 'Disk for history',
  processor: 'Processor',
};

export const budgetName = (budget) => NAMES[budget] ?? words(budget);
const amount = (value) => (value < 1e5 ? whole(value) : scaled(value));

/** A sentence about the budget of whose free room a cost takes most. */
export function largestPart(cost, capacity) {
  const parts = capacity.budgets.map(({ budget, limit, reserved }) => ({ budget, part: (cost[budget] ?? 0) / Math.max(1, limit - reserved) }));
  const { budget, part } = parts.reduce((most, each) => (each.part > most.part ? each : most));
  return part > 0 ? `${budgetName(budget)}: it takes ${percent(part)} of what is free.` : 'It takes no more room.';
}

/** @param short the budget that a refusal names */
export const Cost = ({ cost, capacity, short }) => html`
  <div class="budgets">
    ${capacity.budgets.filter(({ budget }) => budget in cost).map(({ budget, unit, limit, reserved }) => {
      const free = Math.max(0, limit - reserved);
      const over = budget === short || (short && cost[budget] > free);
      return html`
        <div>
          <span><b>${budgetName(budget)}</b> <small>${unit}</small></span>
          <span class=${over ? 'bad-text' : ''}>${cost[budget] < 0 ? '−' : '+'}${amount(Math.abs(cost[budget]))} <small>of ${amount(free)} free</small></span>
          <${Meter} parts=${[['plain', reserved / limit], [over ? 'bad' : 'info', cost[budget] / limit]]} />
        </div>
      `;
    })}
  </div>
`;

export const Capacity = ({ capacity }) => html`
  <div class="budgets">
    ${capacity.budgets.map(({ budget, unit, limit, reserved, measured, device }) => html`
      <div>
        <span><b>${budgetName(budget)}</b> <small>${unit}</small></span>
        <span>${percent(reserved / limit)} <small>reserved of ${amount(limit)}</small></span>
        <${Meter} parts=${[[reserved > 0.9 * limit ? 'warn' : 'info', reserved / limit]]} />
        ${measured != null && html`
          <small>${amount(measured)} in use${device != null && html` at <a href=${href('fleet', { switch: device })}>switch ${device}</a>, the fullest`}</small>
        `}
      </div>
    `)}
  </div>
`;

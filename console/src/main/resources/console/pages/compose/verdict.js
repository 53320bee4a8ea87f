// What the coordinator says of a query: what it means, whether it fits, and what would.
import { exactPercent, scaled, unitsOf, whole } from '../../format.js';
import { Notice } from '../../parts/basics.js';
import { Cost, budgetName } from '../../parts/budgets.js';
import { QueryText } from '../../parts/query-text.js';
import { html } from '../../view.js';

function amountOf(query, factor = 1) {
  const { share, absolute } = query.threshold;
  if (share) return exactPercent(share * factor);
  return query.measure.distinct ? whole(absolute * factor) : unitsOf(query).amount(absolute * factor);
}

function meaningOf(query) {
  const { share, of, by_label: column } = query.threshold;
  const { name, span } = unitsOf(query);
  const what = share ? ` of ${of === 'matched' ? 'the matching' : 'all'} ${name}` : query.measure.distinct ? ` ${name}` : '';
  const edge = (factor) => (column ? exactPercent(factor) : amountOf(query, factor));
  return html`
    <p>
      Every 5 seconds, lists each <b>${query.key.join(', ')}</b> above <b>${edge(1 + query.epsilon)}</b>${column ? ' of its own threshold' : what}${
        query.window_seconds && ` over the last ${span}`}, and none${' '}
      below <b>${edge(1 - query.epsilon)}</b>. Those between may go either way.${query.limit && ` It keeps the largest ${whole(query.limit)}.`}
    </p>
  `;
}

function Offers({ offer, disabled, onAccept }) {
  const offers = [
    offer.with_epsilon && [offer.with_epsilon, `Submit within ${exactPercent(offer.epsilon)}`],
    offer.with_threshold && [offer.with_threshold, `Submit above ${amountOf(offer.with_threshold.query)}`],
    offer.with_device_filter && [offer.with_device_filter, "Submit without those switches"],
  ].filter(Boolean);
  if (!offers.length) return html`<p>No accuracy or threshold would fit. Narrow it with WHERE, or cancel another query.</p>`;
  return offers.map(([forms, label]) => html`
    <div class="offer">
      <${QueryText} text=${forms.text} />
      <button type="button" class="primary" disabled=${disabled} onClick=${() => onAccept(forms.query)}>${label}</button>
    </div>
  `);
}

export function Verdict({ explained, capacity, disabled, onAccept }) {
  const { verdict, query, envelope, cost, detail, budget, offer } = explained;
  const load = (value) => (envelope.unit === 'pairs' ? `${scaled(value)} pairs an epoch` : unitsOf({ measure: envelope.unit }).amount(value));
  return html`
    ${verdict === 'fits' && html`
      <${Notice} tone="good" title="Fits">
        It keeps its accuracy up to ${load(envelope.total)} of matching traffic, and ${load(envelope.busiest_switch)} at one switch.
      <//>
    `}
    ${verdict === 'over_quota' && html`<${Notice} tone="warn" title="Over your quota">${detail}<//>`}
    ${verdict === 'does_not_fit' && html`<${Notice} tone="bad" title="Does not fit"><b>${budgetName(budget)}:</b> ${detail}<//>`}
    ${(verdict === 'does_not_fit' || offer) && html`<${Offers} offer=${offer ?? {}} disabled=${disabled} onAccept=${onAccept} />`}
    ${meaningOf(query)}
    <${Cost} cost=${cost} capacity=${capacity} short=${budget} />
  `;
}

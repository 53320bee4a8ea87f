// What the coordinator says of a query: what it means, whether it fits, and what would.
import { exactPercent, isRange, scaled, unitsOf, whole } from '../../format.js';
import { FillingWindow, LowEnvelope, Notice, QueryWarnings } from '../../parts/basics.js';
import { Cost, budgetName, largestPart } from '../../parts/budgets.js';
import { QueryText } from '../../parts/query-text.js';
import { differ, mayRestartWindow } from '../../query-changes.js';
import { html, useEffect, useState } from '../../view.js';

/** The coordinator names the field of a query's JSON. */
const inWordsOfText = (detail) => detail.replace(/\ban epsilon of\b/g, 'WITHIN').replace(/\bepsilon\b/g, 'accuracy');

function amountOf(query, factor = 1) {
  const { share, absolute: stated, at_least: absolute = stated } = query.threshold;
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
      Every 5 seconds, lists ${isRange(query) ? 'the narrowest' : 'each'} <b>${query.key.join(', ')}</b> above <b>${edge(1 + query.epsilon)}</b>${column ? ' of its own threshold' : what}${
        query.window_seconds && ` over the last ${span}`}, and none${' '}
      below <b>${edge(1 - query.epsilon)}</b>. Those between may go either way.${query.limit && ` It keeps the largest ${whole(query.limit)}.`}
    </p>
  `;
}

/** An offer states no cost, so it is explained by itself. */
function Offer({ forms, label, explain, capacity, disabled, onAccept }) {
  const [cost, setCost] = useState(null);
  useEffect(() => {
    const controller = new AbortController();
    explain(forms.query, controller.signal).then((explained) => setCost(explained.cost), () => {});
    return () => controller.abort();
  }, []);
  return html`
    <div class="offer">
      <div><${QueryText} text=${forms.text} /><div><small class="offer-cost">${cost ? largestPart(cost, capacity) : 'Its cost is not known yet.'}</small></div></div>
      <button type="button" class="primary" disabled=${disabled} onClick=${() => onAccept(forms.query)}>${label}</button>
    </div>
  `;
}

function Offers({ offer, verdict, budget, ...shared }) {
  const offers = [
    offer.with_epsilon && [offer.with_epsilon, `Submit within ${exactPercent(offer.epsilon)}`],
    offer.with_threshold && [offer.with_threshold, `Submit above ${amountOf(offer.with_threshold.query)}`],
    offer.with_device_filter && [offer.with_device_filter, "Submit without those switches"],
  ].filter(Boolean);
  if (offers.length) return offers.map(([forms, label]) => html`<${Offer} key=${forms.text} forms=${forms} label=${label} ...${shared} />`);
  if (budget === 'plan_entries') return html`<p>This limit is on the number of queries and the length of their filters, so no accuracy or threshold would fit.</p>`;
  return verdict === 'over_quota'
    ? html`<p>Cancel one of your queries, or ask an administrator for a larger quota.</p>`
    : html`<p>No accuracy or threshold would fit. Narrow it with WHERE, or cancel another query.</p>`;
}

export function Verdict({ explained, edited, capacity, ...forOffers }) {
  const { verdict, query, envelope, cost, detail, budget, offer } = explained;
  const load = (value) => (envelope.unit === 'pairs' ? `${scaled(value)} pairs an epoch` : unitsOf({ measure: envelope.unit }).amount(value));
  return html`
    <${QueryWarnings} warnings=${explained.warnings} />
    ${edited && mayRestartWindow(edited.query, query) && html`
      <${Notice} tone="warn" title=${differ(edited.query, query, 'filter') ? 'This restarts its window' : 'This may restart its window'}>
        Its answers will cover less than ${unitsOf(query).span} until that time has passed.${!query.threshold.share && ' Meanwhile keys may drop out of them, and their alerts may be resolved.'}
      <//>
    `}
    ${verdict === 'fits' && html`
      <${Notice} tone="good" title="Fits">
        It keeps its accuracy up to ${load(envelope.total)} of matching traffic, and ${load(envelope.busiest_switch)} at one switch.
      <//>
      <${LowEnvelope} envelope=${envelope} />
      <${FillingWindow} envelope=${envelope} />
    `}
    ${verdict === 'over_quota' && html`<${Notice} tone="warn" title="Over your quota">${inWordsOfText(detail)}<//>`}
    ${verdict === 'does_not_fit' && html`<${Notice} tone="bad" title="Does not fit"><b>${budgetName(budget)}:</b> ${inWordsOfText(detail)}<//>`}
    ${(verdict === 'does_not_fit' || offer) && html`<${Offers} offer=${offer ?? {}} verdict=${verdict} budget=${budget} capacity=${capacity} ...${forOffers} />`}
    ${meaningOf(query)}
    <${Cost} cost=${cost} capacity=${capacity} short=${budget} />
  `;
}

// What a reader must know about an answer before trusting it, in one vocabulary for all pages.
import { whole } from '../format.js';
import { html } from '../view.js';
import { Badge } from './basics.js';

/** Worst first. Each has its own pattern in parts.css as well as a colour. */
const FLAWS = [
  { name: 'no-data', tone: 'bad', label: () => 'no data', holds: (answer) => answer.status === 'no_data' },
  { name: 'degraded', tone: 'bad', label: () => 'degraded', holds: (answer) => answer.status === 'degraded' },
  { name: 'missing', tone: 'warn', label: (answer) => `${whole(answer.missingCount)} missing`, holds: (answer) => answer.missingCount > 0 },
  { name: 'missing', tone: 'warn', label: () => 'gaps', holds: (answer) => answer.gapCount > 0 },
  { name: 'late', tone: 'warn', label: () => 'late', holds: (answer) => answer.late },
  { name: 'revised', tone: 'revised', label: () => 'revised', holds: (answer) => answer.revision > 0 },
];

export const flawsOf = (answer) => FLAWS.filter((flaw) => flaw.holds(answer));
export const describe = (answer) => flawsOf(answer).map((flaw) => flaw.label(answer)).join(', ') || 'ok';

/** The class of an epoch's cell in a strip. */
export const cellOf = (answer) => (answer ? (flawsOf(answer)[0]?.name ?? 'ok') : 'none');

/** The part of its envelope that an answer's traffic used, in total or at the busiest switch. Above 1 it is outside. */
export const partOfEnvelope = ({ envelope }, answer) =>
  answer?.traffic ? Math.max(...['total', 'busiest_switch'].map((name) => answer.traffic[name] / Math.max(1, envelope[name]))) : 0;

export function AnswerBadges({ answer }) {
  const flaws = flawsOf(answer);
  if (!flaws.length) return html`<${Badge} tone="good">ok<//>`;
  return flaws.map((flaw) => html`<${Badge} tone=${flaw.tone}>${flaw.label(answer)}<//>`);
}

export const Legend = () => html`
  <span class="legend">
    ${[['ok', 'ok'], ['degraded', 'degraded or no data'], ['missing', 'switches missing'], ['late', 'late'], ['revised', 'revised']].map(
      ([name, label]) => html`<span><i class="cell ${name}" />${label}</span>`,
    )}
  </span>
`;

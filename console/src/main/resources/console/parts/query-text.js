// Query text in colour. Only the coordinator parses it.
import { html } from '../view.js';

const TOKEN = new RegExp(
  [
    /(?<comment>--.*)/,
    /(?<text>'(?:[^'\n]|'')*'?)/,
    /(?<keyword>\b(?:SELECT|BY|FROM|WHERE|HAVING|WITHIN|DELTA|NAMED|AND|NOT|IN|BETWEEN|HAS|OF|SUM|COUNT|DISTINCT|ELSE|AT|LEAST|OVER|LIMIT|KEEP|EARLY)\b)/,
    /(?<number>\d[\w.:/%]*(?: [kmgt]?[bp]ps\b)?)/,
    /@[\w.-]*|[a-z_][\w/:]*|\s+|[^]/,
  ].map((part) => part.source).join('|'),
  'giu',
);

export const coloured = (text) =>
  [...text.matchAll(TOKEN)].map((match) => {
    const kind = Object.keys(match.groups).find((name) => match.groups[name]);
    return kind ? html`<span class="t-${kind}">${match[0]}</span>` : match[0];
  });

/** The name is shown on its own. No other clause can hold the word, and this one comes last. */
export const withoutName = (text) => text.replace(/\s+NAMED '.*$/s, '');

export const onLines = (text) => withoutName(text).replace(/ (WHERE|HAVING|WITHIN) /g, '\n$1 ');

export const QueryText = ({ text }) => html`<code>${coloured(withoutName(text))}</code>`;

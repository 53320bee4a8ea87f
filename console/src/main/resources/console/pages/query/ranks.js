// Where the keys of an answer with a limit may truly stand.
import { counted, unlistedAtMost, whole } from '../../format.js';
import { html } from '../../view.js';

/** A key's best and worst rank. The worst is null if keys that are not listed may be larger. Old answers have only bounds. */
function rankOf(listed, { keys, unlisted_upper: unlisted }) {
  if (listed.rank) return listed.rank;
  const above = (mayBeLarger) => 1 + keys.filter((other) => other !== listed && mayBeLarger(other)).length;
  return [above((other) => other.lower > listed.upper), unlisted >= listed.lower ? null : above((other) => other.upper > listed.lower)];
}

export function Rank({ listed, answer }) {
  const [best, worst] = rankOf(listed, answer);
  if (worst === null) return html`<span class="muted" title="Keys that are not listed may be larger">${best} or lower</span>`;
  return best === worst ? html`<b>${best}</b>` : `${best}–${worst}`;
}

export function RankSummary({ answer, query, units }) {
  const sure = answer.keys.filter((listed) => rankOf(listed, answer)[1] !== null).length;
  const unsure = answer.keys.length - sure;
  const top = `the top ${whole(answer.keys.length)}`;
  const claim = unsure ? `${sure ? whole(sure) : 'None'} of these ${sure > 1 ? 'are' : 'is'} surely among ${top}, and ${counted(unsure, 'key')} may not be.` : `These are ${top}.`;
  return html`<footer class="ranks"><small>${claim} No other key is above ${unlistedAtMost(answer, query, units)}.</small></footer>`;
}

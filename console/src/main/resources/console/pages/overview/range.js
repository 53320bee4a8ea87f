// The range of time that plots show, in epochs, and the tools that choose it.
import { EPOCH_MS, closeOf, dateTime } from '../../format.js';
import { Choice, Field, FormButton } from '../../parts/basics.js';
import { html } from '../../view.js';

export const EPOCHS_A_DAY = 17_280;
const SPANS = [['60', '5 min'], ['180', '15 min'], ['720', '1 hour'], ['17280', '1 day'], ['120960', '7 days'], ['518400', '30 days'], ['all', 'All kept']];
const SHORTEST_EPOCHS = 6;

const epochIn = (text) => (/^\d{1,12}$/.test(text) ? Number(text) : null);
const epochAt = (time) => Math.ceil(new Date(time) / EPOCH_MS) - 1;
const localTime = (epoch) => dateTime(closeOf(epoch)).replace(' ', 'T');

/** The parameters that name a fixed range. */
export const fixedRange = (from, to) => ({ span: null, from, to: Math.max(to, from + SHORTEST_EPOCHS) });

/** The range that the parameters name, or else the last span. A span begins no earlier than `oldest`. */
export function rangeOf(params, oldest, newest, usualSpan) {
  const [from, to] = [epochIn(params.from), epochIn(params.to)];
  if (from !== null && to > from) return { from, to, isLive: false };
  const span = SPANS.find(([value]) => value === params.span)?.[0] ?? usualSpan;
  const start = Math.max(oldest, span === 'all' ? 0 : newest - span);
  return { from: Math.min(start, newest - SHORTEST_EPOCHS), to: newest, isLive: true, span };
}

/** @param onChange takes the parameters of the chosen range */
export function RangeTools({ range, oldest, onChange }) {
  const choose = async ({ from, to }) => {
    if (from >= to) throw new Error('The range must end after it begins.');
    onChange(fixedRange(epochAt(from), epochAt(to)));
  };
  const time = (name, label, epoch) => html`<${Field} label=${label}><input name=${name} type="datetime-local" step="1" required defaultValue=${localTime(epoch)} /><//>`;
  return html`
    <div class="spans"><${Choice} label="Time shown" options=${SPANS} value=${range.span} onChange=${(span) => onChange({ span, from: null, to: null })} /></div>
    <${FormButton} label="Choose a range" confirm="Show" onSubmit=${choose}>
      ${time('from', 'From', range.from)} ${time('to', 'To', range.to)}
      <small>Times are in this browser's zone. History is kept from ${dateTime(closeOf(oldest))} on. Dragging across a plot chooses a range too.</small>
    <//>
  `;
}

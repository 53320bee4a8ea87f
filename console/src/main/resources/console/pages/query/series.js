// A kept query's series over any range of time, with each key's 95th percentile.
import { EPOCH_MS, counted, keyLabel, keyText, scaled, unitsOf } from '../../format.js';
import { ask, coordinator } from '../../link/api.js';
import { useChange, useRead } from '../../link/hooks.js';
import { dueEpoch } from '../../link/live.js';
import { Card, Empty, Failure } from '../../parts/basics.js';
import { adjust } from '../../route.js';
import { html, useState } from '../../view.js';
import { FilterEdits } from '../overview/edits.js';
import { TopPanel, TotalPanel } from '../overview/panels.js';
import { RangeTools, fixedRange, rangeOf } from '../overview/range.js';
import { finestStep, oldestAllowedBy, oldestKeptBy } from '../overview/series.js';
import { saveCsv } from './csv.js';

const SHOWN_KEYS = 20;
/** Transit is billed by the 95th percentile of five-minute sums. */
const BILLING_EPOCHS = 60;
const HOUR_EPOCHS = 720;

/** Hours flatten peaks, so they take the place of five minutes only when the reader asks. */
function Percentiles({ saved, range }) {
  const [acceptsHours, setAcceptsHours] = useState(false);
  const from = Math.max(range.from + 1, oldestAllowedBy(saved));
  const step = Math.max(BILLING_EPOCHS, finestStep(from));
  if (step === HOUR_EPOCHS && !acceptsHours) {
    return html`
      <${Card} title="95th percentile"><${Empty} title="Five-minute steps are kept for 40 days">
        <p>This range begins earlier. Its hours are kept, but they flatten peaks.</p>
        <button onClick=${() => setAcceptsHours(true)}>Use hourly steps</button>
      <//><//>
    `;
  }
  return html`<${PercentilesOfSteps} key=${step} saved=${saved} range=${range} first=${from} step=${step} />`;
}

/** As on the command line, these are the steps that begin in the range. A range's times are the closes of its two epochs. */
function PercentilesOfSteps({ saved, range, first, step }) {
  const seconds = (step * EPOCH_MS) / 1000;
  // On whole steps, so that a live range is read again only once a step.
  const [from, to] = [first, range.to + 1].map((epoch) => Math.ceil(epoch / step) * step);
  const path = (what) => `/v1/queries/${saved.id}/${what}?from_ms=${from * EPOCH_MS}&to_ms=${Math.max(from, to) * EPOCH_MS}&step_seconds=${seconds}`;
  const { data, error } = useRead(`${path('percentile')}&p=95&top=${SHOWN_KEYS}`, range.isLive ? 60_000 : undefined);
  const download = useChange();
  const button = (what, label) => {
    const fetchIt = async () => saveCsv(await (await ask(coordinator(), `${path(what)}&format=csv`, {})).text(), `${saved.id}-${what}.csv`);
    return html`<button class="small" disabled=${download.busy || !data?.points} onClick=${() => download.run(fetchIt)}>${label}</button>`;
  };
  const { span } = unitsOf({ ...saved.query, window_seconds: seconds });
  const rate = (value) => scaled(value, saved.query.measure === 'bytes' ? 'bps' : 'pps');
  return html`
    <${Card} title="95th percentile" aside=${html`${button('series', `Steps of ${span} as CSV`)} ${button('percentile', 'Percentiles as CSV')}`} flush>
      ${(error ?? download.error) && html`<div class="padded"><${Failure} error=${error ?? download.error} /></div>`}
      <${FilterEdits} saved=${saved} range=${range} isForBilling />
      ${!error && (data?.keys.length ? html`
        <table class="percentiles">
          <thead><tr><th>Key</th><th class="number">At least</th><th class="number">At most</th></tr></thead>
          <tbody>${data.keys.map(({ key, rate_lower: lower, rate_upper: upper }) => html`
            <tr><td class="clipped"><bdi class="mono">${keyLabel(keyText(key), saved.query.key)}</bdi></td><td class="number">${rate(lower)}</td><td class="number">${rate(upper)}</td></tr>
          `)}</tbody>
        </table>
        <small class="padded">Over ${counted(data.points, 'step')} of ${span}, with ${counted(data.gaps, 'missing report')}.${data.partial_points > 0 && ` A partial step, of which there ${data.partial_points > 1 ? 'are' : 'is'} ${data.partial_points}, counts with its mean rate over the time that it covers.`} The CSV has every key.</small>
      ` : html`<${Empty} title=${data ? 'No step begins in this range' : 'Reading…'}>${data && `Each step has ${span}, and appears about a minute after its end.`}<//>`)}
    <//>
  `;
}

/** The page's own `span` is that of its answers, so the series' range has other names in the address. */
const setParams = ({ span, from, to }) => adjust({ series_span: span, series_from: from, series_to: to });

export function Series({ saved, recent, oldestAnswer, me, queries, params: { series_span: span, series_from: from, series_to: to } }) {
  const newest = Math.min(dueEpoch(), saved.last_epoch ?? Infinity);
  const oldest = oldestKeptBy(saved);
  const range = { ...rangeOf({ span, from, to }, oldest, newest, '17280'), oldestAnswer };
  const Panel = saved.query.key.length ? TopPanel : TotalPanel;
  return html`
    <div class="row"><h2 class="grow">Series, kept for ${counted(saved.query.keep_days, 'day')}</h2><${RangeTools} range=${range} oldest=${oldest} onChange=${setParams} /></div>
    <div class="overview series">
      <${Panel} title="Over time" heading="Key" saved=${saved} recent=${recent} range=${range} onZoom=${(first, last) => setParams(fixedRange(first, last))} me=${me} queries=${queries} />
      <${Percentiles} saved=${saved} range=${range} />
    </div>
  `;
}

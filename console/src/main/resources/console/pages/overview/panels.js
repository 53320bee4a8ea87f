// One card of the overview: a total over time, or the largest keys of one kind.
import { clock, dateTime, epochTime, keyLabel, keyText, scaled } from '../../format.js';
import { dueEpoch, trailingOf } from '../../link/live.js';
import { Badge, Card, Empty, Failure } from '../../parts/basics.js';
import { href } from '../../route.js';
import { html, useMemo, useRef, useState } from '../../view.js';
import { FollowUpButton } from '../follow-up.js';
import { FilterEdits } from './edits.js';
import { LAYERS, StackedPlot } from './plot.js';
import { largestKeys, stepOf, useSeries, valueAt } from './series.js';

const TOTAL = '[]';
const TOTAL_LAYERS = [{ key: TOTAL, slot: 'total' }];
/** A longer range is read from the series. A total's answers are small, so more of them are shown. */
const MOST_ANSWERS = { total: 720, top: 60 };

const isFiltered = ({ filter }) => Object.keys(filter ?? {}).length > 0;
const unitOf = (saved) => (saved.query.measure === 'bytes' ? 'bps' : 'pps');
/** A step of a series is named by its start, with its date unless that is within the last 12 hours. */
const timeOf = ({ epoch, startMs }) => (!startMs ? epochTime(epoch) : Date.now() - startMs < 43_200_000 ? clock(startMs).slice(0, 5) : dateTime(startMs).slice(5, 16));

/** The series, and the point that the figures are for: the one under the pointer, or else the last with all of its switches due. */
function usePanel({ saved, recent, range }, mostAnswers) {
  const step = stepOf(range, mostAnswers);
  const newest = recent.at(-1);
  const current = (range.isLive && trailingOf(saved.id, recent)?.epoch) || Infinity;
  const series = useSeries(saved, { ...range, step }, newest?.epoch, current);
  const [hovered, onHover] = useState(null);
  const point = series.points.find(({ epoch }) => epoch === hovered) ?? series.points.findLast(({ epoch }) => epoch <= series.current);
  const overdue = range.isLive && saved.state === 'standing' && series.loaded && Math.max(newest?.epoch ?? 0, saved.first_epoch - 1, series.points.at(-1)?.epoch ?? 0) < dueEpoch() - 1;
  return { ...series, point, onHover, overdue };
}

function Frame({ title, saved, range, panel: { point, overdue, error, loaded }, children }) {
  const aside = html`
    ${overdue && html`<${Badge} tone="bad">overdue<//>`}
    ${point?.degradedBecause && html`<${Badge} tone="bad" title=${point.degradedBecause}>degraded<//>`}
    ${point?.noData ? html`<${Badge} tone="bad">no data<//>` : point?.lacksSwitches && html`<${Badge} tone="warn">lacks switches<//>`}
    ${isFiltered(saved.query) && html`<${Badge} tone="warn" title=${saved.text}>filtered<//>`}
    ${point?.sampled && html`<${Badge} title="The bounds allow for the routers' sampling">sampled<//>`}
    <a href=${href(`queries/${saved.id}`)} title=${saved.text}>${saved.id}</a>
  `;
  const isNew = saved.first_epoch > dueEpoch();
  return html`
    <${Card} title=${title} aside=${aside} flush>
      ${error && html`<div class="padded"><${Failure} error=${error} /></div>`}
      <${FilterEdits} saved=${saved} range=${range} />
      ${point ? children : html`
        <${Empty} title=${isNew ? 'Waiting for its first answer' : loaded ? 'Nothing in this range' : 'Reading…'}>
          ${isNew && `Its first epoch closes at ${epochTime(saved.first_epoch)}.`}
        <//>
      `}
    <//>
  `;
}

/** The unit is written once if both ends have the same. */
const boundsOf = ({ lower, upper }, unit) => (lower === upper ? 'exact' : `${scaled(lower, unit)} – ${scaled(upper, unit)}`.replace(/ (\w+) – (.* \1)$/, ' – $2'));
const estimateOf = ({ estimate, upper }, unit) => (upper === Infinity ? 'No data' : estimate === null ? `≤ ${scaled(upper, unit)}` : scaled(estimate, unit));

export function TotalPanel(props) {
  const { title, saved, range, onZoom } = props;
  const panel = usePanel(props, MOST_ANSWERS.total);
  const unit = unitOf(saved);
  const value = panel.point && valueAt(panel.point, TOTAL);
  const peak = Math.max(0, ...panel.points.map((point) => valueAt(point, TOTAL).estimate));
  return html`
    <${Frame} title=${title} saved=${saved} range=${range} panel=${panel}>
      ${value && html`
        <div class="headline">
          <strong>${estimateOf(value, unit)}</strong>
          <small class="grow">at ${timeOf(panel.point)}${value.estimate !== null && `, ${boundsOf(value, unit)}`}</small>
          ${peak > 0 && html`<small>highest shown <b>${scaled(peak, unit)}</b></small>`}
        </div>
        <${StackedPlot} ...${panel} layers=${TOTAL_LAYERS} range=${range} unit=${unit} height=${140} label=${title} onZoom=${onZoom} />
      `}
    <//>
  `;
}

/** A key keeps its colour for as long as it is shown, though others overtake it. */
function useLayers(points) {
  const slots = useRef(new Map());
  return useMemo(() => {
    const rows = largestKeys(points, LAYERS);
    slots.current = new Map([...slots.current].filter(([key]) => rows.some((row) => row.key === key)));
    for (const { key } of rows.filter((row) => !slots.current.has(row.key))) {
      slots.current.set(key, [...Array(LAYERS).keys()].find((slot) => ![...slots.current.values()].includes(slot)));
    }
    return rows.map((row) => ({ ...row, slot: slots.current.get(row.key) }));
  }, [points]);
}

function Row({ row, point, range, saved, me, queries }) {
  const key = keyText(JSON.parse(row.key));
  const unit = unitOf(saved);
  const value = valueAt(point, row.key);
  const label = keyLabel(key, saved.query.key);
  return html`
    <tr onClick=${(event) => event.currentTarget.querySelector('button').click()}>
      <td class="clipped" title=${label}><i class="swatch" style=${{ background: `var(--layer-${row.slot})` }} /><bdi class="mono">${label}</bdi></td>
      <td class="number">${value.estimate === null ? html`<span class="muted">${estimateOf(value, unit)}</span>` : html`<b>${estimateOf(value, unit)}</b>`}</td>
      <td class="number muted bounds">${point.noData ? '' : value.estimate === null ? 'not listed' : boundsOf(value, unit)}</td>
      <td class="number mean" title=${boundsOf(row, unit)}>${row.alwaysListed ? scaled(row.mean, unit) : `≥ ${scaled(row.lower, unit)}`}</td>
      <td class="actions"><${FollowUpButton} parent=${saved} keyText=${key} pastEpoch=${range.isLive ? null : point.epoch} me=${me} queries=${queries} /></td>
    </tr>
  `;
}

export function TopPanel(props) {
  const { title, heading, saved, range, onZoom } = props;
  const panel = usePanel(props, MOST_ANSWERS.top);
  const { point } = panel;
  const unit = unitOf(saved);
  const layers = useLayers(panel.points);
  return html`
    <${Frame} title=${title} saved=${saved} range=${range} panel=${panel}>
      ${point && (layers.length ? html`
        <${StackedPlot} ...${panel} layers=${layers} range=${range} unit=${unit} height=${170} label=${title} onZoom=${onZoom} />
        <table class="largest">
          <thead><tr><th>${heading}</th><th class="number">At ${timeOf(point)}</th><th class="number bounds">True value in</th><th class="number mean">Mean</th><th class="actions" /></tr></thead>
          <tbody>${layers.map((row) => html`<${Row} key=${row.key} ...${props} row=${row} point=${point} />`)}</tbody>
        </table>
      ` : point.noData ? html`<${Empty} title="No data">At ${timeOf(point)}, no switch contributed.<//>`
        : html`<${Empty} title="None stands out">At ${timeOf(point)}, none was above ${scaled(point.unlisted, unit)}.<//>`)}
    <//>
  `;
}

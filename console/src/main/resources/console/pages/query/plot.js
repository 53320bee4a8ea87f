// One key over time: its estimate and interval, over the threshold's band.
import { EPOCH_MS, clock, closeOf, epochTime, isRange, isUnbounded, spannedSeconds, unitsIn, unitsOf, unlistedAtMost } from '../../format.js';
import { cellOf, describe } from '../../parts/condition.js';
import { changedFields, fieldName } from '../../query-changes.js';
import { colour, plotAxis, theme } from '../../theme.js';
import { html, useLayoutEffect, useRef, useState, useWidth } from '../../view.js';

const HEIGHT_PX = 250;
const SHADES = { 'no-data': 'bad-soft', degraded: 'bad-soft', missing: 'warn-soft' };

/** A threshold by label is known only while the key is listed. */
const thresholdIn = (answer, query) => (query.threshold.by_label ? answer.keys[0]?.threshold : answer.threshold);

/** An absolute threshold is for a whole window, so while that fills, a key at a higher rate may not be listed yet. */
const isFilling = (answer, query) => !query.threshold.share && spannedSeconds(answer) < query.window_seconds;

/** The answers with which a new version of the query begins, and the fields that it changed. */
function editsIn(answers, versionOf) {
  const sorted = [...answers.values()].sort((a, b) => a.epoch - b.epoch);
  return sorted.slice(1).flatMap((answer, i) => {
    const [before, after] = [sorted[i], answer].map((each) => versionOf(each)?.query);
    const fields = before && after ? changedFields(before, after).filter((field) => field !== 'name') : ['query'];
    return sorted[i].version !== answer.version && fields.length ? [{ epoch: answer.epoch, fields }] : [];
  });
}

/** An epoch that does not list the key is a gap, not a zero: its value is only known to be small. */
function seriesOf(answers, from, to, versionOf) {
  const epochs = Array.from({ length: to - from + 1 }, (_, i) => from + i);
  const series = (value, factor = 'factor') =>
    epochs.map((epoch) => {
      const answer = answers.get(epoch);
      const query = answer && versionOf(answer)?.query;
      const result = query && answer.status !== 'no_data' ? value(answer, query) : null;
      return result == null || Number.isNaN(result) || isUnbounded(result) ? null : result * unitsIn(answer, query)[factor];
    });
  const bandEdge = (sign) => series((answer, query) => (isFilling(answer, query) ? null : thresholdIn(answer, query) * Math.max(0, 1 + sign * answer.epsilon)));
  return [
    epochs.map((epoch) => closeOf(epoch) / 1000),
    bandEdge(1),
    bandEdge(-1),
    series(thresholdIn, 'thresholdFactor'),
    series((answer) => answer.keys[0]?.upper),
    series((answer) => answer.keys[0]?.lower),
    series((answer) => answer.keys[0]?.estimate),
  ];
}

/** Behind the lines: edits, and epochs that are degraded or lack switches, so that a dip there is not taken for the traffic's. */
function shade(plot, { answers, shown, versionOf }) {
  const { ctx, bbox } = plot;
  const x = (epoch, step = 0) => Math.round(plot.valToPos((closeOf(epoch) + step * EPOCH_MS) / 1000, 'x', true));
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  for (const answer of answers.values()) {
    const name = SHADES[cellOf(answer)];
    if (!name) continue;
    ctx.fillStyle = colour(name);
    ctx.fillRect(x(answer.epoch, -0.5), bbox.top, x(answer.epoch, 0.5) - x(answer.epoch, -0.5), bbox.height);
  }
  ctx.fillStyle = colour('revised');
  for (const { epoch } of editsIn(answers, versionOf)) ctx.fillRect(x(epoch, -0.5), bbox.top, 2 * devicePixelRatio, bbox.height);
  ctx.fillStyle = colour('muted');
  ctx.fillRect(x(shown), bbox.top, devicePixelRatio, bbox.height);
  ctx.restore();
}

function optionsFor(latest, onHover) {
  const axis = plotAxis();
  const { amount, factor } = unitsOf(latest.current.query);
  const edge = { stroke: 'transparent', points: { show: false } };
  const alone = (plot, series) => {
    const values = plot.data[series];
    return [...values.keys()].filter((i) => values[i] != null && values[i - 1] == null && values[i + 1] == null);
  };
  return {
    width: 300,
    height: HEIGHT_PX,
    padding: [8, 24, 0, 0],
    legend: { show: false },
    cursor: { y: false, points: { show: false }, drag: { x: false, y: false } },
    scales: { y: { range: (plot, min, max) => [0, 1.1 * max || 1] } },
    axes: [
      { ...axis, size: 28, space: 64, values: (plot, times) => times.map((time) => clock(1000 * time)) },
      { ...axis, size: 76, values: (plot, values) => values.map((value) => amount(value / factor)) },
    ],
    series: [
      {}, edge, edge,
      { stroke: colour('threshold'), width: 1.5, dash: [5 * devicePixelRatio, 4 * devicePixelRatio], points: { show: false } },
      edge, edge,
      { stroke: colour('info'), width: 2, points: { show: true, size: 5, fill: colour('info'), filter: alone } },
    ],
    bands: [{ series: [1, 2], fill: colour('band') }, { series: [4, 5], fill: colour('interval') }],
    hooks: { drawClear: [(plot) => shade(plot, latest.current)], setCursor: [(plot) => onHover(plot.cursor.idx)] },
  };
}

function reading(answer, query) {
  if (!query) return `answers version ${answer.version ?? 1}`;
  const units = unitsIn(answer, query);
  const listed = answer.keys[0];
  if (answer.status === 'no_data') return 'no data';
  const value = listed
    ? `${units.amount(listed.estimate)} (${units.amount(listed.lower)} to ${units.amount(listed.upper)})`
    : `not listed, so at most ${unlistedAtMost(answer, query, units)}${isRange(query) ? ', unless it holds a listed prefix' : ''}`;
  const threshold = thresholdIn(answer, query);
  return [value, threshold != null && `threshold ${units.threshold(threshold)}`, isFilling(answer, query) && 'window filling', describe(answer)].filter(Boolean).join(' · ');
}

export function Plot(props) {
  const { answers, loaded, version, from, to, shown, versionOf, onPick } = props;
  const [frame, plot, latest] = [useRef(), useRef(), useRef()];
  const [hovered, setHovered] = useState(null);
  const width = useWidth(frame);
  const look = theme.use();
  latest.current = props;
  useLayoutEffect(() => {
    plot.current = new window.uPlot(optionsFor(latest, setHovered), seriesOf(answers, from, to, versionOf), frame.current);
    return () => plot.current.destroy();
  }, [look]);
  useLayoutEffect(() => plot.current.setSize({ width: width || 300, height: HEIGHT_PX }), [width, look]);
  useLayoutEffect(() => plot.current.setData(seriesOf(answers, from, to, versionOf)), [answers, version, from, shown, versionOf]);
  const answer = answers.get(hovered == null ? shown : from + hovered);
  return html`
    <div class="plot" ref=${frame} role="img" aria-label="The key's history" onClickCapture=${() => answer && onPick(answer.epoch)} />
    <div class="legend">
      <span><i class="swatch sure" />estimate and interval</span><span><i class="swatch band" />threshold ± accuracy</span><span>a gap: not listed</span>
      ${editsIn(answers, versionOf).filter(({ epoch }) => epoch > from).map(({ epoch, fields }) => html`
        <span class="edit"><i class="swatch revised" />${fields.map(fieldName).join(' and ')} edited at ${epochTime(epoch)}</span>
      `)}
    </div>
    <small class="reading">${answer ? `${epochTime(answer.epoch)}: ${reading(answer, versionOf(answer)?.query)}` : loaded ? 'No answer' : 'Reading…'}</small>
  `;
}

// Keys stacked over time, with the bounds on their sum as a band around the top.
import { EPOCH_MS, clock, closeOf, dateTime, isUnbounded, scaled } from '../../format.js';
import { colour, plotAxis, theme } from '../../theme.js';
import { html, useLayoutEffect, useRef, useWidth } from '../../view.js';
import { valueAt } from './series.js';

export const LAYERS = 8;
const DAY_S = 86_400;

const secondsOf = (epoch) => closeOf(epoch) / 1000;
const epochAt = (seconds) => Math.round((1000 * seconds) / EPOCH_MS) - 1;

/** The times, the sum's upper and lower ends, and the layers from the top down. A time without an answer is a gap. */
function dataOf({ points, layers }) {
  const follows = (point, before) => !before || point.epoch - before.epoch <= Math.max(point.span, before.span);
  const columns = points.flatMap((point, i) => (follows(point, points[i - 1]) ? [point] : [{ epoch: point.epoch - point.span }, point]));
  const sums = (count, end) =>
    columns.map((point) => {
      const sum = point.keys && !point.noData && count <= layers.length ? layers.slice(0, count).reduce((all, { key }) => all + (valueAt(point, key)[end] ?? 0), 0) : null;
      return isUnbounded(sum) ? null : sum;
    });
  return [
    columns.map(({ epoch }) => secondsOf(epoch)),
    sums(layers.length, 'upper'),
    sums(layers.length, 'lower'),
    ...Array.from({ length: LAYERS }, (_, i) => sums(LAYERS - i, 'estimate')),
  ];
}

/** Behind the layers: times that lack switches or are degraded, so that a dip there is not taken for the traffic's. */
function shade(plot, { points }) {
  const { ctx, bbox } = plot;
  const x = (epoch) => Math.max(bbox.left, Math.min(bbox.left + bbox.width, Math.round(plot.valToPos(secondsOf(epoch), 'x', true))));
  ctx.save();
  for (const { epoch, span, lacksSwitches, degradedBecause } of points) {
    if (!lacksSwitches && !degradedBecause) continue;
    ctx.fillStyle = colour(degradedBecause ? 'bad-soft' : 'warn-soft');
    ctx.fillRect(x(epoch - span / 2), bbox.top, x(epoch + span / 2) - x(epoch - span / 2), bbox.height);
  }
  ctx.restore();
}

/** The axis follows the estimates, so that one wide bound does not flatten the whole plot. */
function highest({ data: [, uppers, , ...stacked] }) {
  const most = (values) => values.reduce((a, b) => Math.max(a, b), 0);
  return 1.05 * Math.min(most(uppers) || Infinity, 1.5 * most(stacked.flat())) || 1;
}

function timeLabels(plot, times) {
  const span = plot.scales.x.max - plot.scales.x.min;
  const onMinutes = times.every((time) => time % 60 === 0);
  return times.map((time) => (span > DAY_S ? dateTime(1000 * time).slice(5, 16) : clock(1000 * time).slice(0, onMinutes ? 5 : 8)));
}

function optionsFor(latest) {
  const axis = plotAxis();
  const edge = { stroke: 'transparent', points: { show: false } };
  const layer = (_, i) => {
    const paint = () => colour(`layer-${latest.current.layers[LAYERS - 1 - i]?.slot ?? 0}`);
    return { stroke: () => colour(latest.current.layers.length > 1 ? 'surface' : 'info'), width: 1, fill: paint, points: { show: false } };
  };
  const zoom = (plot) => {
    const { left, width } = plot.select;
    if (width > 0) latest.current.onZoom(epochAt(plot.posToVal(left, 'x')), epochAt(plot.posToVal(left + width, 'x')));
    plot.setSelect({ width: 0, height: 0 }, false);
  };
  return {
    width: 300,
    height: latest.current.height,
    padding: [10, 30, 0, 0],
    legend: { show: false },
    cursor: { y: false, points: { show: false }, drag: { x: true, y: false, setScale: false, dist: 8 }, sync: { key: 'overview' } },
    scales: {
      x: { range: () => [secondsOf(latest.current.range.from), secondsOf(latest.current.range.to)] },
      y: { range: (plot) => [0, highest(plot)] },
    },
    axes: [
      { ...axis, size: 28, space: 84, values: timeLabels },
      { ...axis, size: 76, space: 34, values: (plot, values) => values.map((value) => scaled(value, latest.current.unit)) },
    ],
    series: [{}, edge, edge, ...Array.from({ length: LAYERS }, layer)],
    hooks: {
      drawClear: [(plot) => shade(plot, latest.current)],
      draw: [drawBand],
      setCursor: [(plot) => latest.current.onHover(plot.cursor.idx == null ? null : epochAt(plot.data[0][plot.cursor.idx]))],
      setSelect: [zoom],
    },
  };
}

/** Over the layers, which would hide a band of the library's own below the top. */
function drawBand(plot) {
  const { ctx, bbox, data: [times, uppers, lowers] } = plot;
  const at = (i, values) => [plot.valToPos(times[i], 'x', true), plot.valToPos(values[i] ?? plot.scales.y.max, 'y', true)];
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  ctx.beginPath();
  for (let i = 1; i < times.length; i++) {
    if (lowers[i - 1] == null || lowers[i] == null) continue;
    ctx.moveTo(...at(i - 1, lowers));
    [at(i - 1, uppers), at(i, uppers), at(i, lowers)].forEach((corner) => ctx.lineTo(...corner));
  }
  ctx.fillStyle = colour('bounds');
  ctx.fill();
  ctx.restore();
}

/** @param layers from the bottom up, each a key and the slot of its colour */
export function StackedPlot(props) {
  const { points, layers, range, height, label } = props;
  const [frame, plot, latest] = [useRef(), useRef(), useRef()];
  const width = useWidth(frame);
  const look = theme.use();
  latest.current = props;
  useLayoutEffect(() => {
    plot.current = new window.uPlot(optionsFor(latest), dataOf(props), frame.current);
    return () => plot.current.destroy();
  }, [look]);
  useLayoutEffect(() => plot.current.setSize({ width: width || 300, height }), [width, look]);
  useLayoutEffect(() => plot.current.setData(dataOf(props)), [points, layers, range.from, range.to]);
  return html`<div class="stacked-plot" ref=${frame} role="img" aria-label=${label} />`;
}

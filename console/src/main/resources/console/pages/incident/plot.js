// An incident's traffic over time.
import { clock, dateTime, duration, scaled } from '../../format.js';
import { colour, plotAxis, theme } from '../../theme.js';
import { html, useLayoutEffect, useRef, useState, useWidth } from '../../view.js';
import { rate } from './figures.js';

const HEIGHT_PX = 200;
const DAY_SECONDS = 86_400;

export function SeriesPlot({ series: { start, step_seconds: step, values, peak: { unit } } }) {
  const frame = useRef();
  const [touched, setTouched] = useState(null);
  const width = useWidth(frame);
  const look = theme.use();
  const times = values.map((value, i) => Date.parse(start) / 1000 + i * step);
  useLayoutEffect(() => {
    const hasDays = step * values.length > DAY_SECONDS;
    const options = {
      width: width || 300,
      height: HEIGHT_PX,
      padding: [8, 24, 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { x: false, y: false } },
      scales: { x: { range: () => [times[0] - step, times.at(-1) + 2 * step] }, y: { range: (plot, min, max) => [0, 1.1 * max] } },
      axes: [
        { ...plotAxis(), size: 28, space: hasDays ? 130 : 64, values: (plot, ticks) => ticks.map((time) => (hasDays ? dateTime : clock)(1000 * time)) },
        { ...plotAxis(), size: 68, values: (plot, ticks) => ticks.map((value) => scaled(value, unit === 'distinct' ? '' : unit)) },
      ],
      series: [{}, { fill: colour('info'), width: 0, points: { show: false }, paths: window.uPlot.paths.bars({ align: 1, size: [0.9, 120] }) }],
      hooks: { setCursor: [(plot) => setTouched(plot.cursor.idx)] },
    };
    const plot = new window.uPlot(options, [times, values], frame.current);
    return () => plot.destroy();
  }, [width, look, start, step, String(values)]);
  return html`
    <div class="plot" ref=${frame} role="img" aria-label="The incident's traffic over time" />
    <small class="reading">
      ${times[touched]
        ? `${dateTime(1000 * times[touched])}: ${values[touched] ? rate(values[touched], unit) : 'not listed'}`
        : `A bar is ${duration(1000 * step)}, at its highest. In a gap it was not listed.`}
    </small>
  `;
}

// Switches as squares in the order of their ids. A canvas, since there may be 20,000.
import { colour, theme } from '../theme.js';
import { html, useLayoutEffect, useRef, useState, useWidth } from '../view.js';

/** Round numbers, so that an id can be read off the row's label. */
const COLUMNS = [4, 8, 10, 16, 20, 25, 40, 50, 100, 200, 250, 400, 500];
const LARGEST_PX = 72;
const LABELLED_PX = 26;
const GUTTER_PX = 40;

function layOut(count, width, height) {
  const sizeWith = (columns) => Math.min(LARGEST_PX, width / Math.min(columns, count), height / Math.ceil(count / columns));
  const columns = COLUMNS.reduce((best, each) => (sizeWith(each) >= sizeWith(best) ? each : best));
  const gutter = sizeWith(columns) < LABELLED_PX ? GUTTER_PX : 0;
  const size = Math.max(2, Math.min(sizeWith(columns), (width - gutter) / Math.min(columns, count)));
  return { columns, gutter, size, height: Math.ceil(size * Math.ceil(count / columns)) };
}

function draw(canvas, { columns, gutter, size, height }, width, { ids, fill, selected }) {
  const ratio = devicePixelRatio;
  const snap = (px) => Math.round(px * ratio) / ratio;
  Object.assign(canvas, { width: Math.round(width * ratio), height: Math.round(height * ratio) });
  const pen = canvas.getContext('2d');
  pen.scale(ratio, ratio);
  pen.font = '11px Inter, sans-serif';
  pen.textBaseline = 'middle';
  const colours = {};
  const named = (name) => (colours[name] ??= colour(name));
  const gap = size >= LABELLED_PX ? 4 : size >= 4 ? 1 : 0;
  const labelEvery = size >= 18 ? 1 : size >= 4 ? 5 : 10;
  ids.forEach((id, index) => {
    const [row, column] = [Math.floor(index / columns), index % columns];
    const [x, y] = [snap(gutter + column * size), snap(row * size)];
    const [wide, high] = [snap(gutter + (column + 1) * size) - x - gap, snap((row + 1) * size) - y - gap];
    const name = fill(id, index);
    pen.fillStyle = named(name);
    pen.beginPath();
    pen.roundRect(x, y, wide, high, Math.min(6, size / 8));
    pen.fill();
    if (id === selected) {
      pen.strokeStyle = named('text');
      pen.lineWidth = 2;
      pen.stroke();
    }
    if (!gutter) {
      pen.fillStyle = named(/^heat-[0-2]$|^ok-cell$/.test(name) ? 'text' : 'surface');
      pen.textAlign = 'center';
      pen.fillText(id, x + wide / 2, y + high / 2 + 1);
    } else if (column === 0 && row % labelEvery === 0) {
      pen.fillStyle = named('muted');
      pen.textAlign = 'right';
      pen.fillText(id, gutter - 6, Math.max(6, y + high / 2));
    }
  });
}

/**
 * @param fill gives the name of a switch's colour
 * @param version changes whenever `fill` would give something else
 * @param tell gives the words for the switch under the pointer
 */
export function SwitchMap({ ids, fill, version, tell, selected, onSelect, height, label }) {
  const [frame, canvas] = [useRef(), useRef()];
  const width = useWidth(frame);
  const [hover, setHover] = useState(null);
  const layout = layOut(ids.length, width, height);
  useLayoutEffect(() => {
    if (width) draw(canvas.current, layout, width, { ids, fill, selected });
  }, [ids, version, selected, width, theme.use()]);

  const indexAt = ({ offsetX, offsetY }) => {
    const column = Math.floor((offsetX - layout.gutter) / layout.size);
    const index = Math.floor(offsetY / layout.size) * layout.columns + column;
    return column >= 0 && column < layout.columns && index >= 0 && index < ids.length ? index : null;
  };
  const onKeyDown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -layout.columns, ArrowDown: layout.columns }[event.key];
    if (!step) return;
    event.preventDefault();
    onSelect(selected == null ? ids[0] : (ids[ids.indexOf(selected) + step] ?? selected));
  };
  const steered = selected !== undefined;
  return html`
    <div class="map" ref=${frame}>
      <canvas ref=${canvas} role="img" aria-label=${label} tabindex=${steered ? 0 : null} onKeyDown=${steered ? onKeyDown : null}
        style=${{ height: `${layout.height || 0}px` }}
        onPointerMove=${(event) => setHover({ index: indexAt(event), x: event.offsetX, y: event.offsetY })}
        onPointerLeave=${() => setHover(null)}
        onClick=${(event) => indexAt(event) !== null && onSelect(ids[indexAt(event)])} />
      ${ids[hover?.index] != null && html`
        <div class="tip" style=${{ left: `${Math.max(0, Math.min(hover.x, width - 220))}px`, top: `${hover.y + 18}px` }}>${tell(ids[hover.index], hover.index)}</div>
      `}
    </div>
  `;
}

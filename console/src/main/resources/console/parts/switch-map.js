// Switches as cells in the order of their ids. A canvas, since there may be 20,000.
import { colour, theme } from '../theme.js';
import { html, useLayoutEffect, useRef, useState, useWidth } from '../view.js';

/** Round numbers, so that an id can be read off the row's label. */
const COLUMNS = [4, 8, 10, 20, 25, 40, 50, 100, 200, 250, 400, 500];
const TALLEST_PX = 64;
/** Cells of this size hold their own id, and those of the next their value too. */
const LABELLED_PX = 26;
const CAPTIONED_PX = 96;
const GUTTER_PX = 40;

/** Fills the width, with the fewest columns that keep cells near square within the height. */
function layOut(count, width, mostHeight) {
  const rowsOf = (columns) => Math.ceil(count / columns);
  const columns = COLUMNS.find((each) => rowsOf(each) * 0.75 * (width / each) <= mostHeight) ?? COLUMNS.at(-1);
  const gutter = width / columns < LABELLED_PX ? GUTTER_PX : 0;
  const wide = (width - gutter) / columns;
  const high = Math.min(TALLEST_PX, wide, mostHeight / rowsOf(columns));
  return { columns, gutter, wide, high, height: Math.ceil(high * rowsOf(columns)) };
}

function draw(canvas, { columns, gutter, wide, high, height }, width, { ids, fill, caption }) {
  const ratio = devicePixelRatio;
  const snap = (px) => Math.round(px * ratio) / ratio;
  Object.assign(canvas, { width: Math.round(width * ratio), height: Math.round(height * ratio) });
  const pen = canvas.getContext('2d');
  pen.scale(ratio, ratio);
  pen.font = `${gutter ? 11 : 12}px Inter, sans-serif`;
  pen.textBaseline = 'middle';
  pen.textAlign = gutter ? 'right' : 'center';
  const colours = {};
  const named = (name) => (colours[name] ??= colour(name));
  const gap = !gutter ? 4 : high >= 3.5 ? 1 : 0;
  const labelEvery = high >= 16 ? 1 : high >= 4 ? 5 : 10;
  const captioned = caption && wide >= CAPTIONED_PX;
  ids.forEach((id, index) => {
    const [row, column] = [Math.floor(index / columns), index % columns];
    const [x, y] = [snap(gutter + column * wide), snap(row * high)];
    const [w, h] = [snap(gutter + (column + 1) * wide) - x - gap, snap((row + 1) * high) - y - gap];
    const name = fill(id, index);
    pen.fillStyle = named(name);
    pen.beginPath();
    pen.roundRect(x, y, w, h, Math.min(6, high / 8));
    pen.fill();
    if (!gutter) {
      pen.fillStyle = named(name === 'amber' ? 'on-amber' : /^heat-[0-2]$|^ok-cell$/.test(name) ? 'text' : 'surface');
      pen.fillText(id, x + w / 2, y + h / 2 + (captioned ? -8 : 1));
      if (captioned) pen.fillText(caption(id, index), x + w / 2, y + h / 2 + 9, w - 8);
    } else if (column === 0 && row % labelEvery === 0) {
      pen.fillStyle = named('muted');
      pen.fillText(id, gutter - 6, Math.max(6, y + h / 2));
    }
  });
}

function ringAround(index, { columns, gutter, wide, high }) {
  const gap = gutter ? 1 : 4;
  const box = { left: gutter + (index % columns) * wide, top: Math.floor(index / columns) * high, width: wide - gap, height: high - gap };
  return Object.fromEntries(Object.entries(box).map(([side, px]) => [side, `${px}px`]));
}

/**
 * @param fill gives the name of a switch's colour
 * @param version changes whenever `fill` would give something else
 * @param caption gives a few words for a cell that has room
 * @param tell gives the words for the switch under the pointer
 */
export function SwitchMap({ ids, fill, version, tell, caption, selected, onSelect, height, label }) {
  const [frame, canvas] = [useRef(), useRef()];
  const width = useWidth(frame);
  const [hover, setHover] = useState(null);
  const layout = layOut(ids.length, width, height);
  useLayoutEffect(() => {
    if (width) draw(canvas.current, layout, width, { ids, fill, caption });
  }, [ids, version, width, theme.use()]);

  const indexAt = ({ offsetX, offsetY }) => {
    const column = Math.floor((offsetX - layout.gutter) / layout.wide);
    const index = Math.floor(offsetY / layout.high) * layout.columns + column;
    return column >= 0 && column < layout.columns && index >= 0 && index < ids.length ? index : null;
  };
  const onKeyDown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -layout.columns, ArrowDown: layout.columns }[event.key];
    if (!step) return;
    event.preventDefault();
    onSelect(ids[ids.indexOf(selected) + step] ?? selected);
  };
  const steered = selected !== undefined;
  return html`
    <div class="map" ref=${frame}>
      <canvas ref=${canvas} role="img" aria-label=${label} tabindex=${steered ? 0 : null} onKeyDown=${steered ? onKeyDown : null}
        style=${{ height: `${layout.height || 0}px` }}
        onPointerMove=${(event) => setHover({ index: indexAt(event), x: event.offsetX, y: event.offsetY })}
        onPointerLeave=${() => setHover(null)}
        onClick=${(event) => indexAt(event) !== null && onSelect(ids[indexAt(event)])} />
      ${steered && width > 0 && html`<i class="ring" style=${ringAround(ids.indexOf(selected), layout)} />`}
      ${ids[hover?.index] != null && html`
        <div class="tip" style=${{ left: `${Math.max(0, Math.min(hover.x, width - 220))}px`, top: `${hover.y + 18}px` }}>${tell(ids[hover.index], hover.index)}</div>
      `}
    </div>
  `;
}

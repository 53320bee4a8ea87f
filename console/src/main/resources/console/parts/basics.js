// The small pieces of every page. A tone is good, info, warn or bad.
import { useChange } from '../link/hooks.js';
import { html, useLayoutEffect, useRef, useState } from '../view.js';

export const Badge = ({ tone = 'plain', title, children }) => html`<span class="badge ${tone}" title=${title}>${children}</span>`;

export const Notice = ({ tone, title, children }) => html`
  <div class="notice ${tone}" role=${tone === 'bad' ? 'alert' : null}><strong>${title}</strong><div>${children}</div></div>
`;

export const Failure = ({ error }) => error && html`<${Notice} tone="bad" title=${error.title ?? 'That failed'}>${error.message}<//>`;

/** Says so if no key could reach a query's threshold inside its envelope. */
export const LowEnvelope = ({ envelope }) => envelope?.below_threshold && html`
  <${Notice} tone="warn" title="Its envelope is below its threshold">
    A key that reaches the threshold takes the traffic outside the envelope. That answer is true to its bound, but is ok only while there is spare capacity.
  <//>
`;

/** Says so if a share has enough samples only with its full window. `until` is the time of that, if known. */
export const FillingWindow = ({ envelope, until }) => (until || envelope?.needs_full_window) && html`
  <${Notice} tone="warn" title="It needs its full window">
    The routers' samples are too few for this share until its window is full${until && `, at ${until}`}. Earlier answers are true to their bounds, but may be degraded.
  <//>
`;

/** The coordinator's warnings about a query. */
export const QueryWarnings = ({ warnings }) => warnings?.map((warning) => html`<${Notice} tone="warn" title="Check its filter">${warning}<//>`);

export const Empty = ({ title, children }) => html`<div class="empty"><strong>${title}</strong><div>${children}</div></div>`;

export const Card = ({ title, aside, flush, children }) => html`
  <section class="card">
    ${title && html`<header><h2>${title}</h2><div class="aside">${aside}</div></header>`}
    <div class=${flush ? 'flush' : 'padded'}>${children}</div>
  </section>
`;

export const Figure = ({ label, value, tone = '', children }) => html`
  <div class="figure ${tone}"><span>${label}</span><strong>${value}</strong><small>${children}</small></div>
`;

/** A heading that ends in > is over numbers, and goes to the right. */
export const Table = ({ name, columns, children }) => html`
  <table class=${name}>
    <thead><tr>${columns.map((column) => html`<th class=${column.endsWith('>') ? 'number' : ''}>${column.replace(/>$/, '')}</th>`)}</tr></thead>
    <tbody>${children}</tbody>
  </table>
`;

export const Facts = ({ rows }) => html`<dl class="facts">${rows.filter(Boolean).map(([name, value]) => html`<dt>${name}</dt><dd>${value}</dd>`)}</dl>`;

/** @param options pairs of a value and its label */
export const Choice = ({ label, options, value, onChange }) => html`
  <div class="choice" role="group" aria-label=${label}>
    ${options.map(([each, text]) => html`<button type="button" aria-pressed=${each === value} onClick=${() => onChange(each)}>${text}</button>`)}
  </div>
`;

export const Field = ({ label, hint, children }) => html`<label class="field"><span>${label}</span>${children}${hint && html`<small>${hint}</small>`}</label>`;

/** @param parts pairs of a tone and a share of the whole width, side by side */
export const Meter = ({ parts }) => html`
  <div class="meter" aria-hidden="true">
    ${parts.map(([tone, share]) => share > 0 && html`<i class=${tone} style=${{ width: `${Math.min(100, 100 * share)}%` }} />`)}
  </div>
`;

export function Dialog({ title, onClose, children }) {
  const dialog = useRef();
  useLayoutEffect(() => {
    const element = dialog.current;
    element.showModal();
    return () => element.close();
  }, []);
  return html`<dialog ref=${dialog} aria-label=${title} onClose=${onClose}><h2>${title}</h2>${children}</dialog>`;
}

/** `onSubmit` gets the form's fields, and the form stays open if that fails. */
export function FormDialog({ title, confirm, danger, disabled, onSubmit, onClose, children }) {
  const change = useChange();
  const submit = (event) => {
    event.preventDefault();
    const fields = Object.fromEntries(new FormData(event.target));
    change.run(() => onSubmit(fields).then(onClose));
  };
  return html`
    <${Dialog} title=${title} onClose=${onClose}>
      <form class="stack" onSubmit=${submit}>
        ${children}
        <${Failure} error=${change.error} />
        <div class="row end">
          <button type="button" onClick=${onClose}>Back</button>
          <button class=${danger ? 'danger' : 'primary'} disabled=${change.busy || disabled}>${confirm}</button>
        </div>
      </form>
    <//>
  `;
}

/** A button that opens a FormDialog. */
export function FormButton({ label, title = label, confirm = label, small, ...form }) {
  const [open, setOpen] = useState(false);
  return html`
    <button class=${small ? 'small' : ''} onClick=${() => setOpen(true)}>${label}</button>
    ${open && html`<${FormDialog} ...${form} title=${title} confirm=${confirm} onClose=${() => setOpen(false)} />`}
  `;
}

export const isAdministrator = (me) => me?.role === 'administrator';
export const mayChange = (me, owner) => isAdministrator(me) || (me.role === 'operator' && me.owner === owner);

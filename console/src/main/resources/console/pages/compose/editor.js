// A transparent text area over a coloured copy of its text, in which a mistake is underlined.
import { coloured } from '../../parts/query-text.js';
import { html } from '../../view.js';

/** The text before, at and after a mistake. Columns count characters from 1. */
export function splitAt(text, { line, column, length }) {
  const lines = text.split('\n');
  const characters = [...(lines[line - 1] ?? '')];
  const before = [...lines.slice(0, line - 1), characters.slice(0, column - 1).join('')].join('\n');
  const at = characters.slice(column - 1, column - 1 + length).join('');
  return [before, at, text.slice(before.length + at.length)];
}

export function Editor({ text, mistake, area, onInput }) {
  const [before, at, after] = mistake?.line ? splitAt(text, mistake) : [text, null, ''];
  return html`
    <div class="editor">
      <pre aria-hidden="true">${coloured(before)}${at !== null && html`<mark>${at}</mark>`}${coloured(after)}${'\n'}</pre>
      <textarea ref=${area} aria-label="Query" aria-invalid=${!!mistake} spellcheck=${false} autocapitalize="off"
        placeholder="SELECT dst_ip/24 BY SUM(bytes) LIMIT 20"
        value=${text} onInput=${(event) => onInput(event.target.value)} />
    </div>
  `;
}

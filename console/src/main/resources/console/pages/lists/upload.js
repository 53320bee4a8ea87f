// Saving a list from a file. The coordinator reads it, as the command line does, and first says what would change.
import { counted, whole } from '../../format.js';
import { Problem, request } from '../../link/api.js';
import { Failure, Field, FormDialog, Notice, Table } from '../../parts/basics.js';
import { go } from '../../route.js';
import { html, useEffect, useState } from '../../view.js';

const MAX_BYTES = 16 << 20;
const TYPING_PAUSE_MS = 250;

export const listPath = (name) => `/v1/lists/${encodeURIComponent(name)}`;

const nameFrom = (file) => file.name.replace(/\.[^.]*$/, '').toLowerCase().replace(/[^\w.-]+/g, '-').replace(/^[^a-z\d]+/, '').slice(0, 64);

/** A copy, so that what is saved is what was shown, though the file changes. */
async function contentOf(file) {
  if (file.size > MAX_BYTES) throw new Problem({ title: 'The file is too large', detail: 'It may have 16 MB. Delete the columns that are not needed.' });
  return new Blob([await file.arrayBuffer()], { type: 'text/csv' });
}

function usePreview(name, file) {
  const [preview, setPreview] = useState({});
  useEffect(() => {
    if (!name || !file) return undefined;
    const controller = new AbortController();
    const { signal } = controller;
    const timer = setTimeout(async () => {
      try {
        const body = await contentOf(file);
        setPreview({ name, file, body, change: await request('POST', `${listPath(name)}/explain`, { body, signal }) });
      } catch (error) {
        if (!signal.aborted) setPreview({ name, file, error });
      }
    }, TYPING_PAUSE_MS);
    return () => (clearTimeout(timer), controller.abort());
  }, [name, file]);
  return preview.name === name && preview.file === file ? preview : {};
}

function Preview({ change }) {
  const { action, added, removed, relabelled, changed_values: values, column_names: columns, examples } = change;
  const size = `${counted(change.prefixes, 'prefix', 'prefixes')} with ${counted(change.labels, 'label')}${columns.length ? ` and their ${columns.join(', ')}` : ''}.`;
  return html`
    ${action === 'replace'
      ? html`
        <${Notice} tone=${removed ? 'warn' : 'info'} title="This replaces all of ${change.name}">
          ${size} ${whole(added)} added, ${whole(removed)} removed, ${whole(relabelled)} relabelled, and ${counted(values, 'limit')} changed.
        <//>`
      : html`<${Notice} tone="good" title=${action === 'add' ? 'A new list' : 'The saved list is the same'}>${size}<//>`}
    ${change.notes?.map((note) => html`<small>${note}</small>`)}
    ${examples.length > 0 && html`
      <${Table} name="entries" columns=${['For example', 'Label']}>
        ${examples.map(({ prefix, was, label }) => html`
          <tr><td class="mono">${prefix}</td><td>${was !== null && html`<del><bdi>${was}</bdi></del> `}<bdi>${label}</bdi></td></tr>
        `)}
      <//>
    `}
  `;
}

/** @param replaced the list's name, unless the form asks for one */
export function UploadDialog({ replaced, suggested = '', onSaved, onClose }) {
  const [name, setName] = useState(replaced ?? suggested);
  const [file, setFile] = useState(null);
  const { body, change, error } = usePreview(name.trim(), file);
  const choose = ({ target: { files: [chosen] } }) => {
    setFile(chosen);
    if (chosen && !name) setName(nameFrom(chosen));
  };
  // Otherwise a file that was corrected and is chosen again would be no change.
  const forget = ({ target }) => ((target.value = ''), setFile(null));
  const save = async () => {
    await request('PUT', listPath(change.name), { body });
    onSaved();
    go(`lists/${change.name}`);
  };
  return html`
    <${FormDialog} title=${replaced ? `Replace ${replaced}` : 'Upload a list'} confirm="Save" disabled=${!change || change.action === 'keep'} onSubmit=${save} onClose=${onClose}>
      <${Field} label="CSV file" hint="A prefix and its label on each line. A further column with a heading such as Limit (Gbps) gives labels their thresholds.">
        <input name="file" type="file" onClick=${forget} onChange=${choose} />
      <//>
      ${!replaced && html`
        <${Field} label="Name" hint="Queries call it by this, as in dst_ip@${name.trim() || 'customers'}.">
          <input name="name" required autocomplete="off" value=${name} onInput=${(event) => setName(event.target.value)} />
        <//>
      `}
      <${Failure} error=${error} />
      ${change ? html`<${Preview} change=${change} />` : file && name && !error && html`<small role="status">Reading it…</small>`}
    <//>
  `;
}

// The prefix lists, and the entries of one.
import { EPOCH_MS, counted, matches, titleOf, whole, zonedTime } from '../../format.js';
import { request } from '../../link/api.js';
import { useRead } from '../../link/hooks.js';
import { Badge, Card, Empty, Failure, FormButton, Table, mayChange } from '../../parts/basics.js';
import { bitsOf, covers } from '../../prefixes.js';
import { adjust, go, href } from '../../route.js';
import { html, useEffect, useMemo, useState } from '../../view.js';
import { saveCsv } from '../query/csv.js';
import { UploadDialog, listPath } from './upload.js';

const ROWS = 100;

const sizeOf = (list) => `${counted(list.prefixes, 'prefix', 'prefixes')}, ${counted(list.labels, 'label')}`;
const versionOf = (list) => `${list.owner} · version ${list.version}, from ${zonedTime(list.first_epoch * EPOCH_MS)}`;
const valuesOf = (list, label) => list.column_names.map((name) => (Object.hasOwn(list.columns[name], label) ? list.columns[name][label] : ''));
const Pending = ({ list }) => list.pending && html`<${Badge} tone="info">a newer version is being sent<//>`;

/** An upload takes the apostrophe off again. It keeps a spreadsheet from running a label as a formula. */
const cell = (value) => `"${String(value).replace(/^'*[=+@-]/, "'$&").replaceAll('"', '""')}"`;

function download(list) {
  const rows = Object.entries(list.entries).map(([prefix, label]) => [prefix, label, ...valuesOf(list, label)]);
  const lines = [['prefix', 'label', ...list.column_names], ...rows].map((row) => `${row.map(cell).join(',')}\r\n`);
  saveCsv(lines.join(''), `${list.name}.csv`);
}

/** An address finds the prefixes that hold it, with the longest first, since that one gives it its label. */
function found(entries, search) {
  const bits = bitsOf(search);
  if (!bits) return search ? entries.filter((entry) => matches(entry.join(' '), search)) : entries;
  const lengthOf = ([prefix]) => Number(prefix.split('/')[1] ?? bits.length);
  return entries.filter(([prefix]) => covers(prefix, `${search}/${bits.length}`)).sort((a, b) => lengthOf(b) - lengthOf(a));
}

function Entries({ list, search }) {
  const [most, setMost] = useState(ROWS);
  const entries = useMemo(() => Object.entries(list.entries), [list]);
  const rows = useMemo(() => found(entries, search.trim()), [entries, search]);
  const tools = html`
    <input type="search" aria-label="Search entries" placeholder="Address, prefix or label" value=${search} onInput=${(event) => adjust({ search: event.target.value })} />
    <button class="small" onClick=${() => download(list)}>CSV of all</button>
  `;
  return html`
    <${Card} title=${search ? `${whole(rows.length)} of ${sizeOf(list)}` : sizeOf(list)} aside=${tools} flush>
      <${Table} name="entries" columns=${['Prefix', 'Label', ...list.column_names.map((name) => `${name}>`)]}>
        ${rows.slice(0, most).map(([prefix, label]) => html`
          <tr key=${prefix}><td class="mono">${prefix}</td><td><bdi>${label}</bdi></td>${valuesOf(list, label).map((value) => html`<td class="number">${value}</td>`)}</tr>
        `)}
      <//>
      ${!rows.length && html`<${Empty} title="No entry matches" />`}
      ${rows.length > most && html`<footer><button class="small" onClick=${() => setMost(4 * most)}>Show more</button></footer>`}
    <//>
  `;
}

/** @param head what the list of lists says of it, which is read often. The entries may take 16 MB */
function OneList({ head, me, queries, search = '', onChanged }) {
  const { name } = head;
  const { data, error, reload } = useRead(listPath(name));
  useEffect(() => void (data && data.saved_at_ms !== head.saved_at_ms && reload()), [head.saved_at_ms, data?.saved_at_ms]);
  const [uploading, setUploading] = useState(false);
  const remove = () => request('DELETE', listPath(name)).then(() => go('lists'));
  return html`
    <div class="row">
      <h1>${name}</h1><${Pending} list=${head} /><small class="grow">${versionOf(head)}</small>
      <a class="button" href=${href('new', { text: `SELECT dst_ip@${name} BY SUM(bytes)\nLIMIT 20` })}>Ask by its labels</a>
      ${mayChange(me, head.owner) && html`
        <button onClick=${() => setUploading(true)}>Replace</button>
        <${FormButton} label="Remove" title="Remove ${name}?" danger onSubmit=${remove}><p>This is refused while a standing query uses it.</p><//>
      `}
    </div>
    ${uploading && html`<${UploadDialog} replaced=${name} onSaved=${onChanged} onClose=${() => setUploading(false)} />`}
    ${head.queries.length > 0 && html`
      <div class="row users"><small>Used by</small>${head.queries.map((id) => html`<a href=${href(`queries/${id}`)}><bdi>${titleOf(queries.get(id) ?? { id })}</bdi></a>`)}</div>
    `}
    <${Failure} error=${error} />
    ${data ? html`<${Entries} list=${data} search=${search} />` : !error && html`<${Empty} title="Reading…" />`}
  `;
}

/** @param upload the name that the form opens with, if a link asks for it */
function AllLists({ lists, me, upload, onChanged }) {
  const [uploading, setUploading] = useState(Boolean(upload));
  const mayUpload = me.role !== 'viewer';
  return html`
    <div class="row"><h1 class="grow">Lists</h1>${mayUpload && html`<button class="primary" onClick=${() => setUploading(true)}>Upload a list</button>`}</div>
    ${mayUpload && uploading && html`<${UploadDialog} suggested=${upload} onSaved=${onChanged} onClose=${() => setUploading(false)} />`}
    <${Card} flush>
      ${lists.map((list) => html`
        <div class="entry list" key=${list.name}>
          <a data-row href=${href(`lists/${list.name}`)}><b>${list.name}</b></a><${Pending} list=${list} />
          <span class="grow">${[sizeOf(list), ...list.column_names].join(' · ')} · used by ${counted(list.queries.length, 'query', 'queries')}</span>
          <small>${versionOf(list)}</small>
        </div>
      `)}
      ${!lists.length && html`<${Empty} title="No lists">A list gives prefixes labels, such as your customers' names, so that one query covers them all.<//>`}
    <//>
  `;
}

export function ListsPage({ id, me, queries, params }) {
  const { data, error, reload } = useRead('/v1/lists', EPOCH_MS);
  const head = data?.lists.find(({ name }) => name === id);
  if (!data) return error ? html`<${Failure} error=${error} />` : html`<${Empty} title="Reading…" />`;
  if (id && !head) return html`<${Empty} title="There is no such list"><a href="#/lists">See the lists</a><//>`;
  return html`
    ${id
      ? html`<${OneList} head=${head} me=${me} queries=${queries} search=${params.search} onChanged=${reload} />`
      : html`<${AllLists} lists=${data.lists} me=${me} upload=${params.upload} onChanged=${reload} />`}
    <${Failure} error=${error} />
  `;
}

// Writing a query. The coordinator is asked about it at each pause in the typing.
import { percent, titleOf } from '../../format.js';
import { get } from '../../link/api.js';
import { useChange, useRead } from '../../link/hooks.js';
import { noteQuery } from '../../link/live.js';
import { Card, Empty, Facts, Failure, Notice, mayChange } from '../../parts/basics.js';
import { QueryText, coloured, onLines } from '../../parts/query-text.js';
import { adjust, go, href } from '../../route.js';
import { html, useEffect, useLayoutEffect, useRef, useState } from '../../view.js';
import { Editor, splitAt } from './editor.js';
import { EXAMPLES, LANGUAGE } from './examples.js';
import { NEW_QUERY, editOf } from './targets.js';
import { attemptFor, isUnsettled, settle } from './unsettled.js';
import { Verdict } from './verdict.js';

const TYPING_PAUSE_MS = 250;

const BLANK = { name: '', text: '' };

/** A draft outlives the page and a reload, and goes with the session. An edit's holds only for the version that it began from. */
const draftItem = (edited) => (edited ? `draft ${edited.id} ${edited.version}` : 'draft');

const bodyOf = ({ name, text }) => (name.trim() ? { name: name.trim(), text } : { text });

function useAssessment(draft, target) {
  const [assessment, setAssessment] = useState({});
  useEffect(() => {
    if (!draft.text.trim()) return setAssessment({});
    const controller = new AbortController();
    const { signal } = controller;
    const timer = setTimeout(() => {
      target.explain(bodyOf(draft), signal).then(
        (explained) => setAssessment({ draft, explained }),
        (error) => signal.aborted || setAssessment({ draft, error }),
      );
    }, TYPING_PAUSE_MS);
    return () => (clearTimeout(timer), controller.abort());
  }, [draft]);
  return [assessment, setAssessment];
}

function Mistake({ mistake, text, onMend }) {
  const list = /there is no prefix list named ([\w.-]+)/.exec(mistake.message)?.[1];
  if (list) return html`<${Notice} tone="bad" title="No such list">There is no prefix list named ${list}. <a href=${href('lists', { upload: list })}>Upload it</a>, or see <a href="#/lists">the lists</a>.<//>`;
  if (!mistake.line) return html`<${Failure} error=${mistake} />`;
  const word = /^Did you mean (\S+)\?$/.exec(mistake.suggestion)?.[1];
  const [before, , after] = splitAt(text, mistake);
  return html`
    <${Notice} tone="bad" title="Line ${mistake.line}, column ${mistake.column}">
      ${mistake.mistake}. ${mistake.suggestion}${' '}
      ${word && html`<button type="button" class="small" onClick=${() => onMend(before + word + after)}>Use ${word}</button>`}
    <//>
  `;
}

/** Reads the query afresh, since the list may lack a colleague's edit. */
export function EditPage({ id, me, ...page }) {
  const { data: saved, error } = useRead(`/v1/queries/${encodeURIComponent(id)}`);
  if (!saved) return error ? html`<${Failure} error=${error} />` : html`<${Empty} title="Reading…" />`;
  if (saved.state !== 'standing' || !mayChange(me, saved.owner)) {
    return html`<${Empty} title="You cannot edit ${titleOf(saved)}">${saved.state === 'standing' ? `It belongs to ${saved.owner}.` : 'It is cancelled.'}<//>`;
  }
  return html`<${ComposePage} ...${page} me=${me} edited=${saved} />`;
}

/** @param edited the query to change, unless a new one is written */
export function ComposePage({ me, status, queries, params, edited }) {
  const target = edited ? editOf(edited) : NEW_QUERY;
  const source = edited ?? queries.get(params.from);
  const original = source ? { name: source.name ?? '', text: onLines(source.text) } : params.text ? { name: '', text: params.text } : undefined;
  const stored = JSON.parse(sessionStorage.getItem(draftItem(edited)));
  const [draft, setDraft] = useState((edited ? stored ?? original : original ?? stored) ?? BLANK);
  const draftId = JSON.stringify([edited?.id, edited?.version, bodyOf(draft)]);
  const [assessment, setAssessment] = useAssessment(draft, target);
  const change = useChange();
  const area = useRef();
  useLayoutEffect(() => area.current.focus(), []);

  const edit = (changes) => {
    const next = { ...draft, ...changes };
    sessionStorage.setItem(draftItem(edited), JSON.stringify(next));
    setDraft(next);
    // A reload must bring the draft, and not what it began from.
    if (params.from || params.text) adjust({ from: null, text: null });
    if (!change.busy) change.reset();
  };
  const [replaced, setReplaced] = useState(null);
  const takeExample = (example) => {
    if (draft.text.trim() && !EXAMPLES.some(({ text }) => text === draft.text)) setReplaced(draft);
    const isOwnName = draft.name.trim() && !EXAMPLES.some(({ name }) => name === draft.name);
    edit(isOwnName ? { text: example.text } : example);
    area.current.focus();
  };
  const submit = (body) =>
    change.run(async () => {
      const attempt = attemptFor(draftId, body);
      try {
        const saved = await target.save(attempt.body, { 'Idempotency-Key': attempt.key });
        // A repeated request gets the first one's reply, and the query may have been edited or cancelled since.
        noteQuery(await get(`/v1/queries/${saved.id}`));
        settle(draftId);
        sessionStorage.removeItem(draftItem(edited));
        go(`queries/${saved.id}`);
      } catch (error) {
        // A refusal is final for its key, and its cause may be gone before the next try.
        if ([400, 403, 409, 422].includes(error.status)) settle(draftId);
        if (error.status === 422) setAssessment({ draft, explained: { ...error, verdict: 'does_not_fit' }, refused: true });
        else if (error.status === 400) setAssessment({ draft, error });
        else throw error;
      }
    });
  const fresh = assessment.draft === draft;
  const mistake = fresh && assessment.error?.status === 400 ? assessment.error : null;
  const barred = change.busy || me.role === 'viewer';
  const unsettled = !change.busy && isUnsettled(draftId);
  const submitDraft = (event) => {
    event.preventDefault();
    if (!barred && draft.text.trim()) submit(bodyOf(draft));
  };
  const quota = me.unlimited ? '' : `You have ${me.usage.queries} of ${me.max_queries} queries, and ${percent(me.usage.share)} of your ${percent(me.max_share)} of the fleet.`;
  return html`
    <h1>${edited ? html`Edit <bdi>${titleOf(edited)}</bdi>` : 'New query'}</h1>
    ${edited && html`<p class="muted">It keeps its id, its history, its alert rules and the alerts that are firing.${' '}
      ${draft.text + draft.name !== original.text + original.name && html`<button class="small" onClick=${() => edit(original)}>Discard my changes</button>`}
    </p>`}
    <div class="columns compose">
      <div class="stack">
        <form class="card padded stack" onSubmit=${submitDraft}
          onKeyDown=${(event) => event.key === 'Enter' && (event.ctrlKey || event.metaKey) && submitDraft(event)}>
          <${Editor} text=${draft.text} mistake=${mistake} area=${area} onInput=${(text) => edit({ text })} />
          <div class="row">
            <input class="grow" name="name" aria-label="Name" placeholder="A name, such as dns-victims" maxlength="200" autocomplete="off"
              value=${draft.name} onInput=${(event) => edit({ name: event.target.value })} />
            <button class="primary" disabled=${barred || !draft.text.trim()}>${change.busy ? 'Saving…' : 'Submit'} <kbd>Ctrl+Enter</kbd></button>
          </div>
          ${draft.name.trim() && /\bNAMED\s+'/i.test(draft.text) && html`<small>The name field takes the place of the text's NAMED.</small>`}
          ${mistake && html`<${Mistake} mistake=${mistake} text=${draft.text} onMend=${(text) => (edit({ text }), area.current.focus())} />`}
          ${change.error?.code !== 'unavailable' && html`<${Failure} error=${change.error} />`}
          ${unsettled && html`
            <${Notice} tone="warn" title="It may or may not be saved">
              ${change.error?.code === 'unavailable' && `${change.error.message}. `}Submit it again from this tab within an hour, and it cannot be saved twice.
            <//>
          `}
          ${(me.role === 'viewer' || quota) && html`<small>${me.role === 'viewer' ? 'A viewer may see what a query would cost, but not submit it.' : quota}</small>`}
        </form>
        ${!edited && html`
          <${Card} title="Start from an example" aside=${replaced && html`<button class="small" onClick=${() => (edit(replaced), setReplaced(null))}>Back to my draft</button>`}>
            <div class="examples">
              ${EXAMPLES.map(({ name, about, text }) => html`
                <button data-row onClick=${() => takeExample({ name, text })}><b>${name}</b><small>${about}</small></button>
              `)}
            </div>
          <//>
        `}
        <${Card} title="The language"><${Facts} rows=${LANGUAGE.map(([name, text]) => [name, html`<code>${coloured(text)}</code>`])} /><//>
      </div>
      <${Card} title="Verdict and cost" aside=${assessment.explained && 'grey: reserved by other queries'}>
        <div class="verdict stack" aria-live="polite" aria-busy=${!fresh && !!draft.text.trim()}>
          ${assessment.refused && !change.busy && html`
            <${Notice} tone="bad" title="Nothing was saved">This did not fit when it was submitted: <${QueryText} text=${assessment.explained.text} /><//>
          `}
          ${assessment.explained
            ? html`<${Verdict} explained=${assessment.explained} edited=${edited} explain=${target.explain} capacity=${status.capacity} disabled=${barred || !fresh || unsettled} onAccept=${submit} />`
            : assessment.error && assessment.error.status !== 400
              ? html`<${Failure} error=${assessment.error} />`
              : html`<${Empty} title=${mistake ? 'Not a query yet' : 'Write a query, or pick an example'}>Its cost and verdict appear here as you type.<//>`}
        </div>
      <//>
    </div>
  `;
}

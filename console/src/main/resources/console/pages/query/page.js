// One query: its live answer, or a past one that the address names.
import { EPOCH_MS, closeOf, dateTime, epochTime, keyText, titleOf, unitsIn, whole, zonedTime } from '../../format.js';
import { useShortcuts } from '../../keyboard.js';
import { request } from '../../link/api.js';
import { useRead } from '../../link/hooks.js';
import { ageSeconds, digest, dueEpoch, noteQuery, trailingOf } from '../../link/live.js';
import { Badge, Card, Choice, Empty, Failure, Field, FillingWindow, FormButton, LowEnvelope, Notice, QueryWarnings, mayChange } from '../../parts/basics.js';
import { AnswerBadges, Legend } from '../../parts/condition.js';
import { EndingRules } from '../../parts/ending-rules.js';
import { QueryText } from '../../parts/query-text.js';
import { adjust, href, route } from '../../route.js';
import { html, useEffect, useMemo, useRef } from '../../view.js';
import { AnswerFigures, Contributors, EnvelopeWarning, Warnings } from './answer.js';
import { FollowUpButton } from '../follow-up.js';
import { useHistory } from './history.js';
import { KeyHistory } from './key-history.js';
import { Keys } from './keys.js';
import { RecentKeys } from './recent-keys.js';
import { Series } from './series.js';
import { Timeline } from './timeline.js';

const SPANS = [[60, '5 min'], [180, '15 min'], [720, '1 hour']];
const NOTHING = [];

const wholeIn = (text) => (/^\d{1,12}$/.test(text) ? Number(text) : null);
const localTime = (epoch) => dateTime(closeOf(epoch)).replace(' ', 'T');

function LeavingPanel({ id }) {
  const isPanel = useRead('/v1/overview').data?.panels.some((panel) => panel.id === id);
  return isPanel && html`<${Notice} tone="warn" title="Its history leaves the overview">A new query for its panel begins with an empty plot. The series stays readable through the API.<//>`;
}

function Heading({ saved, me }) {
  const standing = saved.state === 'standing';
  const cancel = async () => noteQuery({ ...saved, ...(await request('DELETE', `/v1/queries/${saved.id}`)), state: 'cancelled' });
  return html`
    <div class="heading">
      <div class="row">
        <h1><bdi>${titleOf(saved)}</bdi></h1>
        ${!standing && html`<${Badge}>cancelled<//>`}
        <small class="grow">${saved.id} · ${saved.owner} · since ${dateTime(saved.submitted_at_ms)} · reserves ${whole(saved.cost.counters)} counters</small>
        ${standing && mayChange(me, saved.owner) && html`<a class="button" href=${href(`edit/${saved.id}`)}>Edit</a>`}
        <a class="button" href=${href('new', { from: saved.id })}>Edit a copy</a>
        ${standing && html`<a class="button" href=${href('alerts', { query: saved.id })}>Alerts</a>`}
        ${standing && mayChange(me, saved.owner) && html`
          <${FormButton} label="Cancel query" title="Cancel ${titleOf(saved)}?" danger onSubmit=${cancel}>
            <p>Its answers stop, and its room is freed. Past answers stay for as long as any are kept.</p>
            <${LeavingPanel} id=${saved.id} />
            <${EndingRules} ids=${[saved.id]} />
          <//>
        `}
      </div>
      <${QueryText} text=${saved.text} />
    </div>
  `;
}

/** A list may gain or lose a label at any time, and only a query that is read alone has its warnings. */
function LabelWarnings({ id }) {
  const { data } = useRead(`/v1/queries/${id}`, 6 * EPOCH_MS);
  return html`<${QueryWarnings} warnings=${data?.warnings} />`;
}

/** Gives the version of the query that an answer answers, once that is known. */
function useVersions(saved, answers) {
  const newest = Math.max(saved.version ?? 1, ...answers.map((answer) => answer?.version ?? 1));
  const { data, reload } = useRead(newest > 1 ? `/v1/queries/${saved.id}` : null);
  useEffect(() => void (newest > data?.version && reload()), [newest, data?.version]);
  return useMemo(
    () => ({ version = 1 }) => (version === (saved.version ?? 1) ? saved : data?.versions.find((each) => each.version === version)),
    [saved, data],
  );
}

function Answers({ saved, me, queries, recent, oldestKept, sites, catchingUp, params }) {
  const { id } = saved;
  const span = SPANS.find(([epochs]) => epochs === wholeIn(params.span))?.[0] ?? SPANS[0][0];
  const due = Math.min(dueEpoch(), saved.last_epoch ?? Infinity);
  const oldest = Math.max(saved.first_epoch, oldestKept);
  const pinned = wholeIn(params.epoch);
  const current = trailingOf(id, recent);
  const trailing = pinned === null && current !== undefined && current.epoch !== recent.at(-1)?.epoch;
  const newest = trailing ? current.epoch : Math.max(due, recent.at(-1)?.epoch ?? 0);
  // The window follows the present until that would leave the pinned epoch behind.
  const to = pinned !== null && pinned <= newest - span ? pinned + span / 2 : newest;
  const from = to - span + 1;
  const timeline = useHistory(id, 'top=0', from, to, recent);

  const answered = Math.max(recent.at(-1)?.epoch ?? 0, ...timeline.answers.keys());
  const epoch = pinned ?? (trailing ? current.epoch : answered);
  const latestOf = (wanted) => [timeline.answers.get(wanted), recent.find((each) => each.epoch === wanted)].filter(Boolean).sort((a, b) => b.revision - a.revision)[0];
  const noted = useRef();
  const chosenRevision = pinned !== null && noted.current !== `${pinned} ${params.revision}` ? wholeIn(params.revision) : null;
  const revision = chosenRevision ?? Math.max(latestOf(epoch)?.revision ?? 0, trailing ? current.revision : 0);
  const { data, error } = useRead(epoch ? `/v1/queries/${id}/answers/${epoch}?revision=${revision}` : null);
  const answer = useMemo(() => data && digest(data), [data]);

  // The plot keeps to the first key that it showed, though another may overtake it.
  const firstKey = useRef();
  firstKey.current ??= answer?.keys[0] && keyText(answer.keys[0].key);
  const key = params.key ?? firstKey.current;
  const versionOf = useVersions(saved, [answer, ...timeline.answers.values()]);
  const version = answer && versionOf(answer);

  // A past epoch's address names what is shown. This page still follows new revisions; whoever opens the address stays on that one.
  useEffect(() => {
    if (pinned === null || answer?.epoch !== pinned || answer.revision !== revision || route.get().params !== params) return;
    if (params.revision === String(revision) && params.key === key) return;
    if (chosenRevision === null) noted.current = `${pinned} ${revision}`;
    adjust({ revision, key });
  });
  const chooseRevision = (number) => {
    noted.current = null;
    adjust({ epoch: answer.epoch, revision: number });
  };

  const plotColumn = useRef();
  const choose = (chosen) => {
    adjust({ key: chosen });
    // On a narrow screen the plot is not beside the keys, but below them all.
    const column = plotColumn.current;
    if (column.offsetLeft === column.previousElementSibling.offsetLeft) column.scrollIntoView();
  };

  const pick = (wanted) => adjust({ epoch: wanted, revision: null });
  const step = (by) => epoch && pick(epoch + by > answered && recent.length ? null : Math.max(oldest, Math.min(Math.max(newest, answered), epoch + by)));
  useShortcuts({ ArrowLeft: () => step(-1), ArrowRight: () => step(1), l: () => pick(null) });

  if (saved.last_epoch < oldest) return html`<${Card}><${Empty} title="It has no answers">It was cancelled before its first epoch, or they are past retention.<//><//>`;
  const overdue = pinned === null && !catchingUp && (recent.length > 0 || timeline.loaded) && Math.max(answered, saved.first_epoch - 1) < due;
  const shown = error && (pinned !== null || !answer) ? null : answer;
  const units = shown && version && unitsIn(shown, version.query);
  const isPast = (pinned !== null || saved.state !== 'standing') && shown?.epoch < dueEpoch();
  const latest = shown && (latestOf(shown.epoch) ?? shown);
  return html`
    <section class="card padded epochs">
      <div class="row">
        <h2 data-epoch=${shown?.epoch}>${shown ? `Answer at ${zonedTime(closeOf(shown.epoch))}` : 'Answers'}</h2>
        <div class="badges">${shown && html`<${AnswerBadges} answer=${{ ...shown, late: shown.late || latest.late }} />`}</div>
        <span class="grow">${pinned !== null && html`<${Badge} tone="info">a past epoch: not live<//>`}${trailing && shown && html`<${Badge} tone="info">${ageSeconds(shown)} s old<//>`}</span>
        <div class="choice" role="group" aria-label="Epoch">
          <button aria-label="Earlier epoch" onClick=${() => step(-1)}>‹</button>
          <button aria-label="Later epoch" onClick=${() => step(1)}>›</button>
          <button aria-pressed=${pinned === null} onClick=${() => pick(null)}>${saved.state === 'standing' ? 'Live' : 'Last'}</button>
        </div>
        <${FormButton} label="Go to a time" confirm="Go" onSubmit=${async ({ time }) => pick(Math.ceil(new Date(time) / EPOCH_MS) - 1)}>
          <${Field} label="Time, in this browser's zone" hint="Answers are kept from ${dateTime(closeOf(oldest))} on. A sum with KEEP has a series of older ones.">
            <input name="time" type="datetime-local" step="1" required defaultValue=${localTime(pinned ?? oldest)} min=${localTime(oldest)} max=${localTime(due + 1)} />
          <//>
        <//>
        <${Choice} label="Time shown" options=${SPANS} value=${span} onChange=${(epochs) => adjust({ span: epochs })} />
      </div>
      <${Timeline} answers=${timeline.answers} from=${from} to=${to} shown=${shown?.epoch} onPick=${pick} />
      <${Legend} />
    </section>
    ${overdue && html`<${Notice} tone="bad" title="Overdue">The answer for ${epochTime(due)} has not come. What is shown is older.<//>`}
    <${Failure} error=${error} />
    ${!shown && !error && html`
      <${Card}><${Empty} title=${due < saved.first_epoch ? 'Saved. Waiting for its first answer' : 'Reading…'}>
        ${due < saved.first_epoch && `Its first epoch closes at ${epochTime(saved.first_epoch)}.`}
      <//><//>
    `}
    ${shown && version && html`
      <${Warnings} answer=${shown} latest=${latest} query=${version.query} trailing=${trailing} sites=${sites} onRevision=${chooseRevision} />
      ${version.version === saved.version
        ? html`<${EnvelopeWarning} saved=${saved} answer=${shown} />`
        : html`<${Notice} tone="info" title="This answers version ${version.version}"><${QueryText} text=${version.text} /><//>`}
      <${AnswerFigures} answer=${shown} query=${version.query} units=${units} />
      <div class="columns">
        <${Keys} answer=${shown} version=${version} units=${units} chosen=${key} onChoose=${choose}
          actionOf=${(listed) => html`<${FollowUpButton} parent=${saved} keyText=${listed} pastEpoch=${isPast && shown.epoch} me=${me} queries=${queries} />`} />
        <div class="stack sticky" ref=${plotColumn}>
          ${key && html`
            <${KeyHistory} saved=${saved} versionOf=${versionOf} chosen=${key} shown=${shown} recent=${recent} from=${from} firstPlotted=${Math.max(from, Math.min(oldest, to - 11))} to=${to} onPick=${pick} />
          `}
          ${pinned === null && saved.state === 'standing' && html`<${RecentKeys} key=${id} id=${id} query=${version.query} shown=${shown} />`}
          <${Contributors} answer=${shown} />
        </div>
      </div>
    `}
  `;
}

export function QueryPage({ id, me, status, queries, recent, catchingUp, params }) {
  const saved = queries.get(id);
  // A colleague's link may be newer than the list.
  const { data, error } = useRead(saved ? null : `/v1/queries/${encodeURIComponent(id)}`);
  useEffect(() => void (data?.id && noteQuery(data)), [data]);
  if (!saved) return error ? html`<${Failure} error=${error} />` : html`<${Empty} title="Reading…" />`;
  return html`
    <${Heading} saved=${saved} me=${me} />
    ${saved.state === 'standing' && html`<${LowEnvelope} envelope=${saved.envelope} />`}
    ${saved.state === 'standing' && saved.ok_from_epoch > dueEpoch() && html`<${FillingWindow} envelope=${saved.envelope} until=${epochTime(saved.ok_from_epoch)} />`}
    ${saved.state === 'standing' && JSON.stringify(saved.query.filter ?? {}).includes('@') && html`<${LabelWarnings} key=${saved.version} id=${id} />`}
    <${Answers} saved=${saved} me=${me} queries=${queries} recent=${recent.get(id) ?? NOTHING} oldestKept=${status.oldest_epoch} sites=${status.sites} catchingUp=${catchingUp} params=${params} />
    ${saved.query.keep_days && html`<${Series} key=${id} saved=${saved} recent=${recent.get(id) ?? NOTHING} oldestAnswer=${status.oldest_epoch} me=${me} queries=${queries} params=${params} />`}
  `;
}

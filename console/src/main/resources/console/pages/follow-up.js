// The next questions about one listed key: which protocols and ports, from whom, and where it enters.
// They are ordinary queries, found again by their first names, so a colleague who opens the link sees the same ones.
import { closeOf, dateTime, epochTime, keyLabel, keyText, partsOf, percent, titleOf, unitsOf } from '../format.js';
import { isKeyOf } from '../key-check.js';
import { newIdempotencyKey, request } from '../link/api.js';
import { useRead } from '../link/hooks.js';
import { currentOf, digest, dueEpoch, noteQuery } from '../link/live.js';
import { Badge, Card, Empty, Failure, FormButton, FormDialog, Meter, Table, mayChange } from '../parts/basics.js';
import { AnswerBadges } from '../parts/condition.js';
import { EndingRules } from '../parts/ending-rules.js';
import { QueryText } from '../parts/query-text.js';
import { allBut, covers } from '../prefixes.js';
import { go, href } from '../route.js';
import { html, observable, useEffect, useMemo, useState } from '../view.js';

const ROWS = 8;
const NOTHING = [];

/** The coordinator cancels this owner's queries within minutes, and their rules with them. */
export const FOLLOW_UP_OWNER = '(incidents)';

const firstName = (saved) => saved.first_name ?? saved.name;

/** The id of the query whose key this one follows up, if this page submitted it. */
const parentOf = (saved) => /^(?:by (?:protocol|source|destination)[a-z ]*|where it enters)(?: \(filter \w+\))?: (q-\d+) /.exec(firstName(saved))?.[1];

export const isFollowUp = (saved) => saved.owner === FOLLOW_UP_OWNER || Boolean(parentOf(saved));

/** By a follow-up's name: `'saving'`, or why it was not saved. */
const attempts = observable(new Map());
const noteAttempt = (name, state) => attempts.set(new Map(attempts.get()).set(name, state));

/** The filter may pass only some of a listed prefix. */
function withinPrefix(filter, address, prefix) {
  const passing = filter[address] ?? [prefix];
  // No prefix may stand beside a list, so all the others are left out instead.
  if (passing[0].startsWith('@')) return { ...filter, not: { ...filter.not, [address]: [...(filter.not?.[address] ?? []), ...allBut(prefix)] } };
  return { ...filter, [address]: passing.some((each) => covers(each, prefix)) ? [prefix] : passing.filter((each) => covers(prefix, each)) };
}

/** The parent's filter, narrowed to the key. */
function filterOf({ key: fields, filter }, parts) {
  return fields.reduce((narrowed, field, i) => {
    const [name, length] = field.split('/');
    return length ? withinPrefix(narrowed, name, parts[i]) : { ...narrowed, [name]: [/^(src|dst)_ip/.test(name) ? String(parts[i]) : Number(parts[i])] };
  }, filter ?? {});
}

const FILTER_MARK = / \(filter \w+\)(?=:)/;

/** Tells a follow-up from those of the filters that its parent had before. The digest is FNV-1a. */
function markOf(filter = {}) {
  const hash = [...JSON.stringify(filter)].reduce((sum, each) => Math.imul(sum ^ each.codePointAt(0), 0x01000193), 0x811c9dc5);
  return Object.keys(filter).length ? ` (filter ${(hash >>> 0).toString(36)})` : '';
}

/** A key's traffic is split by its other end. A follow-up's own prefix is split further instead, down to its addresses. */
function addressQuestionsOf(parent) {
  const { key: fields, filter = {} } = parent.query;
  const [own, length] = fields[0]?.split('/') ?? [];
  const isNested = Boolean(parentOf(parent));
  const has = (address) => (isNested ? address in filter : fields.some((field) => field.startsWith(address)));
  const splitsOwn = isNested && length;
  const address = splitsOwn ? own : has('src_ip') && !has('dst_ip') ? 'dst_ip' : 'src_ip';
  const end = address === 'src_ip' ? 'source' : 'destination';
  const [hosts, narrow, wide] = [[`by ${end} address`, [address]], [`by ${end}`, [`${address}/24`]], [`by ${end} network`, [`${address}/16`]]];
  if (splitsOwn) return length < 24 ? [narrow, hosts] : [hosts];
  return isNested && own === address ? [] : [narrow, wide];
}

/** Reflection has one source port and a SYN flood one destination port, so each port gets its own query. */
function followUpsOf(parent, key) {
  return [
    ['by protocol and source port', ['proto', 'src_port']],
    ['by protocol and destination port', ['proto', 'dst_port']],
    ...addressQuestionsOf(parent),
    ['where it enters', ['device', 'in_if']],
  ].filter(([, fields]) => !parentOf(parent) || String(fields) !== String(parent.query.key)).map(([title, fields]) => ({
    title,
    query: {
      name: `${title}${markOf(parent.query.filter)}: ${parent.id} ${key}`.slice(0, 200),
      key: fields,
      filter: filterOf(parent.query, partsOf(key)),
      measure: parent.query.measure.distinct ? 'packets' : parent.query.measure,
      threshold: { share: 0.02, of: 'matched' },
      epsilon: 0.25,
    },
  }));
}

/** Oldest first. */
const allStandingAs = (queries, name) =>
  [...queries.values()].filter((saved) => saved.state === 'standing' && firstName(saved) === name).sort((a, b) => a.id.localeCompare(b.id, 'en', { numeric: true }));
const standingAs = (queries, name) => allStandingAs(queries, name)[0];
const cancel = async (saved) => noteQuery({ ...saved, ...(await request('DELETE', `/v1/queries/${saved.id}`)), state: 'cancelled' });
const totalOf = (answer) => answer?.traffic?.total ?? answer?.total ?? 0;
const save = (body) => request('POST', '/v1/queries', { body, headers: { 'Idempotency-Key': newIdempotencyKey() } });

/** In an attack a coarser answer is better than none, so a refusal's offer is taken. The card shows what was saved. */
function saveOffer(query, refusal) {
  const offer = refusal.offer?.with_threshold ?? refusal.offer?.with_epsilon;
  return offer ? save({ ...offer.query, name: query.name }) : Promise.reject(refusal);
}

/**
 * Routers' samples resolve a rate far better than a share, whose total is itself an estimate. So where they are too few
 * for the share, this asks for the lowest rate that they allow, at the widest epsilon that still tells keys apart.
 */
function saveLowestRate(query) {
  const lowest = { ...query, threshold: { absolute: 1 }, epsilon: 0.5 };
  return save(lowest).catch((refusal) => saveOffer(lowest, refusal));
}

async function submit(query) {
  if (attempts.get().get(query.name) === 'saving') return;
  noteAttempt(query.name, 'saving');
  try {
    const saved = await save(query).catch((refusal) => (refusal.budget === 'accuracy' ? saveLowestRate(query) : saveOffer(query, refusal)));
    noteQuery({ ...saved, state: 'standing' });
    noteAttempt(query.name, null);
  } catch (error) {
    noteAttempt(query.name, error);
  }
}

function submitMissing(parent, key, queries) {
  for (const { query } of followUpsOf(parent, key)) if (!standingAs(queries, query.name)) submit(query);
}

function followUp(parent, key, me, queries) {
  if (me.role !== 'viewer') submitMissing(parent, key, queries);
  go(`follow-up/${parent.id}`, { key });
}

/**
 * Only a click submits anything: opening a link never does.
 *
 * @param pastEpoch of the answer that lists the key, unless that is the live one
 */
export function FollowUpButton({ parent, keyText: key, pastEpoch, me, queries }) {
  const [asking, setAsking] = useState(false);
  const start = async () => followUp(parent, key, me, queries);
  const what = keyLabel(key, parent.query.key);
  return html`
    <span onClick=${(event) => event.stopPropagation()}>
      <button class="small" aria-label="Follow up ${what}" title="Ask by protocol and port, by source, and where it enters" onClick=${pastEpoch ? () => setAsking(true) : start}>Follow up</button>
      ${asking && html`
        <${FormDialog} title="Follow-ups see only new traffic" confirm="Ask about the present" onSubmit=${start} onClose=${() => setAsking(false)}>
          <p>This answer is from ${dateTime(closeOf(pastEpoch))}. No query can be asked about that time any more, so follow-ups show what <bdi>${what}</bdi> has now.</p>
          <p>If it raised an alert then, <a href=${href('incidents', { target: partsOf(key)[0] })}>its incident</a> has its ports and sources.</p>
        <//>
      `}
    </span>
  `;
}

function Breakdown({ saved, recent, catchingUp, onOpen }) {
  const current = currentOf(saved.id, recent);
  const { data, error } = useRead(current ? `/v1/queries/${saved.id}/answers/${current.epoch}?revision=${current.revision}` : null);
  const answer = useMemo(() => data && digest(data), [data]);
  if (!answer) return error ? html`<${Failure} error=${error} />` : html`<${Empty} title="Waiting for its first answer">Its first epoch closes at ${epochTime(saved.first_epoch)}.<//>`;
  const units = unitsOf(saved.query);
  const total = totalOf(data);
  const share = (listed) => Math.min(1, listed.estimate / total);
  const { threshold } = saved.query;
  const overdue = !catchingUp && recent.at(-1)?.epoch < dueEpoch();
  const unknownNow = overdue ? 'overdue' : data.status === 'no_data' && 'no data';
  return html`
    ${answer.keys.length ? html`
      <${Table} name="breakdown" columns=${[saved.query.key.join(' · '), '', 'Share>', 'Estimate>']}>
        ${answer.keys.slice(0, ROWS).map((listed) => html`
          <tr key=${keyText(listed.key)}>
            <td><button class="link mono" data-row title="Follow this row up" onClick=${() => onOpen(saved, keyText(listed.key))}>${keyLabel(keyText(listed.key), saved.query.key)}</button></td>
            <td><${Meter} parts=${[['info', share(listed)]]} /></td>
            <td class="number">${percent(share(listed))}</td>
            <td class="number" title="${units.amount(listed.lower)} to ${units.amount(listed.upper)}"><b>${units.amount(listed.estimate)}</b></td>
          </tr>
        `)}
      <//>
    ` : html`
      <${Empty} title=${answer.status === 'no_data' ? 'No switch has reported yet' : total ? 'None stands out' : 'No matching traffic at present'}>
        ${total > 0 && `Of ${units.amount(total)}, none has much more than ${threshold.share ? percent(threshold.share) : units.amount(threshold.absolute)}.`}
      <//>
    `}
    <footer class="row">
      <div class="badges">
        ${unknownNow ? html`<${Badge} tone="bad">${unknownNow}<//>` : html`<${AnswerBadges} answer=${answer} />`}
      </div>
      <small class="grow">at ${epochTime(answer.epoch)}${total > 0 && `, of ${units.amount(total)}`}${answer.keys.length > ROWS && `; ${answer.keys.length - ROWS} more are listed`}</small>
    </footer>
    <footer><${QueryText} text=${saved.text} /></footer>
  `;
}

export function FollowUpPage({ id, me, queries, recent, catchingUp, params: { key } }) {
  const tried = attempts.use();
  const parent = queries.get(id);
  const followUps = parent && key && isKeyOf(key, parent.query.key) ? followUpsOf(parent, key) : [];
  const standing = followUps.map(({ query }) => allStandingAs(queries, query.name));
  // Two operators may click at once. Whoever came second takes theirs back.
  const doubles = standing.flatMap((same) => same.slice(1)).filter((saved) => saved.owner === me.owner && saved.version === 1 && tried.has(saved.name));
  useEffect(() => void (doubles.length && Promise.allSettled(doubles.map(cancel))), [doubles.map(({ id }) => id).join()]);
  if (!followUps.length) return html`<${Empty} title="There is no such key to follow up"><a href="#/queries">See the queries</a><//>`;
  const cards = followUps.map(({ title, query: { name } }) => ({ title, saved: standingAs(queries, name), attempt: tried.get(name) }));
  const unmarked = followUps.map(({ query }) => query.name.replace(FILTER_MARK, ''));
  // Also the follow-ups of their rows. A parent is older than its follow-ups, which ends the search.
  const isBelow = (saved) => {
    const above = queries.get(parentOf(saved));
    return unmarked.includes(firstName(saved)?.replace(FILTER_MARK, '')) || (above?.submitted_at_ms < saved.submitted_at_ms && isBelow(above));
  };
  const own = [...queries.values()].filter((saved) => saved.state === 'standing' && mayChange(me, saved.owner) && isBelow(saved));
  return html`
    <div class="row">
      <h1><bdi>${keyLabel(key, parent.query.key)}</bdi></h1>
      <small class="grow">listed in <a href=${href(`queries/${id}`, { key })}>${titleOf(parent)}</a>. These follow-ups are standing queries, and see only traffic from their start on. Cancel them when you are done. An alert's <a href="#/incidents">incident</a> needs none.</small>
      ${me.role !== 'viewer' && cards.some(({ saved, attempt }) => !saved && attempt !== 'saving') && html`
        <button class="primary" onClick=${() => submitMissing(parent, key, queries)}>Submit the follow-ups</button>
      `}
      ${own.length > 0 && html`
        <${FormButton} label="Cancel the follow-ups" title="Cancel the follow-ups?" danger onSubmit=${() => Promise.all(own.map(cancel))}>
          <div>${own.map((saved) => html`<div key=${saved.id}><b>${saved.id}</b> <bdi>${saved.name}</bdi></div>`)}</div>
          <${EndingRules} ids=${own.map((saved) => saved.id)} />
        <//>
      `}
    </div>
    <div class="columns even follow-ups">
      ${cards.map(({ title, saved, attempt }) => html`
        <${Card} key=${title} title=${title.replace(/^./, (first) => first.toUpperCase())} aside=${saved && html`<a href=${href(`queries/${saved.id}`)}>${saved.id}</a>`} flush>
          ${saved ? html`<${Breakdown} key=${saved.id} saved=${saved} recent=${recent.get(saved.id) ?? NOTHING} catchingUp=${catchingUp} onOpen=${(from, row) => followUp(from, row, me, queries)} />`
            : attempt?.message ? html`<div class="padded"><${Failure} error=${attempt} /></div>`
            : html`<${Empty} title=${attempt ? 'Saving…' : 'Not running'}>${me.role === 'viewer' && 'An operator can submit it.'}<//>`}
        <//>
      `)}
    </div>
  `;
}

// What every page shares: the caller, the cluster's status, the queries, and their recent answers.
// One stream carries all queries, with only the largest key of each answer.
import { EPOCH_MS, closeOf, countIds, idsIn, spannedSeconds, switchNames } from '../format.js';
import { observable } from '../view.js';
import { get, learnMembers, pause, request } from './api.js';
import { noteSignOuts } from './session.js';
import { follow } from './stream.js';

export const RECENT_EPOCHS = 24;
const PEAK_MS = 60_000;
const BACKFILL_ANSWERS = 1500;
const STATUS_EVERY_MS = 2000;
/** A query is about 600 bytes of the list, so a long list is read less often. */
const LIST_AGAIN_MS_PER_QUERY = 40;
/** A switch is about 500 bytes of the list that has its name, so 4,000 names are read every five minutes. */
const NAMES_AGAIN_MS_PER_SWITCH = 75;
const REDRAW_AFTER_MS = 60;
/** How long a new stream has to bring the recent answers, before their absence means anything. */
const CATCH_UP_MS = 2000;
/** An answer is due 3 s after the close. The rest allows for the way to the browser. */
const OVERDUE_MS = 4000;

const blank = () => ({ me: null, status: null, queries: null, recent: new Map(), trailing: new Map(), lostAtMs: null, refusal: null, trouble: null, catchingUp: true });
let state = blank();
let clockOffsetMs = 0;
let redraw = null;
let listedAtMs = 0;
let listedPlan = null;
let namedAtMs = 0;
let streamedFromEpoch = 0;

/** `queries`, `recent` and `trailing` are maps by id. A query's recent answers are an array, oldest first, replaced on change. */
export const live = observable(state);

/** By the cluster's clock, which a laptop's may be far from. */
const nowMs = () => Date.now() + clockOffsetMs;
export const dueEpoch = () => Math.floor((nowMs() - OVERDUE_MS) / EPOCH_MS) - 1;
export const closedEpoch = () => Math.floor(nowMs() / EPOCH_MS) - 1;
export const ageSeconds = ({ epoch }) => Math.round((nowMs() - closeOf(epoch)) / 1000);
export const isLost = ({ lostAtMs }) => lostAtMs !== null && Date.now() - lostAtMs > 2000;

function change(changes) {
  Object.assign(state, changes);
  redraw ??= setTimeout(() => {
    redraw = null;
    live.set({ ...state });
  }, REDRAW_AFTER_MS);
}

/** Adds what every view of an answer needs. A revision does not say that revision 0 was late, so that is carried over. */
export function digest(answer, earlier) {
  return Object.assign(answer, {
    missingCount: countIds(answer.missing),
    gapCount: Object.keys(answer.gaps ?? {}).length,
    delayMs: answer.published_at_ms - closeOf(answer.epoch),
    late: answer.late || earlier?.late,
  });
}

/** The epoch and revision of a query's current answer, if the coordinator says that new answers may lack its late switches. */
export function trailingOf(id, recent) {
  const named = state.trailing.get(id);
  // The stream may go on while no status comes.
  return named?.epoch <= recent.at(-1)?.epoch - RECENT_EPOCHS ? undefined : named;
}

/** The answer that `answers/latest` gives, once the stream has brought it. */
export function currentOf(id, recent) {
  const named = trailingOf(id, recent);
  return named ? recent.find(({ epoch, revision }) => epoch === named.epoch && revision >= named.revision) : recent.at(-1);
}

/** Of the answers and revisions that were published in the last minute, the one with the largest key. */
export function peakOf(recent) {
  const rate = (answer) => answer.keys[0].estimate / spannedSeconds(answer);
  return recent
    .filter((answer) => answer.keys.length && answer.published_at_ms >= nowMs() - PEAK_MS)
    .reduce((peak, answer) => (peak && rate(peak) > rate(answer) ? peak : answer), undefined);
}

function onAnswer(answer) {
  const recent = state.recent.get(answer.query) ?? [];
  const earlier = recent.find((each) => each.epoch === answer.epoch);
  if (earlier?.revision >= answer.revision) return;
  const merged = [...recent.filter((each) => each !== earlier), digest(answer, earlier)];
  state.recent.set(answer.query, merged.sort((a, b) => a.epoch - b.epoch).slice(-RECENT_EPOCHS));
  change();
}

async function refreshQueries(signal) {
  const [before, plan] = [state.queries, state.status.plan_version];
  const [me, list] = await Promise.all([get('/v1/me', signal), get('/v1/queries', signal)]);
  // This list may be older than a change that the page has made meanwhile.
  if (state.queries !== before) return;
  const queries = new Map(list.queries.map((saved) => [saved.id, saved]));
  for (const id of before?.keys() ?? []) if (!queries.has(id)) state.recent.delete(id);
  [listedAtMs, listedPlan] = [Date.now(), plan];
  change({ me, queries });
}

/** Shows a query that this page has changed or looked up, until the next list. That is then due, since a reply may be older than the last. */
export function noteQuery(saved) {
  listedPlan = null;
  state.queries = new Map(state.queries).set(saved.id, saved);
  live.set({ ...state });
}

/** The last status, with what this browser sees in place of its coordinators' states. One that has just started cannot check a token yet, and refuses. */
function unanswered(status, { answeredBy, detail }) {
  const coordinators = status.coordinators.map((member) => ({ ...member, reachable: answeredBy.has(new URL(member.api).origin), in_log: false, leader: false }));
  return { ...status, unanswered: true, refusal: answeredBy.size ? detail : null, coordinators };
}

async function refreshStatus(signal) {
  const status = await request('GET', '/v1/status', { signal, rounds: 1 }).catch((error) => {
    if (state.status && error.answeredBy && error.code !== 'overloaded') change({ status: unanswered(state.status, error) });
    throw error;
  });
  noteSignOuts(status.sign_outs);
  clockOffsetMs = status.time_ms - Date.now();
  learnMembers(status.coordinators.map((member) => member.api));
  const named = status.answers?.trailing?.flatMap((answer) => answer.queries.map((id) => [id, answer]));
  change({ status, trailing: status.answers ? new Map(named) : state.trailing, trouble: null });
}

async function refreshSwitchNames(signal) {
  const isFresh = Date.now() - namedAtMs < NAMES_AGAIN_MS_PER_SWITCH * state.status.switches.enrolled;
  if (isFresh || ![...state.queries.values()].some((saved) => saved.query.key.includes('device'))) return;
  const { ids, columns } = await get('/v1/fleet?columns=name', signal);
  switchNames.clear();
  idsIn(ids).forEach((id, index) => columns.name[index] && switchNames.set(id, columns.name[index]));
  namedAtMs = Date.now();
}

function listIsStale() {
  const planChanged = listedPlan !== state.status.plan_version;
  return planChanged && Date.now() - listedAtMs > LIST_AGAIN_MS_PER_QUERY * state.queries.size;
}

const oldestTrailingEpoch = () => Math.max(closedEpoch() - RECENT_EPOCHS, Math.min(...[...state.trailing.values()].map(({ epoch }) => epoch)));

/** A stream has no revisions of epochs before its first, so it begins no later than any current answer. */
function streamPath() {
  const epochs = Math.max(2, Math.min(RECENT_EPOCHS, Math.floor(BACKFILL_ANSWERS / state.status.standing_queries)));
  streamedFromEpoch = Math.min(closedEpoch() - epochs + 1, oldestTrailingEpoch());
  return `/v1/answers/stream?switches=once&top=1&from_epoch=${streamedFromEpoch}`;
}

async function run(signal) {
  let following = null;
  change({ catchingUp: true });
  while (!signal.aborted) {
    try {
      await refreshStatus(signal);
      if (oldestTrailingEpoch() < streamedFromEpoch) {
        following?.abort();
        following = null;
      }
      if (!state.queries || (state.status.ready && listIsStale())) await refreshQueries(signal);
      if (!following) {
        const onState = (heard, refusal) => change({ refusal, lostAtMs: heard ? null : (state.lostAtMs ?? Date.now()) });
        following = new AbortController();
        follow({ path: streamPath, signal: AbortSignal.any([signal, following.signal]), onAnswer, onState });
        pause(CATCH_UP_MS).then(() => signal.aborted || change({ catchingUp: false }));
      }
      if (state.status.ready && state.queries) await refreshSwitchNames(signal);
    } catch (error) {
      if (!signal.aborted) change({ trouble: error.message });
    }
    await pause(STATUS_EVERY_MS);
  }
}

/**
 * Keeps the state fresh while the tab is visible, and returns how to stop. A hidden tab lets go of
 * its stream, since a browser has only six connections to a host for all its tabs.
 */
export function startLive() {
  let running;
  const restart = () => {
    running?.abort();
    running = new AbortController();
    if (!document.hidden) run(running.signal);
  };
  // Also without news, so that an answer that does not come is seen to be overdue.
  const ticker = setInterval(change, 1000);
  document.addEventListener('visibilitychange', restart);
  restart();
  return () => {
    running.abort();
    clearInterval(ticker);
    document.removeEventListener('visibilitychange', restart);
    state = blank();
    live.set({ ...state });
  };
}

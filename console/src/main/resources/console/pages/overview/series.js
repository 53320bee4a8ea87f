// The one place that knows where a plot's points come from: a kept query's series, and its answers for the newest minutes.
import { EPOCH_MS, unitsIn, unitsOf } from '../../format.js';
import { get, pause } from '../../link/api.js';
import { dueEpoch } from '../../link/live.js';
import { useEffect, useRef, useState } from '../../view.js';
import { EPOCHS_A_DAY } from './range.js';

/** A switch may be two minutes behind, and its reports then take a while to be merged. */
const OPEN_EPOCHS = 36;
const RETRY_MS = 2000;
const NEWEST_KEYS = 3;
/** In epochs: from a minute to two days. */
const STEPS = [12, 24, 60, 120, 360, 720, 1440, 4320, 8640, EPOCHS_A_DAY, 2 * EPOCHS_A_DAY];
const MOST_STEPS = 300;
const KEYS_A_STEP = 24;
/** The steps that a series stores. They cover the time since the last of a plot's own steps. */
const STORED_STEPS = [720, 60, 12];
/** Of more answers than this, which no series has taken over, only a sample is read. */
const MOST_ANSWERS = 1440;
/** A limit of the series is kept away from by so many epochs, for the clocks and for a page that stays open. */
const MARGIN_EPOCHS = 12;

/** The shortest step that a series still has from this epoch on. */
export const finestStep = (from) => (dueEpoch() - from + MARGIN_EPOCHS > 40 * EPOCHS_A_DAY ? 720 : dueEpoch() - from + MARGIN_EPOCHS > 2 * EPOCHS_A_DAY ? 60 : 12);
/** The oldest epoch that a series may be asked for. */
export const oldestAllowedBy = ({ query }) => (query.keep_days ? dueEpoch() - query.keep_days * EPOCHS_A_DAY + MARGIN_EPOCHS : 0);
/** The oldest epoch that a query's series may have. After a restore, that is before the query's own first epoch. */
export const oldestKeptBy = (saved) => Math.max(Math.floor(saved.submitted_at_ms / EPOCH_MS), oldestAllowedBy(saved));

/** The step of a range in epochs. It is 1 if the range has few enough answers to show them all. */
export function stepOf({ from, to, oldestAnswer }, mostAnswers) {
  if (to - from <= mostAnswers && from >= oldestAnswer) return 1;
  return STEPS.find((step) => step % finestStep(from) === 0 && step * MOST_STEPS >= to - from) ?? STEPS.at(-1);
}

const ratesOf = (keys, factor) =>
  new Map(keys.map(({ key, estimate, lower, upper }) => [JSON.stringify(key), { estimate: factor * estimate, lower: factor * lower, upper: factor * upper }]));

/**
 * A point for each step that overlaps the range. A point stands for `span` epochs around its `epoch`, and covers
 * `epochs` of them. Its values are rates, and `unlisted` is the most that a key can have which is not among its `keys`.
 */
async function readSteps(saved, from, to, step, signal) {
  const { id, query } = saved;
  const oldest = oldestAllowedBy(saved);
  const start = Math.floor(from / step) * step;
  const first = Math.max(start < oldest || step % finestStep(start) ? from : start, oldest);
  const isUnfinished = saved.state === 'standing' && start + step > dueEpoch();
  if (first > to || isUnfinished || step % finestStep(first)) return [];
  const range = `from_ms=${first * EPOCH_MS}&to_ms=${(to + 1) * EPOCH_MS}&step_seconds=${(step * EPOCH_MS) / 1000}`;
  const { points, omitted_upper: omitted } = await get(`/v1/queries/${id}/series?${range}&top=${KEYS_A_STEP}`, signal);
  return points.map(({ start_ms: startMs, epochs, gaps, keys }, i) => {
    const { factor } = unitsOf({ ...query, window_seconds: (epochs * EPOCH_MS) / 1000 });
    return { epoch: startMs / EPOCH_MS + step / 2 - 1, span: step, epochs, startMs, keys: ratesOf(keys, factor), unlisted: factor * omitted[i], lacksSwitches: gaps > 0 };
  });
}

/** The same for each `step`th epoch of the range that has an answer. */
async function readAnswers({ id, query }, from, to, step, signal) {
  const points = [];
  for (let next = from; next !== null && next <= to; ) {
    const page = await get(`/v1/queries/${id}/answers?revision=latest&from_epoch=${next}&to_epoch=${to}&step_epochs=${step}`, signal);
    points.push(...page.answers.map((answer) => pointOfAnswer(answer, query, step)));
    next = page.next_epoch;
  }
  return points;
}

function pointOfAnswer(answer, query, span) {
  const { epoch } = answer;
  if (answer.status === 'no_data') return { epoch, span, epochs: span, keys: new Map(), unlisted: Infinity, lacksSwitches: true, noData: true };
  const { factor } = unitsIn(answer, query);
  const unlisted = answer.unlisted_upper ?? (1 + answer.epsilon) * answer.threshold;
  // Samples of a small network do not reach a total's threshold, but the answer still states an estimate of its traffic.
  const isSmallTotal = !query.key.length && !answer.keys.length && answer.traffic;
  const keys = isSmallTotal ? [{ key: [], estimate: Math.min(answer.traffic.total, unlisted), lower: 0, upper: unlisted }] : answer.keys;
  return {
    epoch,
    span,
    epochs: span,
    keys: ratesOf(keys, factor),
    unlisted: factor * unlisted,
    lacksSwitches: answer.missing !== '' || Object.keys(answer.gaps ?? {}).length > 0,
    degradedBecause: answer.status === 'degraded' ? answer.reason : null,
    sampled: Boolean(answer.sampled),
  };
}

const endOf = (point) => point.startMs / EPOCH_MS + point.span;

/** For each length of step, longest first, the points that follow those of the length before. Only those not `held` are read. */
async function readAllSteps(saved, { from, to }, step, held, signal) {
  const all = new Map();
  let next = Math.max(from, oldestKeptBy(saved));
  for (const length of [step, ...STORED_STEPS.filter((stored) => stored < step)]) {
    const kept = (held.get(length) ?? []).filter((point) => endOf(point) > next && endOf(point) - length <= to);
    const points = [...kept, ...(await readSteps(saved, kept.length ? endOf(kept.at(-1)) : next, to, length, signal))];
    all.set(length, points);
    if (points.length) next = endOf(points.at(-1));
  }
  return all;
}

/**
 * The points of a range, oldest first: its steps, then shorter ones, then every answer since. As the range moves on, only
 * new steps, and answers that may be revised, are read. Answers after the epoch `current` still await their switches.
 */
export function useSeries(saved, { from, to, oldestAnswer, step }, newest, current) {
  const [held, setHeld] = useState({ points: [] });
  const wanted = useRef();
  wanted.current = { from, to, oldestAnswer, newest, current };
  const wake = useRef();
  useEffect(() => wake.current?.(), [from, to, newest, current]);
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    let [byLength, answers, last] = [new Map(), [], null];
    (async () => {
      // A read in progress is not given up for a newer wish, or a long one would never end.
      while (!signal.aborted) {
        const range = wanted.current;
        const changed = new Promise((resolve) => (wake.current = resolve));
        if (range.from < last?.from) [byLength, answers] = [new Map(), []];
        try {
          if (step > 1 && saved.query.keep_days) byLength = await readAllSteps(saved, range, step, byLength, signal);
          const steps = [...byLength.values()].flat();
          const first = Math.max(range.from, range.oldestAnswer, steps.length ? endOf(steps.at(-1)) : 0);
          const unsettled = answers.find((point) => point.lacksSwitches && point.epoch > last.newest - OPEN_EPOCHS) ?? answers.at(-1);
          const start = Math.max(first, unsettled?.epoch ?? 0);
          const unread = Math.min(range.to, dueEpoch()) - Math.max(start, saved.first_epoch);
          const read = await readAnswers(saved, start, range.to, Math.max(1, Math.ceil(unread / MOST_ANSWERS)), signal);
          answers = [...answers.filter(({ epoch }) => epoch >= first && epoch < start && epoch <= range.to), ...read];
          last = range;
          setHeld({ points: [...steps, ...answers.filter(({ epoch, noData }) => !noData || epoch <= range.current)], current: range.current, loaded: true });
          await changed;
        } catch (error) {
          if (!signal.aborted) setHeld((before) => ({ ...before, error }));
          await pause(RETRY_MS);
        }
      }
    })();
    return () => controller.abort();
  }, [saved.id, step]);
  return held;
}

/** A key that a point does not list has no estimate there, only an upper end. */
export const valueAt = (point, key) => point.keys.get(key) ?? { estimate: null, lower: 0, upper: point.unlisted };

/** The keys with the largest means over the points, with the means of their bounds. The last point's largest are always among them, so that a new flood shows in a long range. */
export function largestKeys(points, most) {
  const keys = [...new Set(points.flatMap((point) => [...point.keys.keys()]))];
  const epochs = points.reduce((sum, point) => sum + point.epochs, 0);
  const mean = (key, end) => points.reduce((sum, point) => sum + point.epochs * (valueAt(point, key)[end] ?? 0), 0) / epochs;
  const newest = [...(points.at(-1)?.keys.keys() ?? [])].slice(0, NEWEST_KEYS);
  return keys
    .map((key) => ({ key, mean: mean(key, 'estimate') }))
    .sort((a, b) => newest.includes(b.key) - newest.includes(a.key) || b.mean - a.mean)
    .slice(0, most)
    .sort((a, b) => b.mean - a.mean)
    .map((row) => ({ ...row, lower: mean(row.key, 'lower'), upper: mean(row.key, 'upper'), alwaysListed: points.every((point) => point.keys.has(row.key)) }));
}

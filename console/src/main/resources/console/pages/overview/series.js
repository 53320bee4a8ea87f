// The one place that knows where the overview's points come from: a query's kept answers.
import { unitsIn } from '../../format.js';
import { get, pause } from '../../link/api.js';
import { useEffect, useRef, useState } from '../../view.js';

/** An epoch takes revisions for up to 100 s. */
const OPEN_EPOCHS = 22;
const RETRY_MS = 2000;
const NEWEST_KEYS = 3;

/**
 * A point for each `step`th epoch of the range that has an answer. Its values are rates, and `unlisted`
 * is the most that a key can have which is not among its `keys`.
 */
async function readSeries({ id, query }, from, to, step, signal) {
  const points = [];
  for (let next = from; next !== null; ) {
    const page = await get(`/v1/queries/${id}/answers?revision=latest&from_epoch=${next}&to_epoch=${to}&step_epochs=${step}`, signal);
    points.push(...page.answers.filter((answer) => answer.status !== 'no_data').map((answer) => pointOf(answer, query)));
    next = page.next_epoch;
  }
  return points;
}

function pointOf(answer, query) {
  const { factor } = unitsIn(answer, query);
  const rates = ({ key, estimate, lower, upper }) => [JSON.stringify(key), { estimate: factor * estimate, lower: factor * lower, upper: factor * upper }];
  const unlisted = answer.unlisted_upper ?? (1 + answer.epsilon) * answer.threshold;
  // Samples of a small network do not reach a total's threshold, but the answer still states an estimate of its traffic.
  const isSmallTotal = !query.key.length && !answer.keys.length && answer.traffic;
  const keys = isSmallTotal ? [{ key: [], estimate: Math.min(answer.traffic.total, unlisted), lower: 0, upper: unlisted }] : answer.keys;
  return {
    epoch: answer.epoch,
    keys: new Map(keys.map(rates)),
    unlisted: factor * unlisted,
    lacksSwitches: answer.missing !== '' || Object.keys(answer.gaps ?? {}).length > 0,
    degradedBecause: answer.status === 'degraded' ? answer.reason : null,
    sampled: Boolean(answer.sampled),
  };
}

/** The points of a range, oldest first. As the range moves on, only new epochs and those that may be revised are read. */
export function useSeries(saved, { from, to, step }, newest) {
  const [held, setHeld] = useState({ points: [] });
  const wanted = useRef();
  wanted.current = { from, to, newest };
  const wake = useRef();
  useEffect(() => wake.current?.(), [from, to, newest]);
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    let [points, last] = [[], null];
    (async () => {
      // A read in progress is not given up for a newer wish, or a long one would never end.
      while (!signal.aborted) {
        const range = wanted.current;
        const changed = new Promise((resolve) => (wake.current = resolve));
        const unsettled = points.find((point) => point.lacksSwitches && point.epoch > last.newest - OPEN_EPOCHS) ?? points.at(-1);
        const start = last && range.from >= last.from ? Math.max(range.from, unsettled?.epoch ?? 0) : range.from;
        try {
          const read = await readSeries(saved, start, range.to, step, signal);
          points = [...points.filter(({ epoch }) => epoch >= range.from && epoch < start && epoch <= range.to), ...read];
          last = range;
          setHeld({ points, step, loaded: true });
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
  const mean = (key, end) => points.reduce((sum, point) => sum + (valueAt(point, key)[end] ?? 0), 0) / points.length;
  const newest = [...(points.at(-1)?.keys.keys() ?? [])].slice(0, NEWEST_KEYS);
  return keys
    .map((key) => ({ key, mean: mean(key, 'estimate') }))
    .sort((a, b) => newest.includes(b.key) - newest.includes(a.key) || b.mean - a.mean)
    .slice(0, most)
    .sort((a, b) => b.mean - a.mean)
    .map((row) => ({ ...row, lower: mean(row.key, 'lower'), upper: mean(row.key, 'upper'), alwaysListed: points.every((point) => point.keys.has(row.key)) }));
}

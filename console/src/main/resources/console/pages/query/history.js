// A query's answers over a range of epochs, each cut down to one key or none.
import { get, pause } from '../../link/api.js';
import { digest } from '../../link/live.js';
import { useEffect, useMemo, useState } from '../../view.js';

async function read(path, from, to, signal, onAnswer) {
  for (let next = from; next !== null; ) {
    const page = await get(`${path}&from_epoch=${next}&to_epoch=${to}`, signal);
    page.answers.forEach(onAnswer);
    next = page.next_epoch;
  }
}

/**
 * The latest revision of each epoch, by epoch. The range is read once. After that, the stream's
 * `recent` answers say which epochs are new or revised, and only those are read.
 *
 * @param excerpt `top=0` or `key=…`; null reads nothing
 */
export function useHistory(id, excerpt, from, to, recent) {
  const held = useMemo(() => ({ answers: new Map(), from: Infinity, to: -Infinity }), [id, excerpt]);
  const [version, setVersion] = useState(0);
  useEffect(() => {
    const { answers } = held;
    const changed = recent.filter((each) => each.epoch >= from && each.epoch <= to && !(answers.get(each.epoch)?.revision >= each.revision));
    const firstUnread = from < held.from ? from : Math.max(from, held.to + 1);
    const start = Math.min(firstUnread, ...changed.map((each) => each.epoch));
    if (!excerpt || start > to) return;
    const controller = new AbortController();
    const { signal } = controller;
    const path = `/v1/queries/${id}/answers?${excerpt}`;
    const keep = (answer) => answers.set(answer.epoch, digest(answer, answers.get(answer.epoch)));
    (async () => {
      while (!signal.aborted) {
        try {
          await read(`${path}&revision=latest`, start, to, signal, keep);
          // Only revision 0 says whether the epoch's answer was late.
          const revised = [...answers.values()].filter((each) => each.epoch >= start && each.revision > 0).map((each) => each.epoch);
          if (revised.length) {
            await read(path, Math.min(...revised), Math.max(...revised), signal, (first) => answers.has(first.epoch) && (answers.get(first.epoch).late = first.late));
          }
          for (const epoch of answers.keys()) if (epoch < from || epoch > to) answers.delete(epoch);
          Object.assign(held, { from, to });
          return setVersion((count) => count + 1);
        } catch (error) {
          if (error.status < 429) return;
          await pause(2000);
        }
      }
    })();
    return () => controller.abort();
  }, [held, from, to, recent]);
  return { answers: held.answers, loaded: held.to > 0, version };
}

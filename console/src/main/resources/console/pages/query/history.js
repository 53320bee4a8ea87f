// A query's answers over a range of epochs, each cut down to one key or none.
import { get, pause } from '../../link/api.js';
import { closedEpoch, digest } from '../../link/live.js';
import { useEffect, useMemo, useState } from '../../view.js';

/** An epoch takes revisions for up to 100 s. A hidden tab misses their news, so it is read again until then. */
const OPEN_EPOCHS = 22;
const REREAD_AFTER_EPOCHS = 4;
const RETRY_MS = 2000;

class History {
  answers = new Map();
  loaded = false;
  refusal = null;
  version = 0;
  #oldest = 0;
  #wanted = null;
  #reading = false;
  #controller = new AbortController();

  constructor(path, onChange) {
    Object.assign(this, { path, onChange });
  }

  close() {
    this.#controller.abort();
  }

  /** A read in progress is not given up for a newer wish, or a long one would never end. */
  async want(range) {
    this.#wanted = range;
    if (this.#reading) return;
    this.#reading = true;
    while (this.#wanted && !this.#controller.signal.aborted) {
      const wanted = this.#wanted;
      this.#wanted = null;
      try {
        await this.#fill(wanted);
      } catch (error) {
        if (error.status < 429) {
          this.refusal = error;
          this.onChange();
          continue;
        }
        this.#wanted ??= wanted;
        await pause(RETRY_MS);
      }
    }
    this.#reading = false;
  }

  #isFresh(epoch, recent) {
    const held = this.answers.get(epoch);
    if (!held || recent.some((each) => each.epoch === epoch && each.revision > held.revision)) return false;
    const finalized = !(held.missingCount || held.gapCount) || held.readInEpoch - epoch > OPEN_EPOCHS;
    return finalized || closedEpoch() - held.readInEpoch < REREAD_AFTER_EPOCHS;
  }

  async #fill({ from, to, recent }) {
    let start = Math.max(from, this.#oldest);
    while (start <= to && this.#isFresh(start, recent)) start++;
    if (start > to) return;
    const read = await this.#read('latest', start, to);
    // Only revision 0 says whether the epoch's answer was late.
    const revised = read.filter((each) => each.revision > 0 && !this.answers.has(each.epoch));
    const firsts = revised.length ? await this.#read(0, revised[0].epoch, revised.at(-1).epoch) : [];
    for (const answer of [...firsts, ...read]) {
      this.answers.set(answer.epoch, { ...digest(answer, this.answers.get(answer.epoch)), readInEpoch: closedEpoch() });
    }
    for (const epoch of this.answers.keys()) if (epoch < from || epoch > to) this.answers.delete(epoch);
    this.loaded = true;
    this.refusal = null;
    this.version++;
    this.onChange();
  }

  async #read(revision, from, to) {
    const answers = [];
    for (let next = from; next !== null; ) {
      const page = await get(`${this.path}&revision=${revision}&from_epoch=${next}&to_epoch=${to}`, this.#controller.signal);
      answers.push(...page.answers);
      this.#oldest = page.oldest_epoch;
      next = page.next_epoch;
    }
    return answers;
  }
}

/**
 * The latest revision of each epoch, by epoch. The range is read once. After that, the stream's
 * `recent` answers say which epochs are new or revised, and only those are read.
 *
 * @param excerpt `top=0` or `key=…`; null reads nothing
 */
export function useHistory(id, excerpt, from, to, recent) {
  const [, redraw] = useState();
  const history = useMemo(() => new History(`/v1/queries/${id}/answers?${excerpt}`, () => redraw({})), [id, excerpt]);
  useEffect(() => () => history.close(), [history]);
  useEffect(() => {
    if (excerpt) history.want({ from, to, recent });
  }, [history, from, to, recent]);
  return { answers: history.answers, loaded: history.loaded, refusal: history.refusal, version: history.version };
}

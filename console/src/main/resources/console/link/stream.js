// The stream of answers, across coordinators. EventSource can neither send a token nor change hosts.
import { ask, coordinator, leave, pause } from './api.js';

const BEAT_MS = 250;
const SILENT_BEATS = 4;
const OPENING_BEATS = 12;

/**
 * Follows until the signal says stop, and resumes after the last event that it saw.
 *
 * @param path gives the request for a fresh start
 * @param onState told true when a coordinator is heard from, and false, with its reason if any, when it is given up
 */
export async function follow({ path, signal, onAnswer, onState }) {
  let lastId = null;
  let failures = 0;
  while (!signal.aborted) {
    const origin = coordinator();
    const watch = watchSilence();
    let heard = false;
    let refusal = null;
    let switches = {};
    try {
      const response = await ask(origin, path(), {
        headers: lastId ? { 'Last-Event-ID': lastId } : {},
        signal: AbortSignal.any([signal, watch.signal]),
      });
      for await (const events of batchesOf(response.body)) {
        watch.hear();
        failures = 0;
        if (!heard) onState(true);
        heard = true;
        for (const { id, data } of events) {
          const event = JSON.parse(data);
          if (!id) switches = event;
          else {
            onAnswer('contributors' in event ? event : { ...event, ...switches });
            lastId = id;
          }
        }
      }
    } catch (error) {
      refusal = error.detail ?? null;
      if (error.status === 410 || error.field === 'Last-Event-ID') lastId = null;
    }
    watch.stop();
    if (signal.aborted) return;
    onState(false, refusal);
    leave(origin);
    await pause(Math.min(1000, 50 * failures++));
  }
}

/** Counts ticks instead of reading the clock, so that a busy page does not blame the coordinator. */
function watchSilence() {
  const controller = new AbortController();
  let beatsLeft = OPENING_BEATS;
  const timer = setInterval(() => beatsLeft-- <= 0 && controller.abort(), BEAT_MS);
  return { signal: controller.signal, hear: () => (beatsLeft = SILENT_BEATS), stop: () => clearInterval(timer) };
}

/** The whole events in each piece that arrives. A comment gives an empty batch. One without an id has the next answers' lists of switches. */
async function* batchesOf(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    const blocks = (rest + piece.value).split('\n\n');
    rest = blocks.pop();
    yield blocks.flatMap((block) => /^(?:id: (?<id>.*)|event: switches)\ndata: (?<data>.*)$/s.exec(block)?.groups ?? []);
  }
}

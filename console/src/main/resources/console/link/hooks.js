// Reading and changing from inside a component.
import { useEffect, useState } from '../view.js';
import { get, pause } from './api.js';

const RETRY_MS = 2000;

/**
 * Reads a path, and again every `everyMs` or on `reload()`. The last reply stays until the next
 * comes, even if the path has changed, so that a live view does not flicker. A null path reads nothing.
 */
export function useRead(path, everyMs) {
  const [result, setResult] = useState({});
  const [reloads, setReloads] = useState(0);
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    (async () => {
      while (path && !signal.aborted) {
        let waitMs = everyMs;
        try {
          if (!everyMs || !document.hidden) setResult({ data: await get(path, signal) });
          if (!everyMs) return;
        } catch (error) {
          if (!signal.aborted) setResult((last) => ({ data: last.data, error, failedPath: path }));
          waitMs = Math.min(RETRY_MS, everyMs ?? RETRY_MS);
        }
        await pause(waitMs);
      }
    })();
    return () => controller.abort();
  }, [path, reloads]);
  return { data: result.data, error: result.failedPath === path ? result.error : null, reload: () => setReloads((count) => count + 1) };
}

/** Runs one change at a time, and keeps why it failed. */
export function useChange() {
  const [state, setState] = useState({});
  async function run(change) {
    if (state.busy) return;
    setState({ busy: true });
    try {
      await change();
      setState({});
    } catch (error) {
      setState({ error });
    }
  }
  return { ...state, run, reset: () => setState({}) };
}

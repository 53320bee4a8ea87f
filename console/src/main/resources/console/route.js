// Where the reader is. All of it is in the address, so that any view can be sent to a colleague.
import { observable } from './view.js';

function read() {
  const [path, search] = location.hash.replace(/^#\/?/, '').split('?');
  return { path: path.split('/'), params: Object.fromEntries(new URLSearchParams(search)) };
}

/** How long a page that is returned to may take to read its rows again. */
const RETURN_MS = 2000;

/** By a step of the browser's history, how far its page was scrolled when the reader left it. */
const scrolls = new Map();

function stepOfHistory() {
  if (!history.state) history.replaceState(Math.random(), '');
  return history.state;
}

let step = stepOfHistory();
history.scrollRestoration = 'manual';

export const route = observable(read());
addEventListener('hashchange', () => {
  scrolls.set(step, scrollY);
  step = stepOfHistory();
  route.set(read());
});

/** Scrolls to the top of a new page, or to where the reader was, once the page is that long. Returns how to give up. */
export function scrollToPlace() {
  const top = scrolls.get(step) ?? 0;
  const growth = new ResizeObserver(() => (scrollTo(0, top), scrollY >= top - 1 && growth.disconnect()));
  scrollTo(0, top);
  if (scrollY < top - 1) growth.observe(document.body);
  setTimeout(() => growth.disconnect(), RETURN_MS);
  return () => growth.disconnect();
}

export function href(path, params = {}) {
  const search = new URLSearchParams(Object.entries(params).filter(([, value]) => value != null && value !== ''));
  return `#/${path}${search.size ? `?${search}` : ''}`;
}

export function go(path, params) {
  location.hash = href(path, params);
}

/** Changes parameters of the present page, without a step in the browser's history. */
export function adjust(changes) {
  const { path, params } = route.get();
  history.replaceState(history.state, '', href(path.join('/'), { ...params, ...changes }));
  route.set(read());
}

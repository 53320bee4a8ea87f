// Where the reader is. All of it is in the address, so that any view can be sent to a colleague.
import { observable } from './view.js';

function read() {
  const [path, search] = location.hash.replace(/^#\/?/, '').split('?');
  return { path: path.split('/'), params: Object.fromEntries(new URLSearchParams(search)) };
}

export const route = observable(read());
addEventListener('hashchange', () => route.set(read()));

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
  history.replaceState(null, '', href(path.join('/'), { ...params, ...changes }));
  route.set(read());
}

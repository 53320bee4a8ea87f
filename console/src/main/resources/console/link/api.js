// Requests, which go to one coordinator until it fails and then to the next.
import { dropRefused, session } from './session.js';

const READ_TIMEOUT_MS = 5000;
const CHANGE_TIMEOUT_MS = 12_000;
/** 2 Mbps, as over a poor VPN. */
const UPLOAD_BYTES_A_MS = 250;
const PAUSE_BETWEEN_ROUNDS_MS = 700;
const ROUNDS = 4;

let members = [location.origin];
let current = location.origin;
/** The id of the first cluster that served this page. Coordinators of any other refuse its requests. */
let cluster = null;

/** An RFC 9457 document, or the same shape for a cluster that cannot be reached. */
export class Problem extends Error {
  constructor(document) {
    super(document.detail);
    Object.assign(this, document);
  }
}

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const coordinator = () => current;

/** The page's own origin stays on the list: behind a proxy, it may be the only one that a browser reaches. */
export function learnMembers(urls) {
  members = [...new Set([location.origin, ...urls.map((url) => new URL(url).origin)])];
}

/** Several requests may notice the same failure, and only the first moves on. */
export function leave(failed) {
  if (current === failed) current = members[(members.indexOf(failed) + 1) % members.length];
}

/** One try at one coordinator. Throws a Problem unless the reply is a success. */
export async function ask(origin, path, { headers, ...options }) {
  const { token } = session.get();
  const response = await fetch(origin + path, { ...options, headers: { ...headers, ...(cluster && { 'Highwater-Cluster': cluster }), Authorization: `Bearer ${token}` } });
  if (response.ok) {
    cluster ??= response.headers.get('Highwater-Cluster');
    return response;
  }
  const problem = new Problem({ status: response.status, detail: response.statusText, ...(await response.json().catch(() => ({}))) });
  if ([401, 421].includes(response.status) && session.get().token === token) {
    cluster = null;
    dropRefused(problem.detail);
  }
  throw problem;
}

/**
 * All attempts at a change share an idempotency key, so it happens at most once. Each names the last change that it
 * may follow, and only a request that is still being sent learns of newer ones, so one that was given up undoes nothing.
 *
 * @param body sent as JSON, unless it is a file
 * @param rounds how often to go round the coordinators, which outlasts an election by default
 */
export async function request(method, path, { body, headers, signal, keepalive, rounds = ROUNDS } = {}) {
  const ofChange = method !== 'GET' && { 'Idempotency-Key': newIdempotencyKey(), 'Highwater-Last-Change': 0 };
  const isFile = body instanceof Blob;
  const options = { method, keepalive, body: isFile ? body : JSON.stringify(body), headers: { ...ofChange, ...headers, ...(body && { 'Content-Type': isFile ? body.type : 'application/json' }) } };
  let failure = new Problem({ code: 'unavailable', detail: 'no coordinator can be reached' });
  const answeredBy = new Set();
  for (let attempt = 1; ; attempt++) {
    const origin = current;
    const timeout = AbortSignal.timeout(method === 'GET' ? READ_TIMEOUT_MS : CHANGE_TIMEOUT_MS + (isFile ? body.size / UPLOAD_BYTES_A_MS : 0));
    try {
      const response = await ask(origin, path, { ...options, signal: signal ? AbortSignal.any([signal, timeout]) : timeout });
      return await response.json();
    } catch (error) {
      if (error.status === 412 && error.last_change > options.headers['Highwater-Last-Change']) {
        options.headers['Highwater-Last-Change'] = error.last_change;
        attempt--;
        continue;
      }
      if (signal?.aborted || error.status <= 500) throw error;
      // A proxy's 502 or 503 has no code, and says less than a coordinator's.
      if (error instanceof Problem && (error.code || !answeredBy.size)) failure = error;
      if (error instanceof Problem && error.code) answeredBy.add(origin);
    }
    leave(origin);
    if (attempt >= rounds * members.length) throw Object.assign(failure, { answeredBy });
    if (attempt % members.length === 0) await pause(PAUSE_BETWEEN_ROUNDS_MS);
  }
}

export const get = (path, signal) => request('GET', path, { signal });

/** It goes on if the tab is closed meanwhile. */
export const tellOfSignOut = () => request('POST', '/v1/me/sign-out', { keepalive: true, signal: AbortSignal.timeout(READ_TIMEOUT_MS) });

/** crypto.randomUUID is missing on plain HTTP off a local address. */
export const newIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join('-');

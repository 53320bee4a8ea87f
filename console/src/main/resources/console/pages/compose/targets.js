// Where a draft goes: into a new query, or into a standing one as its next version.
import { Problem, get, request } from '../../link/api.js';
import { changedFields, differ } from '../../query-changes.js';

const FIXED = ['key', 'measure', 'window_seconds', 'early', 'keep_days'];

const explainNew = (body, signal) => request('POST', '/v1/queries/explain', { body, signal });

export const NEW_QUERY = {
  explain: explainNew,
  save: (body, headers) => request('POST', '/v1/queries', { body, headers }),
};

/** An edit sends only what was changed in the form, so it undoes nothing that was saved since the form was opened. */
export function editOf({ id, query: opened }) {
  const path = `/v1/queries/${id}`;

  /** Only the coordinator parses text. An offer is parsed already. */
  async function patchOf(body, signal) {
    const query = body.text ? (await explainNew(body, signal)).query : body;
    if (FIXED.some((field) => differ(query, opened, field))) {
      const detail = 'An edit keeps the SELECT and what is summed or counted, and OVER, EARLY and KEEP. Use Edit a copy to ask another question.';
      throw new Problem({ status: 400, title: 'That is another query', detail });
    }
    const changed = changedFields(query, opened);
    const newest = await get(path, signal);
    const clashes = changed.filter((field) => differ(newest.query, opened, field) && differ(newest.query, query, field));
    if (clashes.length) {
      throw new Problem({ status: 400, title: `Its ${clashes.join(' and ')} changed meanwhile`, detail: `It is now ${newest.text}. Reload this page to edit that.` });
    }
    return Object.fromEntries(changed.map((field) => [field, query[field] ?? null]));
  }
  return {
    explain: async (body, signal) => request('POST', `${path}/explain`, { body: await patchOf(body, signal), signal }),
    async save(body, headers) {
      const patch = await patchOf(body);
      return Object.keys(patch).length ? request('PATCH', path, { body: patch, headers }) : { id };
    },
  };
}

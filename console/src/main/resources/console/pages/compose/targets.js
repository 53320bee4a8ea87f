// Where a draft goes: into a new query, or into a standing one as its next version.
import { Problem, request } from '../../link/api.js';

const explainNew = (body, signal) => request('POST', '/v1/queries/explain', { body, signal });

export const NEW_QUERY = {
  explain: explainNew,
  save: (body, headers) => request('POST', '/v1/queries', { body, headers }),
};

export function editOf(saved) {
  const path = `/v1/queries/${saved.id}`;
  const same = (query, field) => JSON.stringify(query[field]) === JSON.stringify(saved.query[field]);

  /** Only the coordinator parses text. An offer is parsed already. */
  async function patchOf(body, signal) {
    const query = body.text ? (await explainNew(body, signal)).query : body;
    if (!['key', 'measure', 'window_seconds', 'early'].every((field) => same(query, field))) {
      const detail = 'An edit keeps the SELECT and what is summed or counted, and OVER and EARLY. Use Edit a copy to ask another question.';
      throw new Problem({ status: 400, title: 'That is another query', detail });
    }
    const { name = null, filter = null, limit = null, threshold, epsilon, delta } = query;
    return { name, filter, limit, threshold, epsilon, delta };
  }
  return {
    explain: async (body, signal) => request('POST', `${path}/explain`, { body: await patchOf(body, signal), signal }),
    save: async (body, headers) => ({ ...saved, ...(await request('PATCH', path, { body: await patchOf(body), headers })) }),
  };
}

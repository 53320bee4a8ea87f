// Submissions whose outcome is unknown. They outlive a reload, as their drafts do, so that none is saved twice.
import { newIdempotencyKey } from '../../link/api.js';

const ITEM = 'unsettled';
const all = () => new Map(JSON.parse(sessionStorage.getItem(ITEM)));
const keep = (attempts) => sessionStorage.setItem(ITEM, JSON.stringify([...attempts]));

export const isUnsettled = (draftId) => all().has(draftId);

/** The draft's earlier attempt, which may be one of its offers, or else a new one with this body. */
export function attemptFor(draftId, body) {
  const attempt = all().get(draftId) ?? { body, key: newIdempotencyKey() };
  keep(all().set(draftId, attempt));
  return attempt;
}

export function settle(draftId) {
  const attempts = all();
  attempts.delete(draftId);
  keep(attempts);
}

// How two versions of a query differ.

const EDITABLE = ['name', 'filter', 'limit', 'threshold', 'epsilon', 'delta'];

export const differ = (one, other, field) => JSON.stringify(one[field] || null) !== JSON.stringify(other[field] || null);
export const changedFields = (one, other) => EDITABLE.filter((field) => differ(one, other, field));

/** In the console's words. */
export const fieldName = (field) => ({ epsilon: 'accuracy', delta: 'confidence' })[field] ?? field;

/** Whether an edit may start a window anew: it does if it counts other traffic, or needs finer counts than the window has. */
export function mayRestartWindow(before, after) {
  const kind = ({ threshold }) => String([!threshold.share, threshold.of ?? 'total', threshold.by_label]);
  const figures = ({ threshold, epsilon, delta }) => [threshold.share ?? threshold.absolute, threshold.at_least ?? 0, epsilon, delta];
  const asksMore = kind(before) !== kind(after) || figures(after).some((figure, i) => figure < figures(before)[i]);
  return Boolean(before.window_seconds) && (differ(before, after, 'filter') || asksMore);
}

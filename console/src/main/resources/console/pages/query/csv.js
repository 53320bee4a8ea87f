// An answer as a file. Each row says what it measures and whose traffic it lacks, since rows get pasted alone.
import { closeOf, isUnbounded, keyLabel, keyText, thresholdOf } from '../../format.js';

const RATE_UNITS = { bytes: 'bps', packets: 'pps' };

/** A label may hold a comma, or start like a spreadsheet's formula. */
const cell = (value) => (typeof value === 'string' && /^[=+@-]|[,"]/.test(value) ? `"${value.replace(/^[=+@-]/, "'$&").replaceAll('"', '""')}"` : value);

function rowOf(listed, answer, { query, text }, units) {
  const rate = (value, factor = units.factor) => (RATE_UNITS[units.name] && !isUnbounded(value) ? Number((value * factor).toFixed(1)) : '');
  return {
    query: answer.query,
    epoch: answer.epoch,
    revision: answer.revision,
    status: answer.status,
    ...Object.fromEntries(query.key.map((field, i) => [field, listed.key[i]])),
    estimate: listed.estimate,
    lower: listed.lower,
    upper: listed.upper,
    threshold: thresholdOf(listed, answer),
    unit: `${units.name} in ${units.span}`,
    rate: rate(listed.estimate),
    rate_lower: rate(listed.lower),
    rate_upper: rate(listed.upper),
    rate_unit: RATE_UNITS[units.name],
    closed_at: new Date(closeOf(answer.epoch)).toISOString(),
    epsilon: answer.epsilon,
    reason: answer.reason,
    contributors: answer.contributors,
    missing: answer.missing,
    missing_count: answer.missingCount,
    query_text: text,
    window_start_epoch: answer.window_start_epoch,
    epochs_with_gaps: answer.gapCount,
    unlisted_upper: answer.unlisted_upper,
    // Spreadsheets and scripts find columns by their place, so new ones go at the end.
    key: keyLabel(keyText(listed.key), query.key).replaceAll('\u00a0·', ''),
    rate_threshold: rate(thresholdOf(listed, answer), units.thresholdFactor),
    best_rank: listed.rank?.[0],
    worst_rank: listed.rank?.[1],
    keys_in_answer: answer.keys.length,
  };
}

/**
 * @param keys the answer's, or those of them that a search has found
 * @param version of the query, which this answer answers
 */
export function download(answer, keys, version, units) {
  const rows = keys.map((listed) => rowOf(listed, answer, version, units));
  const lines = [Object.keys(rows[0]), ...rows.map(Object.values)].map((row) => `${row.map(cell).join(',')}\r\n`);
  saveCsv(lines.join(''), `${answer.query}-${answer.epoch}-${answer.revision}${keys.length < answer.keys.length ? `-${keys.length}-of-${answer.keys.length}-keys` : ''}.csv`);
}

/** Without a byte-order mark, Excel reads labels in the machine's own code page. */
export const saveCsv = (text, name) => save(new Blob(['\ufeff', text], { type: 'text/csv' }), name);

export function save(blob, name) {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(blob);
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

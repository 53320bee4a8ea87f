// An incident's rates in words.
import { scaled } from '../../format.js';

export const rate = (value, unit) => (unit === 'distinct' ? `${scaled(value)} distinct` : scaled(value, unit));

export const intervalOf = ({ lower, upper, unit }) => (upper === null ? `at least ${rate(lower, unit)}` : lower === upper ? 'exact' : `${rate(lower, unit)} to ${rate(upper, unit)}`);

/** A peak is only a floor if it counts a part of the target, or of the switches. */
export const peakOf = ({ peak, missing_switches: missing }) => (peak.upper === null || missing ? `≥ ${rate(peak.lower, peak.unit)}` : rate(peak.value, peak.unit));

/** A breakdown's total is of one moment. It also keeps large keys of other moments, which are no shares of that total. */
export const rowsByMoment = ({ rows, at }) => ({ shares: rows.filter((row) => row.at === at), others: rows.filter((row) => row.at !== at) });

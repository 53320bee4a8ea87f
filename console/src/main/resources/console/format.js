// Numbers, times and lists of switches, as people read them.

export const EPOCH_MS = 5000;
const PREFIXES = ['', 'k', 'M', 'G', 'T', 'P', 'E'];
const PROTOCOLS = new Map(
  Object.entries({ 1: 'icmp', 2: 'igmp', 6: 'tcp', 17: 'udp', 47: 'gre', 50: 'esp', 51: 'ah', 58: 'icmpv6', 89: 'ospf', 132: 'sctp' }),
);
const WHOLE = new Intl.NumberFormat('en-US', { maximumFractionDigits: 0 });
const CLOCK = new Intl.DateTimeFormat('en-GB', { timeStyle: 'medium' });
const DATE = new Intl.DateTimeFormat('sv-SE', { dateStyle: 'short', timeStyle: 'medium' });
const ZONE = new Intl.DateTimeFormat('en-GB', { timeZoneName: 'short' });

/** An answer writes the largest double for a bound that it does not have. */
export const isUnbounded = (value) => value > 1e300;

export const whole = (value) => (isUnbounded(value) ? '∞' : WHOLE.format(value));
export const counted = (count, one, many = `${one}s`) => `${whole(count)} ${count === 1 ? one : many}`;

/** Three figures and an SI prefix. */
export function scaled(value, unit = '') {
  if (isUnbounded(value)) return '∞';
  let rounded = Number(value.toPrecision(3));
  let step = 0;
  for (; Math.abs(rounded) >= 1000 && step < PREFIXES.length - 1; step++) rounded /= 1000;
  return `${Number(rounded.toPrecision(3))}${unit ? ' ' : ''}${PREFIXES[step]}${unit}`;
}

export const percent = (share) => (isUnbounded(share) ? '∞' : `${Number((100 * share).toPrecision(share >= 1 ? 3 : 2))}%`);
export const exactPercent = (share) => `${Number((100 * share).toPrecision(10))}%`;
export const bitRate = (bytesAnEpoch) => scaled((8000 * bytesAnEpoch) / EPOCH_MS, 'bps');
export const packetRate = (packetsAnEpoch) => scaled((1000 * packetsAnEpoch) / EPOCH_MS, 'pps');

/**
 * How to show a query's values. `amount` shows one: as a rate over the whole window, unless it is a distinct count.
 * That rate is `factor` times the value, and `span` is the window's length. An answer's values take `unitsIn`.
 */
export function unitsOf({ measure, window_seconds: seconds = EPOCH_MS / 1000 }) {
  const span = seconds % 60 ? `${seconds} s` : `${seconds / 60} min`;
  const rate = (factor, unit) => ({ name: measure, amount: (value) => scaled(factor * value, unit), factor, span });
  if (measure === 'bytes') return rate(8 / seconds, 'bps');
  if (measure === 'packets') return rate(1 / seconds, 'pps');
  return { name: `distinct ${measure.distinct.join(', ')}`, amount: (value) => (value < 1e5 ? whole(value) : scaled(value)), factor: 1, span };
}

/** As `unitsOf`, for a window that covers so many seconds yet. `threshold` shows a threshold: an absolute one is for the whole window. */
export function unitsOver(query, seconds) {
  const covered = unitsOf({ ...query, window_seconds: seconds });
  const ofThreshold = query.threshold.share ? covered : unitsOf(query);
  return { ...covered, threshold: ofThreshold.amount, thresholdFactor: ofThreshold.factor };
}

export const spannedSeconds = ({ epoch, window_start_epoch: start = epoch }) => ((epoch - start + 1) * EPOCH_MS) / 1000;

/** Less the epochs in which no switch counts, as after a forced start. */
function coveredSeconds(answer) {
  const empty = Object.values(answer.gaps ?? {}).filter((ids) => ids === answer.contributors).length;
  return Math.max(EPOCH_MS / 1000, spannedSeconds(answer) - (empty * EPOCH_MS) / 1000);
}

export const unitsIn = (answer, query) => unitsOver(query, coveredSeconds(answer));

/** A listed key states its own threshold only if that is by label. */
export const thresholdOf = (listed, answer) => listed.threshold ?? answer.threshold;

/** Whether its key is a range of prefixes, such as `dst_ip/16..32`. */
export const isRange = (query) => query.key.some((field) => /\/\d+\.\./.test(field));

/** In words: the most that a key can have if the answer does not list it. */
export function unlistedAtMost(answer, query, units) {
  if (query.threshold.by_label) return `${percent(1 + answer.epsilon)} of its own threshold`;
  return units.amount(answer.unlisted_upper ?? (1 + answer.epsilon) * answer.threshold);
}

export const clock = (ms) => CLOCK.format(ms);
export const dateTime = (ms) => DATE.format(ms);
export const zonedTime = (ms) => `${dateTime(ms)} ${ZONE.formatToParts(ms).find(({ type }) => type === 'timeZoneName').value}`;
export const closeOf = (epoch) => (epoch + 1) * EPOCH_MS;
export const epochTime = (epoch) => clock(closeOf(epoch));

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${Number((ms / 1000).toFixed(1))} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Number((ms / 3_600_000).toFixed(2))} h`;
}

const rangesIn = (list) => (list ? list.split(',').map((range) => range.split('-').map(Number)) : []);

/** These three read lists such as `0-15,20`. */
export const countIds = (list) => rangesIn(list).reduce((sum, [low, high = low]) => sum + high - low + 1, 0);
export const idsIn = (list) =>
  rangesIn(list).flatMap(([low, high = low]) => Array.from({ length: high - low + 1 }, (_, i) => low + i));
export function someIds(list, most = 12) {
  const ranges = list.split(',');
  const rest = countIds(ranges.slice(most).join(','));
  return ranges.slice(0, most).join(', ') + (rest ? ` and ${whole(rest)} more` : '');
}

export const titleOf = (saved) => saved.name?.trim() || saved.id;

/** A key as the API's `key` parameter takes it: with commas, or as JSON if a label would not survive that. */
export const keyText = (key) => (!key.length || key.some((part) => typeof part === 'string' && /^\d+$|[,"[]/.test(part)) ? JSON.stringify(key) : key.join(','));

export function partsOf(text) {
  try {
    return text.startsWith('[') ? JSON.parse(text) : text.split(',');
  } catch {
    return [text];
  }
}

/** By id. Filled only while some query has a switch in its key. */
export const switchNames = new Map();

function partLabel(part, field) {
  if (field === 'device') return switchNames.get(Number(part)) ?? `switch ${part}`;
  if (field === 'in_if' || field === 'out_if') return `interface ${part}`;
  if (field === 'src_as' || field === 'dst_as') return `AS${part}`;
  return (field === 'proto' && PROTOCOLS.get(String(part))) || part;
}

export const keyLabel = (text, fields) => partsOf(text).map((part, i) => partLabel(part, fields[i])).join('\u00a0· ') || 'total';

function partFrom(label, field) {
  const named = field === 'proto' ? PROTOCOLS : field === 'device' ? switchNames : [];
  return String([...named].find(([, name]) => name.toLowerCase() === label.toLowerCase())?.[0] ?? (/_ip/.test(field) ? label : label.replace(/^AS/i, '')));
}

/** A key's text from one that is typed, as pages show it or as links write it. Only commas and dots part a label from the rest. */
export function typedKey(typed, fields) {
  const hasLabel = fields.some((field) => field.includes('@'));
  const bare = hasLabel ? typed : typed.replace(/\b(switch|interface) (?=\d)/gi, '');
  const parts = fields.length > 1 ? bare.split(hasLabel ? /\s*[,·]\s*/ : /[\s,·]+/) : [bare];
  if (typed.startsWith('[') || parts.length !== fields.length) return typed;
  return keyText(parts.map((part, i) => partFrom(part, fields[i])).map((part, i) => (!/_ip/.test(fields[i]) && /^\d+$/.test(part) ? Number(part) : part)));
}

/** Whether what a page shows has every word of a search, in any order and any case. */
export const matches = (shown, search) => search.toLowerCase().split(/\s+/).every((word) => shown.toLowerCase().includes(word));

export const words = (name) => name.replaceAll('_', ' ').replace(/^./, (first) => first.toUpperCase());

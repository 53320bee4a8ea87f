// The ways to colour and rank switches.
import { bitRate, scaled, whole } from '../../format.js';

export const COUNTERS = 64_000;
export const UPLINK_BITS = 2_000_000;
const CLOCK_TOLERANCE_MS = 250;

/** One with a `limit` is coloured up to that limit, and the others up to their largest value. */
export const GAUGES = {
  traffic: { label: 'Traffic', about: 'in its last epoch', of: (device) => device.stats?.bytes ?? 0, show: bitRate },
  counters: { label: 'Counters', about: 'needed in its last epoch', limit: COUNTERS, of: (device) => device.stats?.counters_needed ?? 0, show: whole },
  reports: { label: 'Uplink', about: 'reports in its last epoch', limit: 1_250_000, of: (device) => device.stats?.report_bytes ?? 0, show: bitRate },
  peak: { label: 'Uplink peak', about: 'its busiest second', limit: UPLINK_BITS, of: (device) => device.upstream_bits_per_second_peak, show: (bits) => scaled(bits, 'bps') },
  clock: { label: 'Clock', about: 'offset either way', limit: CLOCK_TOLERANCE_MS, of: (device) => Math.abs(device.clock_offset_ms ?? 0), show: (ms) => `${whole(ms)} ms` },
};

/** One of six shades. By the square root, since most switches are small beside the busiest. */
export const heatOf = (share) => `heat-${Math.min(5, Math.floor(6 * Math.sqrt(share || 0)))}`;

/** Then it is only in revisions, which is as it should be. */
export const waitsForExports = (device) => device.problem?.startsWith('waits ');

/** What is wrong with a switch, as a tone and words, or nothing. */
export function troubleOf(device, missing) {
  if (!device.connected) return ['bad', 'not connected'];
  if (device.problem?.startsWith('slow: ')) return ['warn', 'slow'];
  if (missing.has(device.id) || (device.problem && !waitsForExports(device))) return ['warn', missing.has(device.id) ? 'missing from answers' : 'late, or missing at times'];
  if (Math.abs(device.clock_offset_ms) > CLOCK_TOLERANCE_MS) return ['warn', `clock off by ${whole(device.clock_offset_ms)} ms`];
  if (device.stats?.throttled > 0) return ['warn', 'degraded to keep a budget'];
  return null;
}

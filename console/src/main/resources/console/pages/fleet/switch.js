// Everything about one switch.
import { bitRate, closeOf, dateTime, packetRate, scaled, whole, words } from '../../format.js';
import { Badge, Card, Facts, Meter, Notice } from '../../parts/basics.js';
import { html } from '../../view.js';
import { COUNTERS, UPLINK_BITS, waitsForExports } from './gauges.js';

export function SwitchCard({ device, trouble }) {
  const { stats } = device;
  const [tone, text] = trouble ?? ['good', 'healthy'];
  const gauge = (name, value, limit, show) => html`
    <div><b>${name}</b><span>${show(value)} <small>of ${show(limit)}</small></span><${Meter} parts=${[['info', value / limit]]} /></div>
  `;
  const rows = [
    device.connected && device.problem && [waitsForExports(device) ? 'Delay' : 'Problem', device.problem],
    device.site && ['Site', device.site],
    ['Reports to', device.home ?? 'nobody'],
    ['Clock offset', `${whole(device.clock_offset_ms)} ms`],
    stats && ['Last sealed', dateTime(closeOf(stats.epoch))],
    stats && [device.connected ? 'Traffic' : 'Traffic then', `${bitRate(stats.bytes)}, ${packetRate(stats.packets)}`],
    stats && ['Input', stats.sampling_rate > 1 ? `sampled, 1 in ${whole(stats.sampling_rate)}` : 'every packet'],
    stats && ['Reports', `${scaled(stats.report_bytes, 'B')} an epoch`],
    ...Object.entries(device.events ?? {}).map(([name, count]) => [words(name), whole(count)]),
  ];
  return html`
    <${Card} title="Switch ${device.id}${device.name ? `: ${device.name}` : ''}" aside=${html`<${Badge} tone=${tone}>${text}<//>`}>
      <div class="stack">
        ${!device.connected && html`
          <${Notice} tone="bad" title="Its traffic is in no answer">
            ${stats && `These figures are from ${dateTime(closeOf(stats.epoch))}. `}Check that its process is running, and that it can reach the coordinators.
          <//>
        `}
        <div class="budgets">
          ${stats && gauge('Counters needed', stats.counters_needed, COUNTERS, whole)}
          ${gauge('Counters at peak', device.counters_peak, COUNTERS, whole)}
          ${gauge('Uplink at peak', device.upstream_bits_per_second_peak, UPLINK_BITS, (bits) => scaled(bits, 'bps'))}
        </div>
        <${Facts} rows=${rows} />
      </div>
    <//>
  `;
}

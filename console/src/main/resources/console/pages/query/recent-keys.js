// The keys that the last minute's other answers list. While some switches are late, no one answer has them all.
import { EPOCH_MS, epochTime, keyLabel, keyText, unitsOver, whole } from '../../format.js';
import { useRead } from '../../link/hooks.js';
import { Card, Table } from '../../parts/basics.js';
import { adjust } from '../../route.js';
import { html, useState } from '../../view.js';

const ROWS = 20;
const READ_EVERY_MS = 2000;

export function RecentKeys({ id, query, shown }) {
  const { data } = useRead(`/v1/queries/${id}/recent-keys`, READ_EVERY_MS);
  const [most, setMost] = useState(ROWS);
  const listed = new Set(shown.keys.map((each) => keyText(each.key)));
  const others = data?.keys.filter((each) => !listed.has(keyText(each.key))) ?? [];
  if (!others.length) return null;
  return html`
    <${Card} title="${whole(others.length)} more in the last minute's answers" flush>
      <${Table} name="recent-keys" columns=${[query.key.join(' · '), 'Peak>', 'True value in>', 'Answer']}>
        ${others.slice(0, most).map((peak) => {
          const key = keyText(peak.key);
          const units = unitsOver(query, (peak.covered_epochs * EPOCH_MS) / 1000);
          return html`
            <tr key=${key}>
              <td class="mono"><bdi>${keyLabel(key, query.key)}</bdi></td>
              <td class="number"><b>${units.amount(peak.estimate)}</b></td>
              <td class="number muted">${peak.lower === peak.upper ? 'exact' : `${units.amount(peak.lower)} – ${units.amount(peak.upper)}`}</td>
              <td><button class="link" onClick=${() => adjust({ epoch: peak.epoch, revision: peak.revision, key })}>${epochTime(peak.epoch)}</button></td>
            </tr>
          `;
        })}
      <//>
      ${others.length > most && html`<footer><button class="small" onClick=${() => setMost(4 * most)}>Show more of ${whole(others.length)}</button></footer>`}
      ${!data.complete && html`<footer><small>Only the minute's ${whole(data.keys.length)} largest keys were read.</small></footer>`}
    <//>
  `;
}

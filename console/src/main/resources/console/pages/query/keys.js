// An answer's keys, each with its interval drawn against the threshold's band.
import { isUnbounded, keyLabel, keyText, whole } from '../../format.js';
import { Card, Empty } from '../../parts/basics.js';
import { html, useMemo, useState } from '../../view.js';
import { download } from './csv.js';

const ROWS = 50;

/** Logarithmic: the keys that matter most are near the threshold, and the largest may be 100 times it. */
function scaleOf({ threshold, epsilon, keys }) {
  const largest = Math.max(2 * threshold, isUnbounded(keys[0].upper) ? keys[0].estimate : keys[0].upper);
  const low = Math.log(threshold * Math.max(0.2, 1 - epsilon) * 0.7);
  const high = Math.log(largest * 1.15);
  return (value) => 100 * Math.max(0, Math.min(1, (Math.log(Math.max(value, 1e-9)) - low) / (high - low)));
}

const span = (at, low, high) => ({ left: `${at(low)}%`, width: `${at(high) - at(low)}%` });

function Interval({ listed, answer: { threshold, epsilon }, at }) {
  return html`
    <div class="interval ${listed.lower > threshold ? 'sure' : 'unsure'}" aria-hidden="true">
      <i class="band" style=${span(at, (1 - epsilon) * threshold, (1 + epsilon) * threshold)} />
      <i class="threshold" style=${{ left: `${at(threshold)}%` }} />
      <i class="stem" style=${span(at, threshold, Math.max(threshold, listed.lower))} />
      <i class="range" style=${span(at, listed.lower, listed.upper)} />
      <i class="estimate" style=${{ left: `${at(listed.estimate)}%` }} />
    </div>
  `;
}

export function Keys({ answer, version, units, chosen, onChoose, actionOf }) {
  const { query } = version;
  const [search, setSearch] = useState('');
  const [most, setMost] = useState(ROWS);
  const found = useMemo(() => {
    const wanted = search.trim().toLowerCase();
    return answer.keys.filter((each) => !wanted || keyLabel(keyText(each.key), query.key).toLowerCase().includes(wanted));
  }, [answer, search]);
  if (!answer.keys.length) {
    const sure = (1 + answer.epsilon) * answer.threshold;
    return html`
      <${Card} title="Keys"><${Empty} title=${answer.status === 'no_data' ? 'Nothing is known of this epoch' : 'No key is listed'}>
        ${answer.status !== 'no_data' && !isUnbounded(sure) && `None was above ${units.amount(sure)} at the contributing switches.`}
      <//><//>
    `;
  }
  const at = scaleOf(answer);
  const tools = html`
    <input type="search" aria-label="Search keys" placeholder="Search keys" value=${search} onInput=${(event) => setSearch(event.target.value)} />
    <button class="small" onClick=${() => download(answer, version, units)}>CSV</button>
  `;
  return html`
    <${Card} title="${whole(answer.keys.length)} listed" aside=${tools} flush>
      <table class="keys">
        <thead><tr>
          <th>${query.key.join(' · ')}</th><th class="number">Estimate</th>
          <th class="number">True value in</th><th class="against">Against the threshold</th><th />
        </tr></thead>
        <tbody>
          ${found.slice(0, most).map((listed) => {
            const key = keyText(listed.key);
            return html`
              <tr key=${key} class=${key === chosen ? 'chosen' : ''} onClick=${() => onChoose(key)}>
                <td><button class="link mono" data-row aria-pressed=${key === chosen}>${keyLabel(key, query.key)}</button></td>
                <td class="number" title="${whole(listed.estimate)} ${units.name} in 5 s"><b>${units.amount(listed.estimate)}</b></td>
                <td class="number muted" title="${whole(listed.lower)} to ${whole(listed.upper)}">
                  ${listed.lower === listed.upper ? 'exact' : `${units.amount(listed.lower)} – ${units.amount(listed.upper)}`}
                </td>
                <td class="against"><${Interval} listed=${listed} answer=${answer} at=${at} /></td>
                <td class="actions">${actionOf(key)}</td>
              </tr>
            `;
          })}
        </tbody>
      </table>
      <footer class="row">
        <span class="legend grow">
          <span><i class="swatch band" />threshold ± accuracy</span><span><i class="swatch sure" />surely above it</span>
          <span><i class="swatch unsure" />may be below it</span><span>log scale</span>
        </span>
        ${found.length > most && html`<button class="small" onClick=${() => setMost(4 * most)}>Show more of ${whole(found.length)}</button>`}
      </footer>
    <//>
  `;
}

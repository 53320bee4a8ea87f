// An answer's keys, each with its interval drawn against the threshold's band.
import { isUnbounded, keyLabel, keyText, matches, thresholdOf, typedKey, unlistedAtMost, whole } from '../../format.js';
import { Card, Empty } from '../../parts/basics.js';
import { html, useMemo, useState } from '../../view.js';
import { download } from './csv.js';
import { Rank, RankSummary } from './ranks.js';

const ROWS = 50;

/** Logarithmic, in multiples of each key's threshold: the keys that matter most are near it, and the largest may be 100 times it. */
function scaleOf(answer) {
  const times = answer.keys.map((listed) => (isUnbounded(listed.upper) ? listed.estimate : listed.upper) / thresholdOf(listed, answer));
  const low = Math.log(Math.max(0.2, 1 - answer.epsilon) * 0.7);
  const high = Math.log(Math.max(2, ...times) * 1.15);
  return (multiple) => 100 * Math.max(0, Math.min(1, (Math.log(Math.max(multiple, 1e-9)) - low) / (high - low)));
}

const span = (at, low, high) => ({ left: `${at(low)}%`, width: `${at(high) - at(low)}%` });

function Interval({ listed, threshold, epsilon, scale }) {
  const at = (value) => scale(value / threshold);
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
  const found = useMemo(() => answer.keys.filter((each) => !search || matches(keyLabel(keyText(each.key), query.key), search)), [answer, search]);
  // Any key can be plotted, whether or not this answer lists it.
  const finder = html`
    <input type="search" aria-label="Search keys" placeholder="Search, or type a key" value=${search} onInput=${(event) => setSearch(event.target.value)} />
    ${search.trim() && !found.length && html`<button class="small" onClick=${() => onChoose(typedKey(search.trim(), query.key))}>Plot it</button>`}
  `;
  if (!answer.keys.length) {
    return html`
      <${Card} title="Keys" aside=${finder}><${Empty} title=${answer.status === 'no_data' ? 'Nothing is known of this epoch' : 'No key is listed'}>
        ${answer.status !== 'no_data' && !isUnbounded(answer.epsilon) && `None was above ${unlistedAtMost(answer, query, units)} at the contributing switches.`}
      <//><//>
    `;
  }
  const scale = scaleOf(answer);
  const tools = html`
    ${finder}
    <button class="small" disabled=${!found.length} onClick=${() => download(answer, found, version, units)}>
      CSV${found.length < answer.keys.length && ` of ${whole(found.length)} found`}
    </button>
  `;
  return html`
    <${Card} title="${whole(answer.keys.length)} listed" aside=${tools} flush>
      <table class="keys">
        <thead><tr>
          ${query.limit && html`<th class="rank">Rank</th>`}<th>${query.key.join(' · ')}</th><th class="number">Estimate</th>
          <th class="number">True value in</th>${query.threshold.by_label && html`<th class="number">Threshold</th>`}
          <th class="against">Against the threshold</th><th />
        </tr></thead>
        <tbody>
          ${found.slice(0, most).map((listed) => {
            const key = keyText(listed.key);
            return html`
              <tr key=${key} class=${key === chosen ? 'chosen' : ''} onClick=${() => onChoose(key)}>
                ${query.limit && html`<td class="rank"><${Rank} listed=${listed} answer=${answer} /></td>`}
                <td class="key"><button class="link mono" data-row aria-pressed=${key === chosen}>${keyLabel(key, query.key)}</button></td>
                <td class="number" title="${whole(listed.estimate)} ${units.name} in ${units.span}"><b>${units.amount(listed.estimate)}</b></td>
                <td class="number muted" title="${whole(listed.lower)} to ${whole(listed.upper)}">
                  ${listed.lower === listed.upper ? 'exact' : `${units.amount(listed.lower)} – ${units.amount(listed.upper)}`}
                </td>
                ${query.threshold.by_label && html`<td class="number muted">${units.threshold(listed.threshold)}</td>`}
                <td class="against"><${Interval} listed=${listed} threshold=${thresholdOf(listed, answer)} epsilon=${answer.epsilon} scale=${scale} /></td>
                <td class="actions">${actionOf(key)}</td>
              </tr>
            `;
          })}
        </tbody>
      </table>
      ${!found.length && html`<${Empty} title="No listed key matches the search" />`}
      <footer class="row">
        <span class="legend grow">
          <span><i class="swatch band" />threshold ± accuracy</span><span><i class="swatch sure" />surely above it</span>
          <span><i class="swatch unsure" />may be below it</span><span>log scale</span>
        </span>
        ${found.length > most && html`<button class="small" onClick=${() => setMost(4 * most)}>Show more of ${whole(found.length)}</button>`}
      </footer>
      ${query.limit && html`<${RankSummary} answer=${answer} query=${query} units=${units} />`}
    <//>
  `;
}

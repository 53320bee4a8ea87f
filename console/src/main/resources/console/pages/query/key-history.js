// The chosen key's plot, unless no answer could list that key.
import { keyLabel, keyText, partsOf } from '../../format.js';
import { isKeyOf } from '../../key-check.js';
import { useRead } from '../../link/hooks.js';
import { Card, Failure, Notice } from '../../parts/basics.js';
import { html, useMemo } from '../../view.js';
import { useHistory } from './history.js';
import { Plot } from './plot.js';

/** Whether the list lacks the key's label for this address. A list may be large, so it is read only if `asks`. */
function useUnknownLabel(key, fields, address, asks) {
  const index = fields.findIndex((field) => field.startsWith(`${address}@`));
  const reads = asks && index >= 0;
  const { data } = useRead(reads ? `/v1/lists/${fields[index].split('@')[1]}` : null);
  return useMemo(() => reads && data && !Object.values(data.entries).includes(String(partsOf(key)[index])), [reads, data, key]);
}

export function KeyHistory({ saved: { id, query }, versionOf, chosen: key, shown, recent, from, firstPlotted, to, onPick }) {
  const wellFormed = isKeyOf(key, query.key);
  const history = useHistory(id, wellFormed ? `key=${encodeURIComponent(key)}` : null, from, to, recent);
  // The history has each epoch's latest revision, and the page may show an earlier one.
  const answers = useMemo(
    () => new Map(history.answers).set(shown.epoch, { ...shown, keys: shown.keys.filter((listed) => String(listed.key) === String(partsOf(key))) }),
    [history.answers, history.version, shown, key],
  );
  const neverListed = history.loaded && [...answers.values()].every((answer) => !answer.keys.length);
  const unknownLabels = [useUnknownLabel(key, query.key, 'src_ip', neverListed), useUnknownLabel(key, query.key, 'dst_ip', neverListed)];
  if (!wellFormed || unknownLabels.some(Boolean)) {
    return html`
      <${Notice} tone="bad" title="This query has no such key">
        <bdi class="mono">${key}</bdi> is no ${query.key.join(', ')} as answers write it${shown.keys[0] && `, such as ${keyText(shown.keys[0].key)}`}. Check the link, or choose a key.
      <//>
    `;
  }
  return html`
    <${Card} title=${html`History of <span class="mono">${keyLabel(key, query.key)}</span>`}>
      <${Failure} error=${history.refusal} />
      <${Plot} ...${history} answers=${answers} from=${firstPlotted} to=${to} shown=${shown.epoch} query=${query} versionOf=${versionOf} onPick=${onPick} />
    <//>
  `;
}

// How far one answer can be trusted.
import { countIds, counted, duration, exactPercent, idsIn, isUnbounded, percent, scaled, someIds, spannedSeconds, unitsOf, whole } from '../../format.js';
import { Card, Choice, Figure, Notice } from '../../parts/basics.js';
import { partOfEnvelope } from '../../parts/condition.js';
import { bySite } from '../../parts/sites.js';
import { SwitchMap } from '../../parts/switch-map.js';
import { go } from '../../route.js';
import { html, useMemo } from '../../view.js';

const idsWithGaps = (gaps = {}) => [...new Set(Object.values(gaps).flatMap(idsIn))].sort((a, b) => a - b);

/**
 * @param latest the epoch's latest revision, which `answer` may be older than
 * @param trailing whether newer answers are passed over until their revisions come
 */
export function Warnings({ answer, latest, query, trailing, sites, onRevision }) {
  const revisions = Array.from({ length: latest.revision + 1 }, (_, i) => [i, i ? `Revision ${i}` : 'First answer']);
  const seconds = spannedSeconds(answer);
  const bound = isUnbounded(answer.epsilon) ? 'It has no bound' : `It is true only within ${percent(answer.epsilon)}`;
  return html`
    ${answer.status === 'no_data' && html`<${Notice} tone="bad" title="No data">No switch contributed. This does not mean that there was no traffic.<//>`}
    ${answer.status === 'degraded' && html`
      <${Notice} tone="bad" title="Degraded">${bound}, where ${exactPercent(query.epsilon)} was asked: ${answer.reason}<//>
    `}
    ${answer.status !== 'no_data' && answer.missingCount > 0 && html`
      <${Notice} tone="warn" title="${counted(answer.missingCount, 'switch', 'switches')} missing${bySite(answer.missing, sites)}">
        Traffic that entered at ${someIds(answer.missing)} is not counted, so values may be too low and keys absent.
      <//>
    `}
    ${answer.gapCount > 0 && html`
      <${Notice} tone="warn" title="Gaps in ${counted(answer.gapCount, 'epoch')} of the window">
        Traffic that entered at ${someIds(idsWithGaps(answer.gaps).join(','))} is counted only in part, so values may be too low and keys absent.
      <//>
    `}
    ${seconds < query.window_seconds && html`
      <${Notice} tone="info" title="The window is filling">
        Its values are for the ${seconds} s that it covers so far. ${!query.threshold.share && `A key is listed only once it has reached the threshold for the whole ${query.window_seconds} s.`}
      <//>
    `}
    ${(answer.late || latest.late) && html`<${Notice} tone="warn" title="Late">This epoch was first answered more than 3 s after it closed.<//>`}
    ${latest.revision > 0 && html`
      <${Notice} tone="revised" title="Revised">
        <div class="row">
          <span class="grow">${trailing
            ? 'Some switches are reporting only in revisions, as those do that wait for flow exports. This is the newest answer that has them.'
            : 'Some switches reported after the first answer.'}</span>
          <${Choice} label="Revision" options=${revisions} value=${answer.revision} onChange=${onRevision} />
        </div>
      <//>
    `}
  `;
}

/** Warns before the answers degrade. */
export function EnvelopeWarning({ saved, answer }) {
  const part = partOfEnvelope(saved, answer);
  return part > 1 && html`
    <${Notice} tone="warn" title="Outside its envelope">
      Its matching traffic is ${percent(part)} of what its accuracy is assured for. Answers stay ok only while there is spare capacity. The envelope is raised if there is room.
    <//>
  `;
}

export function AnswerFigures({ answer, query, units }) {
  const contributors = countIds(answer.contributors);
  const { share, by_label: column, at_least: floor } = query.threshold;
  const about = share ? `${exactPercent(share)} of ${units.amount(answer.total ?? 0)}` : `${scaled(answer.threshold)} ${units.name} in ${unitsOf(query).span}`;
  return html`
    <div class="figures">
      <${Figure} label="Threshold" value=${column ? 'by label' : units.threshold(answer.threshold)}>${column ? `${column}, or else ${units.threshold(answer.threshold)}${floor ? `, and at least ${units.threshold(floor)}` : ''}` : about}<//>
      <${Figure} label="Accuracy achieved" tone=${answer.status === 'ok' ? '' : 'bad'}
        value=${answer.status === 'no_data' || isUnbounded(answer.epsilon) ? 'none' : answer.epsilon ? `±${percent(answer.epsilon)}` : 'exact'}>
        ±${exactPercent(query.epsilon)} asked · wrong with a chance under ${answer.delta.toExponential(0)}
      <//>
      <${Figure} label="Contributors" value="${whole(contributors)} of ${whole(contributors + answer.missingCount)}" tone=${answer.missingCount || answer.gapCount ? 'warn' : ''}>
        ${answer.missingCount ? `${whole(answer.missingCount)} missing` : answer.gapCount ? 'some for only a part of the window' : 'every switch'}${answer.sampled && ` · ${whole(countIds(answer.sampled))} by samples or with lost packets`}
      <//>
      <${Figure} label="Published after" value=${duration(answer.delayMs)} tone=${answer.revision ? 'revised' : answer.late ? 'warn' : ''}>
        epoch ${answer.epoch}, revision ${answer.revision}
      <//>
    </div>
  `;
}

export function Contributors({ answer: { contributors, missing } }) {
  const [ids, absent] = useMemo(
    () => [[...idsIn(contributors), ...idsIn(missing)].sort((a, b) => a - b), new Set(idsIn(missing))],
    [contributors, missing],
  );
  const legend = html`<span class="legend"><span><i class="swatch ok-cell" />contributed</span><span><i class="swatch bad" />missing</span></span>`;
  return html`
    <${Card} title="Contributors" aside=${legend}>
      <${SwitchMap} ids=${ids} height=${ids.length > 100 ? 230 : 110} label=${missing ? `Missing: ${someIds(missing)}` : 'Every switch contributed'}
        fill=${(id) => (absent.has(id) ? 'bad' : 'ok-cell')} tell=${(id) => `Switch ${id} ${absent.has(id) ? 'is missing' : 'contributed'}`}
        onSelect=${(id) => go('fleet', { switch: id })} />
    <//>
  `;
}

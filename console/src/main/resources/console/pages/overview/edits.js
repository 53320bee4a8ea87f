// A series goes on through its query's edits, so its older steps may count other traffic than the query's text says.
import { EPOCH_MS, dateTime } from '../../format.js';
import { useRead } from '../../link/hooks.js';
import { Notice } from '../../parts/basics.js';
import { QueryText } from '../../parts/query-text.js';
import { differ } from '../../query-changes.js';
import { html, useEffect } from '../../view.js';

/**
 * Names each change of the filter since the range began.
 *
 * @param isForBilling whether to say also that the range has versions which the cluster no longer lists
 */
export function FilterEdits({ saved, range, isForBilling }) {
  const { data, reload } = useRead(saved.version > 1 ? `/v1/queries/${saved.id}` : null);
  useEffect(() => void (saved.version > data?.version && reload()), [saved.version, data?.version]);
  const versions = data?.versions ?? [];
  const startOf = (version) => version.original_from_epoch ?? version.from_epoch;
  const timeOf = (version) => dateTime(startOf(version) * EPOCH_MS);
  const edits = versions.flatMap((version, i) => (i > 0 && startOf(version) > range.from && differ(version.query, versions[i - 1].query, 'filter') ? [[versions[i - 1], version]] : []));
  const afterUnlisted = isForBilling && versions.findLast((each, i) => each.version > (versions[i - 1]?.version ?? 0) + 1 && startOf(each) > range.from);
  return html`
    ${edits.length > 0 && html`
      <div class="padded"><${Notice} tone="warn" title="Its filter was edited">
        ${edits.map(([before, after]) => html`<div>Version ${before.version}, which ended by ${timeOf(after)}, counted <${QueryText} text=${before.text} /></div>`)}
      <//></div>
    `}
    ${afterUnlisted && html`<small class="padded">Some of its versions from before ${timeOf(afterUnlisted)} are no longer listed. They may have had other filters.</small>`}
  `;
}

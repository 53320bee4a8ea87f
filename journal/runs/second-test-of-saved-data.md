# A second test of the fixes to plans, lists and backups

A model that had not written them tested `c096e47ef`, `aa95569ae` and `852e68534`, as built at `be1c4fde6`, with unchanged programs as separate processes.
It had four shared cores, at a load average of 130 to 280, so nothing is claimed about the deadline. Each run below was made once.

## What broke

All three are fixed. Each script failed before the fix and passed after it, and its control passed both times.

- [O-4701](../bugs/O-4701-a-later-column-took-the-labels.md): a later column headed `Name` took over the labels. 0.2.0 passes this script.
- [O-4702](../bugs/O-4702-ranges-were-saved-as-single-hosts.md): ranges were still saved as single hosts.
- [O-4703](../bugs/O-4703-account-was-taken-for-count.md): `5G` under `Account limit` was still read as bytes.

## What held

- **A rolling upgrade from `eb42b7bc`,** with three voters, two switches, leaders of both releases, one node that went back, and then `upgrade finalize`. Lists, windows by limits, edits and tokens went to every node, and a history was saved and loaded while the releases were mixed.
  A series was alike on all three, and true by a recount. No answer was absent or differed between coordinators, and the states were equal at the end. The checker could not recount windows or top N, so those were only compared.
- **`backup save`, killed before each of its three renames,** and run again. The old backup beside the new history, which the last kill leaves, restored with both series.
- **`restore-history`, killed after its first page,** then the coordinator too. The points gave 503, `backup save` kept the old files, and a second run restored them. The command line of 0.2.0 also loads a history. These files had one page of steps.
- **Retries** of a list's import and of the overview's changes got their first replies, and undid nothing that came between.
- **107 variants of two lists,** as spreadsheets save them, gave what 0.2.0 gives, but for the words of three messages.
- **A budget of series that was no larger than the reservations** kept nine points within 3 × epsilon × their thresholds.

## The changed tests

| test | verdict |
| --- | --- |
| `FuzzIT` | Stricter. The pattern matches every reworded message, and now a periodic task's failure too. |
| `SeriesIT` | Stricter. The former restore and comparison remain, in a further cluster. |
| `EarlierReleasesIT` | As strict for the earlier archives, and series must be equal. It ignores `queued`, so it does not show that undelivered alerts outlast an upgrade. |
| `SeriesTest` | A little weaker: a failed roll-up had failed any test, and was now noted and read by only one. It throws again in all the others. |

## Seen, and left

- The command line of 0.2.0, against a restored cluster of this release, still deletes `FILE.history` and exits with 0. That is [O-3602](../bugs/O-3602-a-backup-destroyed-the-only-history.md) in the old program. The changelog now has the step, which is no fix.
- After a killed load of a newer history, loading an older one exits with 0 and ends the waiting. The missing points give 503, the status names them, `backup save` keeps the files, and the newer file still loads.
- `members remove`, sent only to the coordinator that it removes, exits with 4 though it worked. So it does in 0.2.0.

## Leads, only read

- A backup of 0.2.0, or one from before `upgrade finalize`, names no series. Until its history is loaded, old ranges should give no points in place of 503.
- `backup save` now saves nothing if a page of the history fails, where it had saved the state first.
- While one step is lost everywhere, every `backup save` goes to `FILE.incomplete`, and `FILE` grows old.
- Two `backup save` at once still share one `.part` file.
- An online restore of a newer backup before `upgrade finalize` is awaited only by the upgraded replicas.
- With the budget used up, a step that outgrows its reservation is cut even beyond 3 × epsilon × its thresholds. No run got there.

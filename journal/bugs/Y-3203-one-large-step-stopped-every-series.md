# Y-3203: One large step stopped every series, silently

**Found by** a model that tested history, and had not written it.

**How it showed.** One kept query with long labels met 72,000 pairs in a minute. No series got a point after that. Nothing was logged or counted, and `status` exited with 0.

**Cause.** A step was limited in keys and not in bytes, so the minute's command passed the log's 16 MB. `HistoryKeeper` took the refusal for a lost lead, and built the same command again.

**Fix.** A step is encoded, and cut until it has at most 5 MB. One series' exception no longer ends the others' turn, nor one bad file the writing of the rest.

Six other loops caught, logged and tried again, unseen by `status`. All of them now report to `RepeatedFailures`, which counts, logs once a minute, and names work that has failed for 12 s. Most of that work is the leader's, so coordinators ask each other for it every 5 s (`Troubles`). Apart from any cause, `status` also names each series that is two finished minutes behind.

**Test.** `SeriesTest.aStepWithLongKeysIsCutToFitTheLogAndItsBoundsStayTrue` and `aSeriesThatCannotBeRolledUpHoldsUpNoOtherAndIsNamed`; `RepeatedFailuresTest`.

**Cost.** Such a step's `unlisted_upper` rises, as it does beyond 50,000 keys.

## A stuck series kept everybody's panes

Panes and pooled steps are ordered by time, and go a file at a time. So a series that could not be rolled up kept every query's rows, until the disk was full. The author of the first fix noted that.

Once a series is ten minutes behind, each tick now deletes the other queries' rows of that age, by a range on each side of its own (`StuckSeries`). Its own rows stay, so it can go on when its cause is mended. While no series is behind, nothing is written.

| option | why not, by reasoning |
| --- | --- |
| Give up on the minute | It loses saved data, though the failure may pass or be fixed in a release. |
| Move its rows to a table of their own | An earlier release cannot open a snapshot with another table. |
| Order panes by query | Every deletion would rewrite files, on healthy clusters too. |

**Test.** `SeriesTest.aSeriesThatCannotBeRolledUpKeepsItsOwnRowsAndNoOthers`, and `StoreTest.theRowsBesideSomeThatMustStayGiveTheirRoomBack`.
In a longer run of the latter, 2,800 MB were written and the files had 227 MB, for 213 MB that had to stay.

**Cost.** While a series is stuck, the files of panes are rewritten. The panes that the others still needed ten minutes after an outage stay until the stuck series goes on.

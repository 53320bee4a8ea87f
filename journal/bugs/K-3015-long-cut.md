# K-3015. A cut of over 40 s lost all but its last 40 s

**Open for cuts of over ten minutes, and of over 90 s for a query that keeps a series.** Found by a model that read the project's record and had not written it. The docs had called it a limit.

## How it showed

A cut of 60 s lost 3 of 12 epochs, though the switch still had them. After the first fix, one of 300 s still lost 52 of 60.

## Cause

A silent switch had no claim. It then got one of 90 s ([the design](../owed-reports.md)), which with a revision and a tick is as long as a series' point may wait. One watermark served series and revisions, so that limit held for every query.

## What the promises allow

A point is due in 120 s, never changes, and counts exactly each epoch's last revision. No node can tell a cut from a death. So **a kept query cannot wait longer,** and no fix is possible for it. Nothing limits the revisions of other queries.

## Fix

The log has two watermarks. An epoch is *settled* at the very moment at which it used to be finished. Series and alerts go by that, and the log takes no revision of a kept query below it. It is *finished* when no silent switch claims it, which is after up to ten minutes.

A dead switch must not cost a living one its room. So an epoch that is settled and that nobody is sending is worth least of all, and `Backfill` drops it as soon as the report files have used half of their room or the pool is crowded. If its switch does return, it is pulled from all switches like any other.

A restart renews the claims, so the leader also keeps the two watermarks within 120 epochs of each other. Before the upgrade is finished they are one. If no finished epoch has an answer yet, a restarted leader cannot tell which switches have ever run, and waits only the 90 s. At first a restarted leader judged who had left by the last *finished* epoch. A switch that was dead for minutes then looked cut off with any coordinator that was down, and held series up for ten minutes. A test showed that, and it now goes by the last settled one.

| option, only reasoned | why not |
| --- | --- |
| Reopen a finished epoch, and extend its answers | A death would cost nothing. But the others' reports are gone, so `ok` answers would become `degraded`, and the plan, lists and secrets of that epoch are gone too. |
| Wait long only while no query keeps a series | One owner's series would cost all other queries their reports. |
| Take a closed connection for a death | A proxy closes it in a cut too, and a killed switch's successor brings its reports. |
| Wait for the hour that switches keep reports | In a large fleet some switch would always have died within the hour, and every switch would always have an hour on its disk. |

## Test

`UnhealthyFleetTest.aSwitchLosesNothingInACutOfFiveMinutes` was marked, and passes, as does a cut of 570 s beside a dead switch with a small pool. `OutagesTest.aLongCutDelaysNoSeriesAndCostsOtherQueriesNothing` has both kinds of query, and `RetentionTest` the log's rule. `aSwitchLosesNothingInACutOfElevenMinutes` is marked.

Three tests of `OutagesTest` held a dead switch's epochs to be *finished* within 107 to 110 s. They now hold them to be *settled* within the same times, and `aDeadSwitchKeepsNoEpochOpenBeyondTenMinutes` holds the new end to 8 s. Three more need a silent switch's epochs to be finished before it returns, so that old measurements or a removed list have left the plan. Each now has a cut of over ten minutes beside its old one.

## Cost

After a switch's death, for ten minutes where it was 105 s: `first_revisable_epoch` stands still, every switch keeps its reports (120 MB at the busiest of `kestrel`, and as much again for its successor), no answer of those epochs expires, and cancelled queries stay in the plan. None of that was measured at full size.

# R-961. A collector's outdated report is preferred to the other's good one

A router with two collectors could be `missing` from a query, or degrade it, although one collector was healthy throughout.

## How it showed

On real processes at `44286660a`, the first collector of six routers was cut off for 15 s, and a query was submitted meanwhile. The standby served that query during the cut.
In the epoch in which the cut healed, two routers were `missing` from it, in every revision. Those were the two whose report came from the first collector.

After a revocation had replaced the hash secret, collectors with new certificates returned in mid-epoch. A distinct count was then `degraded`, since three routers "had not heard of the new hash secret". Their other collectors had.

## Cause

`EpochReports.wholeContribution` is the run that was whole first, for all queries and revisions. A collector that returns in mid-epoch seals a whole report by its old plan, as promptly as the other.
`ReportFit` then leaves that report out, or takes it as outdated, and nobody reads the other.

## Fix

The home keeps an outdated seal back while the other collector may deliver, and then while the view holds a whole report (`SecondBestSeals`). It judges by what the epoch needs, and not by the newest plan. [The decision](../standby-collectors.md#an-outdated-report) has the options.

## Test

`StandbyCollectorsTest.aStandbyServesNewQueriesInTheEpochInWhichTheFirstCollectorReturns` failed before, and passes unchanged. `oneHealthyCollectorKeepsItsRouterInEveryFirstAnswer` cuts and kills collectors at random moments while queries, thresholds, lists and secrets change. It passes on six seeds of each of four scenarios. With no outdated seal kept back, it fails on the first seed of both scenarios that were tried.

## Cost

If the other collector fails too, an outdated report counts up to 5 s later, and so in a revision.

## A report that lost samples

A model that read the project's record found the other half still there: the first whole report counted, even if it had lost many samples and the other collector's had lost none.

A seal that lost more than the 36 samples which admission always allows for is now second best too. It waits as a partial one does, only for a collector that keeps up, and is then kept while the view holds a whole report. If both wait, the one that lost fewer, to within a factor of two, goes at once.
It does not wait as long as an outdated one, since a lossy report in the first answers is worth more than a sound one after them.

`StandbyCollectorsTest.aReportThatLostSamplesGivesWayToOneThatDidNot` fails without this. `twoLossyCollectorsDoNotWaitForEachOther` and `aLossyCollectorDoesNotWaitForADeadOne` show that it costs no first answer its router. All are simulated, and no real collector was made to lose samples.

Two lossy collectors wait for one heartbeat between their homes. If the sound collector dies at the very close, the lossy one's report can miss that epoch's first answers, which was only reasoned.
If neither collector is healthy at a close, an outdated report can still be merged before a better one comes. No healthy report exists then, so that is the case of any switch that was cut off, PF-18.

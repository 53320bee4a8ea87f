# R-961. A collector's outdated report is preferred to the other's good one

**Open.** A router with two collectors can be `missing` from a query, or degrade it, although one collector was healthy throughout. The answer is true and says so.

## How it showed

On real processes at `44286660a`, the first collector of six routers was cut off for 15 s, and a query was submitted meanwhile. The standby served that query during the cut.
In the epoch in which the cut healed, two routers were `missing` from it, in every revision. Those were the two whose report came from the first collector.

After a revocation had replaced the hash secret, collectors with new certificates returned in mid-epoch. A distinct count was then `degraded`, since three routers "had not heard of the new hash secret". Their other collectors had.

## Cause

`EpochReports.wholeContribution` is the run that was whole first, for all queries and revisions. A collector that returns in mid-epoch seals a whole report by its old plan, as promptly as the other.
`ReportFit` then leaves that report out, or takes it as outdated, and nobody reads the other.

## What a fix needs

Preferring the newer plan among the runs that are held is not enough, since the merge may have read the first before the second comes, and nothing would ask for a revision.
The home could keep an outdated seal back as it does a partial one. It must judge by the plan that the epoch needs, and not by the newest, or both collectors would wait for each other after every change.

## Test

`StandbyCollectorsTest.alsoInTheEpochInWhichTheFirstReturns` is marked as expected to fail. The test before it differs only in that the first collector stays away, and passes.

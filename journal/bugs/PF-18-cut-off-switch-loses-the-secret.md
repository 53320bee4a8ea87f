# PF-18. A switch that was cut off for minutes came back to sums, but not to distinct counts

**Open.** It was once called a limit, but the promises do not except it. A switch cannot measure by a secret or a list that it has not heard of, and the answer says `missing` or `degraded`. The bound on the measurements that are kept could be lifted, and `OutagesTest.aSwitchThatMissedSeventeenEditsOverTenMinutesAgoIsRevisedInTime` is marked as expected to fail. In a shorter cut no number of edits costs a switch, since its epochs [stay open](K-3015-long-cut.md), and their measurements in the plan.

A switch that is cut off during a revocation or a list's change reaches a revision, but that one can be `degraded` and count a pair twice within its bound; a window that it would degrade, or a share of matching traffic whose total it would spoil, goes without it.

## How it showed

Found by an independent tester of the core ([record](../runs/testing-the-core.md)).

One switch was cut off for 150 s. Its reports of the last 30 s were in revisions of a sum, and in none of a distinct count. After a cut of 45 s they were in both.

## Cause

Pairs that were sampled by different secrets cannot be counted together. The secret changed every minute, and a switch knew only the next one.

## Fix

Each minute's secret is derived from a secret of the day, which is announced a day ahead. That left revocations and changes of lists.

Such a report is now [counted with a bound that allows for it](../../docs/accuracy.md#outdated-reports), in a revision after the answer over the other switches. So no first answer is any wider, and a flood at that switch is no longer lost.

- Pairs under two secrets count once or twice, which breaks the promise that a pair counts once, though the bound allows for it. Epsilon goes by the keys that are really in doubt, so the revision is `ok` if there are none.
- Labels are renumbered by their text as frames are decoded. Only a label that gained or lost addresses gets a margin, so a change of limits costs nothing. The state keeps superseded versions for this.

A pane goes into the first answers of up to five minutes. Counting every such report there would degrade those, and lower the intervals that alerts go by. So a window takes it only if a window of such epochs would be `ok`.

## What remains, and why no fix is possible

**Secrets.** The new secret must be one that the revoked node cannot work out, and that node may know all that the cut-off switch knows. Let a source reach 0.7 T destinations at each of two switches.
The revoked node can choose those at the cut-off switch so that none is sampled, and so that they are either the other switch's or all new. The reports are the same, and the true count is 0.7 T or 1.4 T. So no answer over both can have an epsilon under a third.
If the others went on sampling by the old secret too, that node could hide from all of them.

**Lists.** A switch that counts by label keeps no trace of which of a label's addresses had the traffic. If half of them move to another label, that one gained anything from nothing to all of it.

So an answer can have that switch, or be within epsilon, and not always both. A single epoch gets one revision of each kind. A window's later first answers can only be one of the two, and stay `ok`.

A switch also stays missing if its version of a list is older than the 16, or the 6 MB in all, that are kept.

## Test

`OutdatedReportsTest` holds these revisions to the oracle, with 40 random changes of a list under eight kinds of query. `OutagesTest` has the cuts.
`aRevisionWhosePairsMayCountTwiceHasEverySwitchAndIsDegraded` and `aShareOfMatchingTrafficNamesTheSwitchThatMissedTheListAsMissing` state the limits. They replace two tests that were marked as expected to fail.

## Cost

Whoever reads a switch's plan once, and is never revoked, knows the secrets for up to two days. Superseded lists add up to 6 MB to the state.
The latest revision of such an epoch can be `degraded` where the one before was `ok`.
If it is of a share of matching traffic, and the list changed what matches, no exact `total` exists, so [the switch stays missing](R-603-inexact-total-after-a-list-change.md).

# M-901. A slow switch's revision comes 30 s late if another switch dies with its home

**Partly fixed;** [the rest is open](../../README.md#known-issues).

## How it showed

A model that had not written the code held the cost that [the design of lazy copies](../twins-or-lazy-copies.md#cost) admits against the guarantees. A report that arrives in time must be in a revision within 10 s.
In a simulated fleet of 3,000, one switch sealed 1.45 s late in each epoch. A coordinator and twenty switches were killed 0.9 s after a close. The revision came 34.0 s after that close. With the coordinator alone killed, it came after 4.0 s.

This needs no rare coincidence. A lost site takes switches together with their home, and a switch that is always slow leaves a quarter of each epoch open to it.

## Cause

An answer that lacks only slow switches has no spare copies, so the dead switch's report is lost, and the slow one can only extend the answer.
An extension waited 30 s whenever an aggregator was away, since that one might return with the report. That wait dates from when every such answer had copies, so that it was hardly ever reached.

## Fix

An extension that adds at most 0.1% of the switches no longer waits for an aggregator (`MergeScheduler.extensionDelayMs`). With each of the three coordinators killed in turn, the revision came 8.9 to 9.1 s after the close, which is at most 7.7 s after the report.
It was `ok`, with an epsilon of 0.0530, where a merge of all reports gave 0.0507 and 0.1 was asked.

| option | result |
| --- | --- |
| Copy everything for a slow switch again | Not built. It doubles the bytes of every epoch, and closes the gap only if first answers wait for the copies. |
| Shorten the wait only for switches that are known to be slow | Not built. That knowledge is dropped 5 s after the close, before the extension is due. The number of switches needs no memory, and survives a failover. |
| Make the extension early, and propose it only if it is `ok` | Not built. It would keep the bound, and break the 10 s whenever it did. |

## Test

`PartialAnswersTest.aSlowSwitchIsRevisedOnTimeThoughAnotherDiesWithItsHome`.

## What remains

The extension can be `degraded`, as the guarantees say of a report whose every copy is destroyed. It is final, even if the home was only cut off and returns.
The wait is still 30 s while links are full, or if over 0.1% of the switches are late. Those epochs have copies, unless the coordinators were short of processors or of bandwidth.

`LostReportsTest.aCostlyEpochsLateReportIsRevisedInTimeThoughAHolderStaysAway` is marked. No further fix was tried: not waiting would make answers `degraded` for good that the aggregator's return leaves `ok`.

# O-951. An old log that knows of no switch waits for none

**Fixed.** A roll call after a reboot of every voter waits for a switch, whether or not the log knows of any.

## How it showed

Found on real processes by a model that tested the fix of [O-813](O-813-an-old-disk-that-knows-no-switch.md), and had not written it. The switches were stopped 80 s before an upgrade, and the disks were copied before they returned.
Later all voters rebooted on those copies, ahead of the switches. An acknowledged query was a 404, its id was given out again, and an `ok` revision 0 became `no_data`.
Copies of a new cluster, from before its first switch, gave the 404 and the id too.

## Cause

A log of an earlier release names no switches, so the contributors of its last minute stood in for them. With none there, the time was assumed, and nobody waited for receipts.

## What is fixed

The search now goes on through the kept answers of the oldest query that is still in the plan. It costs two small reads an epoch at a start that knows of no switch, and skips ever more epochs beyond the last hour.
`WrongClocksTest.fastVotersWaitAfterAnUpgradeThoughTheSwitchesWereStoppedLongBeforeIt` fails without it.

## What remains

A new cluster's copy, and an upgraded one in which that search finds no contributor. Each is, bit for bit, a cluster that has rebooted while its first switch is yet to be installed.

One attempt made every cluster with an enrolled switch wait for one. The marked test then passed, but `CoordinatorTest` had not ended after six minutes, so it was not kept.
Waiting only after a reboot was not tried, for lack of time. It would close the gap, and a cluster that reboots before its first switch could then not list its queries, change alerts or take a backup until one connects.

`OtherLogsReceiptsTest.aLogThatKnowsOfNoSwitchWaitsForOneAfterAPowerCut` is marked as expected to fail.

## How it was closed

The wait moved from the time to the roll call, which knows whether any voter has its mark, so restarts of processes do not wait. A switch that the old log has not enrolled shows its receipts before it is refused. See [authenticated receipts](../authenticated-receipts.md).
The marked test is replaced by `ScriptedFaultsTest.threeOldDisksThatHearNoSwitchSaveNothing`, `OtherLogsReceiptsTest.theReceiptOfASwitchThatIsNotEnrolledIsReadBeforeItIsRefused` and `HistoriesIT.aCopyThatKnowsOfNoSwitchWaitsForOneAndIsStoppedByIt`.

A cluster that reboots before its first switch now waits for that switch. If the first switch that a copy hears has no later receipt, the copy goes on until another connects, which is [limit A](../../docs/recovery.md#limits).

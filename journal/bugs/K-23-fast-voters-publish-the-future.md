# K-23. Fast voters publish future epochs

**Fixed.** The time needs most of the switches that have ever connected, also after an upgrade, a forced start or a restore.

## How it showed

Found by reading, and reproduced on real processes by a model that tested recovery and had not written it. The voters returned three minutes fast, while the switches were paused.

## Cause

`ClusterTime.update` waited 5 s for switches, and then took the slowest voter as the second witness.

## Fix

A first fix held only stops of over two minutes, and let any one switch end the wait. Now `ProvenTime` is the time that most switches have passed, and answers, ticks and changes of queries wait while the cluster's time is beyond it.
Voters cannot tell fast clocks from a stop of that length, so the plain rule would stop every cluster that restarts while half of its fleet is away. Three things spare most of them:

- Monotonic clocks carry the proof: a peer's, the machine's own through the durability mark, and that of any switch that kept running.
- "Most" is of the switches that have ever been connected and are still enrolled, which ticks record. Of the enrolled ones, a fleet that is still being installed would never have a majority.
- Retiring switches needs no time, so an operator can end the wait. A forced or restored cluster takes that, and an enrolment, even before its `Begin`.

A forced start keeps that list, and a backup carries it. Earlier releases kept none, so [an upgraded cluster](L-606-fast-voters-at-an-upgrade.md) takes the contributors of its last minute of answers.
A time that was only assumed, for want of any switch, is dropped when a restore brings a list.

Most of all those must have passed the time. The median of a bare majority was once enough, so two fast switches of five could vouch for it (`ClusterTimeTest.aProofTakesMostOfAllSwitches`).
If the switches are split in halves, the half that agrees with the proven time counts. Before, the voters broke the tie, so half of the switches could vouch for fast voters.

## Test

`WrongClocksTest.votersThatAllStartFastPublishNothingBeforeTheyHearMostSwitches` has no switch or a fast one, 20 s or ten minutes, and a kill or a power cut. It replaces the test that was expected to fail.
`halfOfTheSwitchesVouchForNoFastVoters` has the tie, and two tests beside it have right clocks. `WrongClocksIT.withoutSwitchesARestartGoesOnAndAPowerCutWaits` runs real processes.
`fastVotersWaitAfterAnUpgradeEvenIfTheirFirstSwitchIsFast` has the upgrade, and `WrongClocksIT.aNewClusterWaitsForMostOfTheOldOnesSwitchesOrTheirRetirement` the forced start and the restore.

## Cost

If every coordinator reboots, no switch that they hear kept running, and half of the switches or more stay away, the others get no answers until an operator retires those.
The same holds after a forced start or a restore, and in an upgrade that needs a stop, until most switches are upgraded.

## Switches that were never heard

An enrolled id that has never connected is no witness. A new cluster with one switch and nine spare ids must publish, and looks the same as one whose nine other switches are yet to be installed.
So if the voters and most of the switches that a cluster has ever heard are fast alike, that is [limit C](../../docs/recovery.md#limits).
A backup of an earlier release names no switch that was heard, and nor does its log if [no kept answer shows one](O-951-a-log-that-knows-no-switch.md). Such a cluster counts from its first switch, as a new one does.

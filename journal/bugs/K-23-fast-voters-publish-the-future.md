# K-23. Fast voters publish future epochs

**Open.** In a cluster that has just been formed, upgraded, forced or restored, fast voters can publish future epochs without most of the switches.

## How it showed

Found by reading, and reproduced on real processes by a model that tested recovery and had not written it. The voters returned three minutes fast, while the switches were paused.

## Cause

`ClusterTime.update` waited 5 s for switches, and then took the slowest voter as the second witness.

## Fix

A first fix held only stops of over two minutes, and let any one switch end the wait. Now `ProvenTime` is the time that most switches have passed, and answers, ticks and changes of queries wait while the cluster's time is beyond it.
Voters cannot tell fast clocks from a stop of that length, so the plain rule would stop every cluster that restarts while half of its fleet is away. Three things spare most of them:

- Monotonic clocks carry the proof: a peer's, the machine's own through the durability mark, and that of any switch that kept running.
- "Most" is of the switches that have ever been connected and are still enrolled, which ticks record. Of the enrolled ones, a fleet that is still being installed would never have a majority.
- Retiring switches needs no time, so an operator can end the wait. That is refused between a forced start and its `Begin`, so a forced start needs only one switch.

If the switches are split in halves, the half that agrees with the proven time counts. Before, the voters broke the tie, so half of the switches could vouch for fast voters.

## Test

`WrongClocksTest.votersThatAllStartFastPublishNothingBeforeTheyHearMostSwitches` has no switch or a fast one, 20 s or ten minutes, and a kill or a power cut. It replaces the test that was expected to fail.
`halfOfTheSwitchesVouchForNoFastVoters` has the tie, and two tests beside it have right clocks. `WrongClocksIT.withoutSwitchesARestartGoesOnAndAPowerCutWaits` runs real processes.

## Cost

If every coordinator reboots, no switch that they hear kept running, and half of the switches or more stay away, the others get no answers until an operator retires those.

## What remains

A forced start and a restore forget which switches exist, since those may be lost too. Waiting for most of them, or for most of an upgraded cluster's last contributors, was not built.
`evenIfTheirFirstSwitchIsFast` is marked as expected to fail. A cluster that has never heard a switch has only its voters' clocks. Earlier releases kept no list, so [an upgraded one](L-606-fast-voters-at-an-upgrade.md) waits for its first switch, and counts from there.

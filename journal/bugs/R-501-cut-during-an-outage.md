# R-501. A switch that is cut off during an outage loses its first epochs

**Fixed.**

## How it showed

Found by the model that was fixing [K-17](K-17-eased-tests.md), in seed 34 of `NoReportGivenUpTest.everyReportThatStillExistsIsRevisedAcrossSeals`. Two coordinators were paused for 17 s. Meanwhile the third was cut off with a switch, for 72 s. Two epochs lacked that switch for good, though the third held them.

## Cause

`CutOffSwitches` dated a switch's disappearance by the moment at which it was noticed. A node that wakes notices late, and first reads old messages that make the switch seem connected. One that had just started knew of no disappearance at all.
In seeds 417 and 594 the coordinator was drained during the cut, and was then no longer thought to hold anything.

## Fix

It is dated by the last epoch in which the node had been steady for 10 s. After a start, every enrolled switch is presumed to have been connected. Any coordinator that is out of reach counts, whatever its roles.

## Test

That seed, and `CutOffSwitchesTest`.

## Cost

If a coordinator starts while another and any switch are away, epochs finish up to ten minutes late, once. So they do now if a switch dies while a mere voter is away.

# PF-4101. A switch that died while a coordinator was down stopped every series for ten minutes

**Fixed.** Found by a model that tested the promises under faults and had not written it, on real processes.

## How it showed

One follower was killed, and 20 s later one switch. That minute's point came 553 s after its end, where 120 s are promised.

## Cause

Any switch that vanished while any coordinator was out of reach was taken to be cut off with it.

## Fix

Only a switch that falls silent within 10 s of a coordinator's going is, and only until that coordinator is back. A switch and a coordinator that die together still look like a site's cut, and hold their epochs for ten minutes. [R-4402](R-4402-restart-beside-a-dead-switch-and-coordinator.md) is the same after a restart.

## Test

`OutagesTest.aSwitchThatDiesWhileACoordinatorIsDownKeepsNoEpochOpenForLonger`, and `OwedReportsTest`.

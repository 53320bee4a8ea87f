# A-301. An ended flood was charged to a dead switch, and the next got no alert

**Fixed.** An absent switch's traffic is taken from its own statistics.

## How it showed

Found by a model that tested the first fixes for alerts and had not written them. A switch with 1 Gbps died during a flood of 100 Gbps elsewhere. A later flood with 87% of the traffic was in 16 answers, and raised nothing.

## Cause

The fix of A-102 took every later fall of the total for the dead switch's traffic.

## Fix

Totals are now only the fallback. See [Shares of the whole network](../shares-of-the-whole-network.md), which also says when that is still used.

## Test

`WholeNetworkTest.aFloodThatEndsElsewhereIsNotChargedToASmallSwitchThatDiedInIt` and `aSwitchWhoseInputHasFailedIsNotBelievedToCarryNothing`. The case was run again on real processes, and passed.

## Cost

None.

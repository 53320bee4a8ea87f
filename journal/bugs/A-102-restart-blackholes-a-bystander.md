# A-102. Restarting a busy switch blackholed a bystander

**Fixed.** An absent switch is taken to carry what it last did.

## How it showed

Found by a model that tested the clients and had not written them. One epoch lacked the switch for good, so a share's total fell from 44 to 3 Gbit/s. A customer with 5% was dropped for the whole hold-down.

## Cause

`AlertTracker.accept` raised every key of a final answer, whichever switches that lacked.

## Fix

`WholeNetworkShare` adds the traffic of absent switches to the total before a key may fire. See [Shares of the whole network](../shares-of-the-whole-network.md). Its first form caused A-301 and A-303, and left A-302.

## Test

`WholeNetworkTest.aRestartOfTheBusiestSwitchRaisesNoBystander`, with `meanwhileAKeyFiresAtOnceIfItHasItsShareOfAllSwitches` for the healthy case. The case was run again on real processes, and passed.

## Cost

If a dead switch's traffic moves to others, it counts twice for five minutes, and a key needs a larger share to fire.

# A-302. A share that was added while a busy switch was down blackholed a bystander

**Fixed.** Its traffic counts for five minutes, and for every epoch of a window that lacks it.

## How it showed

Found by a model that tested the first fixes for alerts and had not written them. It showed after 100 s, with the first windowed answer that had the switch again, and when one switch returned as another went.

## Cause

The rule's note of absent traffic was used only for 100 s. One epoch of a window passed for all of it. And totals of different sets of switches were subtracted.

## Fix

The note holds for five minutes, gaps are filled in, and a switch that has joined is taken out before totals are compared. See [Shares of the whole network](../shares-of-the-whole-network.md).

## Test

`WholeNetworkTest.aQueryThatBeganWithoutTheBusiestSwitchRaisesNoBystander` and `aSwitchThatJoinsDoesNotHideOneThatGoes`. All three cases were run again on real processes, and passed.

## Cost

None.

# PF-958. A healthy capture is always shown as slow

**Fixed.** A switch that captured sealed about 600 ms after each close, and one that seals over 500 ms late is `slow`. So `highwater status` warned of every such switch all the time. No answer was wrong.

## How it showed

Three real switches watched idle veth pairs, two by `xdp://` and one by `capture://`. Their `source_delay_ms` was 561 to 643. `/v1/devices` gave each the problem "slow: it sealed each of the last two epochs over 500 ms late. Check its load, its input, its link and its clock". All three were in revision 0, since a fleet of under 1,000 always waits.

## Cause

A capture's fixed wait and `SlowSwitches.LATE_MS` were both 500 ms. The capture's next look at its counts takes up to 100 ms more.

Two more effects follow from the code, and were not run. In a fleet of 1,000 or more, a few small captures are never awaited, and so can be only in revisions. If more than a thousandth of a fleet captures, revision 0 waits for the switches that really are slow too.

## Fix

A capture seals on evidence that its last frames are counted, and [that takes 63 to 127 ms](../own-capture.md#how-soon-it-seals).

## Test

`CaptureIT.anEpochIsSettledWithAllItsPacketsWithinATenthOfASecond` moves the clock itself, over real rings. `RemoteCaptureTest.anEpochIsSettledAsSoonAsTheCaptureHasCountedItsLastFrame` covers a pipe.

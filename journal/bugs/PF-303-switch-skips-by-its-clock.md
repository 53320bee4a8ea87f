# PF-303. A switch that paused or restarted in an outage skipped epochs that nobody had published

**Fixed.** A switch skips only epochs that the log has finished.

## How it showed

Found by a model that checked the promises and had not written the code, after R-107's fix.

In an outage of 75 s one switch restarted, and one was paused for 62 s. Both had their records, and were missing for good from all but the last 40 s.

## Cause

`Switch.tryToOpen` skipped every epoch over 40 s old by its own clock.

## Fix

It skips only what a coordinator has said is [finished](../finished-epochs.md), or what is over an hour old.

## Test

`OutagesTest.aSwitchThatPausesInAnOutageSkipsNoEpoch`.

## Cost

After a long pause in an outage, a switch has more to measure before it is on time again.

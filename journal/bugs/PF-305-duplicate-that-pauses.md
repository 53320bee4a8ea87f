# PF-305. When the busy one of a switch's two processes paused, the idle one counted at once

**Fixed.** The other's reports wait until the silent process has been silent for 30 s.

## How it showed

Found by a model that checked the promises and had not written the code, after the fix of [R-101](R-101-two-processes-of-one-switch.md).

A switch was shown as `duplicate_switch`, and its process with the traffic was paused for 12 s. Two epochs were `ok` and listed the switch, with a `total` 84 to 92% too low.

## Cause

One silent epoch passed for proof that a process had died.

## Fix

Once two processes have run in one epoch, the home holds back each one's seals (`HeldSeals`). If the other speaks again, they leave the switch out. After 30 s of silence, not counting outages, they go into revisions. A longer pause cannot be told from a death.

At first a restarted switch's forecast, which names the epoch of its start, made it its own predecessor's rival, and so late for 30 s. Seed 29 of `WINDOWS` showed that, and forecasts no longer count.

## Test

`DuplicateSwitchTest.aRivalThatPausesIsNotTakenForDead`, and `theReportIsOnlyLateIfTheRivalStaysSilent` for the healthy case.

## Cost

After one of the two is stopped, the switch is late for 30 s. An ordinary restart has no overlap, and pays nothing.

# R-601. A window took an outdated report that degraded its first answers

**Fixed.** Each further outdated report is taken only if the window stays `ok` with it.

## How it showed

Found by a model that tested the fix of [PF-18](PF-18-cut-off-switch-loses-the-secret.md) and had not written it. A quiet and a busy switch were cut off while a list changed, and the quiet one returned first.
Then 22 first answers in a row were `degraded`, and a flood's alert took 75 s instead of 10.

## Cause

A merge chose between no outdated reports and all of them. Once a pane had a harmless one, every revision had to keep it, and so took the others unchecked. An extension always looked like that case.

## Fix

Scanners put the reports that the published answer counts into the narrower set, so the choice is only about new ones. An extension is checked like any other.

## Test

`OutdatedReportsTest.aWindowThatHasTakenAQuietSwitchStillRefusesABusyOneAndTakesALateOne`.

## Cost

The window keeps a gap for the busy switch.

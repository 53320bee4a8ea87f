# PF-301. After coordinators restarted, a known duplicate switch counted again

**Fixed.** The switch itself now remembers that it has a rival, and states when it began.

## How it showed

Found by a model that checked the promises and had not written the code, after the fix of [R-101](R-101-two-processes-of-one-switch.md).

Two switches each had an idle second process. All coordinators were killed for 15 s. Every epoch of the outage was then `ok` over all switches, with a `total` 14 to 29% too low.

## Cause

A process was taken to have begun when this coordinator first heard it, which was after those epochs had closed.

## Fix

A connection's first status has the process's age. That alone leaves a race, since one process may send its backlog before the other connects. So a switch also repeats that it was told of a rival, and its reports then wait [as for a silent one](PF-305-duplicate-that-pauses.md).

A second process that begins during the outage is one that no coordinator has heard, which R-101 describes.

## Test

`DuplicateSwitchTest.aSwitchIsMissingIfItsRivalIsFirstHeardAfterTheCloseButBeganBefore` and `aSwitchIsMissingIfARivalThatWasSilentSpeaksAgain`.

## Cost

`SwitchStatus` has two new fields, and `Downstream` one.

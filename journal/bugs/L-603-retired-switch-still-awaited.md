# L-603. A retired switch was still awaited after a power cut

**Fixed.** Only enrolled switches are awaited.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. Ten ids were enrolled, two switches existed, and one was retired. After a power cut there were no more answers.

## Cause

The state kept only how many switches it had seen, limited by the number enrolled.

## Fix

It keeps their ids.

## Test and cost

`SavedStateFaultsTest.theCountOfSwitchesOutlastsASnapshot…` retires one of ten. A tick names only new switches, so it is no larger.

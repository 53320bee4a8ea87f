# I-914. A total that rose over a restart left `loses_nothing` in force

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Five `ok` answers after the statement lacked a flood.

## Cause

The fix of [K-27](K-27-seldom-stated-losses.md) compared totals only within one run of the switch.

## Fix

The switch saves their sum, and compares its first statements with that.

## Test

`DeclaredLossesTest.aTotalThatRisesOverARestartVoidsTheLine`.

## Cost

None.

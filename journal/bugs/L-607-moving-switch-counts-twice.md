# L-607. A fast switch that changed homes counted as two

**Fixed.** A proof of the time needs different switches.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. The voters and one switch of three returned 90 s fast from a power cut, and a coordinator paused.

## Cause

The homes' readings are added up, and for a moment both homes have that of a switch which has moved.

## Fix

Each home says whose readings it has, and a proof takes one more for each that is a second one.
At first they were held against a newer count of the connected switches. A model that changed the simulation's timing then saw epochs published ten minutes early.

## Test and cost

`WrongClocksTest.aFastSwitchThatChangesHomesCountsOnce`. Its first form took no proof at all then, which caused [PF-817](PF-817-a-duplicate-stops-the-proof.md).

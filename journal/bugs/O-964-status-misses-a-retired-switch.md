# O-964. `status` asked for attention to a retired switch

**Fixed.** The status and `current_answers_missing_switches` count only enrolled switches.

## How it showed

A model that fixed recovery reproduced an earlier lead on real processes. One switch of three was killed and retired, under a query with a window of two minutes.
15 s later `status` exited with 7, and pointed to `devices --problems`, which lists only enrolled switches.

## Cause

The window's answers still name the switch as missing. The status took that for a present fault.

## Fix

`Health` leaves out switches that are not enrolled. The answers are unchanged.

## Test and cost

`AdministrationTest.theStatusMissesNoRetiredSwitchThoughAnAnswerStillDoes` fails without the fix. It costs nothing.

# C-106. A removed rule's warning stayed, with no way given to clear it

**Fixed.** The page says what a removed rule waits for, and how to end that.

## How it showed

Found by a model that tried the console in a browser and had not written it. Nine minutes after a firing rule with a failing webhook was removed, the page still said *Alerts are not being delivered*.

## Cause

A removed rule stays until its destination has heard that its alerts are over, as is promised. The page did not tell it from a standing rule.

## Fix

Such a rule has a notice of its own: it goes once the destination accepts, or is removed.

## Test

`ConsoleFiguresIT.aRuleIsNotAddedTwiceAndThePageSaysHowARemovedOneGoes`, which also follows that advice.

## Cost

None.

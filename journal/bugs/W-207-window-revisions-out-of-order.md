# W-207. After a switch's pause, a window's revisions kept gaps, and missed a flood

**Fixed.** A window's epochs are revised in order.

## How it showed

Found by a model that tested windows and had not written them.

A switch was paused for 22 s during a flood of three epochs. The window over them was revised once, without the earlier two, so the flood was in no answer.

## Cause

Up to three epochs were revised at once. Only a report of its last epoch revises a window's answer, so one that overtook an earlier epoch's revision kept that gap.

## Fix

A window's revision waits while one of its earlier epochs is owed one. Other queries do not wait.

## Test

`OutagesTest.aWindowsRevisionHasTheLateReportsOfItsEarlierEpochsToo`.

## Cost

A backlog of a window's revisions is made one epoch at a time.

# M-902. A standing merge leaves a whole report to a revision

**Fixed.**

## How it showed

`CostlyFramesIT.sumsInTheWorstOrderForAQuicksortDelayNoAnswer` failed. Its second switch delivers a whole epoch early and then falls silent, and revision 0 lacked it. The answer was true, and named it as `missing`.

## Cause

A [standing merge](../short-merge.md) gives out its switches by their homes, 400 ms before the close. A switch that is not heard at that moment has no home, so it is in no share. The initiator withdrew the merge only for switches that it expected.

## Fix

The initiator also withdraws a standing merge when the view has a whole report that is in no share (`MergeScheduler.watchStanding`). The next merge has it.

Our first attempt looked for such reports before the close, and changed nothing: coordinators announce what they hold of an epoch only once it has closed.

## Test

`StandingMergeTest`. Two cases of `StolenKeyIT` had failed in the same way. That class and `CostlyFramesIT` pass with the fix.

## Cost

That epoch's merge takes the two more trips of one that did not stand.

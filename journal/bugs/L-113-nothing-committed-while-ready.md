# L-113. The log committed nothing for 15 s while a majority was ready

**Fixed.** Why that one process stood still is not known.

## How it showed

Seen once by a model that checked the promises and had not written the log.

## Cause

A coordinator won an election just after its start. Its supervisor and its report path then logged nothing for 20 s, while its heartbeats went on. Only the supervisor could give up the lead, and only once the node had caught up.

## Fix

The watchdog gives it up, on a thread of its own, whether or not the node has caught up. Under a leader that has committed none of its waiting entries for about 4 s, no node is ready.

## Test

`ProgressIT.aLeaderWhoseStateAndSupervisorBothStandStillGivesWay` stages such a leader, and `ProgressRulesTest` covers the rules. The original run has not been reproduced.

## Cost

None.

# A-5413. A withdrawal was lost in a failover while `mitigate` did not reply

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

An undelivered alert was withdrawn, and the leader was killed. When `mitigate` returned, the peer got the route.

## Cause

A new leader follows nothing ahead until its first request has failed. It saved that nothing was firing, and the log forgot the decision.

## Fix

What was read ahead carries its position in the stream, and the log keeps it until some leader has read as far. The leader's own view does the same, so incidents see no gap. It costs one number.

## Test

`RuleChangesTest.theWithdrawalOfAnUndeliveredAlertOutlastsANewLeadersFirstSave` failed before the fix.

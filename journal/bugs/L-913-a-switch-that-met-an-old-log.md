# L-913. A switch that had met an old log was refused for good

**Partly fixed;** [the rest is open](../../README.md#known-issues). Once the time is proven, a coordinator serves a minority of switches with another log's receipts.

## How it showed

Found on real processes by a model that tested the fix of [O-812](O-812-a-carrier-of-the-time-ends-the-guard.md) and had not written it. A stale switch takes an old log's receipt, and the right disks then come back.

## Cause

That fix refused every switch whose receipt the log lacked.

## Fix

They are refused only where they outnumber the other switches. A log gives no receipts after a power cut until it has a proof of the time.

## Test and cost

`OtherLogsReceiptsTest`. Such a switch keeps its receipt, and so counts against the log until its `switches.receipt` is deleted.

## Since receipts are authenticated

One genuine receipt now stops a log, so the rule above holds only for receipts that the log's key did not make. The bug does not return, because a stale switch no longer gives an old log the time, and without the time a log gives no receipts.
A switch can get an old log's genuine receipt only in limit A, after that log has served. The right log then stops too, and names the switch. The runbook says how to choose.

## Another attempt

It stays open. The two logs have one id and one key, and each has saved what the other lacks. These ways to tell the right one were weighed, by reasoning, and none was built.

| evidence | why it fails |
| --- | --- |
| Most switches have this log's receipts | So they do once an old log has served in limit A, and the one switch that knows better must still stop it. |
| The voters have not rebooted since the logs parted | Machines that are all put back with their memory believe the same, and the receipt is all that shows it. |
| This log has ticked without a gap since the logs parted | This may work. But a receipt does not say where they parted, and the switch would have to be told to drop it, or it would fail the next roll call. |

`OtherLogsReceiptsTest.aLogThatHasBeenServingGoesOnThoughOneSwitchOnceWorkedForAStrayCopy` is marked as expected to fail.

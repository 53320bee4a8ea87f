# I-976. A punctual flow from a fault's last moment passes for a new stall

**Open.** After a router's reboot, a punctual long flow can pass for a new stall, so the router stays `missing` for up to one more active timeout.

## How it showed

Found by a model that traced a survey of 60 random routers ([record](../runs/inputs-traced-and-surveyed.md)). Two lost 3 and 5 epochs after their faults had ended. Both did so again when their datagrams were replayed in virtual time.

## Cause

`FlowStallDetector.heldUp` doubts a flow that began before a fault's end and is older than recent records. That costs every open epoch.

- After a reboot, the first flows to reach the timeout of 30 s came at an age of 31.4 to 31.5 s. Only 1.25 s is allowed for the scan and the way.
- After a queue of 1.8 s, a router that is stamped by arrival was taken to have had a wrong clock. For 57 s, 14 flows that came at their timeouts each renewed the doubt.

## Fix

None was tried. Allowing a later scan would also excuse a real stall of that length. A flow's punctuality cannot clear a clock, since an exporter that expires flows by a stepped clock sends them at their timeout with a wrong start.

## Test

`HeldFlowsTest.theFirstLongFlowAfterARebootIsNoSignOfAStallThoughItWaitedLongerForItsScan` is marked, and `theFirstLongFlowAfterARebootIsNoSignOfAStall` is its control. The second form has no test.

## Cost

No answer was wrong.

# PF-958. A healthy capture is always shown as slow

**Open.** A switch that captures seals about 600 ms after each close, by design, and one that seals over 500 ms late is `slow`. So `highwater status` warns of every such switch all the time. No answer is wrong.

## How it showed

Three real switches watched idle veth pairs, two by `xdp://` and one by `capture://`. Their `source_delay_ms` was 561 to 643. `/v1/devices` gave each the problem "slow: it sealed each of the last two epochs over 500 ms late. Check its load, its input, its link and its clock". All three were in revision 0, since a fleet of under 1,000 always waits.

## Cause

`CaptureLosses.SETTLE_MS` and `SlowSwitches.LATE_MS` are both 500 ms. The capture's next look at its counts takes up to 100 ms more.

Two more effects follow from the code, and were not run. In a fleet of 1,000 or more, a few small captures are never awaited, and so can be only in revisions. If more than a thousandth of a fleet captures, revision 0 waits for the switches that really are slow too.

## What is left

Either lateness counts from a capture's usual delay, which changes [the promise's words](../../docs/guarantees.md), or a capture seals within 500 ms, which leaves the kernel less time to hand a frame over. A delay that a switch states for itself needs a limit, or a slow one could make every answer wait.

## Test

None, since the expected result depends on that choice.

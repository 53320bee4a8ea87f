# A second reading of the fixes to recovery

A second reader, who wrote none of them, tried to break the fixes of L-6 to L-9, L-11, L-13 and L-14, and read the later changes to pipes (I-16, S-11).

## What broke

- **A passing error in reading the open segment deleted acknowledged entries** ([L-17](../bugs/L-17-passing-error-deletes-the-open-segment.md)). Ratis always did so, and the fix of L-6 added a second way. Fixed.
- **A lone wrong clock still reached three things** ([L-13](../bugs/L-13-wrong-clock-sets-time-ahead.md)): the time of the fleet's last change, tokens' expiries, and alerts' leases. Fixed.

## What held

On real processes, at a load of about 70, each of these said ready, took a query and a cancel, and answered `ok`: one coordinator, before and after a kill; three with one dead; the same after a second was killed
and started again; after the dead one was removed; and after shrinking to one. With two of three dead, `/readyz` was 503.

The rest was only reasoned.

- **Making room (L-9).** The node deletes its state only if its log ends before a committed snapshot, which a majority held without it. It keeps its term, its vote and a minimum position, and tells a roll call that its disk is lost.
  `set-aside/` is no part of the safety argument. Deleting it still has no test.
- **Dropping segments (L-6).** Entries that end before a synced snapshot, or in an earlier term, are in it or were never committed. `LogDiskTest` now has both cases, and the edge at which nothing may go.
- **Longer rounds (L-14).** Only the second asking counts, and within the same 400 ms, so a forgotten vote still cannot be counted after its voter has polled.
- **The state's time going back (L-13).** Finalizing and expiry follow each tick's own timestamp and never go back. First epochs are bounded by the newest published one, and plan versions and stamps only rise. So nothing is published again, and no epoch is reused.
- **Pipes.** No way was found for a straggler to be lost from an epoch that is then called whole, other than after its seal. A standing backlog of under a second that is there from the very first frame is taken for the way's delay (see K-2).

Forming a cluster and forcing a start still go by one node's clock. That was not tried.

## Changed tests

| test | verdict |
| --- | --- |
| `Replica.tick` sets `corrects_time` | Sound. The case's assertions are unchanged, and the product's only tick sets the field, which `QueriesTest` checks. Without the field, a log of the earlier release would replay to other outcomes than clients were told |
| `CombinedFaultsIT.require` | Stricter, since CI can no longer skip |
| `PipeGapsTest.aFrameThatWasMalformed…`, `aPipeBeginsAgain…` | As strict. The last record only moved past the 100 ms in which it would be held |
| `PipeGapsTest.dropsBeforeAWriter…` | Right. With the old times it would have waited for a held record, and so failed for the wrong reason |
| `PipeGapsTest.readBacklog` | The waits on the way are looser, but it still ends with the exact number of records |

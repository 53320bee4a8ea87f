# T-401. With a coordinator and a switch down, a cancelled query's alerts keep firing

**Open.** If a coordinator and a switch have died together, a cancelled query's alerts and routes can last ten minutes, and not 70 s; `alert remove` ends them.

## How it showed

Found by a model that tested the fixes and had not written them. The webhook had no `resolved` 150 s after the cancel, in 2 runs of 2. With only the switch dead it came within 50 s. The ten minutes are from the code.

## Cause

`RuleOutbox.read` waits until the query's last epoch is finalized. Since [epochs finish by evidence](../finished-epochs.md), that waits ten minutes for a switch that may be cut off with its aggregator.

## Fix

None has been tried. The rule could stop waiting as a standing one does. It must not count an outage as waiting, or [A-22](A-22-cancelled-query-loses-late-alerts.md) returns.

## Test

`AlertsTest.theRuleOfACancelledQueryEndsThoughItsLastEpochIsHeldOpen` is marked as expected to fail.

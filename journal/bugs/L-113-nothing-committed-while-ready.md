# L-113. The log committed nothing for 15 s while a majority was ready

**Open.** Once, on full cores, answers stopped for 15 s while the coordinators said that they were ready.

## How it showed

Seen once by a model that checked the promises and had not written the log.

## Cause

Unknown. Two things fit the record: a leader that had not caught up ignored requests to yield, and a failed transfer was not tried again for 15 s.

## Fix

The watchdog has neither defect. Under a leader that has committed none of its waiting entries for about 4 s, no node is ready.

## Test

`ProgressRulesTest` covers the rules. The stall itself was not staged.

## Cost

None.

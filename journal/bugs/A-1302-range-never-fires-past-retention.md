# A-1302. A rule on a range of prefixes never fired if its `--for` was longer than answers are kept

## How it showed

It was found by reading, while fixing [A-1301](A-1301-range-with-a-window-drops-a-prefix.md). That fix can make a rule wait 305 s, and `retention_seconds` may be 60.

## Cause

A range's waiting keys were forgotten in every epoch, and their runs read again from the stored answers. An expired answer ended every run.

## Fix

If the answer at the start of the run is not kept, a key keeps its own run, as in any other query. It then gains nothing from its sibling or from wider keys.

## Test

`AlertTrackerTest.aKeyOfARangeFiresThoughTheStartOfItsRunIsNoLongerKept`.

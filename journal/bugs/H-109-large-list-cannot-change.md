# H-109. A list within the limits cannot be changed

**Fixed.** Versions that are being replaced have 3 MB of their own.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Two lists took 4.6 MB. With nothing waiting, a change of one label was refused.

## Cause

`PrefixListState.requireWithinLimits` counts both versions.

## Fix

The 6 MB now bound the newest version of each list, and one more list's worth may be in transit. Commands before edition 6 keep the old limit, so that a log replays as it first did.

## Test

`LargestRepliesTest.aListCanBeChangedWhenTheListsNearlyFillTheirRoom`.

## Cost

A switch can hold 3 MB more for a short time.

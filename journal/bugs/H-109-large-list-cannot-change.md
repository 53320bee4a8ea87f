# H-109. A list within the limits cannot be changed

**Open.** A change to a prefix list gets a 422 if its old and new versions, with the other lists, pass 6 MB.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Two lists took 4.6 MB. With nothing waiting, a change of one label was refused.

## Cause

By a reading: `PrefixListState.requireWithinLimits` counts both versions.

## Fix

None has been tried. Proposed: allow one version in transit beyond the limit.

## Test

None in the project yet.

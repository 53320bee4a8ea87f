# O-501. A roll call went on from an old log, though a damaged disk knew of more

**Fixed.** A roll call waits for what a damaged disk shows to be saved.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. Two voters saved a query while the third was down. All rebooted, one with an older disk and one with a bad bit in a later entry.
They went on from the older log: the query was 404, and its id was given out again.

## Cause

A damaged disk counted as empty. Its readable part served only to word a message, and its trail was not read at all.

## Fix

A damaged disk reports the last entry in its trail as saved, whichever other file is bad. If the trail is unreadable too, the end of its readable entries stands in.
Always taking that end was rejected: those entries may never have been committed, and one bad disk beside two sound ones would then need an operator.

## Test

`RollCallTest.aDamagedDiskStillTellsWhatWasSaved` and `LogDiskTest.aDamagedLogStillKnowsWhatWasApplied`.

## Cost

None, unless the sound disks lack saved entries. The cluster then waits for an operator.

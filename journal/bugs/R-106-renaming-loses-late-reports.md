# R-106. Renaming a query lost a cut-off switch's late reports

**Fixed.** A switch counts for an edit that it has not heard of, if the edit asks nothing new of it.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

A switch was cut off for 20 s, and one of two equal queries was renamed. The other was revised with that switch in every epoch. The renamed one lacked it for good. A model that checked the promises found the same (PF-101).

## Cause

An answer took only seals of a plan that had its version of the query.

## Fix

Each version has a `measuredSinceVersion`, which the merge demands in its place. An edit inherits it if it keeps the measurement and asks for no more. It is saved with the version, and switches are not sent it.

Looking the earlier version up in the plan was rejected, since that entry leaves the plan during a long cut. So was counting the switch after any edit of the same measurement: under a lowered threshold its error would make a revision `degraded` inside the envelope.

## Test

`OutagesTest.aSwitchThatIsCutOffWhileAQueryIsRenamedIsInItsRevisions` fails without the fix, for cuts of 25 and 205 s. `QueryEditsTest` has a changed filter, a tighter bound, and saving.

## Cost

A saved version has one more field. Edits in older snapshots lack it, and behave as before.

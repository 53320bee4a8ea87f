# C-5003: After a restore, a bill named a filter that it had not counted

**Fixed.**

**Found by** a model that tested the fixes and had not written them, on real processes.

**How it showed.** A kept query was edited from UDP to TCP. After a backup and a restore, minutes that had counted only TCP came with a note that the query counted UDP until the restore.

**Cause.** A restore gives every version the new cluster's first epoch. The fix of [C-3009](C-3009-a-series-hid-its-edits.md) took that for the time of the edit, and so did the console's cards.

**Fix.** A restore first saves each confirmed edit's epoch in its receipt, and a later restore keeps it. `filter_edits` uses that. The console gets it as a version's `original_from_epoch`.

**Test.** `SeriesTest.anEditOfTheFilterKeepsItsTimeThroughARestore`. No test shows the console's card after a restore.

**Cost.** Seven bytes for each restored edit. A restore that an earlier release applied has lost these times.

# O-3601: `restore-history` succeeded, and dropped much of the history

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** With disks that took 8 ms to sync, a file of 379 MB was "restored", while each coordinator dropped over 300,000 steps. 31 of 80 series gave 503 everywhere, and `status` said that all was well.

**Cause.** A page was acknowledged once it was in the log. The files fell behind, and beyond 128 MB each coordinator dropped steps, counting on the leader's copy. The leader dropped them too.

**Fix.** A page is acknowledged once most voters say that its steps are in their files, so the client cannot outrun the disks. A slower minority copies what it dropped from them. Holding pages only during a backlog was considered: it would still have needed such a check at the end. `StepFiles` syncs a folder once for a batch, and not for each file. Lacking files at any coordinator show in `status`.

**Test.** `SeriesTest.aPageIsNotAcknowledgedUntilItIsInAMajoritysFiles`.

**Cost.** A restore runs at the speed of the disks, one page at a time.

**On real processes,** with four cores of a busy machine (a load of 55 to 100 on 32). A history of 389 MB took 141 s, of which 110 had the slow syncs. No step was dropped, and all 80 series could be read.

# O-5504: After restoring a backup from before finalize, old points were silently absent

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Until `restore-history`, the series gave 200 with no old points, a percentile was over the rest, and `status` said that all was well.

**Cause.** [O-3602](O-3602-a-backup-destroyed-the-only-history.md) had a backup name its series only from wire version 10, because only then can a command say that the last page is loaded. A backup of 0.2.0 names none at all.

**Fix.** A backup always names them. Before finalize, the history's first page ends the wait, and steps that have yet to come get 503 as any lacking file does. For a backup of 0.2.0, `UnnamedSeries` presumes that each kept query has points from its submission to the backup, until a history names the true runs. That is done as the file is read, and not in the state machine, so restores in old logs keep their outcomes.

Beside that, `restore-history` waited in vain for voters of 0.2.0, which cannot confirm a page. It now waits for most of those that can. That part was only reasoned, and has no test.

**Test.** `SeriesTest.theSeriesOfABackupFromBeforeFinalizeAreAwaitedUntilTheyAreLoaded`, for both kinds of backup. The tester's script passes.

**Cost.** If a backup of 0.2.0 has only kept queries that were too young to have a point, it has no history, and needs `restore-history --give-up` after finalize. Such a backup does not know its cancelled queries, which give 404 until their history is loaded. A restored cluster has its backup's wire version, so the runbook says to finalize again.

# O-4302: After one bad bit, a backup lacked a step that other coordinators had

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One bit flipped in one of three coordinators' files. `backup save` replaced a whole history with one that lacked the step, and `restore-history` later loaded that without a word.

**Cause.** A page only queued the copy of a missing step, and counted it as lacking. The fix of [O-3602](O-3602-a-backup-destroyed-the-only-history.md) already kept the old file, so the tester's script passed before this change, but the new backup still failed needlessly.

**Fix.** A page gets 503, which the client retries, until the others have been asked for each file in which it misses a step. Loading a history that was saved incomplete says so, and exits with 7.

**Test.** `SeriesTest.aBackupLacksAStepOnlyOnceTheOthersHaveBeenAskedForIt`. The command's new message has no test.

**Cost.** A page with a missing step is read at least twice.

**Runs.** The tester's script ran twice after the fix, and the second backup was saved whole both times. The first run still failed: `restore-history` got no reply within 2 to 3 s from any coordinator, on four cores that several other tests filled. That cause is inferred. The second run, with fewer beside it, passed. Its control was not run again. The machine was shared, with load averages over 100.

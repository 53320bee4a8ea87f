# O-4305: One bad sector under `history/` kept a coordinator unready for good

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Reads of one file of steps gave EIO. After a restart, `/readyz` said "copying history" for good, and the series gave 503, though two others had every step.

**Cause.** Only a missing file or a bad checksum counted as absent steps. Any other error was thrown before a peer was asked.

**Fix.** A file that any reader or writer fails to read is checked within 5 s. The check asks the others for all of its steps, and replaces the file atomically only once it has them all. The tester proposed setting the file aside after repeated errors, but an error may pass, and the file may be the only copy. If the others have all replied and lack a step, the coordinator becomes ready, and `status` names the trouble.

**Test.** `SeriesTest.aFileThatCannotBeReadGivesWayOnlyToAWholeCopy`.

**Cost.** One file's steps are held in memory while it is replaced.

**Runs.** The tester's script failed before the fix and passed after it. Its control was not run again. The machine was shared, with load averages over 100.

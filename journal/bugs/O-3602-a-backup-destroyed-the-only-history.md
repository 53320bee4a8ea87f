# O-3602: A backup after a restore destroyed the only copy of the series

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A scheduled `backup save nightly` ran between an offline restore and `restore-history`. It deleted or overwrote `nightly.history`, and exited with 0.

**Cause.** The file was replaced unconditionally, and a restored cluster did not know that it lacked anything.

**Fix.** Two things, since older backups name no series.

- A backup names its series' runs, and the restored cluster awaits them (`AwaitedRuns`) until their last page is written. Meanwhile those ranges get 503, `status` says so, and a history from it counts as lacking. `restore-history --give-up` ends the wait, or a lost file would have meant 400 days of it.
- `backup save` compares the new history with the old file's first page. If the old one has minutes that the new one lacks, or the new one lacks steps, both old files stay, and the new pair goes to `FILE.incomplete`. The history is moved into place before its backup, so a crash between leaves a history that covers the backup beside it.

**Test.** `SeriesIT`, with real processes and the command line; `SeriesTest.aRestoredClusterAwaitsItsSeriesUntilAHistoryThatIsNewEnoughIsLoaded` and `aLostHistoryCanBeGivenUp`.

**Cost.** About 40 bytes a series in a backup, from wire version 10 on. After steps are lost for good, an operator must move the old files away once.

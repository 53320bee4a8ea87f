# O-3603: `restore-history` silently ignored a newer file

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Monday's history was loaded by mistake, and then Tuesday's. That succeeded, and loaded nothing after Monday.

**Cause.** A run whose id was known stayed as it was, so the later steps belonged to no run and were filtered out. The command did not look at the count.

**Fix.** A file's runs extend known ones, and may go between them, as far as the minutes are not the cluster's own. The reply counts the steps that were refused, and the command fails if there are any. An older file loads, and says that more is awaited. Commands of wire version 9 keep their old meaning, so that logs replay alike.

**Test.** `SeriesTest.aRestoredClusterAwaitsItsSeriesUntilAHistoryThatIsNewEnoughIsLoaded`.

**Cost.** Before an upgrade is finalized, the newer file fails with that advice instead.

# O-4301: `restore-history` gave one query the series of another

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Two queries that differed only in their filters were added to a new cluster by hand, in the other order. `restore-history` succeeded, and each had the other's points for good.

**Cause.** A series was matched by its query's number, key, measure and days. Every new cluster gives out the same numbers.

**Fix.** A history's first page says when each query was submitted, which a restore keeps, and another time gets a 409. The replicated state is unchanged. Files of 0.2.0 lack the time, as does the series of a query that had been forgotten. Those are refused if they ended before this cluster's query was submitted. So such a file from a cluster that ran at the same time still passes, as does any series whose number is that of no query here.

**Test.** `SeriesTest.aQueryThatOnlyHasTheNumberOfASeriesDoesNotGetIt`, for both kinds of file.

**Cost.** Seven bytes a series. Queries that were added again by hand no longer get their old series, even in the old order: restore the backup.

**Runs.** The tester's script failed before the fix and passed after it. Its control was not run again. The machine was shared, with load averages over 100.

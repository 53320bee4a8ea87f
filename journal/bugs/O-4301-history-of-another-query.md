# O-4301: `restore-history` gave one query the series of another

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Two queries that differed only in their filters were added to a new cluster by hand, in the other order. `restore-history` succeeded, and each had the other's points for good.

**Cause.** A series was matched by its query's number, key, measure and days. Every new cluster gives out the same numbers.

**Fix.** A history's first page says when each query was submitted, which a restore keeps, and another time gets a 409. The replicated state is unchanged. Files of 0.2.0 lack the time, and at first one from a cluster that ran at the same time still passed. The backup beside such a file has the times, so the command line now copies them into the page.
A series whose query its own cluster had forgotten has no time anywhere, nor has a page of 0.2.0 that is posted without the command line. Those are refused only if they ended before this cluster's query was submitted. A series whose number is that of no query here is taken under that number.

**Test.** `SeriesTest.aQueryThatOnlyHasTheNumberOfASeriesDoesNotGetIt`, for both kinds of file, and `HistoryFileTest`.

**Cost.** Seven bytes a series. A history of 0.2.0 needs its backup beside it. Queries that were added again by hand no longer get their old series, even in the old order: restore the backup.

**Runs.** The tester's script failed before the fix and passed after it. It and its control passed again after the second fix, whose own case only the unit test shows. The machine was shared, with load averages over 100.

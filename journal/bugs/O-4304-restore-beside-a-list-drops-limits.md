# O-4304: A restore beside a list of the same name dropped the customers' limits

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A list without its column `limit` was imported into the new cluster before `backup restore`. The restore succeeded, every label was judged by the `ELSE` threshold, and an `ok` answer left out a customer at six times its limit.

**Cause.** The new cluster's list replaces the backup's, as is meant. But the check that a list suits its queries ran only when a list or a query was saved, and a restore pairs them in a third way.

**Fix.** The log refuses such a restore with a 409 that names the query, the list and the column. It uses the same `KeyThresholds.mismatch`, so a column in the wrong unit is refused too. The check is in the log, so no import can slip in after it. A kept list that would lower a query's least threshold is refused too: the queries cannot be priced until they are restored, and an import after the restore prices it. More labels or other prefixes are still taken as they are, as is the new cluster's traffic.

**Test.** `ListUploadsTest.aRestoreIsRefusedWhileAListWithoutItsLimitsWouldReplaceTheBackups`, and `aRestoreIsRefusedWhileAListWouldLowerItsQueriesLimitsUnpriced`, where equal and higher limits pass.

**Cost.** The backup's queries are parsed once more. It was not timed.

**Runs.** The tester's script failed before the fix and passed after it. It and its control passed again after the second fix, whose own case only the unit test shows. The machine was shared, with load averages over 100.

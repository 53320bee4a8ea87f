# C-3009: A series did not show that its filter was edited

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** The percentile gave the old prefix's figure under the new text, and an edited `overview-bits` was still called Traffic.

**Cause.** The cards knew only the newest version.

**Fix.** A card marks a filtered query, and names each edit of the filter since its range began. The cluster keeps only a query's first and recent versions, so the percentile's card says when some are no longer listed. `series`, `percentile` and the CSV files still do not name edits.

**Test.** `ConsoleCoverageIT.aSeriesAndItsCardShowAnEditOfTheFilter`.

**Cost.** One request for each card and edit.

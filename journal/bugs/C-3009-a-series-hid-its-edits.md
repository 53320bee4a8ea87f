# C-3009: A series did not show that its filter was edited

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** The percentile gave the old prefix's figure under the new text, and an edited `overview-bits` was still called Traffic.

**Cause.** The cards knew only the newest version.

**Fix.** A card marks a filtered query, and names each edit of the filter since its range began. The cluster keeps only a query's first and recent versions, so the percentile's card says when some are no longer listed.

The API's series and percentile name them too, as `filter_edits`, and a CSV file then has the column `filter_edited`. The commands print each with the former text. Once a cancelled query's record has expired, its series has no versions to name.

**Test.** `ConsoleCoverageIT.aSeriesAndItsCardShowAnEditOfTheFilter`, `SeriesTest.aSeriesAndItsPercentileNameAnEditOfTheFilterButNoOther` and `PercentileCommandTest.anEditOfTheFilterIsInTheFileAndInANote`.

**Cost.** One request for each card and edit.

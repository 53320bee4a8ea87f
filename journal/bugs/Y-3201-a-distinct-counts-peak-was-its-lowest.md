# Y-3201: A distinct count's peak was its lowest value while its window filled

**Found by** a model that tested history, and had not written it.

**How it showed.** One scrape gave a key 6,376 now, and 2,406 as its peak of the last minute.

**Cause.** `RecentKeys` compared estimates divided by the epochs covered. That suits a sum, which is shown as a rate, but not a distinct count.

**Fix.** A peak holds the value that is shown, from `Rates.perSecond`, and both the comparison and the metric use it.

**Test.** `CurrentAnswersTest.aDistinctCountsPeakIsItsHighestCountWhileItsWindowFills`.

**Cost.** None.

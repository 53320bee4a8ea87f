# U-3007: A percentile took a partial step for a whole one

**Found by** a model that tried the product as a new operator would.

**How it showed.** A query that began two minutes into a step had a percentile of 600 Mbps for a steady 1 Gbps, with no gaps.

**Cause.** The API gave only sums, and the CSV, the command line and the console each divided them by the whole step.

**Fix.** `SeriesReader` also ranks each point's mean over its own epochs, and the three only print that. They say how many steps were partial. The sums keep their meaning, which programs rely on. Leaving partial steps out was considered, but a young series would then have no figure, while `series` shows one. A step of a few seconds can be the peak at `-p 100`.

**Test.** `SeriesTest.aPercentileOfRatesDoesNotTakeAPartialStepForAWholeOne`.

**Cost.** A range with a partial step is read twice, which should double its time and keeps its memory. That was reasoned, not timed.

# C-3003: The console's percentile lost the last step of a range

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** 12:30 to 12:40 gave one step and 127 Mbps, where the command line gave two and 137.

**Cause.** A range's times are the closes of its epochs. The page rounded the last epoch down as if it were the end.

**Fix.** It asks for the steps that begin between the two times, as the command line does, and shows the API's rates.

**Test.** `ConsoleCoverageIT.aPercentileHasTheChosenStepsAndTakesHoursOnlyWhenAsked`.

**Cost.** None.

# U-3008: A late bill silently used hourly steps

**Found by** a model that tried the product as a new operator would.

**How it showed.** Once `--from` was over 40 days ago, the same command gave the percentile of hours, and did not say so.

**Cause.** `percentile` shared the default step of `series`, and the console took the finest step that was left.

**Fix.** The command refuses without `--step`, and the console waits for a click. Every form of output states the step.

**Test.** `ConsoleCoverageIT.aPercentileHasTheChosenStepsAndTakesHoursOnlyWhenAsked`.

**Cost.** A script that reads old ranges must add `--step 1h`.

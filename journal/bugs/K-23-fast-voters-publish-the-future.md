# K-23. Fast voters publish future epochs

**Open.** If the voters restart with fast clocks and hear few or no switches, future epochs get `no_data` as their first answer, and new queries are refused once the clocks are right.

## How it showed

Found by reading, and reproduced on real processes by a model that tested recovery and had not written it. The voters returned three minutes fast, while the switches were paused.

## Cause

`ClusterTime.update` waits 5 s for switches, and then takes the slowest voter as the second witness.

## A fix to try

Close nothing far beyond the log's last time until most enrolled switches agree. No fix was attempted, and no test in the project shows this yet.

# R-310. After a forced start or a restore, switches were taken for their own duplicates

**Fixed.** Statistics that outlast their incarnation are sent as a forecast.

## How it showed

`RunbookIT` and `HistoriesIT` got `no_data` for the new cluster's first whole epoch. It was never released.

## Cause

A switch that changes its cluster becomes a new incarnation, but still sent the statistics of its last epoch. Two incarnations in one epoch are rivals, whose reports are held.

## Fix, test and cost

`TrafficStatsReporter.startOver` marks them as a forecast, which proves no overlap. Those two tests show it. It costs nothing.

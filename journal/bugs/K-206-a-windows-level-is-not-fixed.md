# K-206. The proof takes a window's planned level to be fixed

**Open.** No wrong answer has been seen.

## How it showed

A model that [read the proof a second time](../sliding-windows.md#a-second-reading) found it by reasoning.

## Cause

A window's hashes last, and its planned level follows its envelope, which grows with the pairs that were reported. So the level depends slightly on the hashes that the bound takes to be independent of it.

## What a fix costs

Dividing a window's delta among all 769 levels makes the bound hold whichever is planned. These figures are from `DistinctBound.levelFor` and `epsilonAt` with that delta. The change itself was not made.

| distinct count | pairs an epoch | more pairs sampled | epsilon at today's level |
| --- | ---: | ---: | ---: |
| over 2,000 in 1 minute, within 25% | 1 million | 11% | 27.4% |
| the same | 100 million | 9% | 26.9% |
| over 20,000 in 5 minutes, within 10% | 1 million | 22% | 11.2% |
| the same | 100 million | 16% | 10.9% |

So every such window would be `degraded` in a rolling upgrade, until all its panes were sampled at the new level, and would outgrow its reservation. The new bound must begin with a query's version, and be priced with it. There was no time to build and test that.

## Test

`PlannedLevelTest`, marked as expected to fail.

# K-206. The proof takes a window's planned level to be fixed

**Fixed.** No wrong answer had been seen.

## How it showed

A model that [read the proof a second time](../sliding-windows.md#a-second-reading) found it by reasoning.

## Cause

A window's hashes last, and its planned level follows its envelope, which grows with the pairs that were reported. So the level depends slightly on the hashes that the bound takes to be independent of it.

## Fix and cost

A window's delta is divided among all 769 levels, so its bound holds whichever is planned (`DistinctBound.ANY_LEVEL`). Switches plan their levels, and admission prices them, by the same bound. These figures were worked out with `levelFor` and `epsilonAt` before the change.

| distinct count | pairs an epoch | more pairs sampled | epsilon at the former level |
| --- | ---: | ---: | ---: |
| over 2,000 in 1 minute, within 25% | 1 million | 11% | 27.4% |
| the same | 100 million | 9% | 26.9% |
| over 20,000 in 5 minutes, within 10% | 1 million | 22% | 11.2% |
| the same | 100 million | 16% | 10.9% |

Switches of the last release plan the former levels, so coordinators keep the former bound until `upgrade finalize`. If that comes within a window's length of the last switch's upgrade, a window in a full plan can be `degraded` for the rest of that time.

| other option, only reasoned | why not |
| --- | --- |
| Rotate the secret ([K-207](K-207-a-windows-secret-stays.md)) | The hashes still last for a window, within which an envelope can grow |
| Weights around the level that the query alone suggests | It saves about half of the cost, but the proof would rest on a guess at where levels fall |
| Doob's inequality over the nested samples | It needs a fixed coarsest level, and loses the sharpening of the binomial's tail |

## Test

`PlannedLevelTest` was marked, and passes. `SlidingWindowsTest.aDistinctCountStatesNoLessThanTheBoundThatHoldsAtAnyLevel` holds a real answer to it.

# K-3038. A share of samples was admitted on an estimate that errs high

## How it showed

A model that read the project's record found it in [a study of ours](../shares-over-windows.md#checked). `lab study windows --workload sampled,seed=6177 --epochs 60` admitted 309 sums, and two were `degraded` with their full windows, which it put down to admission's estimate. That repeated before the fix.

## Cause

A share's samples were judged by the estimate that prices budgets. That one errs high on purpose: it adds a row that was not seen, and a standard error of the records' sizes, and spreads matches over switches that showed none.
Windows took two standard errors off it, which is no confidence bound when one row of a busy router is most of the estimate. Shares without a window took nothing off.

## Fix

Samples are judged by an estimate of their own (`SampledInputs.Matches`). It is the plain sum of the matching rows' weights, and a share must have enough samples at the lower end of its 99.9% gamma interval, or at three quarters of it if that is less.

## Test

`SampledEnvelopeTest.sharesOfRareFiltersAreNotAdmittedOnALuckyEstimate` fails without the fix, on traffic that is exactly steady.

**The study's two cases were not what the record said.** We counted their customers' traffic in each epoch, in GB:

| query | before admission | its new estimate | afterwards | with its full window |
| --- | --- | ---: | --- | --- |
| `customer-158-sent-140` | 21, 83 | 56 | 13 to 19 | was 0.313 for 0.3, and is now `ok` |
| `customer-255-received-39` | 87, 86 | 91 | about 110, and from the sixth epoch 30 to 37 | was 0.115 for 0.1, and is now 0.112 |

Both estimates were right, and the traffic then fell to a third. So the one that is still `degraded` is [Q-9](Q-9-fallen-traffic-is-degraded.md).

## Cost

The study admits 280 of its 420 sums, where it admitted 309. About one in a thousand of the shares that only just fit can still be overestimated, by the interval's own terms. More rows in the statistics would admit more, and were not tried.

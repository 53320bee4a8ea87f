# K-3038. A share of samples was admitted on an estimate that errs high

## How it showed

A model that read the project's record found it in [a study of ours](../shares-over-windows.md#checked). `lab study windows --workload sampled,seed=6177 --epochs 60` admitted 309 sums, and two were `degraded` with their full windows on steady traffic. That repeated before the fix.

## Cause

A share's samples were judged by the estimate that prices budgets. That one errs high on purpose: it adds a row that was not seen, and a standard error of the records' sizes, and spreads matches over switches that showed none.
Windows took two standard errors off it, which is no confidence bound when one row of a busy router is most of the estimate. Shares without a window took nothing off.

## Fix

Samples are judged by an estimate of their own (`SampledInputs.Matches`). It is the plain sum of the matching rows' weights, and a share must have enough samples at the lower end of its 99.9% gamma interval, or at three quarters of it if that is less.

## Test

`SampledEnvelopeTest.sharesOfRareFiltersAreNotAdmittedOnALuckyEstimate` fails without the fix.

## Cost

More shares of rare filters are refused. About one in a thousand of the shares that only just fit can still be overestimated, by the interval's own terms. More rows in the statistics would admit more, and were not tried.

# Each sampling rate is counted apart

## The problem

An operator's trial added one router with 1 Gbps at 1 in 8,192, and sent 13 Gbps through the others against a threshold of 12. The bound went from 11% to 41%. The victim was listed, but a `degraded` answer raises an alert only if the key's lower end is within the query's ε of the threshold.

The merge knew only a key's sum. The bound had to assume that all of it was sampled at the coarsest rate, or else take all of the coarse router's traffic off it.

## Options

Only the last was built. The others were judged on paper.

| option | verdict |
| --- | --- |
| Pick the best choice of what to set aside for each end of the interval | Mends that trial, but not a coarse router with more than about εT of other traffic |
| Have each switch declare its largest key | Fails when the coarse router has a large key of its own |
| Keep a key's sum by stratum, and add up an interval for each | The errors add linearly, and each stratum pays for the whole fleet's rounding |
| Keep it by stratum, and use one Chernoff bound with a tilt for each | Chosen. Each stratum's part gets a weight between 0 and 1, so no router can lower the result by more than its effect on the share of δ |

## Result

From `MixedRatesTest`. The victim has 13 Gbps at the other four switches, and an alert needs a lower end of 10.2.

| others | coarse router | its traffic | of that, to the victim | ε | the victim's lower end | that of 13 Gbps at the coarse router alone |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 1 in 1,024 | 1 in 8,192 | 1 | 0 | 0.36 | 11.9 | |
| 1 in 1,024 | 1 in 8,192 | 100 | 0 | 0.37 | 11.9 | 9.9 |
| 1 in 1,024 | 1 in 8,192 | 100 | 1 | 0.37 | 12.6 | 9.9 |
| 1 in 1,024 | 1 in 65,536 | 400 | 1 | 2.52 | 12.1 | 5.2 |
| unsampled | 1 in 65,536 | 400 | 1 | 2.46 | 13.0 | 5.2 |

The answer stays `degraded`, rightly: the coarse router may have missed another key. `CoarseRouterIT` has the alert on real processes, and fails without the new bound.

## Cost

The new bound has δ/16, taken from the part for answers that leave strata out, so no query is admitted differently. Between coordinators, a candidate key with samples takes a few more bytes for each stratum. Unsampled fleets send the same bytes as before.

# S-3902. A distinct count's envelope was far below its traffic on a mixture

**Fixed,** with S-3903.

## How it showed

A model that tested the switch and admission, and had written neither, ran steady traffic on real processes. A customer had 20,000 address pairs an epoch, and one host scanned another's ports. The customer's distinct counts got envelopes of about 5,000 pairs, so 60 were admitted where 9 fit, and some answers were `degraded`.
Beside 500 hosts with 380 connections each, a count with 20,050 pairs got an envelope of 1,345 (S-3903).

## Cause

An envelope was twice an estimate that takes all traffic to be alike. It divided a filter's flows by the whole switch's flows for each pair, and extended the sample's keys by Heaps' law. Both fail by any factor on a mixture.
No better estimate exists: a sample of 600 flows cannot tell 20,000 pairs of one flow from 2,000 of ten. An envelope then grew to at most twice the same wrong figure, whatever the answers showed.

## Fix

`MatchingPairs` has a ceiling beside the estimate, and an envelope covers both. Each sampled flow whose pair is seen once stands for as many pairs as flows. The pairs that repeat are added, and the result is held to the matching flows, to each switch's own count of address pairs or flows, and to the values that the filter allows.
The query is priced at that envelope. Growth is limited to twice a fresh envelope, which is now above the traffic with its headroom. The special case for TCP sessions is deleted.

| option | verdict |
| --- | --- |
| Leave the sample's repeating pairs out of the switch's mean | Reasoned only. It mends the scan, but not 5,000 hosts with 40 connections each, which the sample sees once |
| A sample of address pairs with their addresses, at every switch | Not built. It costs every switch counters and uplink, and does nothing for pairs with ports or prefixes |
| A ceiling of 3 standard errors, times a tenth for the switches' sketches | `wide` admitted 494 of the mix, and `demo` 391 |
| **2.5 standard errors of both together** | Below |

## Cost

The mix was admitted on three epochs of the product's samples of each workload, with no switch running it.

| workload | before | after |
| --- | ---: | ---: |
| `kestrel`, seed 811203 | 497 | 497 |
| `wide`, seed 5 | 497 | 496 |
| `dense`, seed 5 | 332 | 325 |
| `demo`, seed 5 | 407 | 392 |

A new distinct count hashes all its matching rows once, up to 131,072. The whole mix on `kestrel` is still priced in 2 s.

## Test

Two tests of `MixedTrafficTest` were marked, and pass. `SteadyMixturesTest` admits random queries on random mixtures. On 40 mixtures, 60 of 4,126 envelopes were too low before, and 3 of about 3,950 are now.

Both of the tester's scripts pass on real processes, with their controls, at a load of 45 to 60. Beside the scan 35 of 60 queries are admitted, and 9 without it; beside the busy hosts 18 of 18, and 11. Such an envelope covers the traffic, but has less headroom than twice, until it grows.

# Q-9. Answers are degraded because traffic has fallen

**Open.** Shares can be `degraded` when much more than a third of a large fleet's traffic is lost, if the plan is too full to leave spare counters and uplink, or the switches that are left are very busy. So can a share of sampled traffic that falls until it has too few samples. Their stated bounds still hold.

## How it showed

Found by an independent review of admission, the client and the command line, at `71beb445`.

Eighty of 120 switches were killed late in an epoch, and 4 of 16 shares were `degraded` at 18% of their envelopes. A share on sFlow was `degraded` at a quarter of its traffic.
A storm lasted 0.26 s into an epoch at 90% of the envelope, and 4 of 4 distinct counts were `degraded`.

## Cause

`ErrorBudgetAllocator` counts on 70% of a share's threshold surviving. `SampledInputs` plans for 75% of the traffic. A switch took a query to be beyond its envelope if it had been in the last epoch and its traffic came as fast.

## Fix

**A storm's last epoch is fixed for sums only.** A sum is beyond its envelope only once it has used it up in this epoch. Its pace decides only who gives way when a switch has nothing else left to give.

The same rule was tried for distinct counts, and undone. It cured the case, on real processes too, but every epoch of a storm then cost what the first does, and healthy switches missed revision 0 when a coordinator failed:
`SimulationTest` failed on seed 2 of `FULL_UPLINKS` and seed 7 of `TENFOLD_STORM`, and both pass without it. In the second epoch of `lab study storm --workload wide,seed=1 --one-in 3`, 407 of 495 answers were `ok` for 467, and the last seal left after 1,260 ms for 948.
What to try next is to give that rule a switch's spare uplink only, or to leave more room for a failover at the close.

**A lost fleet is fixed for plans that leave room.** `StandingAlone` has each switch keep a share's epsilon on its own traffic, as far as the reservations leave counters and uplink spare.
Doing that for every share, and reserving it, was tried in two ways. Both left no answer degraded with 2 of the 4,000 switches of `wide` remaining, and both cost too many queries, since real processes admit up to 20 fewer than these:

| shares stand alone | admitted on `wide`, seed 1 | million reports there | admitted on `kestrel` |
| --- | ---: | ---: | ---: |
| only on what is spare | 495 | 34 | 487 |
| always, with budget transfers | 464 | 50 | 423 |
| always, without them | 451 | 37 | 415 |

What remains to try is a cheaper way to report a light switch's keys.

**A share of too few samples cannot be fixed.** Its envelope includes any lower traffic. Let a router that samples 1 in 1,000 carry 10,000 packets, and let one key have 3% of them in one world and 8% in another, with a threshold of 5% and an epsilon of 0.3.
The key must be left out in the first and listed in the second. It has no sample at all with the chances 0.74 and 0.45, and the switch then sees the same, so no answer is right with a chance of 1 − δ in both.
The only ways out are to refuse every share on samples, or to leave a healthy switch out, and the contract rules out both.

## Test

In `InsideEnvelopeTest`, `sharesAreAnsweredAsAskedWhenMostOfALargeFleetIsLost` fails without the fix and passes with it. The rule for sums has no test of its own.
`theEpochInWhichAStormEndsIsAnsweredAsAsked`, `sharesThatLeaveNothingSpareAreAnsweredAsAskedWhenMostOfALargeFleetIsLost` and `aShareOfSampledTrafficThatHasFallenIsAnsweredAsAsked` show what remains, and are marked as expected to fail. On real processes, all 16 shares were `ok` when 80 of 120 switches were killed.

## Cost

Sums can use more of the uplink in a lasting storm. A large fleet with few queries sends more reports, by at most 40 million an epoch.

## A storm's last epoch, for distinct counts

That is fixed too. A count is beyond its envelope only by this epoch's pairs, and the last epoch decides only [what waits](../pair-bands.md). `theEpochInWhichAStormEndsIsAnsweredAsAsked` passes unchanged, and so do both simulations that failed before.
The price is that the second epoch of a tripled storm on `kestrel` sends about 130 million pairs, where it sent 114.

## Sums: late switches, and too few samples

A switch that opened an epoch late counted on a fifth of the last epoch's traffic, or of an earlier one's, whatever its own rate. It now presumes only what promise 5 allows (`PresumptionTest`).
The limit of too few samples is now a passing test of two histories, `aShareOfTooFewSamplesIsTrueOfBothHistoriesThatGiveThem`. A lost fleet under a full plan remains.

## Traffic that admission overestimated

A share of a small customer's samples is `degraded` in the same way if its traffic was never as high as admission estimated. Over 5 minutes that was four of the mix's 309, and is now two ([the measurements](../shares-over-windows.md#checked)).

The estimate is [now unbiased](K-3038-a-share-was-admitted-on-a-high-estimate.md). Those two turned out to be real falls, and one is still `degraded`.

## A fall that leaves enough samples

A share could be `degraded` by a fall that left it samples enough. Admission had given most of its epsilon to counting, and switches spent that on rounding though they had room to spare.
In a fleet of up to 100, a switch with sampled input now reports exactly as many of its smallest measurements as fit in 64 kB (`SumReports.finestQuanta`). It declares less error, so no bound has changed.
`SampledEnvelopeTest.aShareIsOkAfterAFallThatLeavesEnoughSamples` has traffic fall to 27%. Its epsilon was 0.26 for 0.2 without this, and it is `ok` with it. The cost is those 64 kB an epoch at most.

**Still open:** a fall to too few samples, for which the two histories above show that no fix is possible, and a lost fleet under a full plan. A window's floors, and the switches of a larger fleet, still spend their part of epsilon after a fall.

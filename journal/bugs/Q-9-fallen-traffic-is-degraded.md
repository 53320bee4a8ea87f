# Q-9. Answers are degraded because traffic has fallen

**Open.** Shares can be `degraded` when much more than a third of a large fleet's traffic is lost, if the plan is too full to leave spare counters and uplink, or the switches that are left are very busy. So can a share of sampled traffic that falls by over a quarter. Their stated bounds still hold.

## How it showed

Eighty of 120 switches were killed late in an epoch, and 4 of 16 shares were `degraded` at 18% of their envelopes. A share on sFlow was `degraded` at a quarter of its traffic.
A storm lasted 0.26 s into an epoch at 90% of the envelope, and 4 of 4 distinct counts were `degraded`.

## Cause

`ErrorBudgetAllocator` counts on 70% of a share's threshold surviving. `SampledInputs` plans for 75% of the traffic. A switch took a query to be beyond its envelope if it had been in the last epoch and its traffic came as fast.

## Fix

**A storm's last epoch is fixed.** A measurement is beyond its envelope only once it has used it up in this epoch. Its pace decides only who gives way when a switch has nothing else left to give.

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

In `InsideEnvelopeTest`, `theEpochInWhichAStormEndsIsAnsweredAsAsked` and `sharesAreAnsweredAsAskedWhenMostOfALargeFleetIsLost` fail without the fixes and pass with them.
`soAreSharesThatLeaveNothingSpare` and `aShareOfSampledTrafficThatHasFallenIsAnsweredAsAsked` show what remains, and are marked as expected to fail. On real processes, all 5 counts were `ok` in the storm's last epoch, and so were all 16 shares when 80 of 120 switches were killed.

## Cost

Every epoch of a storm now costs what its first does, and what is *beyond* its envelope is less accurate. These figures are for the second epoch of a tripled storm (`lab study storm --workload wide,seed=1 --one-in 3`):

| | `ok` of 495 | worst epsilon, times that asked | million pairs | ms to the last seal |
| --- | ---: | ---: | ---: | ---: |
| before | 467 | 4 | 14.1 | 948 |
| after | 407 | 231 | 20.6 | 1,260 |

The last figure is over the 1.2 s that the study allows and the 1.22 s that a switch plans for. What a storm's first epoch risks for the deadline at full size, every epoch of it now risks. That was not measured.

A full switch that was held up also catches up more slowly in a storm. A large fleet with few queries sends more reports, by at most 40 million an epoch.

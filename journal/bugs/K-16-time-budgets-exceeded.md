# K-16. A switch's processor, the log's commit and first epochs can exceed their time

**Open.** A very busy switch can be late inside the envelopes if its link is nearly full and its packets get smaller, or if its records grow by more than the headroom while the queries' own traffic does not. Over a round trip of 40 ms a failed leader takes longer than the deadline allows for, and a switch with a full uplink, the worst clock and a failed home can need 80 ms more than the cutoff gives it.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

With a round trip of 40 ms, a failed leader cost 970 to 1,625 ms, where `TimeBudget` allows 870 (`lab/round-trip 40 1500`). The first epoch after 2,000 submissions was read after 6.7 and 8.6 s.
In a test, switches that were admitted at 6 million records a second needed 7.8 s of processor time an epoch at 1.9 times that traffic, where 4.5 s are allowed.

## Cause

Admission reserved processor time for the present traffic, and not for the envelope.

A new leader's connections have carried little, so TCP's slow start takes eight round trips for 2.4 MB of answers, where a commit is allowed two. Ratis also takes up to two timeouts to notice a silent leader.

The late first epoch was most likely the benchmark's own doing: it opens its streams only when it has submitted every query, and by then the first of them have long had answers.
With a stream open from the start, 2,000 queries were admitted in 26 s on 20 switches, and no answer took over 419 ms. The run with 20,000 switches was not repeated.

## Fix

Processor time is now reserved with headroom, both for reading records and for each query, up to the traffic that fills a link of 100 Gbps. Without that limit `dense` admitted no query at all, because reading twice a full link's packets takes all of the time.
Nor does an envelope limit records: one of bytes allows any number of small packets, and a filter's allows any other traffic.

The last bytes of a full uplink wait up to two round trips for the pacer. The earliest cutoff of a large epoch now allows for them, and is 1,510 ms where it was 1,430 (`TimeBudgetTest`). The usual cutoff cannot move, since all the time after it is taken. Nor did that of slow merges: with 80 ms more, the last resort overtook one in `ShortOfProcessorsTest`.

Allowing for a new leader's slow start would need a cutoff 240 ms sooner, which would cost healthy switches in every failover.

**Keeping the log's connections warm was tried, helped, and was not kept.** In the trial, `Links` sent padding to every peer on the bulk channel every 2.5 s, as probes of 50 kB with empty replies.
The table has the milliseconds to commit 2.4 MB when the leader is paused, as the least, median and worst of five trials.

| padding for each peer | proposed 2 s after the fault (150 allowed) | proposed at the fault (870 allowed) |
| --- | ---: | ---: |
| none | 378 / 386 / 417 | 814 / 937 / 1,093 |
| 300 kB, or 1 Mbit/s | 201 / 231 / 251 | not run |
| 2.4 MB, or 7.7 Mbit/s | 136 / 175 / 524 | 710 / 733 / 828 |

That is `FailoverBench`, run as [the journal](../log-elections.md#measured) shows, with `-Dlog.voters=3 -Dlog.trials=5 -Dlog.rest=6000 -Dlog.faults=pause`, and `-Dlog.after` at 2000 or 0.
It had five shared cores of an AMD EPYC VM with TCP BBR, at a load average of 80 to 140, so the figures are rough. With no fault the medians were 265 ms without padding and 210 ms with 2.4 MB, which is also over the 150.

So cold connections are most of a new leader's extra time. But the padding shares a connection with entries, and would take more than all of the narrow links of [K-3](K-3-full-links-stop-answers.md).
By reasoning, it would not help under CUBIC either, where Linux shrinks an idle connection's window unless `tcp_slow_start_after_idle` is off. Five voters, loss and narrow links were not measured.
Next, size the padding by the last epoch's answers and stop it on paced links, and start an election as soon as the leader's connections close.

## Test

`HeadroomTest.aSwitchHasTheProcessorTimeForTrafficInsideTheEnvelopes` fails without the fix and passes with it. `aFullLinkHasTheProcessorTimeForTwiceThePackets` is marked as expected to fail. So is `NewLeaderTest`, which has only the arithmetic of the slow start.

## Cost

A half-full link admits about as few queries as a full one, and a switch that could not read twice its records admits none. `wide`, `kestrel` and `dense` lose no query to this. The largest epochs have 80 ms less for their merge.

## With look-ups on helper threads

Still open. A switch without helpers cannot read twice a full link's packets, and one with helpers would lose about half of its queries by reserving for that.
Taking the limit of a full link out of the price was tried again, and passed the marked test. But two links of `dense` then admitted 33 queries for 314 at the default headroom, and none for 74 without helpers. At a headroom of 1.25 they admitted 252 for 318. It was not kept.

## Cuts between sites

In 12 of 1,000 seeds of the simulation's three sites, a healthy switch missed one revision 0, mostly because one cut took its home out of the view and hid its standbys.
That part is fixed: see [the journal](../sites.md#cuts-between-two-of-three-sites). `SimulationTest.everyPromiseHoldsAcrossSitesThroughSeededFaults` no longer excuses it.

**A busy switch can still miss one.** A model that had not written the code ran new seeds: 1 of 200 of `SITES` failed so, and 2 of 120 of `FAR_SITES`, each after a single one-way cut within 70 ms of a close.
In seed 5059, the switch's home is the only aggregator of its site, and the cut hides the site of its standbys. The third site has none of its 19 frames, and the uplink needs 1.2 s to send them again.
Next, try a lone aggregator's two standbys in two different sites. `SimulationTest.aBusySwitchWhoseHomeAndStandbysAreCutApartAtACloseIsInRevisionZero` is marked as expected to fail.

## With one schedule

The case of seed 5059 passes now, in five variants of its delays, since an epoch [waits until its last merge](../one-schedule.md) for a switch that has lost its home. Its test is no longer marked.
A stall of a second fits after the cutoff up to a round trip of 100 ms. A leader that stalls while it commits at the cutoff does not, if the election is slow: `LargeEpochsTest.aLeaderThatStallsWhileItCommitsAtTheCutoffCostsNoDeadline` is marked.

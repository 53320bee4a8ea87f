# The start of an epoch on a full link

**Outcome.** A packet in the first 300 ms makes 4 updates where it made over 30. **That is not yet a link carried by one core:** on a loaded machine the backlog still reached about 20 million packets.

Figures are for the 420 sums at a full link of `carrier`, through the meter alone, tuned 250 to 500 ms late. They are single runs of a scratch harness, on three shared cores at a load of 15 to 50. Counts are reliable, and times vary twofold.

## The problem

A share's sampling threshold follows the traffic so far, and so does its slack. Both begin at 0. The flow cache held 2 ms of a full link.

## What was built

1. A switch with over a million records a second presumes a twentieth of the last epoch's totals, and caches no flows.
2. It has a head start of slack, or its first samples would all need entries. Presuming its own traffic would overspend when traffic moves between switches.
   So the head start comes from the 3% of the error that was spare. Switches divide 2% by their traffic in the last epoch, which adds up wherever this one's enters.

| seed 1 | updates a packet: to 320 ms; to 600; to 2,000; later | counters needed |
| --- | --- | ---: |
| nothing presumed, as in a first epoch | 32; 12; 1.5; 0.51 | 45,100 |
| presuming, with no head start | 4.0; 3.9; 1.5; 0.51 | 53,700 |
| with the head start (`d86f09d0`) | the same | 43,500 |
| **with buckets sized past it** (`1893c0e5`) | the same | 36,800 |
| and coarse sampling from 600,000 updates, for 2 million | not read | 41,900 |
| from 200,000 | 1.9; 1.8; 0.77; 0.28 | 46,000 |

With seed 41, which nothing was tuned on, three presuming epochs needed 37,200 to 37,700 counters and 166 to 179 kB. They took 105 to 144 ns a packet, with longest backlogs of 23 to 42 million packets.
The first epoch took 284 ns, with 162 million. Coarse sampling from 200,000 took 101 to 156 ns, with 19 to 60 million: the load hid its gain.

A switch's first epoch, and the one after a skipped epoch, may presume nothing. After an outage of the coordinators it can presume only its own traffic.

## Was it right?

On `dense,seed=41,switches=2,load=0.1`, the oracle recounted a presuming epoch, and one that fell to 6%. All 420 answers were `ok` in both, with 4,410 and 4,049 keys listed, and none was wrong. `PresumedTrafficTest` keeps a small form of this.
Those links, at 1.2 million packets a second, needed 63,000 counters and sent 458 kB. Their head start is ten times smaller, which may be why. Six full links were not recounted here.

## The flow cache

| `wide,switches=200` for five epochs; `kestrel,switches=110,load=0.5` for three; seed 2 | processor seconds, with generator and merge |
| --- | --- |
| **half of the counters** | 105; 160 |
| a fifth | 115; cut off |
| none | 145; 185 |

So it stays for slower switches. Thinning its flows changed no count of updates at the busiest switch of `wide`, and was deleted. It is at `d86f09d0`.

## What to try next

Updates stay at their peak until 600 ms, though the traffic passes the presumption at 250. Earlier tuning would shorten the backlog, but not lower the peak. Only coarser sampling does that, and it costs counters in the first 20 ms.
Holding the first 16,000 packets as well might pay for those.

## A second attempt

**Outcome.** A packet of `carrier` makes about 1.5 updates at the start where it made 2.3, and the first 100 ms have a third of the eviction passes. [The backlog](looking-up-on-any-thread.md#old-and-new-alternately) fell to 20 ms at best with two threads, and still does not fit the rings with one.

The traffic may stop at any moment, so at 250 ms the whole error must already fit a twentieth of the last epoch. No schedule avoids that. Only a larger part for sampling lowers the peak, and it costs counters.
Counts are from single runs of seed 1 in virtual time.

| change | gain by itself |
| --- | --- |
| in a large fleet, a share samples coarsely from 100,000 updates | 2.3 to 1.0 updates a packet. By the cost model it took 10,000 counters, or 30 queries, so it is limited to ε ≤ 0.1, which by that model keeps 60% of the gain |
| token buckets begin at the last epoch's size | 49 to 17 passes in the first 100 ms |
| a new sum's buckets are sized past its head start, and a share does not sample first | 68 to 23 passes, and 142 kB of early reports to none |
| an absolute sum spends only 8% on sampling before it drops | 33,000 counters at 500 ms, for 38,000 with 1%. With no limit, it had no slack when it changed over |
| a switch that has just started presumes from the tunings that it heard, after 3 ms | not measured. It should make 1.5 updates for 32 until its first tuning |
| a switch that turns busy tells its progress more often at once | not measured |

What failed or was left:

- **A larger head start,** of 5% or 8% for 2%. Alone it doubled the passes, as buckets were sized by it and came out too small. With carried buckets it saved two passes, and cost the fleet 3% more reports.
- **Sampling coarsely only until the presumption is passed** was only reasoned. It would give those 10,000 counters back, but every switch must then know the last epoch's total to take its slack back. It is the next thing to try.
- **A fleet that starts from idle** has nothing to presume, and is as slow as before. With a full plan it also lost 61 of `dense`'s 417 answers. Coarse sampling was blamed first, wrongly:
  the duplicate filters grew before the sums had shown any need, and took up to half of their counters. Sums now keep their reservations after an idle epoch, and all 417 are `ok`. `PairFiltersTest` fails without that: sums are left 23,811 of the 40,000 counters that they reserved.

## When a switch presumes, at `ef18d310`

A switch with over a million packets a second may presume a twentieth of the last epoch's total. If it was not fast in the last epoch, it does so once a million packets have come at that pace, or 100,000 wait in its queue. A new switch, or one that has been fast before, needs only 32,768 at three times that pace.
In later ones it also starts with its part of the spare error, so that it has tokens at once. Its first 4,096 records wait in the flow cache, and if they come at under a twentieth of the last epoch's pace, it presumes nothing.

# Warm links between sites

**The problem.** A merge sends tens of megabytes between sites in one burst, once in 5 s. A stock kernel spreads that over several round trips: its send buffer holds 4 MB, and a link that was idle starts slowly again.

## The runs

Recorded `kestrel`, `--smooth`, seed 310577, 497 queries, three coordinators in three sites 90 ms apart, with the short merge. Each row is one run of 8 epochs on a quiet 32-core VM. *Warm* is `tcp_slow_start_after_idle=0` with buffers of 32 MB. The leader's site varied, which is worth about 45 ms.

| TCP | loss | median wait, ms | worst | until proposed, median |
| --- | --- | ---: | ---: | ---: |
| BBR, stock | none | 797 | 1,213 | 646 |
| BBR, warm | none | 527 | 802 | 322 |
| CUBIC, warm | none | 447 | 490 | 294 |
| Reno, warm | none | 489 | 539 | 297 |
| CUBIC, warm | 1 in 10,000 | **2,763** | **9,436** | 2,558 |

## The choice

We expected to choose CUBIC, which is Debian's default and was the quickest. BBR's worst epochs are probably its probes of the path, in which it sends four segments a round trip.
But with one packet in 10,000 lost, CUBIC settles at about 2 MB a second on each connection, and answers came 9 s late, one of them without half of the switches. A long link that loses so little is healthy. So the package sets BBR, and we pay for it on perfect links.

The settings are the machine's, in `sysctl.d`. A socket option could choose BBR for our links alone, but only where root has already allowed it, and the other three have no such option that an ordinary user may set.

## Are the stalls BBR's?

[Real switches in three sites](where-the-time-goes.md#what-stands-in-the-way) met stalls of 200 to 600 ms between two steps of most merges. They may be timeouts after drops at the machines' tunnels, or BBR's probes and its estimate of the rate.
One machine has no such drops, and its recorded switches bring no new queries, so only many machines can say which, and why a guessed sketch does not suit under churn. The run is calm, so 32 machines are enough for the switches.

**They are mostly BBR's.** The run was `ef18d310` with a temporary patch, on 38 VMs (53 core-hours), with seed 615243 and `ss -ti` sampled every 40 ms. Timeouts were rare: 2 to 5 at four coordinators in eight minutes, and 105 at the fifth. Two other things held the merge's bytes back:

- **BBR measures the round trip every 10 s,** with a window of four segments for 200 ms and a round trip. Six of the eleven epochs that we read had a merge's connection in that state. A merge needs six such connections, so few epochs escape.
- **It paces at a rate that it took from a trickle.** Sketches leave as they are made, so BBR believed in 20 to 60 MB a second, and 8.5 MB took up to 480 ms.

The patch left TCP alone at first, and then took turns of ten epochs. The time is from the last seal's arrival to the commit, so that slow switches do not count.

| | epochs | median, ms | range |
| --- | ---: | ---: | --- |
| BBR, left alone | 10 | 630 | 409 to 1,043 |
| BBR, started afresh 300 ms before each close | 30 | 486 | 310 to 1,012 |
| CUBIC | 20 | 405 | 296 to 1,100 |

The first row came earlier in the run, and leaves out four epochs in which a machine was starved. CUBIC is again the quickest until it loses a packet: its window then fell to 3 segments, and three epochs in a row took 1.3 to 1.5 s.
A socket that changes its algorithm and changes back keeps its window, and BBR then neither probes for 10 s nor lowers its pace. But it paces at 2.9 windows a round trip, here 300 to 700 MB a second, and the slow epochs of the second row had lost the tail of such a burst.

So four pairs of small VMs with busy cores sent 8.5 MB, and 0.5 MB more 110 ms later, 50 times in each way. The least possible is 205 ms.

| | mean of each pair, ms | segments sent again |
| --- | --- | ---: |
| BBR, left alone | 263, 237, 462, 269 | 1,335 |
| started afresh | 374, 332, 450, 355 | 13,417 |
| **started afresh, at up to 150 MB a second** | 297, 231, 406, 254 | 3,968 |
| the same, with a byte every 5 ms to expose a lost tail | 312, 241, 361, 268 | 4,369 |
| CUBIC | 296, 215, 393, 305 | 549 |

This toy flatters the first row, since one write on an otherwise idle connection gives BBR a true rate and spares it most probes. It shows that a restart needs a limit, and that the trickle gains nothing.
`WarmLinks` now restarts BBR before each close of a large epoch, and limits it to the last epoch's bytes in one round trip, or 1 Gbit/s if that is more. Choosing CUBIC until a link shows loss was not built: the first loss would cost seconds.

## The padding spoilt the first epoch

In the first large epoch of a run with 4,000 real switches, one trip of 6 MB took 452 ms. The first reading was that the link had not been padded. Its counters say that it had: 3.15 MB, of which the receiver's window held back 692 ms.
BBR took that pause in growth for the link's capacity, left its start-up at 70 Mbit/s, and paced the merge at that. `WarmLinks` restarted BBR *before* the padding, 1.5 s ahead of the close. It now does so after it, 300 ms ahead, which is also just before [the first counts](sets-ahead.md) leave.

A toy with a delay line of 90 ms and the package's settings sent the padding on a new connection, some sketches, and then 6.2 MB. The two orders took turns, on a machine at a load of 45 to 70.

| largest packet | restart before the padding, ms | after it |
| --- | --- | --- |
| 60,000 bytes, as in that run | 137 to 154 eight times, **380 and 482** | 142 to 150, ten times |
| 1,500 | 182 to 197 | 180 to 207 |

So the fault needs large packets, with which the receiver's window grows unevenly. We did not try 9,000.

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

# Where the time goes

## The question

Recorded `kestrel` in three sites takes 0.56 s when smooth and 1.2 to 1.5 s when rough, but the roughness is a model that was fitted to `2fe60105`. The short merge has never met real switches.
Their generators need about 200 cores in a storm, so one machine cannot say:

1. With real switches in three sites 90 ms apart, which phase takes the time, and do the machines compute, send or wait in it?
2. Does a storm's epoch have every switch, and if not, was the seal made late or read late?
3. What do a site's loss, its return and the death of two coordinators cost?

With 32 machines for the switches, those were 92% busy in a storm. So the smallest cluster that answers has 40 for them, 5 for the coordinators and one for the clients.

## Method

46 VMs: five coordinators of 8 cores (two, two and one in each site), 40 machines of 100 real switches on generated traffic, and the clients in the third site. The standard mix churned throughout.
The overlay network uses the same cores, and the hosts withheld up to 59% of a machine's time. So dedicated machines would be faster, but a real fleet has slow members too.

```sh
highwater lab fleet prepare --dir fleet --coordinators hw0:8400,...,hw4:8400 --sites a,a,b,b,c --profile kestrel,seed=710311,markers,storm-up=T+48
highwater lab bench --cluster fleet/cluster.json --warm-up 3 --epochs 70 --oracle-seconds 0
highwater lab timeline show RECORDINGS --from-epoch A --to-epoch B
```

Times are in ms after the close, and each is the median of the epochs. The parts of the first two phases are the 4,000 switches. Those of the others are each coordinator's share of each of the 12 groups of queries.
The processors' shares are from `/proc/stat`, every 20 ms, on the machines that took part, from the 90% mark of the phase before to this one's. The machines' clocks agree within tens of milliseconds.
Answers were checked for form and planted keys, and were not counted exactly.

**The limit** for this hardware is about 480 ms. The slowest switch seals at 160. Six one-way trips take 270: sketch, candidates, counts, append, acknowledgement, and the notice to the clients' coordinator.
The work that must follow the last seal is about a third of the roofline's 6 CPU-seconds, which is 50 ms on 40 cores. The merge's 50 MB overlap with that.

## The first run, at `5505eee4`

It took 66 core-hours. No answer was wrong or missing. **The calm wait was 1,739 ms, which is 3.6 times the limit,** and no better than at `2fe60105`. Its range over 19 epochs was 894 to 2,886.

| calm phase | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 12 | 33 | 162 | 55% | 9% | 0% | 15% | 21% |
| seal read | 53 | 264 | 524 | 21% | 16% | 0% | 21% | 41% |
| declared | 334 | 659 | 677 | 16% | 16% | 0% | 21% | 46% |
| sketched | 592 | 780 | 925 | 23% | 17% | 0% | 20% | 40% |
| candidates named | 853 | 952 | 1,289 | 24% | 19% | 0% | 17% | 40% |
| counted | 931 | 1,155 | 1,345 | 19% | 18% | 0% | 21% | 42% |
| totalled | 1,304 | 1,323 | 1,512 | 18% | 17% | 0% | 18% | 47% |
| committed | 1,452 | 1,463 | 1,617 | 21% | 19% | 0% | 19% | 40% |

The coordinators mostly waited, for two things:

- **One slow machine.** The third site's only coordinator lost 47% of its time to its host, and was last in 11 to 16 of the 19 epochs, by phase. From a switch's seal to its reading took 248 ms there at the median, and 14 to 37 ms at the others.
  Its link was also paced from the fourth of those epochs on, which we cannot tell apart from the stolen time. It left the view three times, and its site's switches went back and forth, so it had between 94 and 1,266 of them.
- **Messages between sites.** A coordinator sent its peers 158 MB an epoch for 113 MB of reports, of which only 5 MB were the merge's. So every report was copied, although every answer was whole. One trip of sketches or counts took up to 800 ms.

Churn also costs what no recorded run had shown: five queries are new in each epoch, have no guessed sketch, and so make every merge take two more trips.

| the rest | wait: median; worst | switches in revision 0 |
| --- | --- | --- |
| the six epochs after the mix was admitted | 2,836; 3,882 | 2,943, rising to 3,994 |
| a site cut off for 28 s | 1,767; 3,089 | 2,542 to the other sites' 2,600 |
| the eight after its return | 2,424; 3,099 | 3,641, rising to 3,999 |
| 13 of a storm | 2,692; 3,114 | 3,939 to 3,992 |
| the leader and another killed in it, and the five after | 2,561; **5,113** | **1,725, 8, 1, 1,** 1,172 and 2,267 |

- **In the storm, seals were made late, and not only read late.** Nine tenths were made by 37 ms, but the last took 20 s. The machines of those switches were 99% busy or withheld, so the generators had fallen behind too. Every epoch then waited for its cutoff, at 1,750 ms.
- **After the kills, the coordinators [paced healthy links](false-pacing.md) to a tenth of their rate,** and three answers had almost no switch. The election also took 2.5 s.
- A switch that is cut off has no tuning and does more work. The lost site's machines fell up to 29 s behind, which is why its switches were missing after the return.
- A submission took 1.4 s at the median and 9.5 s at the p99, over the whole run with its faults.

## The second run

The question: with [pacing](false-pacing.md) corrected, copies out of a merge's way, early counts and less work in each epoch, what is left of those waits, and does the storm's collapse recur? Only the same machines' roughness can show it, so the cluster and the faults are the same, with a new seed.

It ran at `44286660`, with seed 482907. It took 103 core-hours, of which 49 went on two false starts: a stale build, and then a stray command that deleted one machine's jars. No answer was wrong or missing, and 497 queries were admitted in 5.6 s.
**These were other machines, and their hosts withheld about half as much,** so the gain is not the code's alone. The slowest coordinator lost 25 to 39% of its time, and had a partner in its site.

**The calm wait was 866 ms, which is 1.8 times the limit.** Its range over 22 epochs was 633 to 1,327, and every answer was `ok` and had every switch. The coordinators used 34 CPU-seconds an epoch. The target of 700 ms is missed.

| calm phase | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 13 | 36 | 139 | 55% | 10% | 0% | 11% | 24% |
| seal read | 39 | 91 | 328 | 41% | 22% | 0% | 10% | 27% |
| declared | 232 | 336 | 345 | 20% | 16% | 0% | 9% | 55% |
| sketched | 252 | 364 | 413 | 23% | 16% | 0% | 10% | 51% |
| candidates named | 412 | 438 | 569 | 26% | 17% | 0% | 6% | 51% |
| counted | 452 | 548 | 629 | 21% | 15% | 0% | 10% | 54% |
| totalled | 619 | 703 | 718 | 20% | 14% | 0% | 5% | 61% |
| committed | 801 | 845 | 865 | 22% | 15% | 0% | 5% | 58% |

| storm phase, in nine epochs after its first two | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 16 | 36 | 208 | 62% | 9% | 0% | 11% | 18% |
| seal read | 49 | 118 | 1,314 | 42% | 23% | 0% | 12% | 24% |
| declared | 816 | 1,259 | 1,260 | 17% | 17% | 0% | 13% | 53% |
| sketched | 847 | 1,315 | 1,368 | 25% | 19% | 0% | 14% | 42% |
| candidates named | 1,460 | 1,471 | 1,524 | 27% | 19% | 0% | 17% | 37% |
| counted | 1,581 | 1,730 | 1,837 | 29% | 15% | 0% | 13% | 42% |
| totalled | 1,766 | 1,855 | 1,869 | 25% | 19% | 0% | 19% | 38% |
| committed | 1,950 | 2,001 | 2,003 | 22% | 17% | 0% | 20% | 40% |

| the rest | wait: median; worst | switches in revision 0 |
| --- | --- | --- |
| the three epochs after the mix was admitted | 1,308; **3,220** | all |
| a site cut off for 28 s | 1,844; 1,938 | exactly the other sites' 2,600 |
| the four after its return | 2,372; 2,682 | 3,663, rising to 3,999 |
| 11 of a storm | 2,173; 2,567 | 3,992 to all; six had all |
| the leader and another killed in it, and the six after | **3,302; 4,787** | 3,303 at the kill, then 3,881 to 3,999 |

The collapse did not recur, and no link was paced until the last two epochs, when one was at 46 MB a second. The election took 580 ms. But **six of the seven epochs after the kills were late,** and a few seals of that time were first read up to 76 s after their close, which [was traced afterwards](storms-and-failures.md).
A submission took 737 ms at the median, and 8.2 s at the p99, over the whole run with its faults.

## What stands in the way

This was our reading after the second run. The first item's guess [was wrong](warm-links.md#are-the-stalls-bbrs), and so was [the third's](short-merge.md#a-guess-that-died-with-its-query).

In calm, the coordinators wait for over half of the time, so less work would gain little. In the order of their size:

1. **Stalls of about 200, 400 or 600 ms between two steps,** with nothing computing. Five of seven epochs that we read step by step had one. In one, the last counts left at 520 ms and their totals at 1,139.
   Those are the times of TCP's retransmission timeouts, and [other runs](many-sites.md) found drops at the tunnels, but we recorded no TCP counters here. [On one machine](runs/after-the-earlier-sort.md#tcps-timeouts-are-not-the-stalls) there were no timeouts. The four quickest epochs took 630 to 700 ms. The next step is to count timeouts by link, and to try a lower `tcp_rto_min_us`.
2. **The last seals:** 90% are read by 91 ms, and the last at 328. The slowest is made at 139, so about 190 ms pass at a busy switch's uplink or on its way.
3. **A second round of sketches** still followed the assembler's reply in five of those seven epochs, so some guess for a new query does not suit. That is two trips.

In a storm, the tail of the seals is nearly the whole wait: the last is made at 208 ms and read at 1,314. We took that for the time that a switch plans for its closing reports, but it was [mostly two overloaded machines](storms-and-failures.md#the-storms-tail).
With two of five killed, every epoch waited for its cutoff at 1,750 ms, and three machines then needed 0.8 to 1.7 s for the merge. The cutoff leaves them 1.25 s.

## The third run

The question: what is the p99 over 300 epochs with real switches in three sites, now that [BBR is restarted](warm-links.md#are-the-stalls-bbrs) and guesses outlive their queries? And do a lost site and two deaths in a storm keep the deadline after [their fixes](storms-and-failures.md)?
The cluster is the same, with a second machine for clients, so that the first can count answers exactly while the faults are run.

It ran at `a666d43f`, with seed 904517, and took 227 core-hours. Both runs admitted 497 queries, in 3.8 and 2.1 s. No answer was wrong or missing: 225,150 were checked for form and planted keys, and 69 against exact counts.

```sh
highwater lab bench --cluster fleet/cluster.json --warm-up 3 --epochs 300 --oracle-seconds 200   # calm
highwater lab bench --cluster fleet/cluster.json --warm-up 3 --epochs 66 --oracle-seconds 60     # the faults
```

**In calm the median was 1,002 ms and the p99 2,726 ms, against targets of 700 and 1,000.** One epoch of the 300 was late, at 4,082 ms, and 16 lacked over 0.1% of the switches. By the strict measure, in which such an epoch counts as infinitely late, there is no finite p99.
Every answer was `ok`. The coordinators used 27 CPU-seconds an epoch, and a submission took 679 ms at the median and 2.2 s at the p99. Churn had 1,488 of 1,524 queries admitted.

These hosts were rougher than the second run's. **One machine of 100 switches lost 54% of its time to its host,** two lost a third, and one coordinator a fifth. So the median does not show what the changes gained, and no run has timed them by themselves.

| calm epochs, by the last answer read | how many | what we saw |
| --- | ---: | --- |
| all | 300 | 549 to 4,082 ms; the quickest tenth took up to 742, and the slowest tenth at least 2,167 |
| over 1.5 s | 87 | in 66, the last seal to be read was from that one machine |
| every seal made within 150 ms | 96 | a median of 897 ms |
| the late one | 1 | a coordinator's links were late for 0.8 s, from 1.35 s after the close |
| with 68% of the switches, on time | 1 | the third site's only coordinator was silent for about a second, from 1.3 s after the close |

The two coordinators that were killed took their recordings with them, so "last read" is of the other three, and this run has no table of phases.

| the rest | epochs | wait: median; worst | switches in revision 0 |
| --- | ---: | --- | --- |
| the first after the mix was admitted, on cold processes; on warm ones | 1; 1 | **3,886**; 1,647 | 3,996; all |
| a site of two coordinators cut off for 28 s, from the middle of an epoch | 6 | 792; 1,704 | exactly the other sites' 2,700 |
| its return | 3 | 2,186; **3,170** | 3,909, 3,986 and all |
| a storm | 12 | 2,317; 2,496 | 3,979 to 3,998 |
| the leader and one of another site killed in it, and not restarted | 13 | 2,498; **3,299** | 3,983 to all |

After the kills one epoch of 13 was late, where the second run had six of seven, and the fewest switches were 99.6%, where it had 83%. In the storm 99.4% of the answers were `ok`. That same starved machine had the last seal to be read in 22 of its 25 epochs.
This commit did not wait for spare copies while a site was away. [That wait is back](bugs/K-2021-large-epochs-do-not-wait-for-copies.md), since its absence could lose a report, and it costs about 600 ms in such epochs.

### What stands in the way now

1. **The slowest machine.** The contract lets an answer go ahead without 0.1% of the switches, and one machine here has 2.5%. No change to the merge can remove that. The p99 needs switches with processors of their own, which these shared machines cannot give.
2. **A stall of a coordinator after the cutoff** leaves no time for a second merge ([K-16](bugs/K-16-time-budgets-exceeded.md)). It caused the only late calm answer.
3. **The busiest switches' last frames.** The last seal was made at 194 ms at the median, and read at 445.
4. **The first epoch of cold processes** ([the record](the-first-epoch.md)).

## A full link on one of those machines

While it was idle, the second machine for clients ran `LiveLinkBenchmark --workload carrier,seed=318806 --threads 4 --epochs 60` at `a666d43f`, on four of its cores. Admission took 414 queries, and packets came from memory at 12 million a second.
The gate used about 0.6 cores and the switch 1.5, and nothing was degraded. **Six of the 60 epochs dropped packets,** 21 million of 3.6 billion, all of which were counted as dropped, and the latest seal was 178 ms late. The cold first epoch, before those, dropped 26 million.
The host withheld 161 s from that machine meanwhile, and the ring holds 170 ms, so that is the likely cause. [An earlier run](the-gate.md), at a raised priority, dropped none.

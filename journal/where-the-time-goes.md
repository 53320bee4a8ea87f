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

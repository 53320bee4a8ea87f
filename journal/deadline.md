# The deadline at any load

**Outcome.** The deadline now rests on one commit of the log, and a full link is paced so that the log keeps working. On real processes, links that stopped all answers now give every answer on time.
What is left: the first epoch on a link that has just become narrow, links that barely carry the control traffic, and coordinators that are short of processors. [The protocol](../docs/protocol.md#full-links) has the rules.

## The problem

Links with 1.9 times the room that the reports need stopped all answers for 29 s, with no fault. There were four causes.

1. Nothing answered if the merge did not, and a merge needs every participant through eight messages in a row.
2. Every remedy added load. A lost heartbeat moved switches, which sent their epochs again, and took the lead of the log from its holder.
3. Nothing limited what was sent to a link. Each switch may have 64 kB in flight and each peer had at least 128 kB of spare copies, where the link's queue held 90 kB. Heartbeats carried up to 1 MB of statistics.
4. All switches shared a link evenly, so all were equally late.

## The design

| part | classes | idea |
| --- | --- | --- |
| the last resort | `LastResort`, `SoloMerge` | Each coordinator prepares answers over its own switches, and one proposes them at 2,650 ms |
| finding the link's rate | `QueueDelay`, `InboundLink` | The one-way delay of heartbeats shows a standing queue. What arrives while it stands is the rate |
| dividing it | `CreditScheduler`, `Credit` | The home gives credit by strict priority, and only to switches that can be whole in time |
| spare copies | `CopyRate`, `Replication` | The receiver names a rate, which can be nothing |
| no remedy adds load | `PeerMesh.isSpared` | In an overload an exclusion must last before it moves switches or the lead |
| admission | `TimeBudget.linkCapacity` | The `merge` budget is no more than the configured links take in |

Nothing is limited until a queue has stood, so a healthy cluster sends what it sent before. The rate is measured and not configured, since the runs that failed had links far narrower than their configuration.

**The moment.** 2,650 ms is the deadline less a commit (150), two turns (160) and a heartbeat (40). The longest waits of the recorded fault campaigns were 2.4 and 2.54 s, so it should overtake none of their merges.
In 12 faults of `lab chaos` (seed 107, 25 switches, 480 queries) it was never used, and 1,000 seeds of the simulation lose no healthy switch to it. It does overtake a merge that would have been read between about 2.7 and 3 s.
With workers that are all slow, 6 of 8 epochs were on time with 59 of 60 switches before. Now all 8 are on time, with about 25.

## Measurements

The real processes ran on two to seven cores of a machine of 32, whose load average was 12 to 70 from other work. Each row is a single run.

**Sixty equal switches and two queries,** with each coordinator's link shaped both ways by `tc tbf ... burst 32k latency 50ms`. With three coordinators, each takes in 4.8 Mbit/s of reports, 4.3 of copies and 1.7 of all else. With five, that is 2.9, 5.0 and 2.4.

| code | link; coordinators | late epochs | longest wait | switches in revision 0 | failovers; new terms |
| --- | --- | ---: | ---: | --- | --- |
| 71beb445 | 9 Mbit/s; 3 | 6 of 6 | 29 s | 5 to 60, late | 1,981; 21 |
| the last resort alone | 9; 3 | 4 of 6 | 3.9 s | 1 to 5 | 1,836; 20 |
| first pacing | 9; 3 | 0 of 6 | 1.9 s | 60 | 21; 2 |
| | 3; 3 | 0 of 6 | 2.9 s | 3, then 12 to 19 | 57; 2 |
| the rate doubled after 5 s without a queue | 9; 3 | 0 of 12 | 2.3 s | 51 to 60 | 45; 2 |
| | 3.5; 5 | 1 of 5 | 3.02 s | 3 to 34 | 238; 8 |
| | 2; 5 | 8 of 8, and 5 of 5 | 6.0 s | 0 or 1 | 891; 9, and 481; 12 |
| only copies probe; an overflowing queue stays paced | 9; 3 | 0 of 12 | 1.5 s | 60 | 40; 0 |
| | 3.5; 5 | 0 of 8 | 2.6 s | 3 to 26 | 423; 3 |
| brief exclusions move nothing, and the cutoff is 200 ms sooner | 9; 3 | 0 of 6 | 0.9 s | 60 | 13; 1 |

**`lab/overload`** (five coordinators on 40 Mbit/s, 200 switches, 500 queries, a threefold storm and the leader lost), with seed 7309:

| code | late epochs of 12 | longest wait | switches in revision 0 | failovers |
| --- | ---: | ---: | --- | ---: |
| 71beb445 | 11, of which 10 had no answer | | | 9,480 |
| pacing, with the usual cutoff | 2 | 3.3 s | 2 to 100% | 211 |
| brief exclusions move nothing, and the cutoff is 200 ms sooner | 0 | 2.2 s | 94 to 100% | 40 |

The script still ends with `FAILED`, since `lab bench` asks for 99.9% of the switches and of `ok` answers.

**The simulation,** as the mean of eight epochs of `FULL_LINKS`. A capacity of 1 is what a coordinator's own switches send.

| coordinators; capacity; a full link drops 10% | switches of 60 at 71beb445 | now | the link could carry |
| --- | ---: | ---: | ---: |
| 3; 0.7; no | 1 | 34 | 42 |
| 5; 0.7; no | 6 | 38 | 42 |
| 5; 1.2; no | 18 | 60 | 60 |
| 3; 0.4; yes | 1, with 7 epochs late | 19 | 24 |

## What failed

- **The last resort alone** left the log on full links, where it kept losing its leader.
- **A last resort after every outage** gave late and partial answers, where a moment's wait gave whole ones. After the deadline it now runs only in an overload.
- **Credit for every switch of the closed epoch** was spread over several that their own uplinks kept from finishing. Leaving those to revisions raised 27 switches to 32.
- **Doubling the rate after 5 s without a queue** overshot in each later burst. Spare copies now do that probing, and the rate follows only what has really arrived.
- **Ending the pacing when a delay outlasted the arrivals** is meant for a route that has become longer. It also fired when a queue overflowed and little got through. Heartbeats must now be steady too.
- **The leader always first** let a leader that had just come back publish 3 switches, where another held 29.

## Statistics out of the heartbeats

These are single runs of `lab/narrow-links`, of six narrow epochs, at a load average of 40 to 100. The last column is what the links could carry if they carried nothing but reports.

| code | link; coordinators | late epochs | switches in revision 0 | of |
| --- | --- | ---: | --- | ---: |
| statistics in heartbeats | 2 Mbit/s; 5 | 1, at 5.2 s | 0, 2, 3, 5, 8, 8 | 42 |
| | 3; 3 | 0 | 9, 16, 18, 18, 17, 21 | 37 |
| statistics apart and thinned; shorter heartbeats | 2; 5 | 0 | 1, 13, 20, 5, 11, 16 | 42 |
| | 3; 3 | 0 | 11, 18, 27, 27, 24, 29 | 37 |
| and credit that follows the real cutoff | 3; 3 | 0 | 15, 24, 29, 28, 28, 30 | 37 |
| | 3.5; 5 | 0 | 10, 32, 38, 9, 34, 50 | 60 |
| | 2; 5 | 0 | 5, 13, 22, 22, 4, 15 | 42 |
| | 9; 3 | 0 | 60 in each, with no exclusion, failover or new term | 60 |

In each run all 60 were back in the second epoch after the links were widened. At 2 Mbit/s the log, heartbeats, merges and headers take about 45% of a link.

`lab/overload` then had all switches and only `ok` answers in all 12 epochs, with a longest wait of 1.86 s for seed 2494 and 1.69 s for seed 7309. It ended with `FAILED`, having admitted 498 and 497 queries of 500.

## Short of processors

`lab bench` ran on `wide` with 1,300 switches on eight cores, ten of them with clocks 1.85 to 2 s behind. The three coordinators started on ten cores, and were then confined to two others, of which they need nearly all.
Five busy loops joined them there for three epochs. Other work kept the machine's load average at 60 to 115, and at times stopped whole processes for most of a second, so these runs are noisy.

| code | the coordinators had run queries for | outcome |
| --- | --- | --- |
| `f3a83809` | 15 s, twice | collapsed before the loops began, and stayed so. Revisions took up to 9 s, three at a time |
| | 60 s | all was well until the loops. Afterwards 19 to 509 switches on average, to the end, and 3 of 4 epochs late |
| the earlier cutoff and the log's patience | 15 s | back in the third epoch after the loops, with one relapse. The slow switches seldom forced the cutoff |
| and one worker for older epochs | 15 s, twice | collapsed before the loops, and stayed so, mostly on time |
| all of that | 60 s, twice | the same, with no switch at all in most answers. In one of the runs other work shared the two cores throughout |
| with the `reports`, `peers` and `log-*` threads at nice -5 | 60 s | all was well until the loops. Afterwards 977, 121, 1,238, 1,274 and 232 switches on average |

Some answers with no switch came from a merge that began early, before any was whole. It now waits for one coordinator's share. That has been run only in the simulation.
The priorities need `-XX:ThreadPriorityPolicy=1` and the right to raise them. One run is too little to ship them on.

### With priorities, and without merges that cannot be on time

These runs had 700 switches on four cores, ten of them slow, and about 240 queries. The three coordinators had two cores, then one, and then one beside a busy loop, which left them 10, 5 and 3.8 s an epoch.
They need about 5 s without their compilers, which wanted another 3 to 4 s throughout. The machine's load average was 50 to 80, and each row is one run. All ran as root.

| code | epochs with 5 s: late; switches on average | with 3.8 s | all 690 back in the epoch | failovers |
| --- | --- | --- | --- | ---: |
| `fde09d94` | 2 of 4; 12, 0, 217, 201 | 3 of 4; 0, 12, 0, 0 | third (685 in the first) | 1,515 |
| priorities, but none for the API | 0 of 4; 0, 0, 20, 64 | 0 of 4; 56, 33, 38, 31 | second | 1,158 |
| and no merge that is too slow | 4 of 4; 169, 217, 199, 159 | 4 of 4; 7, 7, 0, 49 | second | 357 |
| and older epochs wait for the deadline | 2 of 5; 184, 129, 237, 360, 56 | 0 of 3; 35, 76, 11 | second, twice | 2,659 |
| and busy workers are not starved | 5 of 5; 0, 123, 100, 135, 155 | 3 of 3; 9, 278, 135 | second, first | 291 |
| and priority for the API | 1 of 5; 122, 230, 230, 228, 230 | 2 of 3; 81, 41, 261 | first, second | 441 |
| **as shipped:** starved workers alone are no shortage | 1 of 5; 112, 216, 159, 142, 126 | 1 of 3; 128, 59, 272 | first, twice | 924 |

The first three rows had the 3.8 s first, and the others the 5 s, with two cores again in between. In the last two rows no wait was over 3.33 s; in the one before, answers took up to 2 s from their proposal to a client.
The last change was needed because one slow epoch cost the next its last switch in `ShortOfProcessorsTest`. In the last run the two cold epochs on two cores were short of switches too, and one took 3.17 s.

## Next steps

1. **The first narrow epoch** ([K-3](bugs/K-3-full-links-stop-answers.md)). Start paced where `network.link_bits_per_second` is near the traffic, and spread the switches' statistics over the epoch.
2. **Very narrow links.** Pace or compress a merge's sketches. Give no credit for revisions while the current epoch lacks switches, since each revision costs the link a whole merge.
3. **Processors** ([R-10](bugs/R-10-cold-switches-starve-coordinators.md)). Notice a shortage sooner, and give credit by processor time as by a link's rate.
4. **Admission** takes a report for 4 bytes. A budget of its own, in bytes, would be exact, and would let a refusal name the links.
5. The runs with 4,000 switches, `growth` and `kestrel` have not been repeated.

## Two merges at once

On paced links the cutoff is at 1,570 ms, and the second provisional merge began at 1,430. In `lab/overload` on full cores, a merge that ran alone took 560 to 670 ms. Where the two overlapped they took 910 to 1,510 ms, and four of five such epochs fell partly to the last resort, with a quarter of the switches.
A head start of 140 ms cannot repay that, so on paced links that provisional merge is no longer begun. [The runs](runs/fault-tests-of-the-report-path.md) have the figures.

## A backlog amid stalls

Overdue epochs waited for 5 s of unbroken majority, for switches to send them again. A stall of over 750 ms began that wait anew, and on starved cores one backlog waited 100 s.
Now the steady times add up, and after the last interruption the switches get only the 2 s that they need to come back. `OutagesTest.aBacklogIsAnsweredThoughTheCoordinatorsKeepStalling` failed before.
Coordinators that never have 2 s without such a stall still wait. If a second outage destroys what had arrived, revision 0 can have fewer switches than before, and revisions add them.

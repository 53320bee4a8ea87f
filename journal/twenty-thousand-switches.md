# What grew with the fleet

## The problem

`growth` (2,000 queries on 20,000 switches) gave no result, and once ran a machine of 128 GB out of memory. The target is 500 ms on 24 cores.

## What profiles showed

These are single runs of `lab bench --profile growth --recorded` with 1,200 to 3,000 switches, on five cores of a busy machine. Two of the three were overloaded, so only the shares mean anything.

| cost | share before | change |
| --- | --- | --- |
| Adding up progress: hash lookups for each measurement of each switch, and maps built anew for every tuning | 22% of `reports` | Sorted arrays with finger search, and a merge of the peers' lists (`SortedKeys`). Forecasts lie in one array |
| Scans of all sessions for heartbeats and clocks | 4% of `reports`, at 1,000 sessions | One array of figures (`SessionTable`). Confirmations are looked at only while a plan is on its way |
| Messages to switches: a `send` costs 27 µs on loopback | half of `switches` | A burst of frames is acknowledged once, from 30 kB. In trouble, a large fleet hears once an epoch and not each second, which was 200,000 messages an epoch just when processors were short |
| The plan, once for each switch | gigabytes at a start | Deflated once (`PlanCompression`) |
| Spare copies | [about 3 ns a byte](lazy-spare-copies.md) | Mostly not sent |

No change was timed alone at full size. What is left of a switch's cost is about 18 messages an epoch at 25 to 45 µs each, and admission's reading of its statistics.

## At full size

`lab bench --profile growth --queries 2000 --recorded --seed 408117 --oracle-seconds 0`, once each, on an idle 32-core AMD EPYC VM. Coordinators have 24 cores.

| coordinators | admitted | switches | wait | CPU an epoch |
| --- | ---: | ---: | --- | ---: |
| 3, with the changes above | 542 | 100% | 2,807, 1,689, 1,657 and 539 ms while cold; then 287 to 517 | 22 s |
| 5, the same | 2,000 | 25% | 2.8 to 4.6 s | 118 s |

In the first run 97.3% of the answers were `ok`. Why the others were not was not looked into.

**Three coordinators refused most queries** because admission priced a switch at 1.5 ms an epoch, which left a quarter of their time for reports. Less its rows and fixed costs, the first run gives 0.7 ms.
At that price, the deadline's two merges would limit three coordinators of eight cores to 248 million of the 295 million reports that the mix reserves.
**The price was lowered, and then put back,** since no run has shown that 24 cores carry so many queries, and the runs below suggest that they do not.

**Five collapsed, and not in the report path.** The first guess had been sockets and copies. By thread, `monitor` took 12 CPU-seconds an epoch, RocksDB 14, the API 5 and the state machine 3.
A cold epoch lacks some switches, and homes are chosen by hashing, so those are scattered. `contributors` and `missing` then take up to 70 kB in each of 2,000 answers, which every coordinator parsed, stored and compacted.
That made the next epoch late too. Now a long list is parsed once (`DeviceSet.parse`) and stored once an epoch (`AnswerTable`). Clients must still be sent it in each answer.

**The players were full too:** 39 of their 40 CPU-seconds. They now poll, in fewer processes. That also spares coordinators the waking of a player in each `send`, which a real network would not charge them.
So recorded figures from before and after differ in the harness as well.

**With those fixes, five still collapse** (`449f05a0`, seed 590231, 1,996 queries, no wrong answer). The first epoch's declarations took 12.8 s in cold code, and later epochs had as few as 5% of the switches.
Of 110 CPU-seconds, merging took 33, `reports` 14, the API 14, switches' sockets 13, peers' 8, `monitor` 6 and admission 5. RocksDB was no longer among the largest. The API's share was not profiled.

On calm `kestrel` the same commit took 24 CPU-seconds an epoch, of which `reports` had 3.0, switches' sockets 2.7 and peers' 2.1.

## Why one bad epoch sustained itself

**Outcome.** Five coordinators on 24 cores now recover, and settle at 0.9 to 1.3 s with every switch and 1,999 queries. **The target of 500 ms is missed, a cold start's first three answers are still late, and 3.8% are degraded.**

| loop | how we knew | change |
| --- | --- | --- |
| Scattered contributors made 140 MB of answers an epoch. Each coordinator unpacked, copied and parsed all of it, and its streams fell out of their 24 MB of memory | the threads' times above | `SplitAnswer` keeps the lists apart, from rendering through the log to the socket. Clients get the same bytes |
| Each scrape of `/metrics` parsed up to ten such answers of every query | an allocation profile. We had blamed the streams' scan of 2,048 keys, which is unchanged | the lists are read and parsed once |
| A first merge that overran the next close fell behind all decoding, to one worker if the switches' messages were waiting, and beside two revisions | twelve merges were abandoned, and the last merges of the first five epochs ended 28 to 37 s after their closes | it keeps its priority. While a large epoch is merged, no revision or backlog starts |
| A new switch was copied whole, and so was any epoch still unanswered after 1,030 ms. Here that is 2 to 3 GB, which cannot arrive by the cutoff | arithmetic, and waits that stayed above 1.2 s | each precaution stops at 120 MB an aggregator. An epoch that lacks a switch is still copied whole |
| The scheduler walked all queries at each tick of a close, and five times a second for each finished epoch | a seventh of `reports` in a profile | it stops at the first query that lacks an answer, and skips dropped epochs |

The bound on copies has a price. If a home with more than that held back dies over a second after the close, its switches must send their epoch again, and may reach only a revision. If they die too, their reports are lost, which widens K-11 a little. Large revisions and backlogs also come one epoch at a time.

`lab/timeline DIR --profile growth --coordinators 5 --queries 2000 --recorded --seed 408117 --oracle-seconds 0 --warm-up 6 --coordinator-jvm=-Xmx10g --coordinator-jvm=-Xms6g`, once each. A run takes 400 s, so no change was timed alone.
Both have [players without pauses](merge-cost.md#pauses), and the second also the larger young generation and less polling by admission. Neither had a wrong answer.

| | the first three epochs' last commits | the last four | their CPU-seconds | `api` and `monitor` |
| --- | --- | --- | ---: | ---: |
| with the first, second and last change | 37, 32 and 37 s | 1.2 to 1.4 s | 70 to 95 | under 1.6, from 20 |
| with all, at `03e23ebb` | 4.7, 7.5 and 6.6 s | 0.9 to 1.2 s | 44 to 52 | 0.6 |

In both, every answer from the seventh epoch on was on time and had all switches. The timeline shows only an epoch's last merge, so it does not say whether the first answers of the fourth to sixth were on time.

**The cold start is short of processors.** A recording goes from nothing to its whole load in one epoch, and those epochs took 95 to 108 of the 120 CPU-seconds. The longer warm-up was in both runs, and did not prevent that.
The recorder also admits queries for coordinators of eight cores, and these have four or five. With four, `TimeBudget` would book 180 million of the mix's 295 million reports (arithmetic).
So this is more than such a cluster would admit. Neither that smaller load nor five machines of eight cores was run.

**The bottleneck** is that 2,000 queries take 55 kB a switch and epoch, or 1.1 GB, and about two fifths of it comes at the close. Taking that in and decoding it lasts until 600 to 880 ms. The merge then takes 300 to 400.
Of 50 CPU-seconds the workers have 20, `reports` 8 and the switches' sockets 8. The workers' profile is flat. Batches of 4 MB in place of 2 saved a twentieth of decoding, and were dropped.
500 ms needs fewer reports: each switch sends most measurements a block with a summary, and hears a tuning of about 5 kB several times an epoch.

Three voters were not run again, and keep the price that admits 542 queries. With one of them down, 2,000 would take 50 of the other two's 80 CPU-seconds when warm, and more than all in a cold start.
The degraded answers say that local thresholds dropped too much, so they come from the recorded meters and not from the merge. Why was not traced.

## The busiest switches in a live storm

`lab bench storm-up --seed 774013`, with real switches on the same 32 cores, had 78% of the switches and 57% of the traffic in revision 0. Homes now log their stragglers at the debug level.
Those were 1 to 16 s behind in counting, and had sent 0 to 160 kB. So the cause is the switch processes' 123 CPU-seconds an epoch, on a machine that has 160, and not the uplinks.
A single submission waits for the slowest switch's confirmation, so its tail follows the same shortage: 1.9 s in that run.

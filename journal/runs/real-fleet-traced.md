# Where 4,000 real switches' answers wait

## The questions

[The last run](real-fleet-of-0.2.0.md) left two that one machine cannot answer, since the switches' generators need about 200 cores in a storm.

1. Why did "counted" to "totalled" take a second in five calm epochs of 23, and the merge 760 ms where its limit is 320? When do healthy switches' seals arrive, and why are the last ones last? What is slow in the first epochs?
2. After a site's cut of 27 s, is any report lost, and how fast is the backlog worked off?

With 32 machines the switches' were 92% busy in a storm, so the smallest cluster that answers has 40 for them, 5 for the coordinators and one for the clients.

## Method

One run of `3783035d` on 46 shared virtual machines of 8 cores, for 93 core-hours: two, two and one coordinators in three sites 90 ms apart, and 100 real switches to a process. Switch 3,999 was dead, and 3,998 sealed a minute late. 497 queries were admitted, and churned.

```sh
highwater lab fleet prepare --dir fleet --coordinators hw0:8400,...,hw4:8400 --sites a,a,b,b,c --round-trip-ms 90 --profile kestrel,seed=583117,markers
highwater lab fleet switches ... --switches-per-process 100 --lagging 3998 --workload kestrel,seed=583117,markers,storm-up=T+36+16
highwater lab bench --cluster fleet/cluster.json --dead 3998-3999 --warm-up 3 --epochs 128
```

The build had further Flight Recorder events, which are not kept: for a seal written to its socket, a frame read after its close, each merge message's arrival, and a wait for copies. `ss` sampled the coordinators' links every 100 ms.
The hosts withheld 31 to 51% of two switch machines' time (the *starved* ones), and about a sixth of two coordinators'. The network between the machines is tunnelled in user space, with packets of up to 60 kB, so it loses and delays bursts more than a real one.

All five streams gave the same 130,905 answers and revisions, none twice. **The check of their values had not ended when the machines were given back, so this run has no verdict on wrong answers.**

## Where the time goes

**The limit** is about 480 ms, [counted as before](../where-the-time-goes.md#method). A wait is until an epoch's last answer was first read. Times are medians of the epochs, in ms after the close, without the lagging switch. The shares are measured up to the 90% mark.

**The calm wait was 908 ms, or 1.9 times the limit,** with a range of 703 to 1,678 over epochs 13 to 35. The last run's 1,780 had a machine whose switches were half a minute behind.

| calm phase | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 12 | 29 | 151 | 64% | 12% | 0% | 9% | 15% |
| seal read | 36 | 102 | 461 | 38% | 21% | 0% | 11% | 30% |
| declared | 277 | 476 | 491 | 16% | 18% | 0% | 11% | 55% |
| sketched | 297 | 504 | 508 | 26% | 17% | 0% | 10% | 46% |
| candidates named | 507 | 540 | 608 | 27% | 18% | 0% | 20% | 34% |
| counted | 563 | 596 | 679 | 27% | 17% | 0% | 10% | 47% |
| totalled | 649 | 721 | 733 | 22% | 16% | 0% | 19% | 43% |
| committed | 822 | 833 | 858 | 16% | 16% | 0% | 17% | 51% |

**The storm's was 2,110 ms,** from 1,630 to 2,587 over 16 epochs, which lacked up to 24 switches. No epoch of the run was late.

| storm phase | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 15 | 33 | 4,854 | 66% | 15% | 0% | 6% | 13% |
| seal read | 50 | 163 | 9,310 | 34% | 23% | 0% | 8% | 34% |
| declared | 1,134 | 1,698 | 1,702 | 17% | 18% | 0% | 8% | 57% |
| sketched | 1,185 | 1,714 | 1,728 | 27% | 16% | 0% | 9% | 48% |
| candidates named | 1,726 | 1,743 | 1,761 | 30% | 17% | 0% | 17% | 36% |
| counted | 1,773 | 1,819 | 1,834 | 33% | 15% | 0% | 6% | 46% |
| totalled | 1,863 | 1,876 | 1,881 | 23% | 18% | 0% | 16% | 42% |
| committed | 1,985 | 2,001 | 2,040 | 18% | 16% | 0% | 16% | 50% |

### The last seals wait for an acknowledgement

| seals read | half | 90% | 99% | 99.9% | last |
| --- | ---: | ---: | ---: | ---: | ---: |
| calm | 36 | 102 | 157 | 352 | 461 |
| calm, without the starved machines | 35 | 95 | 151 | 182 | 212 |
| storm | 50 | 163 | 352 | 1,885 | 9,310 |
| storm, without them | 49 | 157 | 298 | 423 | 678 |

We had taken the tail for full uplinks. But of each calm epoch's four last seals, 84 of 92 spent longest in their switch's `Sender`: they were made by 96 ms, and written 280 ms later.
About 480 switches close with just over 64 kB. Four frames fill `UNACKNOWLEDGED_BYTES`, and the fifth, which has the seal, waits for the home's reply.

| from a calm seal's making to its writing | half | 90% | 99% | worst |
| --- | ---: | ---: | ---: | ---: |
| under 55 kB after the close | 0 | 1 | 14 | 107 |
| over 64 kB | 45 | 97 | 145 | 588 |
| over 64 kB, on a starved machine | 127 | 389 | 907 | 1,139 |

The longest match the pacer's window of 1,060 ms. That needless retransmissions had used up its room is only reasoned. In the storm, up to 24 switches, nearly all of one starved machine, were also seconds behind in counting.

### What "declared" waits for

- **In calm, only its last seal,** and then 20 to 30 ms.
- **In epochs 4 to 12, spare copies.** All seals were read by 379 ms, but some coordinator waited in `awaitsCopies` until its end at 930 in all nine. They took 1,436 ms. It then ceased, probably because the store had become crowded.
- **In the storm, the cutoff,** in 11 epochs of 16. A switch that was catching up was awaited again while still seconds behind. Each change of that set withdrew the standing merge, so in seven epochs even the coordinators that had all their switches declared only at the cutoff.

### The stall before "totalled" is TCP's

From the last seal to the commit took 375 ms in calm, and 287 at best. Our guesses were wrong: the wait for copies acts before "declared", and no collection fell in any of the 23 calm merges.
The early counts are 46 MB an epoch, sent in one burst, and the counts that are needed queue behind them. Between sites they took 75 ms at the median and 372 at the 99%, where a small message takes 45.

On the new connections after the cut, "counted" to "totalled" took up to 517 ms, and one coordinator's 4 MB for one reducer up to 758. In one such epoch BBR paced at an old estimate of 62 Mbit/s, and kept its window at four packets for 200 ms. In another the window fell to four in mid-burst, and stayed there for 600 ms. In others a burst lost packets, and 1 to 3 MB were sent again.
No epoch took a whole second, so that the last run's stalls had this cause is reasoned.

### The first epoch

It took 2,245 ms and had every healthy switch. The last seal was read at 510, and copies were awaited until 930. With no guesses, the sketches took two more trips, and all 40 MB of counts came last, over links that BBR had measured at 70 Mbit/s: one trip took 452 ms.
The first touch of the pool's new chunks was 39% of the merging threads' samples, and the interpreter 6% of all. Four of the five streams had that epoch 660 to 1,060 ms later than the quickest, which is not traced.

## A site's cut

The leader's site, with two coordinators and 1,400 switches, was cut off for 27 s. **No report was lost,** and no switch dropped or skipped an epoch. Every last revision of those epochs was `ok` and had all living switches, but for two queries that began during the cut, which the absent switches never measured.

| | |
| --- | --- |
| first answers in the cut | 608 to 883 ms, with exactly the other sites' switches |
| the five epochs from the return | 2,277 to 2,482 ms, with 2,604, 3,937, 3,974, 3,983 and 3,995 switches |
| the cut's last seal; its last revision | 62 s; 70 s after the return |
| `first_revisable_epoch` at its usual distance | 90 s after the return |

**Six epochs from before the cut ended worse than they began.** The lagging switch's reports came while the site was away, and were added by extension, so about 80 of each epoch's 488 answers became `degraded`.
That one switch had also filled every pool, and each coordinator evicted 18 to 38 times. Churn's arrivals were mostly not admitted during the cut, so 442 queries were left after it.

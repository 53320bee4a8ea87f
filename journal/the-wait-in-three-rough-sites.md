# The wait in three rough sites

**Outcome.** The time from the last awaited seal to the client fell by about 60 ms with early counts and quieter copies, and by about 200 ms more with an earlier sort. A lost site cost 1.8 s with warm links, and 2.4 s on another host without.
**The target of 500 ms is missed:** the median is still about 950 ms on a slow host.

All runs are `lab bench --profile kestrel --recorded --seed 310577 --oracle-seconds 0 --coordinators 5 --sites 3 --round-trip-ms 90` with the rough fleet and the package's `sysctl` settings, on 32-core AMD EPYC VMs with nothing else on them. A temporary trace noted each step of each merge.
Each is one run, and hosts A and B differ: B's collections took twice as long. So only rows of one table can be compared. No answer was wrong or missing.

## Where the time went

Medians of six epochs on host A, in ms after the close, when the last aggregator had done each step.

| step | before | with early counts, and copies that yield | the limit |
| --- | ---: | ---: | ---: |
| last awaited seal | 392 | 322 | 254 |
| sketches sent | 550 | 390 | |
| sketches received | 579 | 459 | 299 |
| candidates received | 648 | 525 | 344 |
| counts sent | 782 | 661 | |
| counts received | 895 | 796 | 389 |
| proposed | 919 | 828 | |
| committed | 1,121 | 948 | 479 |
| read | 1,134 | 997 | 524 |
| read, less that epoch's last seal | 825 | 656 | 270 |

The limit is the model's median for the slowest of 4,000 seals, and six trips of 45 ms. **So 500 ms is out of reach while the slowest seal is awaited,** and so is a p99 of 650: one epoch in a hundred has a seal that is 1.1 s late.
The first run was also the host's first, and the host withheld time from two of its epochs. Without those two its last row is 720, which is the fairer figure.

We had suspected the copies, and they were the smaller part. The last to finish was nearly always the aggregator that is alone in its site, with twice the switches of the others. It took 140 ms to declare and sketch where they took 30 to 50, since it had not finished sorting by the close.
It then had no combined coupons either, and took 115 ms more to count.

## The changes

**An earlier sort.** One run on host B chose the timing by the epoch's number. These are its last twelve epochs, from the last awaited seal until the last answer was read.

| sorts begin, ms before the close | coupons are combined | waits, ms | median | sent early; after the candidates |
| --- | ---: | --- | ---: | --- |
| 320, as before | 190 | 999, 631, 838, 786 | 812 | 24; 16 MB |
| **1,200 and 320** | **250** | 717, 641, 598, 444 | 620 | 38; 5 MB |
| 1,200 and 520 | 400 | 541, 792, 579, 609 | 594 | 37; 5 MB |

The last two are alike, and we kept the one that guesses later. [The same idea had failed before](runs/after-the-short-merge.md#a-guess-that-failed), in one site, where no aggregator has a double share.
A second sort costs processor time, which we did not measure by itself.

**Early counts.** The sets that are combined ahead are the bulk of the counts, and they waited for the candidates. Now they follow the sketches, with the newer rows of the same buckets, and cross while the reducer's reply is on its way.
The reducer treats them as a batch that it holds, as in a revision, and counts it only if the scanner names it. So a wrong guess costs bytes, and no answer. Their gain was measured only together with the next change.
Sending them before the close was not built. It would need the merge's layout before any participant has joined it, and would gain only the last participant's share.

**Copies yield to a large epoch.** Every epoch was copied whole, as a precaution, 885 ms after its close. That happened even when it had been answered at 820, since the news of that is read every 200 ms. It was 950 to 1,000 MB an epoch, and is now 520 to 590.
A large epoch with all its awaited switches now puts that off until the cutoff, and no copy is sent while its merge runs.
The precaution lets a second merge have a dead home's light switches. The copies needed some hundreds of ms, so they helped only if a home died over about 1.3 s after the close, and a second merge of such an epoch is late anyway. That is reasoned, and was not tried.
A run with no copies at all used 28.7 CPU-seconds an epoch, against 35.2 with them on the same host.

**A guess for a new query.** With real switches, a query is replaced every second. One scan without a guess costs its whole group a second round of sketches, so every epoch took two more trips, which no recorded run shows.
The initiator now guesses from the threshold, the envelope and its own rows. In a first epoch with the whole mix new, 315 of 462 such guesses suited, 129 had too low a cutoff, and 18 too few buckets.
We then doubled the guessed cutoff, which is the middle of what suits. In one process, on a recorded epoch, each of the 462 was then guessed as if it alone were new, and every cutoff and shape suited.
That had the whole epoch's rows, and envelopes from the recorded traffic, where the run's came from an idle cluster. The gain in time was not measured.
A first form guessed in every epoch, however small. An epoch of two switches then had a message of 133 kB, so now the initiator must have a million words of rows.

**A lost site, and its return.** `--fault lose-site`, on host A before the padding and the earlier sort, and on the slower host B with the padding, and the three timings of the sort in turn. Both had the rules for a backlog that are given below.

| | host A | host B |
| --- | --- | --- |
| the epoch of the loss | 2,376 ms | 1,826 ms |
| its sketches' and candidates' journeys | 495 and 256 ms | 46 and 82 ms |
| the next three | 1,484 to 1,575 | 1,439 to 1,515 |
| the first four after the return | 2,642, 2,741, 2,641, 2,233 | 2,659, 2,088, 1,637, 1,203 |
| most healthy switches lacking | 478 | about 1 |

The links to the new leader's site had never carried a merge, so `WarmLinks` now sends them padding. The lacking switches and the return's waits may differ by chance.
A backlog's copies now wait during a large epoch's close, a large backlog alone no longer has the open epoch copied whole, and a large revision begins at least 1.7 s before a close. We have no run without these three on either host. The earlier figure for the return was 3.1 s.

## What stands in the way

- **The slowest seal,** at 250 to 390 ms. Only a rule that revision 0 need not wait for it could change that.
- **About 330 ms of work and stolen time** between the six trips. The lone aggregator's sketch takes 60 to 140 ms, the totals and answers 40 to 80, and the commit 30 beyond its trips. An aggregator that is alone in its site needs twice the cores, or a second one beside it.
- **While a site is away,** first answers wait for copies until 885 ms after the close, and the copies never make it. That is 600 ms of those epochs' 1.5 s. It protects a revision against a further failure, so we left it.
- **After the return,** the last awaited seal came at 1.0 to 2.1 s. The merge after it was as quick as any. We did not find why those seals are late.
- **A storm in one site** took 1.2 to 1.6 s, and 2.0 s with two killed, on host A before the earlier sort. Its last seal comes at 720 to 850 ms, from full uplinks, and at 1,108 after the kill.
- **The first epochs** took 2.0 to 3.8 s. In the first run on host B, six epochs took 3.4 to 5 s and three lacked up to 864 switches, while the pool's new memory was touched for the first time.
- The provisional merge stays. Large epochs have none, so it costs these runs nothing, and [a test still needs it](short-merge.md#provisional-merges-not-quite-needless).

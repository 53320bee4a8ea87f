# Many sites

## The problem

A fleet of 100,000 switches needs some 30 aggregators. Nothing had run with more than six, nor with more coordinators in a site than may fail.

## Heartbeats and the view

The simulation's `MANY_SITES` has 20 light switches, so its bytes are nearly all heartbeats. Sites are 90 ms apart, and the leader's is cut off 50 ms before a close. One seed each, before and after:

| sites × coordinators | MB an epoch, calm | with a site lost | wait in the epoch of the loss, ms |
| --- | ---: | ---: | ---: |
| 5 × 1 | 0.8; 0.8 | 0.7; 0.7 | 1,175; 1,175 |
| 5 × 3 | 17.0; 4.4 | 43.3; 7.2 | 1,364; 1,170 |
| 10 × 3 | 132; 18.1 | 521; 33.7 | 1,304; 1,194 |

- **Everybody relayed every statement to everybody,** which is cubic, and worst just when a site is lost and each statement names it four times. Now only voters relay, and only to a peer that has called the author late. Among themselves they still relay always, so three or five voters behave as before. This is the gain in bytes.
- **A site of three was "congestion",** since two failures could not explain its late links. It was left out only once it had been silent for 750 ms, and after its return the whole cluster was congested for 5 s. A site now counts as one failure, or as its voters. This is the gain in the wait.
- **The search for the view was exponential.** Sixty coordinators that lose each other in pairs have 2³⁰ smallest covers, which the `reports` thread would have listed. It now decides voters first, prunes by the majority, and stops after 4,000 steps. No run met this.

Two more changes matter only in a large fleet, and were reasoned, not timed alone. With 100,000 switches on 30 aggregators, a home's set of switches takes 6.7 kB.

| cost for each aggregator | change |
| --- | --- |
| Two such sets to 29 peers every 80 ms: 4.9 MB/s each way. Each was kept as 12.5 kB of bits for 1.5 s, and the union of those 540 was made for every question about who is awaited | `HeartbeatNews` sends the sets when they change, and the union is of about 30 |
| In a close, the sets of whole switches to 29 peers every 4 ms: 97 MB/s | Only the view's first five hear at once. The others get the newest every 40 ms: 22 MB/s |

Letting one member speak for its site would make heartbeats linear, but puts a second failure detection in series with the first. At 0.12 MB/s for each of 30 members, it was not built.

## Clients and operators

Homes are chosen by hash, so a lost aggregator's or site's switches are scattered, and `contributors` and `missing` take about 180 kB in each of 2,000 answers. With `switches=once` a stream carries them when they change, which is once an epoch.
A reference to an earlier event was the alternative. It would break resuming on another coordinator, where this needs no state: a new connection is sent the lists anew.

`/v1/devices` was built whole in memory, which refused fleets of over 30,000. It is now written as the client reads, and the coordinator filters and sorts. The Fleet page reads nine columns from `/v1/fleet`, and one switch in full.

## The question for many machines

Do 20,000 switches in five sites keep 800 ms, and do 100,000 keep the deadline, from a cold start and through a site's loss? One machine has neither the cores nor the 400,000 sockets.

## On many machines

**Both targets are missed.** 20,000 switches take 1.9 s in calm, and 100,000 miss the deadline.

All runs played recorded `growth` (seed 730211, the rough fleet, 2,000 queries, all admitted) from machines of their own. Every machine had 8 cores and 32 GB, on an overlay network whose tunnels use those cores. Their hosts withheld up to 43% of some machines' time.
Sites were 90 ms apart. Each row is one run, too short for a p99. Ten sites were wanted, and the network offers eight.

| switches; coordinators; sites | code | cold start | afterwards |
| --- | --- | --- | --- |
| 20,000; 15; 5 | `49ac56a5` | 4,056, 2,033, 2,836 and 3,075 ms, with all switches | 23 calm epochs: median 1,927 ms, from 1,098 to 2,419. All answers `ok`, with at least 99.92% of the switches |
| the same run, the leader's site cut for 25 s | | | 3,446 ms at the loss, then 1,540 to 1,642. **At the return a last resort had 7.6% of the switches,** and a later epoch 91% |
| 100,000; 32; 8 | with the first two changes below | 67 to 98% of the switches | **collapsed** in the ninth epoch, and then had no switch |
| the same | with all but the last | 30% of the switches, rising to 99.9% in the 16th epoch | no collapse in 22 epochs. The last seven took 2.7 to 4.4 s, and lacked up to 5.5% |

No answer was wrong. At 20,000, 102,346 were checked for form and planted keys, and 50 against exact counts. In the second run at 100,000 those were 51,344 and 10; after six epochs of warm-up its median wait was 3,609 ms, with 99.98% `ok` and 94.9% of the switches.
The first was stopped before its check. Each epoch's switches at 100,000 are those of one query, and neither a site's loss nor a new query was timed there.
In the overload, a coordinator listed all 100,000 switches in 1.2 s (64 MB), the busiest 20 in 0.75 s, and the Fleet page's columns in 0.54 s (14 MB, with most switches' problems).

### Where the time goes

Milliseconds from the close, by `lab timeline`. The shares are of the coordinators' cores, up to the 90%.

| 20,000 switches, 22 epochs | half | 90% | last | MB | computing | kernel, network | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seal read | 70 | 155 | 1,129 | | 43% | 19% | 9% | 30% |
| declared | 1,350 | 1,381 | 1,415 | 7.7 | 20% | 13% | 7% | 60% |
| sketched | 1,368 | 1,411 | 1,455 | 30 | 25% | 16% | 8% | 50% |
| candidates named | 1,543 | 1,581 | 1,594 | 4.4 | 28% | 19% | 2% | 51% |
| counted | 1,626 | 1,686 | 1,706 | 15 | 24% | 16% | 9% | 51% |
| totalled | 1,724 | 1,757 | 1,779 | 0.1 | 24% | 15% | 2% | 60% |
| committed | 1,866 | 1,907 | 1,909 | | 21% | 14% | 1% | 63% |

| 100,000 switches, 12 epochs | half | 90% | last | MB | computing | kernel, network | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seal read | 269 | 652 | 15,863 | | 51% | 23% | 7% | 19% |
| declared | 1,964 | 2,219 | 2,475 | 37 | 40% | 22% | 7% | 31% |
| sketched | 2,038 | 2,299 | 2,544 | 92 | 37% | 23% | 7% | 33% |
| candidates named | 2,618 | 2,740 | 2,785 | 12 | 39% | 21% | 11% | 28% |
| counted | 2,760 | 3,006 | 3,458 | 49 | 38% | 20% | 7% | 35% |
| totalled | 3,180 | 3,525 | 3,654 | 0.1 | 50% | 21% | 10% | 20% |
| committed | 3,596 | 3,895 | 3,941 | | 45% | 21% | 9% | 25% |

No time went to disks. **The limit is about 620 ms at 20,000:** the rough fleet's slowest awaited seal (about 400), and five trips of 45. The run is at three times that.

**At 20,000 the tail is the whole wait.** Nine seals in ten are in by 155 ms, but about ten come after 600, and in most epochs one to three at about 1,120, probably from switches that have left a silent home. The standing merge is then asked for again, which costs 300 ms more.
Epochs with a single merge were committed at 1,066 to 1,304 ms. The likely cause is loss in the close's burst: one machine of 2,000 players dropped 23,642 of 10 million packets at its tunnel, and had 17,557 TCP timeouts. No single late seal was traced to a drop.
A standing merge now [takes in a switch which has moved](moved-switches.md). The runs of that showed this guess to be wrong: those seals are the busiest switches', which had not moved.

From 20,000 to 100,000 switches, sketches and counts grew 3.1 times for 1.6 times the sites, which misses the target. CPU for each switch and epoch went from 6.2 to 5.4 ms, which meets its target, though the larger fleet reports less for each switch.

### What the runs changed

No change was timed alone. Shares are of the `reports` thread's samples.

| wall | change |
| --- | --- |
| Spread over 15 aggregators, an epoch of 1.3 GB was not *large* at any, so it had provisional merges and a last resort over one aggregator's switches | An epoch that would be large on five is large on more. 20,000 was not run again |
| In a close, the first aggregator parsed every holding (13%) and walked 2,000 queries (14%) at each tick | Each holding is read once, and the queries every 100 ms |
| **The collapse.** Each change of the view walked all held frames once for each of 31 peers, ranked every switch's aggregators anew, and queued the same copies again (58%). That made links late, which changed the view | Each switch's order is kept, and only a new stand-in is sent anything. It no longer shows in the profile |
| Admission polled the whole fleet ten times a second while its statistics were incomplete: 3.1 s an epoch on every coordinator | It rests unless a request has come: 1.4 to 1.7 s |
| Sets of switches were read a range at a time, and the sites' figures took one pass for each site | Words are set directly; one pass. Reading sets still takes 22% |
| No coordinator has half of the switches, so all keep asking for their clocks, and nearly every heartbeat carried a set of them (8%) | A home answers at most every 250 ms. Not run |

### The next wall

**Every aggregator still works for the whole fleet.** One that took a quarter of the usual reports had its `reports` thread busy for 3.5 s of 5, against 3.8 s at the busiest sampled, and received 442 MB an epoch for 37 MB of reports.
It follows all unfinished epochs' holdings (25%), takes every switch's statistics (10%, and their parsing), and reads every home's sets. Adding machines adds to that.
So a site must speak for its members, which is not built: statistics to voters only, progress and holdings added up in the site, and sketches too, which would take their 92 MB to 23.

A million switches at 1,300 each need 770 aggregators, and a view holds 64. With 5,000 queries each would send about 7 MB of sketches, or 5.5 GB an epoch into one site, which is 4 s on a link of 10 Gbit/s. Added up in 30 sites, that is 210 MB.
Their statistics would cost one thread at least 3 s an epoch, at the 3 µs that storing each takes here, so admission would need the sites' summaries too. Ids end at 1,048,575.

### Recording in parts

A fleet is recorded in parts of 4,000 switches, and the tuner used to hear one part in place of all. We guessed that this caused the 3.8% of degraded answers in [earlier runs](twenty-thousand-switches.md), since a part is no fair sample of a customer who enters at eight switches.
Each part now hears the others' tallies, which doubles the time to record. At 20,000 no calm answer was then degraded. But at 600 switches neither way gave a degraded answer, so the guess is not proven.

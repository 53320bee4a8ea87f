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

# A switch that moves in the close

**Outcome.** 20,000 switches wait 1.3 s in calm, where they waited 1.9, and no last resort answers at a site's return. But the lab's network was also improved, and most of the gain may be its.
**The target of 800 ms is missed, and a site's loss is still late.** The switches that arrived at 1,120 ms [had not moved at all](#the-guess-was-wrong).

## The problem

A standing merge gives each switch to the aggregator that is its home 400 ms before the close. If the report then came to another, the merge was withdrawn and requested again, and every participant declared and sketched a second time.
Among [20,000 switches](many-sites.md#where-the-time-goes), one to three seemed to move in most closes, and a second request cost about 300 ms.

## The options

| option | verdict |
| --- | --- |
| The initiator gives the switch to its new home | That participant has declared and sketched already, so it needs a second round. The old home must also promise not to count the switch, which takes a round trip. Not built. |
| A participant of its own for late switches | Every assembler and reducer would wait for it, or learn that it is empty. The old home must make the same promise. Not built. |
| Rely on the spare copy that a newcomer gets anyway | It queues behind the whole epoch's copies, which begin at 885 ms, and the initiator waited only 40 ms for it. |
| **The new home sends the report to the participant that awaits it** | Built, as `MovedReports`. The shares never change, so nothing new stands between a report and being counted once. It costs one trip, usually inside a site, and no new kind of message. |

The report goes ahead of all spare copies, as the frames do that a peer asks for. The initiator allows it one round trip more, and then withdraws the merge as before. It allows nothing after the cutoff, on paced links, or if over 0.5% of the fleet has moved, since the old home is then in trouble.

`MovedReportsTest` counts one merge with this, and two without.

## A switch that leaves a healthy home

We had guessed that one lost packet makes a switch leave. In the simulation it does not: the seal comes 200 ms late, the home answers 350 ms after that, and the switch waits for 750.
Two losses in a row do. The seal is then at the home after 600 ms, but its acknowledgement would follow at 950. The switch left at 750, sent its whole epoch again, and had to come back later.

A home now acknowledges at once a seal that comes over 200 ms after both the close and its last acknowledgement to that switch. In a calm fleet that is a few dozen messages an epoch.
The first form lacked the second condition, and so sent a needless message to every switch on a full uplink. With it, one coordinator was left out of the view in `FullLinksTest`, whose links are short of capacity. How the one led to the other was not traced.
More patience at the switch was the alternative, and would have delayed every real failover. `SwitchLinksTest` has both cases.

## The question for many machines

With these two changes, and the rule for large epochs that [was not run](many-sites.md#what-the-runs-changed), are 20,000 switches on time through a site's loss and return, and what is their calm wait?
Fifteen coordinators with 2,000 queries need about 120 cores, and the lost packets are those of a real network. Four cores could not even carry 400 of these switches.

The first run left a second question. Machines of 2,000 players each dropped up to 5% of their packets at their own tunnels, which no real switch shares with 1,999 others. What is left of the wait with a third as many on each?

## On many machines

Both runs played recorded `growth` (seed 730211, the rough fleet, 2,000 queries) to 15 coordinators of 8 cores, in five sites 90 ms apart, on an overlay network whose tunnels use those cores. The leader's site was cut off 0.3 to 0.8 s before a close, for 25 s.
Each is one run, too short for a p99, and no change was timed alone. The second also has other work on merges between sites and on the start. Waits are in ms, until clients had read half of an epoch's answers in calm, and all of them otherwise.

| | first, at `14a3a15c` | second, at `25aa360b` |
| --- | --- | --- |
| players on a machine | 2,000 | 667 |
| packets that those machines' tunnels dropped | 0.4 to 5% | 0.7% on one, and at most 0.01% on 29 |
| time that hosts withheld from a coordinator | up to 45% | up to 24% |
| the first epoch | 2,989, with 97.3% of the switches | **3,416** |
| 18 calm epochs: median, and range | 2,404; 1,568 to **3,852** | 1,315; 871 to 1,886 |
| their fewest switches | **96.7%** | 99.9%, the rest being slow |
| those with a second merge | 12 | 1 |
| the epoch of the loss | **3,165** | **3,466** |
| the next four | 1,618 to 2,414 | 1,521 to 2,266 |
| the epoch of the return | 2,424, with 84% | 2,618, with 84% |
| the one after it | 2,563, with **99.8%** | 2,737, with **99.6%** |

No answer was wrong or missing. In each run at least 138,000 were checked for form and planted keys, and 50 against exact counts.

In the first run, homes whose hosts withheld much time kept leaving the view, and up to 4,400 switches moved in an epoch. An epoch that lacks a switch is copied whole, which probably made the next one worse. So the product does not ride out such machines.

### The guess was wrong

In the second run no switch left its home in 17 calm epochs in a row, and five of them still had a seal after 1,100 ms. There were eight such seals. Each was read by one coordinator only, and had been made on time.
**All were of the busiest switches,** with 3.7 to 4.7 times the mean traffic. Their times, 1,115 to 1,288 ms, are just over the pacer's window of 1,060.
So their last frames probably waited for room on their own uplinks. The same switch is not late whenever its recording comes round, which points to retransmissions, and here one packet can be 60 kB. We did not trace that.
The other 13 calm epochs took 871 to 1,412 ms.

One merge in calm, and three around the loss, were withdrawn although only 1 to 17 reports had come elsewhere. Why those were not brought over within the round trip is not known.

## What every aggregator does for the whole fleet

| cost | change | share of a non-voter's `reports` thread, in the two runs |
| --- | --- | --- |
| The union of the switches that keep up was made anew for each unfinished epoch at each tick | It is kept until one of its sets expires (`SwitchesKeepingUp`) | 11%; 3% |
| Each home's sets were read again from every heartbeat | They are read when they change | all reading of sets: 2.4%; under 2% |
| Older epochs' holdings were read at each tick, which was a quarter of the thread at 100,000 | Their union is kept | in both runs, and not timed |
| Every switch's statistics | **None** | 3%; 3% |

The second run was calmer, which also lowers the first share. All the same bytes are still sent.
Statistics cannot simply be kept from non-voters. Every coordinator admits queries, lists the switches, and learns from their statistics how long revisions are taken. Non-voters would first have to pass those requests on, which was not built. 100,000 switches were not run again.

## What stands in the way

- **800 ms is out of reach while every healthy switch is awaited.** The rough fleet's slowest seal, leaving out the slow switches, had a median of 425 ms in those 18 epochs, and by its distribution one epoch in a hundred waits for the cutoff. From the last declaration to the commit takes about 450 ms.
- **The busiest switches' seals,** above.
- **The loss of a site** ([SC-1](bugs/SC-1-twenty-thousand-switches-are-late-at-a-sites-loss.md)).
- A large epoch that lacks one awaited switch at 885 ms is copied whole, which is 1.3 GB here, just when that switch needs the links. Putting that off until the cutoff passed a unit test, but was not measured and not kept.

# A switch that moves in the close

## The problem

A standing merge gives each switch to the aggregator that is its home 400 ms before the close. If the report then came to another, the merge was withdrawn and requested again, and every participant declared and sketched a second time.
Among [20,000 switches](many-sites.md#where-the-time-goes), one to three moved in most closes, and that cost about 300 ms.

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

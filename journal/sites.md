# Sites in the product

## The problem

A switch chose its home by hash, so in three sites two reports of three crossed the backbone before anybody could count them, and so did two clients' streams of three.
A closing report above the switch's window of 64 kB took two more trips. A prototype that only made homes and clients local took the last seal from 570 to 111 ms, and the wait from 1,714 to 1,318 ms
(recorded `kestrel`, 90 ms between sites; the first figure had BBR and a busier host, so the gain is overstated).
An operator also could not tell a lost site from 1,333 unrelated failures.

## Where a coordinator's site is kept

| option | why not |
| --- | --- |
| in each entry of `coordinators`, saved at the founding | A running cluster would need an API call for each member, and two places could disagree. |
| only in heartbeats | A coordinator that starts while a peer is down would not know that peer's site, and would compute other holders than the rest. |
| **one key in its own file, which it notes in the log** | Chosen. A running cluster gets sites by restarts. A member that has never run is in the default site until it does. |

## How a switch finds its site

| option | verdict |
| --- | --- |
| time its probes | A probe waits for the coordinator's `reports` thread. That is slowest at a fleet's start, when the choice is made, and slowest at the site that most switches have chosen. Not built. |
| time the dial | It includes TLS, which takes seconds when thousands arrive at once. Not built. |
| **read `tcpi_min_rtt`** | Chosen. The kernel keeps the least of five minutes, from the SYN on. It costs no message, and the switch already read that structure for its pacer. A proxy that ends TCP fools it, which is what the `site` key is for. |

Three rules keep the choice still (`SiteChoice`). A distance changes only by a step of over 4 ms and a fifth. An unreachable site keeps its distance, so a switch still belongs to it.
Sites that are alike stay in the order of the switch's hash. The last rule matters most for zones of one city: without it, the whole fleet would go to the zone that is 0.2 ms nearer.
`NearestSiteTest` lets two sites wander between 28 and 38 ms for 1,000 s.

The coordinators need each switch's order of sites, to send spare copies where the switch will go. It tells each one that it is connected to, once for each connection and at a change. Nothing goes in the log.

## Who holds a switch's reports

The first three of a purely local order would all be in one site, and be lost together. So the holders are the home, one standby beside it, and one in the next nearest site.
With three voters that is one holder more than before, where a site has two aggregators. With only two, either the standby would be far or no copy would outlive the site.

That was not enough, and the simulation showed it twice in one seed (371):

1. First answers that lack a switch waited only for each report's *first* copy, which was now in the home's site. The copy that leaves the site now counts as a first copy too.
2. While one site is cut off, half of the others' switches have their only far standby in it. All those epochs await a revision. When the cut ended and a second site was lost, the revision was `degraded`.
   The first working aggregator outside the site now stands in, and is sent what the absent one had been sent. `SiteOutagesTest` fails without it.

## Cuts between two of three sites

Each row is seeds of `lab sim --scenario SITES` that broke a promise, with the cutoff that a round trip of 120 ms then gave, 890 ms.

| | failed |
| --- | --- |
| before | 12 of 1,000 |
| local homes and standbys | 5 of 400 |
| a connection to the third site; a site that two cuts isolate counts as cut off; lost sites are not awaited | 6 of 1,000 |
| one wait for a silent site; a sign of life; a stand-in for the far copy; the short merge | 1 of 1,000 |

The last one, seed 368, lost its home just before a close and had moved 5 ms after that cutoff. With the later cutoff of `39ee967a`, all 1,000 pass. So did `lab chaos --sites 3 --round-trip-ms 60,90,120 --coordinators 5 --seed 4417`, with two lost sites and two one-way cuts, whose longest wait was 2,108 ms.

- **A switch lost its home and its standby to one cut,** since the cut put its home out of the view. A handshake with the third site then came too late. It now keeps a connection to each of its three nearest sites, for one more status an epoch.
- **It waited for two standbys in turn** that were behind the same cut, 360 ms each. It now waits once for a site.
- **The checker was wrong once** (seed 238). Two one-way cuts left a site's switches no coordinator outside it, and they were still held to a query that was saved elsewhere. They now count as cut off while both cuts last.

## A lost site

A switch is awaited for 1.5 s after it was last heard, since it may be changing homes. For a site that is cut off, that whole wait is wasted: the first real run proposed its answers at the cutoff, 1,276 ms after the close.

A site that has only lost its coordinators looks the same at first. But its switches are told so by their far standbys, and reply within a round trip. So `LostSites` stops waiting if *none* of a site's switches has been heard
two round trips and 320 ms after the majority left its last aggregator out. Judging each switch by itself would have been simpler, but would drop healthy ones whenever a burst of 1,300 replies queued.
The rule is off under any load but the normal one.

My first version made a healthy switch `missing` (seed 205). The switch did not reply, because it had sent a status 360 ms before and replies were limited to one in 400 ms. And the site could be declared lost later on, after it had been heard.
Now the switch always replies, and a site that has been heard once is not judged again.

### On real processes

Recorded `kestrel` with 1,000 switches and 418 queries, three sites 90 ms apart, `--fault lose-site`, on 24 cores of a shared VM. One run each. A wait is until the epoch's last answer was read, in ms.
Other work kept the load at 30 to 90. Only in the last run did the lab's processes have priority over it, and only that had `--smooth`, so the rows cannot be compared as gains.

| coordinators | with | calm | loss | worst after the return | reachable switches in revision 0 |
| --- | --- | --- | --- | --- | --- |
| 3 | local homes and clients | 1,270 to 1,440 | 2,214 | 1,728 | all but a slow one |
| 5 | `LostSites`, the far copy | 1,650 to 2,860 | 2,956 | 3,204 | **37% in one epoch** |
| 5 | the short merge, rejoining between merges | 2,080 to 2,670 | **6,659** | 2,179 | all but 2 |
| 5 | the two fixes to elections below | 516 to 629 | 1,945 | 840 | all |

The bad figures each had a cause beside the load:

- **The hold-down ended in the middle of a merge.** A site that returns at a close is held out of the view for 5 s more, so it joined a second after the next close. That merge was late, and the last resort had a third of the switches.
  A coordinator now ends its absence only after an epoch's answers and a second before the next close. That may keep it out for up to 4 s longer. No test holds this yet.
- **A new leader was deposed at once,** three times in two runs. An established leader may go 700 ms without a majority's replies, but that grace counted from the last reply, and a new one has had none. It now counts from the election. No test holds this either.
- **The leader that was cut off gave the lead to its neighbour.** A transfer skips the pre-vote, so the minority's term rose above the majority's, and the return forced an election. A leader that hears no majority now only steps down. `SitesIT` fails without that.

**The loss misses its target of 1,500 ms by 445.** Its answers were proposed at 1,569. With nine switches, the debug log shows the wait for the lost site ending at about 860 ms, and the merge committed at 1,290. The clients were in the lost site there, and read it at 1,887, after their streams had timed out.
A small epoch has had a provisional merge by then. A large one only begins, which I take to be the difference, but did not trace. Next, give a large epoch its provisional merge too while a site is silent. 4,000 switches were not run.

## Five minutes

No code was needed. A switch that vanishes together with a coordinator already holds its epochs open, for up to ten minutes while the others' memory is ample. In `SiteOutagesTest`, all 61 epochs of a cut of five minutes end with every switch.

That has light traffic. The claim lapses once an aggregator's frames take a twelfth of its pool, since the rest is kept for an outage of the majority, in which the frames must be stored and later copied.
By arithmetic, two thirds of `kestrel` are 324 MB an epoch, and each of three surviving aggregators holds all of it. On a machine of 32 GB that is two epochs.
So at that size **only the last 40 s of a cut of five minutes are revised,** and the site stays `missing` from the rest. This was not run. Doing better needs reports that wait on disk alone, and 60 merges afterwards.

## Clients

A client races TCP handshakes to all coordinators on one selector, and takes those that finish within 10 ms of the first as its site. It needs no names of sites, and no request. One thread for each address would have been shorter,
but a busy machine would then reorder equals, and callers rely on their order. Here a pause can only make far ones tie with near ones.
A client that had to leave asks `/readyz` in the background before it returns, since a frozen process still accepts connections, and would cost a stream 750 ms at every try.

## `missing` by site

An answer never changes and is the same everywhere, so a count by site in it would have to come from the log, and would be repeated in 500 answers an epoch.
The status gives each site's switches and how many the current answers lack. The console divides any answer's `missing` by those.

## Cost, and what is left

All of this added about 1,580 lines outside the tests, and removed 155. A switch has up to one more connection.

Admission still assumes that aggregators take equal shares. With sites, a share follows geography: the single aggregator of a layout of two, two and one takes a third, and half if a neighbouring site's aggregators fail.

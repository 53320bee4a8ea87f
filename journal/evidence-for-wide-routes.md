# Evidence for routes wider than a host

## The problem

A flood on one host also lists every prefix around it. Five fixes had [made the prefix's alert wait](safe-route-rules.md#one-rule-for-waiting) until the host's could have fired, and had `mitigate` compare the two alerts' starts.
Ten ways to drop a /24 for one host remained, from [A-3403](bugs/A-3403-short-flood-in-a-window.md) to [K-3007](bugs/K-3007-four-more-ways-to-a-prefix.md). In each, the host's *alert* was absent, late, refused or forgotten, while the *answers* showed plainly what had happened.
The absence of an alert was taken as evidence, and a real carpet [paid for the waits](bugs/K-3045-late-route-for-a-carpet.md).

## The rule

A prefix is dropped without approval only if

    its lower bound - its listed hosts' upper bounds - the most that one unlisted host can have > its threshold

by answers over the same reports, which lack no awaited switch. `SpreadFloods` does the arithmetic, and `RouteEvidence` chooses the answers and keeps the verdict in the alert's track. `RevisionFollower` already owned the question of who is awaited, and still does.
`RouteWaits`, the runs that `RangeRuns` kept for routes, the holding back of one rule's answers for another's, and the leases that explained each other are gone. `mitigate` has no memory of other alerts now, and drops a prefix only if its lease names the epoch that proved it.

## Choices within it

The options that lost were reasoned, and not built.

| question | chosen | what lost, and why |
| --- | --- | --- |
| When does the alert fire? | As for any destination. Its route awaits approval until the evidence comes, often milliseconds later | Holding it until the hosts' answer is in needs a timer for an answer that never comes |
| Which query for hosts? | Any of the owner's with the same filter, measure and window, whose key has no part that the prefix's lacks | With a port in the hosts' key, one host can have any number of unlisted keys. Adding up a shorter window's answers would give one window's slack for each epoch |
| What does `--for` count? | Epochs with evidence | With listings, a host completes what a burst began |
| How long does a proof last? | It begins a route for a minute. Once a later answer lists the key without proving it, it keeps a route for only its own hold-down | For the alert's life, a host's flood keeps its neighbours dropped. Only while the evidence lasts, a route that hides its attack would end at once. The first version asked for a refutation *after* that hold-down, so a host's flood that ended just before still prolonged it |
| A carpet on one /24, and a rule for /16s | A narrower prefix that is proved, and has a rule at that destination, is discounted like a host | The bare rule drops the /16, which the old design did not. Discounting every listed /24 leaves a /16 undropped when all its /24s are just over their threshold, and none is proved |

At first the narrower rule counted only if its query had the same filter, measure and window. [Now the same measure is enough](bugs/A-4501-carpet-drops-its-network-across-windows.md).

## Ranges

Our first guess was that the rule serves a range as it stands. It does not. A range lists a prefix only if neither half passes, so a listed prefix has at most 2(1 + ε) thresholds, and an unlisted host may have (1 + ε). Almost no key passes, however large the carpet.
A tighter bound on the largest host would not help, since an even carpet's keys can all lie within ε of the threshold.

So neighbouring keys pass together: what they drop must pass the threshold without one unlisted host. To keep a host's prefix from borrowing a carpet's traffic, neighbours differ by at most one in length, and fill at least half of each prefix on the way up.
Exact tiling would be simpler, but at the margin only half of a carpet's keys are listed. A range's longest prefixes are not cut up, and are judged one by one.

At first a prefix that passed the threshold with one unlisted host and its neighbours, near a carpet, was taken for a part of it, as [a tester showed](runs/breaking-wide-routes.md). [A range's keys now bound their largest host](bugs/A-4505-unlisted-host-passes-with-a-carpet.md).
And at four thresholds, two quarters that are listed alone may not pass. In `WideRoutesTest` that carpet is not dropped with its first answer, and is by its third.

## What the third set of finds had in common

Eight more wrong routes had four causes. Each case had been fixed alone before, and the next find lay beside it.

| cause | the rule now | finds |
| --- | --- | --- |
| The last minute was judged again by whatever rules existed | Only the newest epoch that can be judged gives a first proof, and no paused one | [A-5409](bugs/A-5409-a-removed-rule-drops-the-network.md), [A-5410](bugs/A-5410-a-paused-rule-adds-a-route.md) |
| A narrower flood counted only while it had a route | The track remembers the narrower queries while its key is listed. One more narrower key is always discounted, as one unlisted host is | A-5409, [A-5411](bugs/A-5411-a-network-between-two-edits.md), [A-5412](bugs/A-5412-a-filter-skips-the-wait.md) |
| A proof aged only when it was refuted, and a dry run counted as a route | It ages whenever the key is listed without one, and only a peer's route keeps an old one | [A-5403](bugs/A-5403-a-route-without-end.md), [A-5401](bugs/A-5401-a-dry-run-keeps-a-proof.md) |
| A range's key was "old" by one earlier answer | It must have held no narrower flood in any answer since | [A-5404](bugs/A-5404-a-fading-host-joins-a-carpet.md) |

Our first plan was to discount every narrower query of the owner, with a rule or without, so that evidence would depend on answers alone. It lost, by reasoning: a range that someone only watches would cut every carpet into "narrower floods", and nothing would drop them.

Three things are still as the remaining rules say. A carpet on a /24 drops its /16 if the rule for /24s went before the /16 was listed, or its query was cancelled before it listed the carpet. And a rule with another window or filter explains only the floods that it proves.

A tester then found eight more, [Q-5801](bugs/Q-5801-a-pending-network-forgets-a-rule.md) to [Q-5808](bugs/Q-5808-a-forgotten-query-drops-the-network.md). Three came from these fixes, which had looked only for wrong routes, and left a real carpet undropped or late. Two are open, since a track remembers queries and not their floods.

## Cost

- A carpet must pass the prefix's threshold by one host's threshold, and by the bounds' widths. Below that, or without a query for hosts, a person decides.
- With hosts at 10 Gbps, /24s at 20 and /16s at 40, a /16 is dropped from about 62 Gbps, where 51 was enough. A carpet that has ended by the newest answer gets no route.
- A range reads every answer of the window before, where it read one. That was not timed.
- A prefix's route waits for a late router's revision, and for 40 s after a switch dies, or 100 s beside flow exports. Hosts' routes do not.
- A query for hosts with thresholds by label bounds no unlisted host, since its answer does not state their thresholds.
- A carpet's route gains the old wait, of 5 s to several windows. On real processes with a GoBGP peer, a carpet of 96 Gbps beside a flooded host had its route 5.4 s after it began, 5.5 s with windows of 15 s, and 6.0 s as a range's four /26s. Behind a router's exports it took 33 s, as the host did. The host's /24 awaited approval. Each is one run, at a load average of 60 to 90 on the machine.
- Judging one answer takes about 1 ms for 10 keys. For 5,000 prefixes and 5,000 hosts it takes 19 ms, and 52 ms for a range, on the alerts' thread and at that load. An answer is judged once for each rule and revision, and only while a wide key fires.

## Tests

`WideRoutesTest` has each known case, most of them beside a carpet that must be dropped in time. `RandomFloodsTest` plays random floods, rules, windows, late routers, deaths, outages and restarts through the real state and outboxes, and holds every route to the true traffic.
It passed 300 seeds, and CI plays 40. Five checks were taken out in turn: the unlisted host, the listed hosts, the awaited switch, the same reports, and `--for`. `WideRoutesTest` noticed each, and the 40 seeds all but the fourth. Its answers are made up, with random errors inside their bounds.

`RandomRuleChangesTest` pauses, removes and cancels rules with random windows, filters and thresholds during floods. Before the last change 20 of its 40 seeds failed. It edits no query. Both tests have passed 300 seeds since.

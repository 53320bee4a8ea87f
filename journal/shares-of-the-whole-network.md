# Shares of the whole network

An answer's share is of its contributors. An operator's rule means a share of the network. With a busy switch missing, a customer with 5% was blackholed as "over 30%"
([A-101](bugs/A-101-exports-not-awaited.md), [A-102](bugs/A-102-restart-blackholes-a-bystander.md)). An absolute threshold has no such trouble, since more switches can only add to a key.

## Options

| option | result |
| --- | --- |
| Wait until the epoch is finalized | Not built. A restarted switch is in no revision, so the bystander is dropped all the same, and a dead switch delays every alert by a minute |
| Raise no share while any switch is missing | Not built. A large fleet always lacks one |
| Infer the absent traffic from the fall of the total | Built first. It stopped both bugs. A tester then showed five ways in which it was wrong: [A-301](bugs/A-301-ended-flood-charged-to-a-dead-switch.md), three in [A-302](bugs/A-302-new-share-while-a-switch-is-down.md), and [A-303](bugs/A-303-edit-silences-a-share.md). Totals cannot tell a dead switch's traffic from a flood that ends elsewhere |
| Put every switch's total in the log | Not built. It is exact and survives restarts, but adds a figure for each switch to every epoch |
| Take it from the switch's last statistics, and fall back on totals | Chosen. Every coordinator already has them. All seven cases pass on real processes |

## The first choice

Statistics count only if the switch contributed to their epoch. One whose input has failed goes on stating little or nothing, and must not be believed.
They count all of a switch's traffic, so for a share `OF matched` they are an upper bound, and a key may pass by either that or the totals.

Totals are used by a leader that has just started, by a rule that is reading a backlog, and for a switch that is connected but not contributing.
They err towards silence: a flood that ends elsewhere meanwhile is charged to the absent switch for up to five minutes.

No rule can know that an absent switch's traffic has grown since it was last heard.

## The roster replaces both

Each switch's traffic is now [in the log](switch-roster.md), but only when it changes, so the objection to the fourth option is gone. The fall of totals is no longer used for a share of all traffic.
For a share `OF matched`, an absent switch matches at most the total of the last answer that had it. That takes 10 lines where the inference from falls took 60. It was too loose, and now leaves out what the other switches still carry ([A-1102](bugs/A-1102-dead-switch-doubles-a-filters-share.md)).

## Traffic that vanishes

A late router's figure is 20 to 90 s old. When the other switches' total falls, either traffic has ended, or it has moved to that router. Until the revision comes, the two look alike.

| option | result |
| --- | --- |
| Believe the router's figure | A reroute blackholes a bystander ([A-942](bugs/A-942-reroute-raises-a-bystander.md)) |
| Hold every key to the last total that had the router, for 100 s | A flood that follows a larger one waits 30 s, and never fires if the router fails ([A-991](bugs/A-991-second-flood-never-fires.md)). After the 100 s a bystander fires ([A-992](bugs/A-992-reroute-to-a-dying-router.md)) |
| Take listed keys that vanish to have ended | Not built. Rerouting a flood, as to a scrubber, would raise a bystander |
| Excuse every key that has doubled | Not built. Any customer that starts up within 30 s of a reroute would be raised |
| Both: the key has doubled, and listed keys explain the fall. If the router is gone, doubling is enough | Chosen. The second flood fires with its first answer, whether the router is healthy, silent or killed. A steady key is held until the router is out of service |

That choice fired for a bystander beside a healthy router, whose next revision would have told. The excuse now holds only once the router's report is [no longer awaited](bugs/K-3002-share-fires-for-a-bystander.md), which also changes the first row below.

## Which of the limits are real

The author left four wrong actions as limits, saying that no evidence could settle them. A tester looked for two histories of each that the cluster sees alike, and that need opposite actions.

| what the cluster sees | one history | the other | verdict |
| --- | --- | --- | --- |
| A listed key vanishes, another doubles, and a router is late | The flood ended, and the router is about to fall silent: fire now, since no revision will come | The flood moved to the router: do not fire | Real. It fires |
| Any traffic vanishes, a router fails, and a key doubles | The traffic ended: fire | It moved to the router, which still forwards it: do not fire | Real. It fires |
| A listed key vanishes, a router fails, and a key appears that the quiet answers of the last minutes rule out | A second flood began under the first | A customer began under the flood, which then moved | The same pair as the row above, but it got the opposite action. [Fixed](bugs/A-1101-hidden-flood-waits-five-minutes.md) |
| The same, but no answer of the last minutes rules the key out | Both floods are older than that | Both are steady customers, and the larger moved | Real. It waits five minutes |
| A switch dies, and a filter's total does not fall | It matched nothing: fire | It matched everything, and the others gained as much unlisted traffic in that very epoch, and none of it is the dead switch's own traffic rerouted | The second needs an exact coincidence, and the first is every death in a fleet. [Fixed](bugs/A-1102-dead-switch-doubles-a-filters-share.md) |

## Why rules keep their own wait

`RevisionFollower` still stops waiting for an epoch after 40 or 100 s, as the roster says, and does not use the log's finalization. That has no place in the stream of answers, so two leaders would take
epochs as final at different points, and could give one alert two ids. No key's alert depends on that wait any more: a share is judged alike before and after it, and a later revision still raises its keys.

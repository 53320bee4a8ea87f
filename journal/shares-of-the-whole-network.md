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
For a share `OF matched`, an absent switch matches at most the total of the last answer that had it. That takes 10 lines where the inference from falls took 60. It is looser: for five minutes after a switch dies, a key under a narrow filter may need about twice the traffic to fire.

## Traffic that vanishes

A late router's figure is 20 to 90 s old. When the other switches' total falls, either traffic has ended, or it has moved to that router. Until the revision comes, the two look alike.

| option | result |
| --- | --- |
| Believe the router's figure | A reroute blackholes a bystander ([A-942](bugs/A-942-reroute-raises-a-bystander.md)) |
| Hold every key to the last total that had the router, for 100 s | A flood that follows a larger one waits 30 s, and never fires if the router fails ([A-991](bugs/A-991-second-flood-never-fires.md)). After the 100 s a bystander fires ([A-992](bugs/A-992-reroute-to-a-dying-router.md)) |
| Take listed keys that vanish to have ended | Not built. Rerouting a flood, as to a scrubber, would raise a bystander |
| Excuse every key that has doubled | Not built. Any customer that starts up within 30 s of a reroute would be raised |
| Both: the key has doubled, and listed keys explain the fall. If the router is gone, doubling is enough | Chosen. The second flood fires with its first answer, whether the router is healthy, silent or killed. A steady key is held until the router is out of service |

Two coincidences remain, which no evidence could settle in time. A key that doubles just after a listed flood has moved to a late router, or after any traffic has moved to one that then fails, is judged without that traffic.
And a flood that is never seen to double, because it began under a larger one that ends as a router fails, waits five minutes.

## Why rules keep their own wait

`RevisionFollower` still stops waiting for an epoch after 40 or 100 s, as the roster says, and does not use the log's finalization. That has no place in the stream of answers, so two leaders would take
epochs as final at different points, and could give one alert two ids. No key's alert depends on that wait any more: a share is judged alike before and after it, and a later revision still raises its keys.

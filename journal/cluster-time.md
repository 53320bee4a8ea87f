# Cluster time: two witnesses

## The problem

Cluster time was what most voters' clocks had reached. Two voters of three on a bad time server published `no_data` 100 epochs ahead, for good ([L-46](bugs/L-46-dead-voters-clock-still-counts.md)).
Earlier fixes had each guessed when a dead voter's clock should count. A pause or a slow drift got past them.

## The rule

`ClusterTime` keeps the voters' time and the switches' median. Epochs close by the earlier if they are over 500 ms apart, and replies name no epoch until they agree.

| question | choice | what lost, and why |
| --- | --- | --- |
| Voters slow, switches right? | Refuse changes too. | Refusing only when the voters are ahead lets two slow voters give a `first_epoch` in the past. The cost: a fleet of one switch with a wrong clock gets 503s. |
| Two middle clocks, far apart? | The point between them nearest to the voters, but no later than the [proven time](bugs/K-23-fast-voters-publish-the-future.md). | The lower lets one switch of two stop all changes. The upper lets a fast machine with one voter and one switch move the time beside a dead voter. By reasoning. |
| A silent voter? | Its last clock counts while it agrees with the switches' time, which otherwise stands in. | Always using the switches' time makes cluster time step a little at each failover. |
| Delayed statuses? | The highest median of 30 to 60 s. | A highest-ever median would follow voters whose monotonic clocks are slewed. The window was chosen by judgement. |
| Few switches heard? | After 5 s they may raise the switches' time, and never lower it. Fewer than half may do so only until half have been heard. | Ignoring them leaves a fleet that is mostly not yet installed without a witness. Always believing them published epochs ahead: see below. |
| Who hears which switch? | A node that hears most of the fleet agree needs nobody. Otherwise it asks, and the homes send histograms. | See below. |

## What failed

**Histograms in every heartbeat.** The first version sent them four times a second, and the switches' time in each heartbeat. The sweep passed, but six seeded tests on narrow links failed.
Three of them were run 30 times each, with only the network's jitter drawn anew:

| test of `ShortOfProcessorsTest` | failures before any change | with that version |
| --- | --- | --- |
| `aLeaderThatIsLostAmidStallsIsReplaced`, paused | 19 | 11 |
| `aSecondPausedSwitchIsRevisedInTimeToo` | 16 | 22 |
| `oneLateMergeAmidSlowOnesCostsTheNextEpochsNoSwitch` | 5 | 6 |

So those tests pass by their seed, and hide [R-10](bugs/R-10-cold-switches-starve-coordinators.md). The bytes were also wasted while clocks are right, so now none are sent then.

The first of them still failed, with an answer after 9.7 s. Its trace showed a bug that has nothing to do with clocks. The last resort owed an epoch only if the log was in touch within 750 ms of the close,
but an overloaded log waits 990 ms longer for its leader. The last resort now allows for that wait.

**Each node waiting its own 5 s.** A restarted node kept the frames that it had stored to itself meanwhile, and a peer published `no_data` (`RestartWithoutMajorityTest`). A node now takes a peer's word that the wait is over.

**A minority that could always raise the time.** With four switches of six down, two fast switches vouched for two fast voters. Real processes published 3,287 answers before their epochs had closed ([record](runs/trying-to-lose-data.md)).
The nodes had the evidence against it, since most switches' time ran on in each. A minority now moves nothing once half have been heard, by this node or by the peer that it learnt the time from.

**Taking a peer's word once.** A node that restarted while no switch ran kept the first time that a peer told it, less that message's delay. A stall in its start left one 922 ms behind, and the next 1,656 ms.
After a rolling restart the cluster saved nothing for as long as it was watched, though every clock was right. A node now takes the promptest word until it has heard half of the switches itself.
Taking it always would let one voter with a fast monotonic clock move what the others had seen for themselves (by reasoning).

## Cost

Nothing while clocks are right: the time is still the voters'. Coordinators that all start with no switch are ready 5 s later.
While the witnesses disagree, [changes that name epochs](bugs/K-47-wrong-clocks-stop-alerts.md) wait, and live switches are `missing`.
If all clocks are stepped forward, or a coordinator's machine is suspended, while over half of the switches are away, the witnesses disagree until half are back. Retiring the absent ones also ends it.

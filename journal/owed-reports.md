# Reports are owed until an answer has them

## The problem

With every switch healthy, an epoch leaves memory a second after its close. With one switch dead or behind, every epoch stays, and the pool fills in about 100 s. Testers then found thirteen ways to lose a report that its switch still had, or to shut healthy switches out of current answers. They had three causes.

1. **An acknowledgement was taken for a delivery.** A frame that was acknowledged and then evicted, or refused as too early, was never asked for again ([F-3503](bugs/F-3503-full-disk-loses-reports.md), [L-3705](bugs/L-3705-slow-voters-drop-reports.md)).
2. **A backlog was pushed, and the oldest epoch evicted.** That is the very epoch that a backlog is filling ([F-3502](bugs/F-3502-cut-beside-a-dead-switch.md), [F-3504](bugs/F-3504-long-outage-loses-reports.md), [F-3501](bugs/F-3501-resends-fill-the-pool.md)).
3. **Four classes guessed who still owed a report,** each for the faults that its author had thought of ([R-3101](bugs/R-3101-second-cut.md) to [R-3104](bugs/R-3104-site-cut-with-exports.md)).

## The design

The switches already keep every report until its epoch is finished, on disk if need be. So the coordinators' memory can be a mere cache of the past, if they can always ask again.

- **`EpochNeeds`.** Each message of a home states what it needs of each of the switch's reports: finished, answered, held, later, wanted, or wanted again. It is read from the store as the message leaves, beside the count of acknowledged frames. So "all acknowledged, and still wanted" can only mean that frames were dropped, whatever dropped them. That replaces three masks of 64 epochs, `send_again` and `lostFrames`.
- **`Backfill`.** It pulls the oldest needed epochs that fit a quarter of the pool, by the sizes that the switches state. It also orders the held epochs for eviction: those for which no report may come, then those for which one may, then those with an unmerged report, and of equals the newest. Pulled epochs go only for the last eighth of the pool, so the present can always have all of it.
- **`OwedReports`.** Each switch states the first epoch that the coordinators lack, and the first that no answer has. Serving homes tell everybody, 2.5 times a second. A switch that is heard claims the first, and a silent one the second, for 90 s of working time. That replaces `CutOffSwitches`, `AwaitedReports` and the scan of sessions for a backlog.
- **The log finishes only what the leader says,** from wire version 10 on ([L-3702](bugs/L-3702-outage-outlasts-the-retention.md)).

A claim names the epoch that the switch had reached, so it covers an export delay without adding one.

## What was weighed

Only the chosen design was built.

| option | why not |
| --- | --- |
| Ask again by an event, such as `send_again` after each eviction | Every new way to drop a frame needs its event. Three had been forgotten. |
| One number for each switch, the first epoch that no answer has | A report that can be in no answer, as one by an old plan, would hold its epoch for ten minutes. |
| One number, the first epoch that the coordinators lack | A switch that is cut off with its home takes the held reports with it. |
| One claim for each coordinator, kept after it falls silent | Any coordinator's death would hold all epochs open, though its switches had moved and delivered. |
| Pull in turns from each group of switches, so that a narrow uplink blocks nobody | Epochs between the slow and the fast ones would be half filled and evictable. Instead, recent epochs and held ones that most switches are in need no turn. |
| Drop spare copies first | They share an arena with the home's own frames. Instead, no epoch is copied whole or written while frames take over a third of the pool. |
| Hold a silent switch's epochs for ten minutes | A dead switch looks the same, and a series' point is due in 120 s. It was [built later](bugs/K-3015-long-cut.md), with a watermark of their own for series. |

## Wrong guesses

- **"A backlog that finishes no epoch in 120 s has stopped."** A simulated switch whose reports take 96% of what its pacer allows sends one late frame an epoch, since a backlog rests for two windows before each close. Its second epoch took 335 s, and four were given up at ten minutes while their frames were arriving. Progress is now a frame of the oldest claimed epoch.
- **"A switch must not claim what it has yet to measure"** ([the earlier entry](finished-epochs.md)). The reason holds: one that is too slow would never skip. But without a claim, a switch that is a minute behind is in no answer at all. It now claims for two minutes beyond its export delay, and then lets go.
- **"While any coordinator is out of reach, a silent switch may be with it."** The first version kept that rule. A tester showed that it stops all series for ten minutes whenever a switch dies during a coordinator's repair ([PF-4101](bugs/PF-4101-dead-switch-beside-a-dead-coordinator.md)).
- **"Epochs that had arrived once should be sent again first."** That was the switch's old order. In 3 of 150 seeds a busy switch then sent minutes of newer epochs while its oldest was given up at ten minutes. Beyond the last 30 s it now sends strictly from the oldest, and two of its five priorities are gone.
- **"Every home pulls the same epochs."** They go by the same order, but a home with busy switches has room for fewer. A late report at a light home then extended its epoch, and degraded it, before the contributors elsewhere had been asked: 117 of 150 seeds had a degraded last revision, by this or by a missed hash secret. Each home now says how far it pulls, and an extension that has no deadline waits for those contributors.
- **A played switch that lags claimed nothing,** unlike a real one, and lost its first epoch once when it changed its home. It now states its unsealed epoch too.
- **Statements once a second** finished epochs a second later than a test allowed. They now come every 400 ms.

Reading the merge showed one more loss. A revision whose participant had meanwhile evicted a report, or had no room for its rows, went on without it, improved nothing, and marked those reports as futile for good. It now fails, and is tried again. That may be what [K-201](bugs/K-201-missing-at-an-outages-end.md) saw.

## Tests that changed

| test | before | now |
| --- | --- | --- |
| `OutagesTest.aDeadSwitchKeepsNoEpochOpenBeyondItsTime` | its last epoch is finished after 39 to 47 s | after 99 to 107 s, and later epochs after 39 to 47 s |
| `LateExportsTest` | a switch that is 72 s behind and states no wait is lost | it is in every revision, and one that is 200 s behind holds nothing |
| `UnhealthyFleetTest`, a busy switch's cut | 80% of the uplink, finished within 828 s, which its uplink cannot do | 72% within that time, and 80% within 2,610 s |
| the same, a long cut | 60 and 300 s, marked | 60 and 90 s, and 300 s still marked |
| `UplinkTest`, a home that had no room | asks again for an open epoch's frames | asks once the epoch is sealed |
| `BacklogsEnd` | a live switch is owed while most voters' clocks are wrong | it is not, since it then seals no report |

One more test failed for a reason that was there before. Seed 28 of `FAR_SITES` loses the leader 1.5 s after a close, which is [K-16](bugs/K-16-time-budgets-exceeded.md). With the new messages the election ended 225 ms sooner, and the last resort overtook the whole answers by 23 ms. Two more turns for a merge in its last steps changed nothing, since it had them already. The leader now also waits for the trip that its own proposal does not need. That wins this race, and does not fix K-16: seed 268 failed before and after the backlog's changes.

Seed 6 of `FULL_LINKS` failed once too, while statements carried eleven more bytes for "no limit". A report that its home had taken out of the view was sent again, and revised 11.2 s after it first came, which is [K-17](bugs/K-17-eased-tests.md). Without those bytes the seed runs as it did before. So both seeds pass narrowly, and any change to the messages may bring those two bugs out again.

On `fa86be99`, the testers' 13 cases for these bugs ran once more on real processes, five and then seven at a time on 32 otherwise idle cores, and all passed. Their healthy controls were not run. The full suite passed on that commit too: 5,888 tests, with 82 skipped.

## What it costs

- When a switch dies, its last epochs and all later ones stay open for about 105 s, where they took 45. Series' points wait as long, once. Later epochs are open for 40 s, as before.
- Where the pool cannot keep an epoch that a late switch needs, every switch sends its report again. That takes spare uplink and time, and gives an `ok` revision where an extension was often `degraded`.
- An epoch that is not copied, because the store is crowded, depends on its switches to survive a home's death.
- A status has up to three more fields. A switch of 0.2.0 reads no needs, so beside newer coordinators it sends every open epoch again after a failover.

## What is not done

- **At full size it is too slow,** and [one run](runs/an-unhealthy-kestrel.md) still lost reports.
- **An open epoch was not cheap yet.** It has since [moved to the disk](open-epochs-on-disk.md).
- **Admission does not price the pool.** The present may take all of it, and nothing checks that this is enough.
- `aggregation` is about 500 lines longer, since it had no notion of pulling or of an order of eviction.

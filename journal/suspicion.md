# Suspicion only chooses a merge's participants

## The problem

After 280 ms of quiet a coordinator left the view. That gave new merges to the others, moved its switches, kept it out for 5 s and took the log's lead from it. Each remedy added load, and [two hiccups of healthy machines each moved 1,800 switches](storms-and-failures.md).
Five dampers had grown around this, and each decided by another mix of the load, the epoch's size and the moment.

## The design

The view is as quick as it was, and chooses who takes part in new merges. Everything costly waits for one further state, in which a suspect is *dismissed*:

| a suspect is dismissed when | it stands for |
| --- | --- |
| its connections have closed | a process that ended |
| one of its links to the view has been silent for 750 ms | a frozen process, a lost machine or a cut |
| it has been out of the view, or has kept leaving it, for as long | one that is heard but useless: lossy, starved or flapping |
| it asks to be left out | its own shortage |

- **The lead** is left to Raft, which replaces a silent leader by itself. Only a dismissed leader hands it over, and to a named voter if its neighbour is out of the view too ([PF-1903](bugs/PF-1903-the-lead-goes-back-and-forth-in-an-excluded-site.md)).
- **The hold-down** of 5 s is only for a coordinator that keeps leaving, has restarted, or has stood still for over 1.5 s. One that stalled for a second is back as it wakes, and so is a site that returns from a cut.
- **A lost site's switches are asked for a status** as soon as its coordinators are suspected. The order to move used to be that question, and now comes too late for it.

Gone are the patience for each state of load, `mayBeAHiccup` with the epoch's size and moment, `isSpared`, and the rules of `patienceWithLeaderMs` and `aggregatorsAtWork`. The last two are now a few lines that read the one state.
The product is no shorter: 230 lines came, and 187 went.

## Old and new

These are simulated, with one fault in each run at a random moment from the given span, and the same seeds for both. The old is `3783035d`. The new also has [the one schedule](one-schedule.md), and was not timed without it.
Each cell has the median and the longest wait in ms, and then the runs in which a switch moved. No run of either was late, or lacked a healthy switch.

| in `SITES`, 24 seeds | from the close | old | new |
| --- | --- | --- | --- |
| a stall of 500 ms | -900 to 1,500 | 497; 1,287; **22** | 504; 1,299; **0** |
| a stall of 1 s | -100 to 400 | 919; 1,297; 22 | 1,145; 1,499; 22 |
| a freeze of 9 s | -200 to 100 | 866; 1,169; 22 | 1,143; 1,357; 22 |
| 5 to 30% of packets lost | -200 to 100 | 1,047; 2,089; 23 | 1,114; 1,760; 22 |
| a kill, or a loss of power | -200 to 100 | 671; 997; 22 | 647; 1,317; 22 |
| a site's cut | -200 to 100 | 982; 1,096; 1 | 1,028; 1,174; 2 |

**A silent failure at a close costs about 280 ms more.** The simulation gives a move no cost in processors, so it shows this price and little of the gain. Neither was measured on real processes.

## The length of the silence

A stall of a second keeps its switches only if the silence is longer than that. An early build was tried with two lengths, in which the switches' own timers had the same length.

| runs, of 20 to 30 | 750 ms | 1,200 ms |
| --- | ---: | ---: |
| a stall of 1 s moved a switch, in `SITES` | 20 of 20 | 7 of 20 |
| a freeze cost revision 0 a healthy switch, in `FAR_SITES` | 0 of 24 | **6 of 24** |
| the longest wait after a freeze, in `FULL_UPLINKS` | 1,221 ms | 1,690 ms |

Nobody can tell a stall from a freeze before it ends. A large epoch is merged until about 700 ms after its close, and a home that froze then would lose its switches only after the cutoff, which is reasoned.
So the silence stays at 750 ms, and **a stall of a second still moves its switches.** Its answer is whole and on time, from whichever merge ends first.

## What failed

- **Timing only the suspicion.** The blame for one cut link passed from one end to the other after 400 ms, and the clock began anew. Three switches missed revision 0 (`FAR_SITES`, seed 37), and a site's loss of power took 1,554 ms. So a silent link dismisses by itself.
- **One silence for switches at any load.** When all coordinators stood still half of the time, switches went round in circles. They still wait 2,250 ms for a home that has said that the cluster is overloaded.
- **The log's patience only for a leader in the view.** The same stalls then unseated a leader. Raft's timeouts of 200 to 240 ms are a quick suspicion too, so some patience under load must stay.
- **We first measured no difference between the two lengths.** A switch's rule for a slow home had its own 750 ms, and moved it first.

## What is left

- **Workers that are slow, but keep ending tasks, are never suspected,** so their node holds up every merge. `lab sim --seeds 719` shows it: the last resort answers with one switch of six. At `3783035d` that seed passed, because no task happened to end for 240 ms.
  Timing how long each task waits to begin mended the seed, but took a shared processor's queue for starvation, and failed `mergesThatCannotBeOnTimeLeaveTheProcessorsToTheLastResort`. Timing only tasks that were overtaken could never act on a real pool, which is first in, first out. Neither was kept. The merge itself must find its slow participant.
- The marked tests of R-10, K-3, PF-4 and K-65 still fail. That of [K-64](bugs/K-64-simulations-pass-by-their-seed.md) passes.
- K-3029 and K-3030 were not run at their size. A returning site now rejoins by the next close (`SiteOutagesTest`), which removes one reason for its switches to be missing. That they fall behind while they are cut off is untouched.

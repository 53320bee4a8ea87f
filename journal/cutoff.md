# A cutoff for each epoch

**Outcome.** The cutoff now follows the epoch's size. It comes earlier, down to 1,430 ms, if one merge would otherwise miss the deadline, and later, up to 2,250 ms, if the epoch is small
and a coordinator has just been lost. Both rest on the time budget's arithmetic. Neither has a run that shows what it buys by itself.

## The problem

One cutoff of 1,770 ms served every epoch, and was wrong at both ends.

- **Too late for a large epoch.** On [`kestrel`](runs/kestrel.md), a storm's first epoch was read after 3.3 s with no fault, and after 3.2 to 4.7 s with two coordinators lost. The merge started at the cutoff, and took several times what the budget allows.
- **Too early for a small one.** A home that is cut off from its peers goes on acknowledging frames that it cannot copy. The switch may have spent a whole window of its pacer on them, and needs
  100 + 2 × 1,060 = 2,220 ms. Meanwhile the budget kept 480 ms for a second merge, although three coordinators that have lost one tolerate no further failure.

## How long a merge takes

The budget's costs, for each report, come from a merge that has whole cores to itself. For the cutoff we wanted the time from the request to the last proposal on a coordinator that is also taking in a storm.

| `kestrel` on VMs of 8 cores | frames | cores | the merge | core-ns a byte |
| --- | ---: | ---: | ---: | ---: |
| calm, at `c38301e` | 570 MB | 40 | about 0.6 s | 42 |
| a storm, at `c38301e` | 900 MB | 40 | about 0.8 s | 36 |
| calm, with the merge in shards | 570 MB | 40 | 0.26 s | 18 |
| the same with one lost, and with two | 570 MB | 32, 24 | 0.7 s, 1.1 s | 39, 46 |

The first two rows are inferred from when answers were read. `TimeBudget` takes 30 ns a byte and 200 ms of messages, which gives 0.73 and 0.91 s for the last row. That is the case in which the cutoff matters most.

## Options

| option | verdict |
| --- | --- |
| Predict from the last merges' durations | Not built. The relay did this, and [an election's slow commit then cost a later epoch its switches](runs/fault-check-before-the-rewrite.md#earlier-rounds). A new first coordinator also has no history |
| Predict from the epoch's bytes, at a fixed rate | **Chosen.** It needs no state, and nothing outlasts the epoch. On faster machines it is too careful, which costs only switches that are later than 1,430 ms |
| Extend every small epoch to 1,930 ms, with no coordinator lost | Tried first. It saved one seed in 250 of the simulation. But where switches are late because links are full, the merge is slow too, and it made two cases late by 2 and 19 ms. Dropped |
| Extend only after a loss, for switches that were heard in the last 200 ms | **Chosen.** A dead switch is not waited for, and the estimate of the work is doubled |
| Acknowledge a frame only once a standby has it | Not built. It would bound the loss at 64 kB, but every switch would then wait for the links between coordinators, which is [what the relay died of](store-then-ask.md) |

## What the extension buys, and costs

After [the other fixes](failover-on-a-full-uplink.md), 200 seeds of failovers on full uplinks pass with the extension and without it. The simulation's busy switches send evenly, though, and real ones send their sums in a burst at the close.
In three runs of the campaign on an overloaded machine, two merges used it, at 1,926 and 2,248 ms, and no answer took over 2.54 s. In both epochs the checker would have excused the missing switches.
It makes one seed in 200 of `FULL_LINKS` late, by 65 ms (seed 60, with two of five killed).

We kept it because the 2,220 ms follow from the protocol, and all 13 earlier failures of `CONTRIBUTORS` had three voters, where it applies in full. If further campaigns never use it, it should go.

## A merge that is under way when a coordinator is lost

- **Spare copies were decoded too late.** A switch that had sealed before its home failed sends its new home nothing, so its copy was decoded only when the merge asked, at the cutoff. The new home now decodes it
  when the switch arrives, about 1.4 s sooner. This was found by reading, and not timed by itself.
- **A coordinator that had just joined could delay the merge by up to 1,770 ms.** It took its own start for the end of an outage, and waited for switches to reconnect. Usually it is still held out of the view then, but not while the network
  counts as congested. Seed 60 of `FULL_LINKS` showed it, at 3.5 s. Heartbeats now say how long each coordinator has had a majority.
- **Detection is unchanged.** A killed process is noticed at once, since its connections close, and a silent one after 280 ms, of which 200 are the pause that must cost nothing.
- **A narrow link with a short queue is not noticed.** Its heartbeats are on time, and its messages make progress. With such a link, 2 of 400 seeds of `FULL_UPLINKS` failed, one with an answer after 4.2 s.
  Judging a link by the age of its oldest message would find it. We did not, because two sites 40 ms apart could then exclude each other in a storm, and we had no run to rule that out.

# A failover on a full uplink, and a storm that begins in an outage

**Outcome.** A switch whose uplink was full missed revision 0 after a failover for five separate reasons, and queries were degraded inside their envelopes for one. All six were reproduced and fixed.
On the same 60 network faults, on real processes, epochs that lacked a healthy switch fell from 10 to 0, and the longest wait from 3.5 to 1.7 s.

## The problem

[The campaign](runs/fault-check-after-the-rewrite.md#the-check-repeated) passed one run of nine. `CONTRIBUTORS` or `TWO_DOWN` broke in seven epochs, all in storms, and `ENVELOPE` in 72 answers. The causes had only been guessed.
The simulation had passed 1,000 seeds, because none of its switches had a full uplink.

## Healthy switches missed revision 0

We reproduced it in two ways. The simulation gained `FULL_UPLINKS`, in which 10 of the first 24 seeds failed. (Its busy switches were still inside their envelopes then, which admission would not allow. They are now beyond them.)
And we ran three clusters at once on one VM of 8 cores, with only the faults that had failed:

```
./highwater lab chaos --isolate --dir DIR --seed 103 --workload demo,switches=25 \
  --kinds cut-peers,flapping,loss,cut-one-link,cut-home --faults 20        # and seeds 105 and 109
```

| | epochs that lacked a healthy switch | epochs that were late | revised late | the longest wait |
| --- | ---: | ---: | ---: | ---: |
| `773209c7` | 10 of 201 | 2 | 1 | 3,503 ms |
| with causes 1 to 4 fixed, [the later cutoff](cutoff.md), and the merge in shards | 0 | 0 | 0 | 1,686 ms |

That is one run of each. The guess had been that the time budget lacks a second window of the pacer. That is true, but the traces showed that it was the smallest part.

| | cause | how we knew | fix |
| --- | --- | --- | --- |
| 1 | **A full uplink could not even carry its budget.** The pacer took only whole frames, and a frame of pairs has up to 38 kB. Five fit a window and six do not, which is 936,000 bytes an epoch, where 1,000,000 are planned | With no fault, a switch's seal came 250 ms later in each epoch of a storm. After a pause it stayed a second late until the storm ended | A frame is sent in fragments, and the uplink carries 1.09 MB. Progress and statistics messages used to slip into the gaps, so they now queue ahead of the frames |
| 2 | After leaving a silent home, the pacer kept room for up to 32 kB stuck in its socket, in every window for 6 s | One switch sent 8 frames in a window beside another's 10, and was late in the epoch *after* the failover | The socket is closed if more is stuck in it than a handshake costs |
| 3 | A coordinator that is being cut off sees its links go late one by one. For 30 ms it blamed a healthy peer, whose switches moved to it | A missing switch had a healthy home, and the cut coordinator's log had that view | Switches are told only of exclusions that a majority shares |
| 4 | On a busy machine, a healthy coordinator that lacked a processor for 240 ms asked to be left out, which let a flapping one back in | The view changed with no late link, 2.7 s after a close | That request yields to all others, and is ignored if too many make it |
| 5 | With both holders away for a moment, a switch moved to the third coordinator, which has no copies, and sent its whole epoch again | Frame 0 arrived at the close. It is likelier with three voters, of which only two are holders | A switch that is over a second behind keeps asking, and moves to a coordinator that holds 64 kB more |

The first cause probably also explains why switches at a budget of 1,060,000 bytes [never caught up](store-then-ask.md#the-busiest-switches-stayed-late-runs-4-to-7).

### What each fix buys in the simulation

Each row undoes one fix, over `lab sim --scenario FULL_UPLINKS --seeds 1-200 --kinds CUT_FROM_PEERS,FLAP,LOSSY_COORDINATOR,KILL_COORDINATOR`.

| without | seeds that fail |
| --- | ---: |
| nothing | 0 |
| moving to a coordinator that holds more (5) | 3 |
| fragments (1) | 1 |
| closing the socket (2); the majority's word (3); the later cutoff | 0 each |

So the fixes cover for each other, and 2 and 3 rest on their traces. With all of them, 100 seeds of `TENFOLD_STORM` pass. **Of seeds 1 to 400 with every kind of fault, two failed, and that is open.** They pass only since
`NARROW_LINK` was given a longer queue, which [eased the test](runs/test-changes.md#the-simulations-links-and-full-uplinks).

### Tried and dropped

- **Keep blaming the same end of a lone late link.** In a lossy minute the blame changed ends several times. Making it stick failed 2 seeds of 250, against 1.
- **Wait for a better coordinator's answer to a probe.** It fixed one case of cause 5. The rule that we kept covers that one and the others.
- **A home that is out of the view hands its frames to a peer that is no holder.** It was begun and never needed.

## Degraded inside the envelope

Seed 107 of the campaign failed again at `773209c7`, in 59 answers. Admission and the real meters in virtual time failed in all nine storms that began while no tuning came, but only after some churn: the queries at risk are those
that were admitted in an earlier storm, so that their envelopes cover the next.

A storm makes other switches busy. A switch whose traffic is over twice what it last reported assumes, until the coordinators answer, that every switch has as much, and takes only that part of an absolute threshold's error budget.
In an outage no answer comes. So it had a twenty-fifth of its budget, needed up to 93,000 counters, and degraded whatever overran its reservation. A limit on that caution existed, but only for an epoch's first 500 ms.

The limit now holds until the coordinators answer, which also removes a constant. In six of the same storms, answers that were not `ok` fell from between 9 and 23 to at most 2, and none was inside its envelope. `OutageInAStormTest` keeps the case.

## Full links between coordinators

The simulation's hosts now have links of limited rate. Our first two models were wrong. With ten real switches the links had to be so narrow that heartbeats alone filled them, so 60 switches now send padding through a real `Uplink`.
And with a fixed window for each connection the queues grew to 800 ms and everything collapsed, which no 50 ms buffer allows. With no fault, and a capacity of 1 for what a coordinator's own switches send:

| capacity | three coordinators | five |
| --- | --- | --- |
| outbound only: 1.2, 0.7, 0.4 | all 60 switches, within 1.1 s | all, within 2.2 s; the view changes at 0.4 |
| both ways: 2, 1.5 | all, within 2.1 s | all, within 2.2 s |
| both ways: 1.2 | all, within 2.4 s | **18,** at about 3.0 s |
| both ways: 0.7 | **1 to 6,** within 2.9 s | **6, after up to 3.4 s** |

These figures were taken while the model and the cutoff were still changing, and the first row with the fixed window. `FullLinksTest` holds the final code to most of the cases.

Spare copies do yield. But when the reports themselves do not fit, every switch is equally late, where the relay filled the link with whole switches. Two epochs after the links widen, every switch is back.
With faults on top of narrow outbound links, seeds 60 and 81 of the first 200 miss the deadline. In 81, a full link makes a third coordinator late while two others are faulty, and one answer takes 22 s. **Neither is fixed.**
That scenario does not check `HealthySwitchesContribute`, `LateReportsRevised` or `LateNotLost`. The two failing cases of the tests are in the tree, marked `@Disabled`.

### On real links that drop packets

The simulation's links drop nothing, and that hides the worst case. `lab/overload DIR 0-3 4-7` had not been run since the report path was rewritten. It has 200 switches, five coordinators on links of 40 Mbit/s,
a threefold storm and a lost leader. We ran it once on each of three builds, on a VM of 8 cores. **All three collapse, and this is not fixed.**

| code | storm epochs with no answer read | failovers | exclusions from the view | upstream at most, where about 35 MB are due |
| --- | ---: | ---: | ---: | ---: |
| `773209c7` | 8 of 10 | 11,530 | 219 | 127 MB |
| with this page's fixes | 8 of 10 | 9,743 | 199 | 134 MB |
| the same, with no spare copies while the network is congested (not kept) | 7 of 11 | 7,496 | 154 | 97 MB |

No answer was wrong. Healthy coordinators find each other silent for 750 ms, presumably because heartbeats are dropped and TCP backs off, and silence counts even in a congestion. Each new view moves switches, which send their epochs again.
[The relay](relay-overload.md#on-one-machine) kept the deadline in this test, with a third to a half of the switches. The next thing to try is that a congested view moves no switch. That would also slow a real failover on a busy machine, so it needs the campaign beside it.

## The campaign's seeds

Each run is one cluster of `lab/campaign DIR 9 101 9`, with its 39 faults. Three ran at once on a VM of 8 cores, which is fewer cores for each than the campaign has. The author of the fixes made them, so they are not the independent check.

| code | seeds | result | the longest wait |
| --- | --- | --- | ---: |
| `773209c7` (two at once) | 103, 107 | **both failed:** `CONTRIBUTORS` and `ENVELOPE_COVERS`; `ENVELOPE` | not noted |
| with the six fixes, before admission's | 102, 106, 107 | 102 passed. **The others failed `ENVELOPE_COVERS`,** and nothing else | 2,537 ms |
| about `bf262d4d` | 101, 103, 104, 105, 106, 107 | all passed | 2,473 ms |
| `5f74c61d` (one or two at once) | 102, 108, 109 | all passed | 2,240 ms |

## A tenfold storm

`lab bench storm-tenfold --seed 31 --epochs 10 --warm-up 6`, with three coordinators and 25 switches on one VM of 8 cores. No process ended, and no answer was wrong or missing.

| workload | admitted | the slowest answer | `ok` | switches; traffic |
| --- | ---: | ---: | ---: | ---: |
| `demo,switches=25` | 482 | 2,081 ms | 92.2% | 99.2%; 96.6% |
| `wide,switches=25,load=0.25` | 242 | 950 ms | 96.4% | 100%; 100% |

## Earlier failures in the simulation

| failure of a real run | in the simulation |
| --- | --- |
| [A full uplink and a failover](runs/fault-check-after-the-rewrite.md#healthy-switches-missed-revision-0); a switch still behind from the last one; the busiest switches late for good | Reproduced by `FULL_UPLINKS`, above |
| Degraded inside the envelope in an outage | Not there, since it takes hundreds of sums and admission. Reproduced by `OutageInAStormTest` |
| [The view flapped on full links](store-then-ask.md#the-view-flapped-runs-1-and-2) | `FullLinksTest`, with a long queue, fails if the window for spare copies is fixed again |
| [The relay's failures](runs/first-fault-campaign.md#bugs-found): two mergers that lose each other, empty overdue epochs, a backlog at the close, the epoch after a storm, a lossy home, [a longer link](runs/faults-on-separate-machines.md), cold processes | That code is gone, so they cannot be reproduced. The same faults are there, and pass: `CUT_LINK`, `NO_MAJORITY`, `LOSSY_COORDINATOR`, `DELAY_COORDINATOR` and `KILL_ALL_AND_START_COLD`, also on full uplinks |
| A query saved just before an outage | `SavedAtTheLastMomentTest` |
| Late answers on a starved machine; `kestrel`'s slow merges; `growth`'s collapse | Only in part. `BUSY_MACHINE`, `STARVE_COORDINATOR`, `STARVE_SWITCH` and `SLOW_MERGES` take processors away, but work costs no virtual time, so load cannot starve a node |
| A deposed leader that stalled; a lossy leader's slow commits | No: the log is a model |
| Overbooked switches, envelopes that were too low, a refused query that was saved | No: it has no admission and no HTTP. `lab study` runs admission in virtual time |
| 3.45 Mbps after a cut; a coordinator out of memory | No: they came from Netty's buffers and the heap's limit |

## Fewer special cases

- **`Backlog`'s rule for an uplink that is 85% full is gone.** It treated a symptom of cause 1. The same one seed of 250 failed with it and without it.
- **Revisions no longer run one at a time.** That rule had changed nothing in its only run. Like overdue epochs, up to three run at once.
- **Seven timers that meant "silent" or "forgotten" are now two,** in `TimeBudget`.

**The target of 81 constants is missed: there are 115, against 128 before.** About half of them are in the merge, the rows, the store and the switches' sessions, and many are tags, sizes of formats and limits on hostile input, which only a different count would remove.

```
git grep -E 'static final (int|long|double|float) ' -- aggregation/src/main '*/agent/uplink/*' '*/TimeBudget.java' ':!*Test.java' | wc -l     # 128 at 773209c7
```

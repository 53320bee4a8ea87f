# The simulation, and what it found

**Outcome.** The real switch and report path run in virtual time, about 500 faults a minute on each core, and any run can be repeated from its seed. Seeds found the eight faults of logic below, and nine planted defects were all caught. Only consensus is a model.

The path from a switch to an answer is a few thousand lines of timers. Tests on real processes try a
fault in tens of seconds and cannot repeat one exactly. The simulation runs the same classes in virtual
time, about 500 faults a minute on each core, and any run again from its seed.
[How to run it](../docs/how-to/fault-tests.md#in-the-simulation).

## Choices

- **The real state machine, a modelled log.** Ratis has its own threads and clocks. The rules that make an answer
  final are ours, so each simulated coordinator runs a real `Ledger` and `Proposals`, with no disk. Only
  consensus is a model, with elections of 250 to 800 ms, about what Ratis took in failover trials.
- **Connections, not packets.** Our code sees only ordered streams, so that is what is simulated, with
  TCP's back-off after a cut. Frames are also repeated and reordered, which no TLS stream does.
- **Many small clusters.** 3 to 9 switches make a seed cheap. So it finds faults of logic and none of load.

These were reasoned; no alternative was built.

## Bugs that seeds found

A seed names a run of the code as it then was. Every fix changes the runs.

| seed | what broke | cause | fix |
| --- | --- | --- | --- |
| 181 | With one link between coordinators cut, healthy switches missed a new query | Their home could not hear the log's leader, and the standby sent plans only if two *versions* lay 3.5 s apart | A standby always sends changes |
| 181 again | The same, after that fix | A standby that first met a switch with no plan ignored all its later plan versions | It takes them |
| 35, 80, and 7 more of 400 | `degraded` inside the envelope, after an outage as short as 900 ms | A busy switch took the outage's backlog for too much traffic, and halved its sampling | Only the backlog that a link without failures would have counts (now in `Backlog`) |
| 1318 | One slow coordinator cost healthy switches their place in revision 0 | Every acknowledgement waited for the slow peer, so all switches failed over in circles and resent | After 500 ms a majority will do |
| 177, 1178 | Late reports were never revised in | They went to the usual mergers, but a stand-in had made the answer, and only it held the rest | Late frames go to every coordinator |
| 177 | A switch spent its three repeats of an epoch in under a second | The timer was not restarted by a repeat | It is; and there are six |
| 6378, 4953 | After a pause of a minute, reports were acknowledged and dropped | Frames were read before the first tick had moved the window of epochs | The window's end follows the clock |
| 3537, 4052, 8086 | A failover lost a frame, long after a repeated one | Acknowledgements count frames, so one repeat made each later one early. TLS cannot cause this | The switch adopts the higher count |

## Bugs found by reading

No seed showed these.

- A merger whose full answer lost the race to a poorer one never revised it, having "already proposed"
  with those switches. Presumably the other merger covered for it in the runs.
- Cluster time was the wall clock plus a correction, so a step of one coordinator's clock moved it until
  the next tick. It is now carried on the monotonic clock.
- Known beforehand: switches moved to their preferred home only in mid-epoch, even at the start, so a new
  fleet was unevenly homed; and `ReportPath` stopped its sockets before its tick.

## Where the test was wrong

Each of these changed the test and not the system. A second reader, who wrote none of them, asked of each
whether it left the test as strict.

| change | second reading |
| --- | --- |
| A switch whose clock was 10 s fast was expected to be healthy 5 s after it was set right. It has by then measured the next 10 s, without any query added since, so the fault now lasts 10 s longer | Right: the contract lets such a clock cost contributors, and bounds and totals are still checked. Slightly looser, as the longer fault also counts where an invariant asks for a single one. Kept |
| The modelled log let a node with round trips of up to 1.4 s stay leader, which made answers late. Now one with 300 ms or more cannot lead | Not as strict: `OnTime` is unchanged, but never meets a slow leader. 300 ms is Ratis's longest election timeout here, but that Ratis then replaces the leader is reasoned, not measured. Kept as an assumption; only `slow-link` in `lab chaos` tries it for real |
| A process that was killed while paused came back paused | Right, and stricter: the process is back sooner, and no excuse changed |
| `LateNotLost` demanded epochs of a switch that restarted while no coordinator could give it a plan, or with a wrong clock | The reason is right, but the code excused a restart during *any* other fault. Fixed: that fault must hit the switch itself, or a majority |
| `LateNotLost` excused the death of two coordinators. For seed 6857 that became one death and any other failure | Not as strict, and the test had been right: it hid the limit below. Undone |

With both fixed, seeds 1 to 1,000 pass, with 158,357 checks of `LateNotLost` (155,163 with only the first
fixed). Of seeds 5,001 to 8,000 one fails: 6857, as it should.

## A limit that remained

[Since narrowed](relay-overload.md#4-reports-that-were-scattered-or-came-after-an-outage).

Reports are held in memory, and a switch lets go of an epoch once it is in the answers. If both mergers of
a shard then lose their copy, or one loses it and the other never had all of it (seed 6857), no revision
can be a superset, and a late report is never added. The answers stay true. This falls short of the
contract, which promises the revision without conditions; `LateReportsRevised` asks for it only through one
coordinator's failure, and `LateNotLost` excuses two deaths but fails on that seed. When `LateReportsRevised` was instead
applied to every report that arrived with no fault in the 10 s after it, 2 of 1,000 seeds failed, both
after all coordinators had been killed. Closing the gap means that switches keep settled epochs and the
whole fleet resends on request, or that mergers copy 40 s of reports to one that returns. Both add load
just after a failure. Neither was built.

## Can it fail?

One defect at a time, over seeds 1 to 250:

| planted defect | seeds that failed | invariants |
| --- | --- | --- |
| a repeated frame is merged again | 111 | `CountedOnce`, `Accurate`, `OkInsideEnvelope` |
| a seal alone completes a report | 19 | `Accurate` |
| the cutoff is 1.5 s later | 6 | `OnTime` |
| the pacer allows 10% too much | 11 | `WithinBudgets` |
| nothing is resent at a failover | 27 | `HealthySwitchesContribute` |
| only the last three epochs are published | 22 | `Saved` |
| revisions end after 15 s | 18 | `LateReportsRevised`, `LateNotLost` |
| the log takes any revision | 185 | `Final`, `LateNotLost` |
| an outage's backlog degrades reports | 3 | `OkInsideEnvelope` |

Undoing three of the fixes (late frames to everyone, the majority's acknowledgement, revising after a lost
race), one at a time, failed none of 1,000 seeds. Either the cases are rarer than that, or other fixes now
cover them. So the build's thousand seeds are a smoke test: run tens of thousands after a change. The
acknowledgements have a unit test too.

## Results

With all the fixes, `./highwater lab sim --seeds 9001-22000` had no failure in 13,000 seeds that had played no
part in finding them: 38,842 faults and 241 hours of virtual time, in two batches on successive commits.
That was with the narrowed `LateNotLost`, and those seeds have not been run since it was restored.
On a 32-core AMD EPYC VM, shared with other work, the build's 1,000 seeds took 28 s on 12 threads, and
250 seeds took 46 s on two cores.

## Seeded tests that pass by their seed

When coordinators began to greet each other with their cluster's id, six seeded tests changed their verdict: three of `ShortOfProcessorsTest` (one of them an expected failure that passed), and one each of `FullLinksTest`, `KnownGapsTest` and `SimulationTest`.
The network draws every message's delay from one random stream. So one more message on each connection gave every later message of every seed another delay.

The simulated socket now carries that greeting with the handshake's last flight, since it is written in the same instant, and draws nothing for it. Each seed then has its earlier delays, and the tests, which are unchanged, have their earlier verdicts.
So the greeting did not make the product worse. **But it shows that these tests hold only for their seeds.** With other delays a second late switch's revision came too late (R-10), a late report never reached a revision (K-11), and one switch of 60 missed revision 0 on narrow links (K-3).
Those bugs are open. [Another trial](cluster-time.md) found failure rates of up to 19 in 30. Whatever replaces the report path should be tested over many seeds in each of these cases.

They have since been [restated](runs/test-changes-links.md).

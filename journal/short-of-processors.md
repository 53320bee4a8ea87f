# Small clusters on a host that withholds time

The build failed in three tests of real processes, on hosts that withheld a third of the processors' time or more. We had suspected the standing merge. **It was not the cause of any.**

All runs are live, on five cores of a shared AMD EPYC VM. "With theft" adds a real-time burner on each core, which takes a third of its time in random bursts of 20 ms on average. The host's own stolen time comes on top.
Processor time is the sum over all threads, read from `/proc` every 5 s.

## The compilers took 43% of the time

`ScenariosIT` runs six coordinators and four switch processes. At `118fae26` they used 522 s, of which the optimising compiler took 176 and the quick one 49. The former never settled: after two minutes it still took 3 s in every 5.
So the cores were full whenever the host withheld half of the time. A switch that had just got its first traffic or plan then missed the last resort, and a batch of 50 queries got no reply in 30 s.

A method is optimised after 5,000 calls. Code that a timer runs 200 times a second gets there in half a minute, and a compilation takes far longer than it will save there.
Coordinators, and the lab's shared switch processes, now wait for 20 times as many calls. No method can lose more by that than 100,000 of its slower calls.
Decoding, merging, bounds and the writing of answers keep the default, since they run once a query and lie on the way to the answer. So do the vector loops.

We did not give the test the quick compiler alone, as other small labs have. That would have hidden what every small deployment pays.

## A list's labels

`FuzzIT` had found a real fault: [S-1701](bugs/S-1701-labels-spelt-again-for-every-filter.md). It made the test outlast its traces, which ended after 370 s. They now last for 46 minutes, and their first 370 s are the same.

## A refusal that hid its reason

`EarlyNoticesIT` sends all 16 routers' sFlow from one thread. If that stands still across a close, its samples may belong to either epoch, and go into both bounds.
Admission allows for the worst recent loss, so it refused the test's query, and blamed the sampling rate alone. The refusal is right, and now says that samples were lost or held up. The trial asks again after such a refusal, and after no other.

Stopping that thread for 1.1 s across closes reproduced such refusals, with a predicted epsilon of 0.73. The trial was admitted at its fifth request. The build's own failure left no logs, so for it the cause is inferred.

## Every run

All but the first in this table had theft. The code changed between them, up to `a197aa46`. "Stolen" is the host's own part, in the worst 5 s.

| test | passed | failed |
| --- | --- | --- |
| `ScenariosIT`, before | | once, with up to 68% stolen |
| `ScenariosIT`, with the thresholds | three times. Two of those used 359 and 326 s, of which the optimising compiler took 43 and 40 | twice, with 57% or more stolen for 50 s and for a minute |
| `FuzzIT`, before S-1701's fix | | once, with next to nothing stolen |
| `FuzzIT`, after it | the last three times | the first two, with 59% or more stolen for 20 and 25 s |
| `EarlyNoticesIT` with faults | three times of three | |
| `SitesIT`'s lost site | once, after the fix | once, by [Q-1701](bugs/Q-1701-offer-at-the-edge-of-the-links.md) |
| `ChaosIT`'s two timed cases, `RouterExportsIT`, `AdmissionIT`, and `EarlyNoticesIT` without faults | once each | |

**`ScenariosIT` did not pass three times in a row.** The first of its passes had no exceptions for the merge's packages.

## What stands in the way

At times the host leaves the whole machine two to four of its 32 cores, for 10 to 80 s. We saw that about eight times in 70 minutes, and all four failures after the fixes fell into such a spell. With theft on top, a test's processes then have less than one core.
We guessed that our own load, or the first touch of memory, set a spell off. But the machine ran 26 cores for minutes with almost nothing stolen, and touching 1.5 GB stole nothing. Two pairs of spells did begin at the same point of a test, which is unexplained.

A coordinator without work still takes about 0.7 s in every 5, much of it in timers. The thresholds' effect on a full fleet's wait was not measured. [R-10](bugs/R-10-cold-switches-starve-coordinators.md) stays open.

## The whole build on that host

At `0e6904c2`, 4,819 tests passed and 21 failed, in 35 minutes. Other tests shared the cores for the first 15.

- Three failed for causes of their own, and are fixed: [M-1801](bugs/M-1801-a-returning-node-merges-without-a-switch.md), [a simulation that ended too soon](runs/test-changes-links.md#the-simulations-end-while-a-report-is-sent-again), and two tests of `CommandLineIT` that shared a destination's name.
- `FloodIT` probably failed for [the compiler's thresholds](#the-coordinators-thresholds-were-taken-back).
- The other 17 all ran while the host withheld 70 to 87% of the machine: two in a spell of half a minute, one each in two more, and 13 in one of seven minutes. No failure's message showed a wrong answer. They were late, lacked switches or notices, dropped packets, or gave up waiting for three JVMs to start.

In such a spell the machine gets three to eight cores' worth of time, whatever it asks for. No promise of time holds then, and the tests do not know it.
We did not have the runner repeat a job that met a spell, since a failure must not be run again until it passes. So the build needs a host that does not do this.

## The coordinators' thresholds were taken back

`FloodIT` failed in both whole builds with the higher thresholds: an operator got no reply in 2 s during a flood. The second time, the host was withholding nothing.
We then timed that operator's requests, in ms, during the flood of unfinished bodies. The variants ran side by side, on five cores each of a busy machine.

| the optimising compiler waits for | median | slowest |
| --- | ---: | ---: |
| the default 5,000 calls | 19; 37 | 716; 995 |
| 100,000 calls | 479; 306 | 1,486; 1,236 |
| 100,000, but the default for the API and its libraries | 464 | 1,256 |

A flood meets code that has been nearly idle, which is just what the change left unoptimised. So coordinators have the default again, and the design stays at `2ef2dba2`. The lab's shared switch processes keep it.
[The second run on many machines](where-the-time-goes.md#the-second-run) had the higher thresholds.

`ScenariosIT` then needs 3.6 cores on average again, for its four clusters. It now gets eight in place of five. Its limits and workloads are unchanged, but that is more room than it had, and nobody else has checked this change.

The second build also failed `MitigationIT`, whose two `mitigate` processes had been given the same free port by chance. The tests now give no port out twice.

The third build found that A-1303's fix had `mitigate` refuse every alert without a `startsAt`, which only an alert for a wider prefix had needed before. It is read only for those again.
That build, of `ad4f5fe6`, met no spell and took 23 minutes: 4,853 tests passed, and four failed by this bug. After the fix we ran only the 25 tests of mitigation and the command line, which passed.

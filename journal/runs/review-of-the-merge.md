# A second reader's review of the merge's fixes and of the last resort

It covers R-1, R-4 to R-8, Q-4, S-9 and K-7, and the first form of the last resort. The machine's load was 40 to 100 throughout.

## What broke

- **Q-4's fix degraded queries inside their envelopes.** On real processes, the first of 80 queries that an idle network admitted listed 2,500 of 4,200 keys, at 97% of its envelope. [It is fixed](../bugs/Q-4-no-limit-on-an-epochs-keys.md).
- **An answer of the last resort could stay unrevised,** even `no_data` with every report at hand. [R-11](../bugs/R-11-overtaken-merge-ends-revisions.md) is fixed.
- **The last resort beats some merges that would have been on time.** It proposes at 2,650 ms, and the time budget lets a merge do so until 2,850 ms. In the simulation, with up to 250 ms added to each task and one switch
  that forced the cutoff, 60 of 60 answers were on time and had every other switch without it, and 56 with it. With 200 ms or less added it cost nothing. It is a recorded cost of K-4: nobody can know at 2,650 ms whether a merge will still end.

## What held

- R-1 on real processes: a list changes while one coordinator is paused, and another is lost as it returns. No answer had a wrong label in 20 rounds. The run outlasted its trace, though, so in the last two rounds the script counted 18 rightly empty answers as wrong. Three more rounds, on a new trace, had none.
- All 159 cut answers of the two runs with 80 queries were true to their bounds. Queries that the earlier release saved kept their keys.
- In 120 simulated runs the last resort was never used: a coordinator's clock stepped by 0.3 to 3.5 s, clocks 200 ms apart, and one, most or all coordinators paused that long around a close. No revision 0 lost more than one switch, and half of the runs had a slow one.
- It takes one whole run of each switch, and the log keeps one revision 0, so it cannot count twice. It stays out of epochs that closed in an outage. Both were only read.
- R-4 to R-8, S-9 and K-7 were only read, and their tests run. They were not taken out again to see those tests fail.
- With both fixes, on commit f1ce66d3, `SimulationTest`, `FullLinksTest`, `KnownGapsTest`, `OutagesTest`, `UnusualOrdersTest` and `LastResortTest` passed.

## Changed tests

- Those of the merge lost only their marks, or follow a new signature. None is less strict.
- `OnTime` lost an excuse, and `KnownGapsTest` asks for 70% of a full link in place of 50%. Both are stricter.
- `SimulationTest`'s cases on full links excuse two invariants, where three were left out. The third, `LateNotLost`, now excuses the switches that fill those links whenever there is a fault, so it adds little there.
- Seeds 141 and 166 on full links became one marked case of 202 seeds. It asks for more, but no longer shows whether those two pass.

# Storms, cold fleets and narrow links

Single runs on real processes, on one 32-core AMD EPYC VM. No answer that was checked was wrong, and none was missing. The storms' answers were checked for their form and planted keys only, but for one epoch of the first run.

## `lab bench storm-up`

The first five runs had seed 318447, and logged each switch's times. The quiet ones among them were shortened with `--warm-up 3 --epochs 5`. In two of them the four switch processes had different options, which [K-43](../bugs/K-43-storms-lack-the-busiest-switches.md) lists.
**All but the last two failed.**

| code | switches; machine | switches in revision 0 | traffic | `ok` in the storm's epoch | slowest, ms |
| --- | --- | ---: | ---: | ---: | ---: |
| `d81c78c9` | 4,000; other work took half of it | 13.6% | 2.9% | 68% | 2,438 |
| the same | the same | 37.8% | 14.4% | not noted | 2,378 |
| with the plans' cache | 4,000; quiet | 98.6% | 78.1% | 99.8% | 2,096 |
| K-43's five fixes, in their first form | 4,000; nearly quiet | 99.6% | 79.3% | 83% | 1,990 |
| those, admission's later prices, and two trials that were not kept | 4,000; quiet | 99.7% | 86.9% | 79% | 1,985 |
| the same without the trials, seed 774013 | 3,000; quiet | **100%** | **100%** | 77% | 1,504 |
| the same, seed 318447 | 200; eight shared cores | 100% | 100% | 98% | 467 |
| **`3ccfd588`, seed 774013, at full length** | 4,000; a load of 27 at the end | **100%** | **100%** | 96.6% | 1,342 |

Seed 318447 at `3ccfd588`, the recorded storm on `kestrel`, and 3,000 switches without the fixes were not run.

## A cold fleet, and a kill

4,000 switches in 80 new processes get 400 queries, and a coordinator is killed 105 ms after a close. Both runs had a quiet machine, and [R-10](../bugs/R-10-cold-switches-starve-coordinators.md)'s longer warm-up.

| run | epochs with every switch in revision 0 | the kill's epoch |
| --- | ---: | --- |
| with the switches' times logged | 10 of 11 | **failed:** 2,642 switches, after 2.63 s |
| with the coordinators' debug log, and ended six epochs sooner | 6 of 6 | all, after 1.96 s |

With 1,000 switches on eight shared cores, one run of two also failed in the kill's epoch alone, with 465 switches.

## A short campaign

`lab/campaign DIR 2 101 2 5` passed at `3ccfd588`, on eight cores: two clusters with five faults each, and a longest wait of 1,052 ms. The whole campaign was not run.

## Narrow links

| run | result |
| --- | --- |
| `lab/narrow-links`, at `d81c78c9` | Passed: all 60 switches, within 1,337 ms |
| `lab/narrow-links 3.5 5`, at a load of 120 | **Failed:** 8 to 39 switches where 42 are wanted, and the first narrow epoch took 3,038 ms |
| the same, beside only `lab/overload` | **Failed:** 28 to 39 switches. No epoch took over 2,756 ms |
| `lab/overload`, with four cores for the coordinators and eight for the switches | Every switch in all 12 epochs, within 1,578 ms, and 99.9% `ok`. It **failed** only for admitting 490 queries of 500 |
